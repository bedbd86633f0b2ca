#include "sql/ddl/sequence_watch.h"

namespace spillway::sql {

SequenceWatch::SequenceWatch(SessionState& session, std::string_view relation) : session_(session) {
  const Table* const table = session.catalog.schema()->owner_of(relation);
  if (table == nullptr) return;
  for (const Column& column : table->columns) {
    if (!column.sequence) continue;
    const std::shared_ptr<Counter>& counter = column.sequence->counter;
    watched_.push_back({counter, counter->peek(), own_number_of(*counter)});
  }
}

void SequenceWatch::note_overtakers() {
  for (const auto& [counter, position, own_number] : watched_) {
    if (own_number_of(*counter) != own_number)
      continue;  // The change itself has drawn, to number the rows anew.
    session_.catalog.overtakers().note(counter->id(), position, counter->peek());
  }
}

std::optional<int64_t> SequenceWatch::own_number_of(const Counter& counter) const {
  const auto found = session_.sequence_values.find(counter.id());
  return found == session_.sequence_values.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace spillway::sql
