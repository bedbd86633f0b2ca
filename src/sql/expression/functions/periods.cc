// OVERLAPS, which the parser turns into a call with the ends of two periods.
#include "sql/expression/binding/routine.h"
#include "sql/types/datetime.h"

namespace spillway::sql {
namespace {

// It includes its start, and not its end. If only one end is known, that counts as the start.
struct Period {
  int64_t start;
  std::optional<int64_t> end;
};

// Two arguments give its ends in either order, or one end and its length.
std::optional<Period> period_at(const Expression& node, size_t position, EvaluationContext& context) {
  const Value first = node.argument(position).evaluate(context);
  Value second = node.argument(position + 1).evaluate(context);
  if (node.argument(position + 1).type.is(TypeId::interval) && !second.is_null()) {
    if (first.is_null()) return std::nullopt;
    const bool has_zone = node.argument(position).type.is(TypeId::timestamp_tz);
    second = Value::of_integer(
        add_interval(first.integer(), second.interval(), has_zone ? context.time->zone : TimeZone()));
  }
  if (first.is_null() && second.is_null()) return std::nullopt;
  if (first.is_null() || second.is_null()) return Period{(first.is_null() ? second : first).integer()};
  return Period{std::min(first.integer(), second.integer()), std::max(first.integer(), second.integer())};
}

Value periods_overlap(const Expression& node, EvaluationContext& context) {
  const std::optional<Period> left = period_at(node, 0, context);
  const std::optional<Period> right = period_at(node, 2, context);
  if (!left || !right) return Value::null();
  const auto [earlier, later] = std::ranges::minmax(*left, *right, {}, &Period::start);
  if (!earlier.end) return Value::null();
  if (earlier.start < later.start && later.start < *earlier.end) return Value::of_bool(true);
  return later.end ? Value::of_bool(earlier.start == later.start) : Value::null();
}

}  // namespace

Routines period_routines() {
  using enum TypeId;
  Routines all;
  for (const TypeId moment : {timestamp, timestamp_tz, time_of_day}) {
    for (const TypeId left_end : {moment, interval}) {
      for (const TypeId right_end : {moment, interval}) {
        const bool has_length = left_end == interval || right_end == interval;
        all.push_back(
            {.name = "overlaps",
             .parameters = {moment, left_end, moment, right_end},
             .result = boolean,
             .evaluator = has_length && moment == time_of_day ? nullptr : periods_overlap,
             .stability = has_length && moment == timestamp_tz ? Stability::stable : Stability::immutable,
             .accepts_nulls = true});
      }
    }
  }
  return all;
}

}  // namespace spillway::sql
