#include <cmath>
#include <functional>

#include "sql/expression/binding/routine.h"
#include "sql/expression/casts.h"
#include "sql/expression/strict.h"
#include "sql/types/error.h"
#include "sql/types/modifier.h"

namespace spillway::sql {
namespace {

// As in PostgreSQL, the distance wraps around, and bits that are shifted out are no overflow.
template <bool is_left>
int64_t shifted(Call call, int64_t number, int64_t distance) {
  const TypeId type = call.result_type();
  distance &= type == TypeId::int8 ? 63 : 31;
  const int64_t result = is_left ? number << distance : number >> distance;
  return type == TypeId::int8   ? result
         : type == TypeId::int4 ? static_cast<int32_t>(result)
                                : static_cast<int16_t>(result);
}

using enum TypeId;

[[noreturn]] void division_by_zero() { fail(sqlstate::division_by_zero, "division by zero"); }

template <TypeId type>
struct Integers {
  static int64_t checked(Int128 number) {
    const auto narrow = static_cast<int64_t>(number);
    if (narrow != number || !is_in_range(type, narrow)) integer_out_of_range(type);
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

template <TypeId type>
Routines integer_routines() {
  using Math = Integers<type>;
  return {
      {"+", {type, type}, type, strict<Math::add>},
      {"-", {type, type}, type, strict<Math::subtract>},
      {"*", {type, type}, type, strict<Math::multiply>},
      {"/", {type, type}, type, strict<Math::divide>},
      {"%", {type, type}, type, strict<Math::modulo>},
      {"&", {type, type}, type, strict<bitwise<std::bit_and<>>>},
      {"|", {type, type}, type, strict<bitwise<std::bit_or<>>>},
      {"#", {type, type}, type, strict<bitwise<std::bit_xor<>>>},
      {"<<", {type, int4}, type, strict<shifted<true>>},
      {">>", {type, int4}, type, strict<shifted<false>>},
      {"+", {type}, type, strict<identity>},
      {"-", {type}, type, strict<Math::negate>},
      {"@", {type}, type, strict<Math::absolute>},
      {"abs", {type}, type, strict<Math::absolute>},
      {"mod", {type, type}, type, strict<Math::modulo>},
  };
}

// Picks the overload for numerics out of a name that intervals share.
template <Numeric (*operation)(const Numeric&, const Numeric&)>
constexpr Evaluator on_numerics = strict<operation>;

Numeric negate_numeric(Numeric number) { return negate(std::move(number)); }
Numeric absolute_numeric(const Numeric& number) {
  return number.coefficient < 0 ? negate_numeric(number) : number;
}
Numeric sign_of_numeric(const Numeric& number) { return {compare(number, Numeric())}; }
int64_t scale_of(Value number) { return number.scale(); }

template <Rounding rounding>
Numeric to_whole(const Numeric& number) {
  return rescale(number, 0, rounding);
}

template <Rounding rounding>
Numeric to_decimals(const Numeric& number, int64_t decimals) {
  const int64_t scale = std::clamp<int64_t>(decimals, -Numeric::max_whole_digits - 1, Numeric::max_scale);
  return rescale(number, static_cast<int>(scale), rounding);
}

Routines numeric_routines() {
  using enum Rounding;
  return {
      {"+", {numeric, numeric}, numeric, on_numerics<add>},
      {"-", {numeric, numeric}, numeric, on_numerics<subtract>},
      {"*", {numeric, numeric}, numeric, on_numerics<multiply>},
      {"/", {numeric, numeric}, numeric, on_numerics<divide>},
      {"%", {numeric, numeric}, numeric, on_numerics<modulo>},
      {"+", {numeric}, numeric, strict<identity>},
      {"-", {numeric}, numeric, strict<negate_numeric>},
      {"@", {numeric}, numeric, strict<absolute_numeric>},
      {"abs", {numeric}, numeric, strict<absolute_numeric>},
      {"ceil", {numeric}, numeric, strict<to_whole<up>>},
      {"ceiling", {numeric}, numeric, strict<to_whole<up>>},
      {"div", {numeric, numeric}, numeric, on_numerics<divide_to_integer>},
      {"floor", {numeric}, numeric, strict<to_whole<down>>},
      {"mod", {numeric, numeric}, numeric, on_numerics<modulo>},
      {"round", {numeric}, numeric, strict<to_whole<half_away_from_zero>>},
      {"round", {numeric, int4}, numeric, strict<to_decimals<half_away_from_zero>>},
      {"scale", {numeric}, int4, strict<scale_of>},
      {"sign", {numeric}, numeric, strict<sign_of_numeric>},
      {"trim_scale", {numeric}, numeric, strict<trim_scale>},
      {"trunc", {numeric}, numeric, strict<to_whole<toward_zero>>},
      {"trunc", {numeric, int4}, numeric, strict<to_decimals<toward_zero>>},
  };
}

// An infinity or a zero is an error unless an operand explains it.
template <typename Operation>
double on_floats(double left, double right) {
  constexpr bool divides = std::is_same_v<Operation, std::divides<>>;
  constexpr bool scales = divides || std::is_same_v<Operation, std::multiplies<>>;
  if (divides && right == 0 && !std::isnan(left)) division_by_zero();
  const double result = Operation()(left, right);
  if (std::isinf(left) || std::isinf(right)) return result;
  if (std::isinf(result)) fail(sqlstate::numeric_value_out_of_range, "value out of range: overflow");
  if (scales && result == 0 && left != 0 && right != 0) {
    fail(sqlstate::numeric_value_out_of_range, "value out of range: underflow");
  }
  return result;
}

// A double has more than twice the digits, so rounding twice gives the same result as rounding once.
template <typename Operation>
double on_reals(double left, double right) {
  return narrow_to_real(on_floats<Operation>(left, right));
}

template <typename Operation>
Routines real_operators(std::string_view symbol) {
  return {{symbol, {float4, float4}, float4, strict<on_reals<Operation>>},
          {symbol, {float4, float8}, float8, strict<on_floats<Operation>>},
          {symbol, {float8, float4}, float8, strict<on_floats<Operation>>}};
}

template <double (*operation)(double)>
double on_float(double number) {
  return operation(number);
}

double negate_float(double number) { return -number; }
double sign_of_float(double number) { return number > 0 ? 1 : number < 0 ? -1 : 0; }

Routines floating_routines() {
  return {
      {"+", {float8, float8}, float8, strict<on_floats<std::plus<>>>},
      {"-", {float8, float8}, float8, strict<on_floats<std::minus<>>>},
      {"*", {float8, float8}, float8, strict<on_floats<std::multiplies<>>>},
      {"/", {float8, float8}, float8, strict<on_floats<std::divides<>>>},
      {"+", {float8}, float8, strict<identity>},
      {"-", {float8}, float8, strict<negate_float>},
      {"+", {float4}, float4, strict<identity>},
      {"-", {float4}, float4, strict<negate_float>},
      {"@", {float4}, float4, strict<on_float<std::fabs>>},
      {"abs", {float4}, float4, strict<on_float<std::fabs>>},
      {"@", {float8}, float8, strict<on_float<std::fabs>>},
      {"abs", {float8}, float8, strict<on_float<std::fabs>>},
      {"ceil", {float8}, float8, strict<on_float<std::ceil>>},
      {"ceiling", {float8}, float8, strict<on_float<std::ceil>>},
      {"floor", {float8}, float8, strict<on_float<std::floor>>},
      {"round", {float8}, float8, strict<on_float<std::rint>>},
      {"sign", {float8}, float8, strict<sign_of_float>},
      {"trunc", {float8}, float8, strict<on_float<std::trunc>>},
  };
}

}  // namespace

Routines number_routines() {
  Routines all;
  for (const Routines& group :
       {integer_routines<int2>(), integer_routines<int4>(), integer_routines<int8>(), numeric_routines(),
        floating_routines(), real_operators<std::plus<>>("+"), real_operators<std::minus<>>("-"),
        real_operators<std::multiplies<>>("*"), real_operators<std::divides<>>("/")}) {
    all.insert(all.end(), group.begin(), group.end());
  }
  return all;
}

}  // namespace spillway::sql
