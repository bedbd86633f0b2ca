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

void Overtakers::note_own_draw(ObjectId counter, Int128 number, int64_t step) {
  if (!own_draws_) return;
  Span& own = own_draws_->try_emplace(counter, Span{counter, number, number}).first->second;
  if (own.end != number) own.first = number;
  own.end = number + step;
}

std::optional<Int128> Overtakers::end_among_own_draws(ObjectId counter, Int128 position) const {
  if (!own_draws_ || !own_draws_->contains(counter)) return std::nullopt;
  const Span& own = own_draws_->at(counter);
  return own.end == position ? own.first : position;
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
