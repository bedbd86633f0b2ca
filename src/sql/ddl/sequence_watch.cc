#include "sql/ddl/sequence_watch.h"

#include <algorithm>

namespace spillway::sql {

SequenceWatch::SequenceWatch(SessionState& session, std::string_view relation) : session_(session) {
  session.catalog.overtakers().watch_own_draws();
  const Table* const table = session.catalog.schema()->owner_of(relation);
  if (table == nullptr) return;
  for (const Column& column : table->columns) {
    if (!column.sequence) continue;
    const std::shared_ptr<Counter>& counter = column.sequence->counter;
    watched_.push_back({counter, counter->peek(), own_number_of(*counter)});
  }
}

void SequenceWatch::note_overtakers(const Table& table) {
  Overtakers& overtakers = session_.catalog.overtakers();
  for (const Column& column : table.columns) {
    if (!column.sequence) continue;
    const std::shared_ptr<Counter>& counter = column.sequence->counter;
    const auto watched = std::ranges::find(watched_, counter, &Watched::counter);
    const bool is_new = watched == watched_.end();
    if (const std::optional<Int128> end = overtakers.end_among_own_draws(counter->id(), counter->peek())) {
      if (is_new || *end != watched->position) overtakers.note_unwatched(counter->id(), *end);
      continue;
    }
    if (own_number_of(*counter) != (is_new ? std::nullopt : watched->own_number))
      continue;  // The change itself has called setval.
    if (is_new) {
      overtakers.note_unwatched(counter->id(), counter->peek());
    } else {
      overtakers.note(counter->id(), watched->position, counter->peek());
    }
  }
}

std::optional<int64_t> SequenceWatch::own_number_of(const Counter& counter) const {
  const auto found = session_.sequence_values.find(counter.id());
  return found == session_.sequence_values.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace spillway::sql
