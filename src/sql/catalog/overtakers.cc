#include "sql/catalog/overtakers.h"

#include "sql/catalog/counter.h"
#include "sql/catalog/engine_errors.h"

namespace spillway::sql {

void Overtakers::note(ObjectId counter, Int128 first, Int128 end) {
  if (first != end) spans_.push_back({counter, first, end});
}

void Overtakers::hand_on(ObjectId from, ObjectId to) {
  // The old counter keeps its own, for the sake of ROLLBACK TO.
  for (size_t index = 0, count = spans_.size(); index < count; ++index) {
    if (const Span span = spans_[index]; span.counter == from) spans_.push_back({to, span.first, span.end});
  }
}

Int128 Overtakers::beyond(const Sequence& sequence, Int128 next) const {
  const auto precedes = [&](Int128 one, Int128 other) {
    return sequence.increment > 0 ? one < other : one > other;
  };
  for (const auto& [counter, first, end] : spans_) {
    if (counter != sequence.counter->id() || !precedes(next, end)) continue;
    if (precedes(next, first))
      fail(Status(Code::conflict, "others drew numbers while the table was being altered"));
    next += end - first;
  }
  return next;
}

}  // namespace spillway::sql
