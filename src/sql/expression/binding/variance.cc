#include "sql/expression/binding/variance.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "base/codec.h"
#include "sql/types/error.h"
#include "sql/types/numeric.h"

namespace spillway::sql {
namespace {

// It lies in the accumulator's bytes, and is zero if there are none.
struct ExactMoments {
  static ExactMoments of(const Accumulator& accumulator) {
    Decoder in(accumulator.value_bytes);
    const auto get = [&] {
      return Numeric{std::bit_cast<Int128>(in.get<std::array<uint64_t, 2>>()), in.get<int>(),
                     std::string(in.get_sized())};
    };
    return {get(), get()};
  }

  void add_to(Accumulator& accumulator) const {
    const ExactMoments before = of(accumulator);
    accumulator.value_bytes.clear();
    for (const Numeric& total : {add(before.sum, sum), add(before.sum_of_squares, sum_of_squares)}) {
      Encoder(accumulator.value_bytes)
          .put(std::bit_cast<std::array<uint64_t, 2>>(total.coefficient))
          .put(total.scale)
          .put_sized(total.long_digits);
    }
  }

  Numeric sum;
  Numeric sum_of_squares;
};

void add_exact_moments(const AggregateCall& /*call*/, Accumulator& accumulator, Value input) {
  const Numeric number = input.numeric();
  ExactMoments{number, multiply(number, number)}.add_to(accumulator);
}

void combine_exact_moments(const AggregateCall& /*call*/, Accumulator& accumulator,
                           const Accumulator& later) {
  ExactMoments::of(later).add_to(accumulator);
}

// By the method of Youngs and Cramer. A sum of squares would cancel if the mean is large.
struct FloatingMoments {
  static FloatingMoments of(const Accumulator& accumulator) {
    return std::bit_cast<FloatingMoments>(accumulator.sum);
  }

  void store_in(Accumulator& accumulator, bool were_finite) const {
    const bool is_infinite = std::isinf(sum) || std::isinf(squared_deviations);
    if (is_infinite && were_finite)
      fail(sqlstate::numeric_value_out_of_range, "value out of range: overflow");
    accumulator.sum = std::bit_cast<Int128>(
        FloatingMoments{sum, std::isfinite(sum) && !is_infinite ? squared_deviations : NAN});
  }

  double sum;
  double squared_deviations;
};

void add_floating_moments(const AggregateCall& /*call*/, Accumulator& accumulator, Value input) {
  const FloatingMoments before = FloatingMoments::of(accumulator);
  const auto count = static_cast<double>(accumulator.count);
  const double sum = before.sum + input.floating();
  const double scaled = input.floating() * (count + 1);
  const double deviation = scaled - sum;
  const double added = count == 0 ? 0 : deviation * deviation / ((count + 1) * count);
  FloatingMoments{sum, before.squared_deviations + added}.store_in(
      accumulator, !std::isinf(before.sum) && !std::isinf(input.floating()));
}

void combine_floating_moments(const AggregateCall& /*call*/, Accumulator& accumulator,
                              const Accumulator& later) {
  const auto [first, second] = std::pair(FloatingMoments::of(accumulator), FloatingMoments::of(later));
  const auto [first_count, second_count] = std::pair<double, double>(accumulator.count, later.count);
  const double gap = first.sum / first_count - second.sum / second_count;
  const double between = first_count * second_count * gap * gap / (first_count + second_count);
  FloatingMoments{first.sum + second.sum, first.squared_deviations + second.squared_deviations + between}
      .store_in(accumulator, !std::isinf(first.sum) && !std::isinf(second.sum));
}

Value finish_variance(const AggregateCall& call, const Accumulator& accumulator, Arena& arena) {
  const int64_t degrees = accumulator.count - (call.name.ends_with("_pop") ? 0 : 1);
  if (degrees <= 0) return Value::null();
  const bool takes_root = call.name.starts_with("stddev");
  if (call.type.is(TypeId::float8)) {
    const double variance =
        FloatingMoments::of(accumulator).squared_deviations / static_cast<double>(degrees);
    return Value::of_floating(takes_root ? std::sqrt(variance) : variance);
  }
  const auto [sum, sum_of_squares] = ExactMoments::of(accumulator);
  const Numeric spread = subtract(multiply({accumulator.count}, sum_of_squares), multiply(sum, sum));
  if (spread.coefficient <= 0) return Value::of_numeric({}, arena);
  const Numeric variance = divide(spread, multiply({accumulator.count}, Numeric{degrees}));
  return Value::of_numeric(takes_root ? square_root_at_own_scale(variance) : variance, arena);
}

}  // namespace

bool is_variance_name(std::string_view name) {
  constexpr std::array<std::string_view, 6> names = {"variance", "var_samp",    "var_pop",
                                                     "stddev",   "stddev_samp", "stddev_pop"};
  return std::ranges::count(names, name) > 0;
}

void implement_variance(AggregateCall& call) {
  const bool is_exact = call.type.is(TypeId::numeric);
  call.depends_on_order = !is_exact;
  call.step = is_exact ? add_exact_moments : add_floating_moments;
  call.combine = is_exact ? combine_exact_moments : combine_floating_moments;
  call.finish = finish_variance;
}

}  // namespace spillway::sql
