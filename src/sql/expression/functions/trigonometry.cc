// The circular and hyperbolic functions, in radians.
#include <cmath>
#include <numbers>

#include "sql/expression/binding/routine.h"
#include "sql/expression/strict.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

template <double (*function)(double)>
double within_domain(double argument) {
  const double result = function(argument);
  if (std::isnan(result) && !std::isnan(argument))
    fail(sqlstate::numeric_value_out_of_range, "input is out of range");
  return result;
}

template <double (*function)(double)>
Routine real_function(std::string_view name) {
  return {name, {TypeId::float8}, TypeId::float8, strict<within_domain<function>>};
}

double cotangent(double angle) { return 1 / std::tan(angle); }
double angle_of_point(double y, double x) { return std::atan2(y, x); }

constexpr double radians_per_degree = std::numbers::pi / 180;

double in_radians(double degrees) { return degrees * radians_per_degree; }
double in_degrees(double radians) {
  const double degrees = radians / radians_per_degree;
  if (std::isinf(degrees) && !std::isinf(radians))
    fail(sqlstate::numeric_value_out_of_range, "value out of range: overflow");
  return degrees;
}

}  // namespace

Routines trigonometric_routines() {
  using enum TypeId;
  return {
      real_function<std::acos>("acos"),     real_function<std::acosh>("acosh"),
      real_function<std::asin>("asin"),     real_function<std::asinh>("asinh"),
      real_function<std::atan>("atan"),     {"atan2", {float8, float8}, float8, strict<angle_of_point>},
      real_function<std::atanh>("atanh"),   real_function<std::cos>("cos"),
      real_function<std::cosh>("cosh"),     real_function<cotangent>("cot"),
      real_function<in_degrees>("degrees"), real_function<in_radians>("radians"),
      real_function<std::sin>("sin"),       real_function<std::sinh>("sinh"),
      real_function<std::tan>("tan"),       real_function<std::tanh>("tanh"),
  };
}

}  // namespace spillway::sql
