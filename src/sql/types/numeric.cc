#include "sql/types/numeric.h"

#include <gmpxx.h>

#include <algorithm>
#include <array>

#include "sql/types/error.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

constexpr auto powers_of_ten = [] {
  std::array<Int128, Numeric::max_short_digits + 1> powers{1};
  for (size_t exponent = 1; exponent < powers.size(); ++exponent) {
    powers[exponent] = powers[exponent - 1] * 10;
  }
  return powers;
}();
constexpr Int128 limit = powers_of_ten.back();

Int128 magnitude(Int128 number) { return number < 0 ? -number : number; }

// GMP can neither yield nor stop, and takes milliseconds for the longest numbers.
void before_work_on(size_t digits) {
  constexpr size_t many_digits = 4000;
  digits < many_digits ? check_for_interrupts() : give_way_before_long_step();
}

// The coefficient times 10^shift.
mpz_class widened(const Numeric& number, int shift = 0) {
  before_work_on(number.long_digits.size() + shift);
  mpz_class wide;
  mpz_ui_pow_ui(wide.get_mpz_t(), 10, shift);
  wide *= mpz_class(number.digits(), 10);
  if (number.coefficient < 0) wide = -wide;
  return wide;
}

Numeric with_scale(const mpz_class& coefficient, int scale) {
  if (coefficient == 0) return {0, scale};
  std::string digits(mpz_sizeinbase(coefficient.get_mpz_t(), 10) + 1, '\0');
  before_work_on(digits.size());
  mpz_get_str(digits.data(), 10, mpz_class(abs(coefficient)).get_mpz_t());
  digits.resize(digits.find('\0'));
  return Numeric::of_digits(coefficient < 0, std::move(digits), scale);
}

bool is_short(Int128 coefficient) { return -limit < coefficient && coefficient < limit; }

// with_shifted() leaves room for the result.
Numeric with_scale(Int128 coefficient, int scale) { return {coefficient, scale}; }

// Calls `operation` with the two coefficients, each times a power of ten, in a type that can also hold
// their sum.
template <typename Operation>
auto with_shifted(const Numeric& left, int left_shift, const Numeric& right, int right_shift,
                  Operation operation) {
  const auto fits = [](const Numeric& number, int shift) {
    return !number.is_long() && shift < Numeric::max_short_digits &&
           magnitude(number.coefficient) < powers_of_ten[Numeric::max_short_digits - 1 - shift];
  };
  if (fits(left, left_shift) && fits(right, right_shift)) {
    return operation(left.coefficient * powers_of_ten[left_shift],
                     right.coefficient * powers_of_ten[right_shift]);
  }
  return operation(widened(left, left_shift), widened(right, right_shift));
}

template <typename Operation>
auto with_aligned(const Numeric& left, const Numeric& right, Operation operation) {
  const int scale = std::max(left.scale, right.scale);
  return with_shifted(left, scale - left.scale, right, scale - right.scale,
                      [&](const auto& first, const auto& second) { return operation(first, second, scale); });
}

template <typename Integer>
Integer rounded_quotient(const Integer& dividend, const Integer& divisor, Rounding rounding) {
  Integer quotient = dividend / divisor;
  const Integer remainder = dividend % divisor;
  if (remainder == 0) return quotient;
  const bool negative = (dividend < 0) != (divisor < 0);
  const auto absolute = [](const Integer& number) { return number < 0 ? Integer(-number) : number; };
  const bool away = rounding == Rounding::half_away_from_zero
                        ? 2 * absolute(remainder) >= absolute(divisor)
                        : rounding == (negative ? Rounding::down : Rounding::up);
  if (away) quotient += negative ? -1 : 1;
  return quotient;
}

// The quotient of the two coefficients, times 10^shift.
Numeric shifted_quotient(const Numeric& left, const Numeric& right, int shift, int scale, Rounding rounding) {
  return with_shifted(left, std::max(shift, 0), right, std::max(-shift, 0),
                      [&](const auto& dividend, const auto& divisor) {
                        return with_scale(rounded_quotient(dividend, divisor, rounding), scale);
                      });
}

Int128 value_of_digits(std::string_view digits) {
  Int128 value = 0;
  for (const char digit : digits) value = value * 10 + (digit - '0');
  return value;
}

// PostgreSQL keeps numbers in base 10,000, and that shows in the scale of a quotient.
struct LeadingGroup {
  int weight = 0;
  Int128 digits = 0;
};

LeadingGroup leading_group(const Numeric& number) {
  if (number.coefficient == 0) return {};
  const int exponent = number.digit_count() - 1 - number.scale;
  const int weight = exponent >> 2;
  if (number.is_long())
    return {weight,
            value_of_digits(std::string_view(number.long_digits).substr(0, exponent - 4 * weight + 1))};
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
                  Numeric::max_precision);
}

void check_divisor(const Numeric& divisor) {
  if (divisor.coefficient == 0) fail(sqlstate::division_by_zero, "division by zero");
}

}  // namespace

Numeric Numeric::of_digits(bool negative, std::string digits, int scale) {
  if (scale > max_scale || std::ssize(digits) - scale > max_whole_digits) numeric_overflow();
  const int sign = negative ? -1 : 1;
  if (digits.size() <= max_short_digits) return {sign * value_of_digits(digits), scale};
  return {sign, scale, std::move(digits)};
}

