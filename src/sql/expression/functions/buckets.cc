// The buckets of a histogram: width_bucket for amounts, and date_bin for moments.
#include <cmath>

#include "sql/expression/arrays.h"
#include "sql/expression/binding/routine.h"
#include "sql/expression/strict.h"
#include "sql/types/compare.h"
#include "sql/types/datetime.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

constexpr SqlState invalid_argument_for_width_bucket{"2201G"};

void check_buckets(int64_t count, bool has_width) {
  if (count <= 0) fail(invalid_argument_for_width_bucket, "count must be greater than zero");
  if (!has_width) fail(invalid_argument_for_width_bucket, "lower bound cannot equal upper bound");
}

int64_t bucket_after(int64_t count) {
  if (count == INT32_MAX) fail(sqlstate::numeric_value_out_of_range, "integer out of range");
  return count + 1;
}

// The buckets run from `first` towards `end`, which may be the smaller.
int64_t numeric_bucket(const Numeric& number, const Numeric& first, const Numeric& end, int64_t count) {
  const int direction = compare(end, first) > 0 ? 1 : -1;
  check_buckets(count, compare(end, first) != 0);
  if (compare(number, first) * direction < 0) return 0;
  if (compare(number, end) * direction >= 0) return bucket_after(count);
  const Numeric passed = divide_to_integer(multiply(subtract(number, first), {count}), subtract(end, first));
  return static_cast<int64_t>(passed.coefficient) + 1;
}

int64_t float_bucket(double number, double first, double end, int64_t count) {
  check_buckets(count, first != end);
  if (std::isnan(number) || !std::isfinite(first) || !std::isfinite(end))
    fail(invalid_argument_for_width_bucket, "the bounds must be finite, and the operand cannot be NaN");
  if (first > end) return float_bucket(-number, -first, -end, count);
  if (number < first) return 0;
  if (number >= end) return bucket_after(count);
  const auto buckets = static_cast<double>(count);
  // Scaling by a power of two is exact, and keeps the product finite.
  const double unit = std::isinf(buckets * (end - first)) ? 0x1p-33 : 1;
  const double passed = buckets * (number * unit - first * unit) / (end * unit - first * unit);
  return std::min(static_cast<int64_t>(passed + 1), count);
}

int64_t bucket_by_thresholds(Call call, Value value, Value array) {
  const std::vector<Value> thresholds = elements_of(Array(array));
  if (std::ranges::any_of(thresholds, &Value::is_null))
    fail(sqlstate::null_value_not_allowed, "thresholds array must not contain NULLs");
  const Type type = call.argument_type(1).element();
  const auto is_reached = [&](Value threshold) { return compare(type, value, threshold) >= 0; };
  return std::ranges::partition_point(thresholds, is_reached) - thresholds.begin();
}

int64_t date_bin(Interval stride, int64_t moment, int64_t origin) {
  if (!is_finite_timestamp(moment)) return moment;
  if (!is_finite_timestamp(origin)) fail(sqlstate::datetime_field_overflow, "origin out of range");
  reject(stride.months != 0, "a stride of months or years");
  const Int128 width = stride.span_micros();
  if (width <= 0) fail(sqlstate::datetime_field_overflow, "stride must be greater than zero");
  return checked_timestamp(moment - ((Int128{moment} - origin) % width + width) % width);
}

}  // namespace

Routines bucket_routines() {
  using enum TypeId;
  return {
      {"date_bin", {interval, timestamp, timestamp}, timestamp, strict<date_bin>},
      {"date_bin", {interval, timestamp_tz, timestamp_tz}, timestamp_tz, strict<date_bin>},
      {"width_bucket", {numeric, numeric, numeric, int4}, int4, strict<numeric_bucket>},
      {"width_bucket", {float8, float8, float8, int4}, int4, strict<float_bucket>},
      {"width_bucket", {any_element, any_array}, int4, strict<bucket_by_thresholds>},
  };
}

}  // namespace spillway::sql
