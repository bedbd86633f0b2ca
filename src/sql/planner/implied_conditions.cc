#include "sql/planner/implied_conditions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <cmath>

#include "sql/expression/arrays.h"
#include "sql/expression/casts.h"
#include "sql/expression/comparison.h"
#include "sql/expression/row_subquery.h"
#include "sql/expression/strict.h"
#include "sql/expression/tree.h"
#include "sql/types/datetime.h"

namespace spillway::sql {
namespace {

// The earliest or the latest moment of the result's type that a cast may turn into `moment`. Around a change
// of the clocks the cast does not keep the order, so the answer allows for each offset of the nearby days.
template <bool is_latest>
int64_t moment_before_cast(Call call, int64_t moment) {
  const Type cast_to = call.argument_type(0);
  const TypeId original = call.result_type();
  const bool is_date = cast_to.is(TypeId::date);
  const int64_t infinity = original == TypeId::date ? infinite_date : infinite_timestamp;
  if (is_date ? !is_finite_date(moment) : !is_finite_timestamp(moment))
    return moment > 0 ? infinity : ~infinity;
  if (is_date) moment = (std::min(moment, end_of_timestamp_dates) + (is_latest ? 1 : 0)) * micros_per_day;

  int64_t bound = moment;
  if (cast_to.is(TypeId::timestamp_tz) || original == TypeId::timestamp_tz) {
    const int64_t sign = original == TypeId::timestamp_tz ? -1 : 1;
    bound = is_latest ? INT64_MIN : INT64_MAX;
    for (int64_t day = -2; day <= 2; ++day) {
      const int64_t moved =
          moment + sign * micros_per_second * call.time().zone.seconds_east_at(moment + day * micros_per_day);
      bound = is_latest ? std::max(bound, moved) : std::min(bound, moved);
    }
  }
  return original == TypeId::date ? floor_divide(bound, micros_per_day) : bound;
}

// Each integer at or above a number is at or above the nearest one too, and likewise below.
int64_t integer_near_numeric(const Numeric& number) {
  return round_to_int64(number).value_or(number.coefficient < 0 ? INT64_MIN : INT64_MAX);
}

int64_t integer_near_floating(double number) {
  return std::isnan(number) ? INT64_MAX : std::llround(std::clamp(number, -0x1p40, 0x1p40));
}

int64_t same_integer(int64_t number) { return number; }

struct CastInverse {
  const Expression* bound(Evaluator evaluator, const Expression* value, Arena& arena) const {
    return make_node({.kind = ExpressionKind::cast,
                      .stability = stability,
                      .is_strict = true,
                      .type = type,
                      .evaluator = evaluator},
                     {&value, 1}, arena);
  }

