// Powers, roots and logarithms. Those of a numeric are computed by MPFR, and rounded to the scale that
// PostgreSQL 15 chooses.
#include <mpfr.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "sql/expression/binding/routine.h"
#include "sql/expression/strict.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

constexpr SqlState invalid_argument_for_logarithm{"2201E"};
constexpr SqlState invalid_argument_for_power{"2201F"};

constexpr int least_significant_digits = 16;
// MPFR cannot be interrupted, and takes some milliseconds for so many.
constexpr int most_computed_digits = 6000;
// A result that is exact in decimal is not in binary. It is first rounded to so many more digits, which mends
// that.
constexpr int guard_digits = 12;

class BigFloat {
 public:
  explicit BigFloat(int digits) { mpfr_init2(value_, 4 * digits + 128); }
  BigFloat(const Numeric& number, int digits) : BigFloat(digits + number.digit_count()) {
    mpfr_set_str(
        value_,
        fmt::format("{}0{}e-{}", number.coefficient < 0 ? "-" : "", number.digits(), number.scale).c_str(),
        10, MPFR_RNDN);
  }
  BigFloat(const BigFloat&) = delete;
  BigFloat& operator=(const BigFloat&) = delete;
  ~BigFloat() { mpfr_clear(value_); }

  mpfr_ptr get() { return value_; }

  Numeric rounded(int scale) {
    std::string text(mpfr_snprintf(nullptr, 0, "%.*Rf", scale + guard_digits, value_), '\0');
    mpfr_snprintf(text.data(), text.size() + 1, "%.*Rf", scale + guard_digits, value_);
    return parse_numeric(text, scale);
  }

 private:
  mpfr_t value_;
};

using BigOperation = int (*)(mpfr_ptr, mpfr_srcptr, mpfr_srcptr, mpfr_rnd_t);

template <int (*function)(mpfr_ptr, mpfr_srcptr, mpfr_rnd_t)>
int of_first(mpfr_ptr result, mpfr_srcptr first, mpfr_srcptr /*second*/, mpfr_rnd_t rounding) {
  return function(result, first, rounding);
}

int logarithm_in_base(mpfr_ptr result, mpfr_srcptr base, mpfr_srcptr number, mpfr_rnd_t rounding) {
  BigFloat divisor(static_cast<int>(mpfr_get_prec(result) / 4));
  mpfr_log(divisor.get(), base, rounding);
  mpfr_log(result, number, rounding);
  return mpfr_div(result, result, divisor.get(), rounding);
}

// The scale is the greatest of `scale` and those of the operands that count. `magnitude` is about the
// result's log10.
Numeric compute(BigOperation operation, const Numeric& first, const Numeric& second, int scale,
                double magnitude) {
  scale = std::clamp(std::max(scale, first.scale), 0, Numeric::max_precision);
  if (magnitude > Numeric::max_whole_digits) numeric_overflow();
  if (magnitude < -scale - 2) return {0, scale};
  const int digits = scale + static_cast<int>(std::max(magnitude, 0.0)) + 2 * guard_digits;
  if (std::max({digits, first.digit_count(), second.digit_count()}) > most_computed_digits)
    fail(sqlstate::program_limit_exceeded, "a power, root or logarithm can have at most {} digits",
         most_computed_digits);
  if (digits > 200) give_way_before_long_step();
  BigFloat result(digits);
  operation(result.get(), BigFloat(first, digits + second.digit_count()).get(),
            BigFloat(second, digits).get(), MPFR_RNDN);
  mpfr_free_cache2(MPFR_FREE_LOCAL_CACHE);
  return result.rounded(scale);
}

// The exponent of its first digit.
int decimal_weight(const Numeric& number) {
  return number.coefficient == 0 ? 0 : number.digit_count() - number.scale - 1;
}

double approximately(const Numeric& number) { return mpfr_get_d(BigFloat(number, 20).get(), MPFR_RNDN); }

double approximate_log10(const Numeric& number) {
  const int weight = decimal_weight(number);
  if (weight == 0 || weight == -1)
    return std::log1p(approximately(subtract(number.coefficient < 0 ? negate(number) : number, {1}))) *
           std::numbers::log10e;
  return weight + std::log10(std::stod("0." + number.digits().substr(0, 17)) * 10);
}

// Of its natural logarithm.
int weight_of_logarithm(const Numeric& number) {
  if (number.coefficient == 0) fail(invalid_argument_for_logarithm, "cannot take logarithm of zero");
  if (number.coefficient < 0)
    fail(invalid_argument_for_logarithm, "cannot take logarithm of a negative number");
  if (compare(number, {9, 1}) >= 0 && compare(number, {11, 1}) <= 0)
    return decimal_weight(subtract(number, {1}));
  return static_cast<int>(std::log10(std::abs(approximate_log10(number) * std::numbers::ln10)));
}

int scale_for_magnitude(double magnitude) {
  return least_significant_digits - static_cast<int>(std::clamp(magnitude, -2000.0, 2000.0));
}