std::string Numeric::digits() const {
  return is_long() ? long_digits : fmt::to_string(magnitude(coefficient));
}

int Numeric::digit_count() const {
  if (is_long()) return static_cast<int>(long_digits.size());
  return static_cast<int>(std::ranges::upper_bound(powers_of_ten, magnitude(coefficient)) -
                          powers_of_ten.begin());
}

void numeric_overflow() { fail(sqlstate::numeric_value_out_of_range, "value overflows numeric format"); }

Int128 power_of_ten(int exponent) { return powers_of_ten[exponent]; }

Numeric negate(Numeric number) {
  number.coefficient = -number.coefficient;
  return number;
}

Numeric add(const Numeric& left, const Numeric& right) {
  Int128 sum = 0;
  if (left.scale == right.scale && !left.is_long() && !right.is_long() &&
      !__builtin_add_overflow(left.coefficient, right.coefficient, &sum) && is_short(sum)) {
    return {sum, left.scale};
  }
  return with_aligned(left, right, [](const auto& first, const auto& second, int scale) {
    return with_scale(first + second, scale);
  });
}

Numeric subtract(const Numeric& left, const Numeric& right) {
  return add(left, right.is_long() ? negate(right) : Numeric{-right.coefficient, right.scale});
}

Numeric multiply(const Numeric& left, const Numeric& right) {
  const int scale = left.scale + right.scale;
  Int128 product = 0;
  if (scale <= Numeric::max_scale && !left.is_long() && !right.is_long() &&
      !__builtin_mul_overflow(left.coefficient, right.coefficient, &product) && is_short(product)) {
    return {product, scale};
  }
  const int excess = std::max(scale - Numeric::max_scale, 0);
  return with_scale(rounded_quotient<mpz_class>(widened(left) * widened(right), widened({1}, excess),
                                                Rounding::half_away_from_zero),
                    scale - excess);
}

Numeric divide(const Numeric& left, const Numeric& right) {
  check_divisor(right);
  const int scale = quotient_scale(left, right);
  return shifted_quotient(left, right, scale - left.scale + right.scale, scale,
                          Rounding::half_away_from_zero);
}

Numeric divide_to_integer(const Numeric& left, const Numeric& right) {
  check_divisor(right);
  return shifted_quotient(left, right, right.scale - left.scale, 0, Rounding::toward_zero);
}

Numeric modulo(const Numeric& left, const Numeric& right) {
  check_divisor(right);
  return with_aligned(left, right, [](const auto& first, const auto& second, int scale) {
    return with_scale(first % second, scale);
  });
}

Numeric square_root_at_own_scale(const Numeric& number) {
  if (number.is_long()) give_way_before_long_step();
  const mpz_class with_one_more_digit =
      sqrt(mpz_class(number.digits() + std::string(number.scale + 2, '0'), 10));
  const mpz_class root = (with_one_more_digit + 5) / 10;
  return root == 0 ? Numeric{0, number.scale} : Numeric::of_digits(false, root.get_str(), number.scale);
}

int compare(const Numeric& left, const Numeric& right) {
  const auto order = [](const auto& first, const auto& second, int) {
    return (first > second) - (first < second);
  };
  const bool are_alike = left.scale == right.scale && !left.is_long() && !right.is_long();
  return are_alike ? order(left.coefficient, right.coefficient, 0) : with_aligned(left, right, order);
}

Numeric rescale(const Numeric& number, int scale, Rounding rounding) {
  if (scale == number.scale) return number;
  Numeric rounded = shifted_quotient(number, {1}, scale - number.scale, scale, rounding);
  if (scale < 0) rounded = rescale(rounded, 0);
  return rounded;
}

Numeric constrain(const Numeric& number, int precision, int scale) {
  Numeric rounded = rescale(number, scale);
  const bool fits = rounded.is_long() ? rounded.digit_count() <= precision
                                      : magnitude(rounded.coefficient) <
                                            powers_of_ten[std::min(precision, Numeric::max_short_digits)];
  if (fits) return rounded;
  SqlError error(sqlstate::numeric_value_out_of_range, "numeric field overflow");
  error.detail = fmt::format("With precision {} and scale {}, a value must round to less than 10^{} in size.",
                             precision, scale, precision - scale);
  throw error;
}

Numeric trim_scale(Numeric number) {
  if (number.is_long()) {
    const size_t zeros = number.long_digits.size() - 1 - number.long_digits.find_last_not_of('0');
    return rescale(number, std::max(number.scale - static_cast<int>(zeros), 0));
  }
  while (number.scale > 0 && number.coefficient % 10 == 0) {
    number = {number.coefficient / 10, number.scale - 1};
  }
  return number;
}

std::optional<int64_t> round_to_int64(const Numeric& number) {
  const Numeric whole = rescale(number, 0);
  const auto narrow = static_cast<int64_t>(whole.coefficient);
  if (whole.is_long() || narrow != whole.coefficient) return std::nullopt;
  return narrow;
}

}  // namespace spillway::sql