  Type type;
  Evaluator lowest;
  Evaluator highest = lowest;
  Stability stability = Stability::immutable;
};

std::optional<CastInverse> inverse_of(const Expression& cast) {
  if (cast.kind != ExpressionKind::cast || !cast.depends_on.columns) return std::nullopt;
  const Type from = cast.argument(0).type;
  if (is_moment(from) && is_moment(cast.type) && from.id != cast.type.id) {
    return CastInverse{from.id, strict<moment_before_cast<false>>, strict<moment_before_cast<true>>,
                       cast.stability};
  }
  if (!is_integer(from)) return std::nullopt;
  if (is_subtype(from, cast.type)) return CastInverse{TypeId::int8, strict<same_integer>};
  if (cast.type.is(TypeId::numeric)) return CastInverse{TypeId::int8, strict<integer_near_numeric>};
  // Several bigints may become the same double.
  if (cast.type.is(TypeId::float8) && !from.is(TypeId::int8))
    return CastInverse{TypeId::int8, strict<integer_near_floating>};
  return std::nullopt;
}

void add_bounds_inside_cast(const Expression& cast, Comparison comparison, const Expression* value,
                            Arena& arena, Conditions& implied) {
  using enum Comparison;
  const std::optional<CastInverse> inverse = inverse_of(cast);
  if (!inverse || comparison == not_equal) return;
  const auto add = [&](Comparison test, Evaluator evaluator) {
    implied.push_back(
        make_comparison(test, cast.arguments[0], inverse->bound(evaluator, value, arena), arena));
  };
  if (comparison == equal && inverse->lowest == inverse->highest) return add(equal, inverse->lowest);
  if (comparison != less && comparison != less_or_equal) add(greater_or_equal, inverse->lowest);
  if (comparison != greater && comparison != greater_or_equal) add(less_or_equal, inverse->highest);
}

// What all matches of a regular expression begin with, as far as that is plain to see.
std::string_view anchored_start_of(std::string_view regex) {
  if (!regex.starts_with('^') || regex.find('|') != std::string_view::npos) return {};
  regex.remove_prefix(1);
  const auto is_plain = [](char c) {
    return absl::ascii_isalnum(static_cast<unsigned char>(c)) || absl::StrContains("_-:/@", c);
  };
  size_t length = std::ranges::find_if_not(regex, is_plain) - regex.begin();
  // A quantifier may make the last one optional, even from behind a comment in parentheses.
  if (length > 0 && length < regex.size() && absl::StrContains("*?{(\\", regex[length])) --length;
  return regex.substr(0, length);
}

template <bool is_regex>
Value like_pattern_for(const Expression& node, EvaluationContext& context) {
  const Value given = node.argument(0).evaluate(context);
  if (given.is_null()) return given;
  std::string pattern;
  for (const char c : is_regex ? anchored_start_of(given.bytes()) : given.bytes()) {
    if (absl::StrContains("%_\\", c)) pattern += '\\';
    pattern += c;
  }
  return Value::of_bytes(context.arena->copy(pattern + '%'));
}

// It is only for matching an index, and cannot be evaluated.
const Expression* as_like(const Expression& condition, Evaluator make_pattern, Arena& arena) {
  const Expression* pattern = make_node(
      {.kind = ExpressionKind::function, .type = TypeId::text, .evaluator = make_pattern, .name = "PREFIX"},
      condition.arguments.subspan(1), arena);
  return make_node({.kind = ExpressionKind::operation, .type = TypeId::boolean, .name = "~~"},
                   std::array{condition.arguments[0], pattern}, arena);
}

void add_list_for_each_field(const Expression& membership, Arena& arena, Conditions& implied) {
  for (size_t i = 0; i + 1 < membership.arguments.size(); ++i) {
    if (membership.argument(i).type.is_array) continue;
    implied.push_back(make_quantified(ExpressionKind::any, Comparison::equal, membership.arguments[i],
                                      make_field_list(membership.arguments.back(), i, arena), arena));
  }
}

}  // namespace

bool is_fixed_by(Expressions conditions, const Expression& value) {
  const auto fixes = [&](const Expression* condition) {
    if (condition->kind != ExpressionKind::comparison || condition->comparison != Comparison::equal)
      return false;
    const size_t side = condition->argument(0).depends_on.same_for_all_rows() ? 1 : 0;
    return condition->argument(1 - side).depends_on.same_for_all_rows() &&
           equivalent(condition->argument(side), value);
  };
  return value.depends_on.same_for_all_rows() || std::ranges::any_of(conditions, fixes);
}

Conditions conditions_implied_by(const Expression& condition, Arena& arena) {
  using enum ExpressionKind;
  Conditions implied;
  const auto add_flag = [&](const Expression& flag, bool truth) {
    if (flag.kind != column) return;
    const Expression* value = make_constant(TypeId::boolean, Value::of_bool(truth), arena);
    implied.push_back(make_comparison(Comparison::equal, &flag, value, arena));
  };
  if (condition.kind == ExpressionKind::comparison) {
    add_bounds_inside_cast(condition.argument(0), condition.comparison, condition.arguments[1], arena,
                           implied);
    add_bounds_inside_cast(condition.argument(1), mirrored(condition.comparison), condition.arguments[0],
                           arena, implied);
  } else if (condition.kind == any && condition.comparison == Comparison::equal) {
    const std::optional<CastInverse> inverse = inverse_of(condition.argument(0));
    if (!inverse || inverse->lowest != inverse->highest) return {};
    const Expression* list = condition.arguments[1];
    const Expression* element =
        inverse->bound(inverse->lowest, make_column(0, list->type.element(), {}, arena), arena);
    implied.push_back(make_quantified(any, Comparison::equal, condition.argument(0).arguments[0],
                                      make_array_cast(list, element, arena), arena));
  } else if (is_row_membership(condition)) {
    add_list_for_each_field(condition, arena, implied);
  } else if (condition.kind == operation && condition.name == "~" && condition.arguments.size() == 2) {
    implied.push_back(as_like(condition, like_pattern_for<true>, arena));
  } else if (condition.kind == operation ? condition.name == "^@"
                                         : condition.kind == function && condition.name == "starts_with") {
    implied.push_back(as_like(condition, like_pattern_for<false>, arena));
  } else if (condition.kind == logical_not) {
    add_flag(condition.argument(0), false);
  } else if (condition.kind == operation && (condition.name == "IS TRUE" || condition.name == "IS FALSE")) {
    add_flag(condition.argument(0), condition.name == "IS TRUE");
  } else {
    add_flag(condition, true);
  }
  return implied;
}

}  // namespace spillway::sql