void check_power(bool is_zero, bool is_negative, bool has_negative_exponent, bool has_whole_exponent) {
  if (is_zero && has_negative_exponent)
    fail(invalid_argument_for_power, "zero raised to a negative power is undefined");
  if (is_negative && !has_whole_exponent)
    fail(invalid_argument_for_power,
         "a negative number raised to a non-integer power yields a complex result");
}

Numeric numeric_power(const Numeric& base, const Numeric& exponent) {
  const bool is_whole = trim_scale(exponent).scale == 0;
  check_power(base.coefficient == 0, base.coefficient < 0, exponent.coefficient < 0, is_whole);
  const double magnitude = base.coefficient == 0 || approximate_log10(base) == 0
                               ? 0
                               : approximate_log10(base) * approximately(exponent);
  const bool is_small_integer = is_whole && std::abs(approximately(exponent)) <= INT32_MAX;
  return compute(
      mpfr_pow, base, exponent,
      is_small_integer ? least_significant_digits : std::max(scale_for_magnitude(magnitude), exponent.scale),
      magnitude);
}

Numeric numeric_exp(const Numeric& exponent) {
  const double magnitude = approximately(exponent) * std::numbers::log10e;
  return compute(of_first<mpfr_exp>, exponent, {}, scale_for_magnitude(magnitude), magnitude);
}

Numeric numeric_sqrt(const Numeric& number) {
  if (number.coefficient < 0)
    fail(invalid_argument_for_power, "cannot take square root of a negative number");
  const int weight = decimal_weight(number);
  // PostgreSQL counts in groups of four digits.
  const Numeric root = compute(of_first<mpfr_sqrt>, number, {},
                               least_significant_digits - (2 * (weight >> 2) + 1), weight / 2.0);
  // The root of 4.000000000000002 is 2.00000000000000049999..., which the guard digits take for a half.
  const Numeric least = subtract(root, {5, root.scale + 1});
  const bool is_too_high = root.coefficient != 0 && compare(multiply(least, least), number) > 0;
  return is_too_high ? subtract(root, {1, root.scale}) : root;
}

Numeric numeric_ln(const Numeric& number) {
  return compute(of_first<mpfr_log>, number, {}, least_significant_digits - weight_of_logarithm(number), 6);
}

Numeric numeric_log(const Numeric& base, const Numeric& number) {
  const int weight = -weight_of_logarithm(base) + weight_of_logarithm(number);
  if (compare(base, {1}) == 0) fail(sqlstate::division_by_zero, "division by zero");
  return compute(logarithm_in_base, base, number, std::max(least_significant_digits - weight, number.scale),
                 std::max(weight, 0) + 2);
}

Numeric numeric_log10(const Numeric& number) { return numeric_log({10}, number); }

double within_range(double result, bool may_be_infinite, bool may_be_zero) {
  if (std::isinf(result) && !may_be_infinite)
    fail(sqlstate::numeric_value_out_of_range, "value out of range: overflow");
  if (result == 0 && !may_be_zero)
    fail(sqlstate::numeric_value_out_of_range, "value out of range: underflow");
  return result;
}

double float_power(double base, double exponent) {
  check_power(base == 0, base < 0, exponent < 0, std::floor(exponent) == exponent || std::isnan(exponent));
  const bool has_infinity = std::isinf(base) || std::isinf(exponent);
  return within_range(std::pow(base, exponent), has_infinity, has_infinity || base == 0);
}

double float_exp(double exponent) {
  return within_range(std::exp(exponent), std::isinf(exponent), std::isinf(exponent));
}

double float_sqrt(double number) {
  if (number < 0) fail(invalid_argument_for_power, "cannot take square root of a negative number");
  return std::sqrt(number);
}

template <double (*logarithm)(double)>
double float_logarithm(double number) {
  if (number <= 0)
    fail(invalid_argument_for_logarithm, "cannot take logarithm of {}",
         number == 0 ? "zero" : "a negative number");
  return logarithm(number);
}

double cube_root(double number) { return std::cbrt(number); }
double pi() { return std::numbers::pi; }

}  // namespace

Routines exponential_routines() {
  using enum TypeId;
  Routines all = {
      {"cbrt", {float8}, float8, strict<cube_root>},
      {"exp", {float8}, float8, strict<float_exp>},
      {"exp", {numeric}, numeric, strict<numeric_exp>},
      {"ln", {float8}, float8, strict<float_logarithm<std::log>>},
      {"ln", {numeric}, numeric, strict<numeric_ln>},
      {"log", {numeric, numeric}, numeric, strict<numeric_log>},
      {"pi", {}, float8, strict<pi>},
      {"sqrt", {float8}, float8, strict<float_sqrt>},
      {"sqrt", {numeric}, numeric, strict<numeric_sqrt>},
  };
  for (const std::string_view function : {"log", "log10"}) {
    all.push_back({function, {float8}, float8, strict<float_logarithm<std::log10>>});
    all.push_back({function, {numeric}, numeric, strict<numeric_log10>});
  }
  for (const std::string_view function : {"^", "pow", "power"}) {
    all.push_back({function, {float8, float8}, float8, strict<float_power>});
    all.push_back({function, {numeric, numeric}, numeric, strict<numeric_power>});
  }
  return all;
}

}  // namespace spillway::sql
