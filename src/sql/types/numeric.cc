#include "sql/types/numeric.h"

#include <algorithm>
#include <array>
#include <boost/multiprecision/cpp_int.hpp>

#include "sql/types/error.h"

namespace spillway::sql {
namespace {

// For the rare intermediate result that 128 bits cannot hold.
using Wide =
    boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>, boost::multiprecision::et_off>;

constexpr auto powers_of_ten = [] {
  std::array<Int128, Numeric::max_digits + 1> powers{1};
  for (size_t exponent = 1; exponent < powers.size(); ++exponent) {
    powers[exponent] = powers[exponent - 1] * 10;
  }
  return powers;
}();
constexpr Int128 limit = powers_of_ten.back();

Int128 magnitude(Int128 number) { return number < 0 ? -number : number; }

template <typename Integer>
Numeric checked(const Integer& coefficient, int scale) {
  if (coefficient >= limit || coefficient <= -limit || scale > Numeric::max_scale) numeric_overflow();
  return {static_cast<Int128>(coefficient), scale};
}

// Calls `operation` with the two numbers, each times a power of ten, in a type that can also hold
// their sum.
template <typename Operation>
auto with_shifted(Int128 left, int left_shift, Int128 right, int right_shift, Operation operation) {
  const auto fits = [](Int128 number, int shift) {
    return shift < Numeric::max_digits && magnitude(number) < powers_of_ten[Numeric::max_digits - 1 - shift];
  };
  if (fits(left, left_shift) && fits(right, right_shift)) {
    return operation(left * powers_of_ten[left_shift], right * powers_of_ten[right_shift]);
  }
  return operation(Wide(left) * pow(Wide(10), left_shift), Wide(right) * pow(Wide(10), right_shift));
}

template <typename Operation>
auto with_aligned(const Numeric& left, const Numeric& right, Operation operation) {
  const int scale = std::max(left.scale, right.scale);
  return with_shifted(left.coefficient, scale - left.scale, right.coefficient, scale - right.scale,
                      [&](const auto& first, const auto& second) { return operation(first, second, scale); });
}

template <typename Integer>
Integer rounded_quotient(const Integer& dividend, const Integer& divisor, Rounding rounding) {
  const Integer quotient = dividend / divisor;
  const Integer remainder = dividend % divisor;
  if (remainder == 0) return quotient;
  const bool negative = (dividend < 0) != (divisor < 0);
  const auto absolute = [](const Integer& number) { return number < 0 ? -number : number; };
  const bool away = rounding == Rounding::half_away_from_zero
                        ? 2 * absolute(remainder) >= absolute(divisor)
                        : rounding == (negative ? Rounding::down : Rounding::up);
  return away ? quotient + (negative ? -1 : 1) : quotient;
}

// PostgreSQL keeps numbers in base 10,000, and that shows in the scale of a quotient.
struct LeadingGroup {
  int weight = 0;
  Int128 digits = 0;
};

LeadingGroup leading_group(const Numeric& number) {
  if (number.coefficient == 0) return {};
  const int exponent = digit_count(number.coefficient) - 1 - number.scale;
  const int weight = exponent >> 2;
  const int shift = number.scale + 4 * weight;
  const Int128 size = magnitude(number.coefficient);
  return {weight, shift >= 0 ? size / powers_of_ten[shift] : size * powers_of_ten[-shift]};
}

int quotient_scale(const Numeric& left, const Numeric& right) {
  constexpr int min_significant_digits = 16;
  const LeadingGroup dividend = leading_group(left);
  const LeadingGroup divisor = leading_group(right);
  const int weight = dividend.weight - divisor.weight - (dividend.digits <= divisor.digits ? 1 : 0);
  return std::min(std::max({min_significant_digits - 4 * weight, left.scale, right.scale}),
                  Numeric::max_scale);
}

void check_divisor(const Numeric& divisor) {
  if (divisor.coefficient == 0) fail(sqlstate::division_by_zero, "division by zero");
}

}  // namespace

void numeric_overflow() {
  fail(sqlstate::numeric_value_out_of_range, "value overflows numeric format, which holds {} digits",
       Numeric::max_digits);
}

Int128 power_of_ten(int exponent) { return powers_of_ten[exponent]; }

int digit_count(Int128 coefficient) {
  return static_cast<int>(std::ranges::upper_bound(powers_of_ten, magnitude(coefficient)) -
                          powers_of_ten.begin());
}

Numeric add(const Numeric& left, const Numeric& right) {
  Int128 sum = 0;
  if (left.scale == right.scale && !__builtin_add_overflow(left.coefficient, right.coefficient, &sum)) {
    return checked(sum, left.scale);
  }
  return with_aligned(left, right, [](const auto& first, const auto& second, int scale) {
    return checked(first + second, scale);
  });
}

Numeric subtract(const Numeric& left, const Numeric& right) {
  return add(left, {-right.coefficient, right.scale});
}

Numeric multiply(const Numeric& left, const Numeric& right) {
  Int128 product = 0;
  if (__builtin_mul_overflow(left.coefficient, right.coefficient, &product)) numeric_overflow();
  return checked(product, left.scale + right.scale);
}

Numeric divide(const Numeric& left, const Numeric& right) {
  check_divisor(right);
  const int scale = quotient_scale(left, right);
  return with_shifted(left.coefficient, scale - left.scale + right.scale, right.coefficient, 0,
                      [&](const auto& dividend, const auto& divisor) {
                        return checked(rounded_quotient(dividend, divisor, Rounding::half_away_from_zero),
                                       scale);
                      });
}

Numeric divide_to_integer(const Numeric& left, const Numeric& right) {
  check_divisor(right);
  return with_aligned(left, right,
                      [](const auto& first, const auto& second, int) { return checked(first / second, 0); });
}

Numeric modulo(const Numeric& left, const Numeric& right) {
  check_divisor(right);
  return with_aligned(left, right, [](const auto& first, const auto& second, int scale) {
    return checked(first % second, scale);
  });
}

int compare(const Numeric& left, const Numeric& right) {
  const auto order = [](const auto& first, const auto& second, int) {
    return (first > second) - (first < second);
  };
  return left.scale == right.scale ? order(left.coefficient, right.coefficient, 0)
                                   : with_aligned(left, right, order);
}

Numeric rescale(const Numeric& number, int scale, Rounding rounding) {
  if (scale == number.scale) return number;
  const Numeric rounded =
      with_shifted(number.coefficient, std::max(scale - number.scale, 0), 1,
                   std::max(number.scale - scale, 0), [&](const auto& dividend, const auto& divisor) {
                     return checked(rounded_quotient(dividend, divisor, rounding), scale);
                   });
  return scale >= 0 ? rounded : rescale(rounded, 0);
}

Numeric constrain(const Numeric& number, int precision, int scale) {
  const Numeric rounded = rescale(number, scale);
  if (magnitude(rounded.coefficient) < powers_of_ten[precision]) return rounded;
  SqlError error(sqlstate::numeric_value_out_of_range, "numeric field overflow");
  error.detail = fmt::format("With precision {} and scale {}, a value must round to less than 10^{} in size.",
                             precision, scale, precision - scale);
  throw error;
}

Numeric trim_scale(Numeric number) {
  while (number.scale > 0 && number.coefficient % 10 == 0) {
    number = {number.coefficient / 10, number.scale - 1};
  }
  return number;
}

std::optional<int64_t> round_to_int64(const Numeric& number) {
  const Int128 whole = rescale(number, 0).coefficient;
  if (whole != static_cast<int64_t>(whole)) return std::nullopt;
  return static_cast<int64_t>(whole);
}

}  // namespace spillway::sql
