#include <cmath>
#include <functional>

#include "sql/expression/routine.h"
#include "sql/expression/strict.h"
#include "sql/types/error.h"
#include "sql/types/modifier.h"

namespace spillway::sql {
namespace {

using enum TypeId;

[[noreturn]] void division_by_zero() { fail(sqlstate::kDivisionByZero, "division by zero"); }

template <TypeId kType>
struct Integers {
  static int64_t checked(Int128 number) {
    const auto narrow = static_cast<int64_t>(number);
    if (narrow != number || !is_in_range(kType, narrow)) integer_out_of_range(kType);
    return narrow;
  }

  static int64_t add(int64_t left, int64_t right) { return checked(Int128{left} + right); }
  static int64_t subtract(int64_t left, int64_t right) { return checked(Int128{left} - right); }
  static int64_t multiply(int64_t left, int64_t right) { return checked(Int128{left} * right); }
  static int64_t negate(int64_t number) { return subtract(0, number); }
  static int64_t absolute(int64_t number) { return number < 0 ? negate(number) : number; }

  // The processor traps when it divides the least integer by -1.
  static int64_t divide(int64_t left, int64_t right) {
    if (right == 0) division_by_zero();
    return right == -1 ? negate(left) : left / right;
  }

  static int64_t modulo(int64_t left, int64_t right) {
    if (right == 0) division_by_zero();
    return right == -1 ? 0 : left % right;
  }
};

template <typename Operation>
int64_t bitwise(int64_t left, int64_t right) {
  return Operation()(left, right);
}

Value identity(Value number) { return number; }

template <TypeId kType>
Routines integer_routines() {
  using Math = Integers<kType>;
  return {
      {"+", {kType, kType}, kType, strict<Math::add>},
      {"-", {kType, kType}, kType, strict<Math::subtract>},
      {"*", {kType, kType}, kType, strict<Math::multiply>},
      {"/", {kType, kType}, kType, strict<Math::divide>},
      {"%", {kType, kType}, kType, strict<Math::modulo>},
      {"&", {kType, kType}, kType, strict<bitwise<std::bit_and<>>>},
      {"|", {kType, kType}, kType, strict<bitwise<std::bit_or<>>>},
      {"#", {kType, kType}, kType, strict<bitwise<std::bit_xor<>>>},
      {"+", {kType}, kType, strict<identity>},
      {"-", {kType}, kType, strict<Math::negate>},
      {"abs", {kType}, kType, strict<Math::absolute>},
      {"mod", {kType, kType}, kType, strict<Math::modulo>},
  };
}

// Picks the overload for numerics out of a name that intervals share.
template <Numeric (*kOperation)(const Numeric&, const Numeric&)>
constexpr Evaluator kOnNumerics = strict<kOperation>;

Numeric negate_numeric(Numeric number) { return {-number.coefficient, number.scale}; }
Numeric absolute_numeric(Numeric number) { return number.coefficient < 0 ? negate_numeric(number) : number; }
Numeric sign_of_numeric(Numeric number) { return {compare(number, Numeric())}; }
int64_t scale_of(Numeric number) { return number.scale; }

template <Rounding kRounding>
Numeric to_whole(Numeric number) {
  return rescale(number, 0, kRounding);
}

template <Rounding kRounding>
Numeric to_decimals(Numeric number, int64_t decimals) {
  constexpr int64_t kFarthest = int64_t{2} * Numeric::kMaxScale;
  return rescale(number, static_cast<int>(std::clamp(decimals, -kFarthest, kFarthest)), kRounding);
}

Routines numeric_routines() {
  using enum Rounding;
  return {
      {"+", {kNumeric, kNumeric}, kNumeric, kOnNumerics<add>},
      {"-", {kNumeric, kNumeric}, kNumeric, kOnNumerics<subtract>},
      {"*", {kNumeric, kNumeric}, kNumeric, kOnNumerics<multiply>},
      {"/", {kNumeric, kNumeric}, kNumeric, kOnNumerics<divide>},
      {"%", {kNumeric, kNumeric}, kNumeric, kOnNumerics<modulo>},
      {"+", {kNumeric}, kNumeric, strict<identity>},
      {"-", {kNumeric}, kNumeric, strict<negate_numeric>},
      {"abs", {kNumeric}, kNumeric, strict<absolute_numeric>},
      {"ceil", {kNumeric}, kNumeric, strict<to_whole<kUp>>},
      {"ceiling", {kNumeric}, kNumeric, strict<to_whole<kUp>>},
      {"div", {kNumeric, kNumeric}, kNumeric, kOnNumerics<divide_to_integer>},
      {"floor", {kNumeric}, kNumeric, strict<to_whole<kDown>>},
      {"mod", {kNumeric, kNumeric}, kNumeric, kOnNumerics<modulo>},
      {"round", {kNumeric}, kNumeric, strict<to_whole<kHalfAwayFromZero>>},
      {"round", {kNumeric, kInt4}, kNumeric, strict<to_decimals<kHalfAwayFromZero>>},
      {"scale", {kNumeric}, kInt4, strict<scale_of>},
      {"sign", {kNumeric}, kNumeric, strict<sign_of_numeric>},
      {"trim_scale", {kNumeric}, kNumeric, strict<trim_scale>},
      {"trunc", {kNumeric}, kNumeric, strict<to_whole<kTowardZero>>},
      {"trunc", {kNumeric, kInt4}, kNumeric, strict<to_decimals<kTowardZero>>},
  };
}

// An infinity or a zero is an error unless an operand explains it.
template <typename Operation>
double on_floats(double left, double right) {
  constexpr bool kDivides = std::is_same_v<Operation, std::divides<>>;
  constexpr bool kScales = kDivides || std::is_same_v<Operation, std::multiplies<>>;
  if (kDivides && right == 0 && !std::isnan(left)) division_by_zero();
  const double result = Operation()(left, right);
  if (std::isinf(left) || std::isinf(right)) return result;
  if (std::isinf(result)) fail(sqlstate::kNumericValueOutOfRange, "value out of range: overflow");
  if (kScales && result == 0 && left != 0 && right != 0) {
    fail(sqlstate::kNumericValueOutOfRange, "value out of range: underflow");
  }
  return result;
}

template <double (*kOperation)(double)>
double on_float(double number) {
  return kOperation(number);
}

double negate_float(double number) { return -number; }
double sign_of_float(double number) { return number > 0 ? 1 : number < 0 ? -1 : 0; }

Routines floating_routines() {
  return {
      {"+", {kFloat8, kFloat8}, kFloat8, strict<on_floats<std::plus<>>>},
      {"-", {kFloat8, kFloat8}, kFloat8, strict<on_floats<std::minus<>>>},
      {"*", {kFloat8, kFloat8}, kFloat8, strict<on_floats<std::multiplies<>>>},
      {"/", {kFloat8, kFloat8}, kFloat8, strict<on_floats<std::divides<>>>},
      {"+", {kFloat8}, kFloat8, strict<identity>},
      {"-", {kFloat8}, kFloat8, strict<negate_float>},
      {"abs", {kFloat8}, kFloat8, strict<on_float<std::fabs>>},
      {"ceil", {kFloat8}, kFloat8, strict<on_float<std::ceil>>},
      {"ceiling", {kFloat8}, kFloat8, strict<on_float<std::ceil>>},
      {"floor", {kFloat8}, kFloat8, strict<on_float<std::floor>>},
      {"round", {kFloat8}, kFloat8, strict<on_float<std::rint>>},
      {"sign", {kFloat8}, kFloat8, strict<sign_of_float>},
      {"trunc", {kFloat8}, kFloat8, strict<on_float<std::trunc>>},
  };
}

}  // namespace

Routines number_routines() {
  Routines all;
  for (const Routines& group : {integer_routines<kInt2>(), integer_routines<kInt4>(),
                                integer_routines<kInt8>(), numeric_routines(), floating_routines()}) {
    all.insert(all.end(), group.begin(), group.end());
  }
  return all;
}

}  // namespace spillway::sql
