#include "sql/expression/comparison.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "sql/expression/arrays.h"
#include "sql/expression/tree.h"
#include "sql/types/array.h"
#include "sql/types/compare.h"

namespace spillway::sql {
namespace {

using enum Comparison;
using enum ExpressionKind;

template <typename Holds>
Value compare_integers(const Expression& node, EvaluationContext& context) {
  const Value left = node.argument(0).evaluate(context);
  const Value right = node.argument(1).evaluate(context);
  if (left.is_null() || right.is_null()) return Value::null();
  return Value::of_bool(Holds()(left.integer(), right.integer()));
}

template <typename Holds>
Value compare_values(const Expression& node, EvaluationContext& context) {
  const Value left = node.argument(0).evaluate(context);
  const Value right = node.argument(1).evaluate(context);
  if (left.is_null() || right.is_null()) return Value::null();
  return Value::of_bool(Holds()(compare(node.argument(0).type, left, right), 0));
}

struct ComparisonFacts {
  std::string_view symbol;
  Comparison mirrored;
  bool (*holds)(int order);
  Evaluator for_integers;
  Evaluator for_values;
};

template <typename Holds>
constexpr ComparisonFacts facts(std::string_view symbol, Comparison mirrored) {
  return {symbol, mirrored, [](int order) { return Holds()(order, 0); }, compare_integers<Holds>,
          compare_values<Holds>};
}

constexpr std::array comparisons = {
    facts<std::equal_to<>>("=", equal), facts<std::not_equal_to<>>("<>", not_equal),
    facts<std::less<>>("<", greater),   facts<std::less_equal<>>("<=", greater_or_equal),
    facts<std::greater<>>(">", less),   facts<std::greater_equal<>>(">=", less_or_equal),
};

const ComparisonFacts& facts_of(Comparison comparison) {
  return comparisons[static_cast<size_t>(comparison)];
}

// An OR (for ANY) or an AND (for ALL) of the comparisons with each element.
Value quantify_by_scan(const Expression& node, EvaluationContext& context) {
  const Value left = node.argument(0).evaluate(context);
  const Value right = node.argument(1).evaluate(context);
  if (right.is_null()) return Value::null();
  const bool deciding = node.kind == any;
  const Array array(right);
  Value result = Value::of_bool(!deciding);
  for (size_t index = 0, size = array.size(); index < size; ++index) {
    const Value element = array[index];
    if (left.is_null() || element.is_null()) {
      result = Value::null();
    } else if (facts_of(node.comparison).holds(compare(node.argument(0).type, left, element)) == deciding) {
      return Value::of_bool(deciding);
    }
  }
  return result;
}

template <bool deciding>
Value quantify_by_test(const Expression& node, EvaluationContext& context) {
  std::array sides{node.argument(0).evaluate(context), Value::null()};
  const Value right = node.argument(1).evaluate(context);
  if (right.is_null()) return right;
  EvaluationContext testing = context;
  testing.row = sides.data();
  const Array array(right);
  Value result = Value::of_bool(!deciding);
  for (size_t index = 0; index < array.size(); ++index) {
    sides[1] = array[index];
    const Value outcome = node.element->evaluate(testing);
    if (outcome.is_null()) {
      result = outcome;
    } else if (outcome.boolean() == deciding) {
      return outcome;
    }
  }
  return result;
}

// IN and NOT IN over a sorted array, whose NULLs come last.
Value search_sorted(const Expression& node, Value left, Array array) {
  const bool deciding = node.kind == any;
  if (array.size() == 0) return Value::of_bool(!deciding);
  if (left.is_null()) return left;
  const Type type = node.argument(0).type;
  const bool are_integers = is_ordered_as_integer(type);
  for (size_t begin = 0, end = array.size(); begin < end;) {
    const size_t middle = (begin + end) / 2;
    const Value right = array[middle];
    const std::strong_ordering order = are_integers && !right.is_null() ? left.integer() <=> right.integer()
                                                                        : compare(type, left, right) <=> 0;
    if (order == 0) return Value::of_bool(deciding);
    if (order < 0) {
      end = middle;
    } else {
      begin = middle + 1;
    }
  }
  return array[array.size() - 1].is_null() ? Value::null() : Value::of_bool(!deciding);
}

Value quantify_by_search(const Expression& node, EvaluationContext& context) {
  const Value left = node.argument(0).evaluate(context);
  return search_sorted(node, left, Array(node.argument(1).evaluate(context)));
}

constexpr size_t longest_scanned_list = 16;

// For an array that stays the same throughout the statement, as a parameter does.
Value quantify_after_sorting(const Expression& node, EvaluationContext& context) {
  const Value given = node.argument(1).kind == parameter ? node.argument(1).evaluate(context) : Value::null();
  if (context.cache == nullptr || (!given.is_null() && Array(given).size() <= longest_scanned_list))
    return quantify_by_scan(node, context);
  const Value left = node.argument(0).evaluate(context);
  const Value sorted = context.cache->once(&node, [&] {
    const Value array = node.argument(1).evaluate(context);
    return array.is_null() ? array : sorted_array(node.argument(1).type.element(), array, *context.arena);
  });
  return sorted.is_null() ? sorted : search_sorted(node, left, Array(sorted));
}

bool is_worth_sorting(const Expression& array) {
  if (array.kind == cast) return is_worth_sorting(array.argument(0));
  if (!array.depends_on.same_for_all_rows()) return false;
  // A setting may change while the statement runs.
  return array.kind == subquery || (!array.depends_on.statement &&
                                    (array.name != "ARRAY" || array.arguments.size() > longest_scanned_list));
}

Value evaluate_is_distinct(const Expression& node, EvaluationContext& context) {
  const Value left = node.argument(0).evaluate(context);
  return Value::of_bool(compare(node.argument(0).type, left, node.argument(1).evaluate(context)) != 0);
}

template <int direction>
Value evaluate_extreme(const Expression& node, EvaluationContext& context) {
  Value best;
  for (const Expression* choice : node.arguments) {
    const Value value = choice->evaluate(context);
    if (!value.is_null() && (best.is_null() || compare(node.type, value, best) * direction > 0)) best = value;
  }
  return best;
}

}  // namespace

Comparison mirrored(Comparison comparison) { return facts_of(comparison).mirrored; }
std::string_view symbol_of(Comparison comparison) { return facts_of(comparison).symbol; }

std::optional<Comparison> comparison_with_symbol(std::string_view symbol) {
  const auto* found = std::ranges::find(comparisons, symbol, &ComparisonFacts::symbol);
  if (found == comparisons.end()) return std::nullopt;
  return static_cast<Comparison>(found - comparisons.begin());
}

const Expression* make_comparison(Comparison comparison, const Expression* left, const Expression* right,
                                  Arena& arena) {
  const ComparisonFacts& facts = facts_of(comparison);
  return make_node({.kind = ExpressionKind::comparison,
                    .comparison = comparison,
                    .is_strict = true,
                    .type = TypeId::boolean,
                    .evaluator = is_ordered_as_integer(left->type) ? facts.for_integers : facts.for_values,
                    .name = facts.symbol},
                   std::array{left, right}, arena);
}

const Expression* make_quantified(ExpressionKind kind, Comparison comparison, const Expression* left,
                                  const Expression* array, Arena& arena) {
  const bool is_membership = comparison == (kind == any ? equal : not_equal);
  const bool is_known = array->kind == constant && !array->constant.is_null();
  if (is_membership && is_known) {
    array = make_constant(array->type, sorted_array(array->type.element(), array->constant, arena), arena);
  }
  const bool is_sorted = is_known || (array->kind == subquery && array->element != nullptr);
  return make_node(
      {.kind = kind,
       .comparison = comparison,
       .type = TypeId::boolean,
       .evaluator = !is_membership                                         ? quantify_by_scan
                    : is_sorted                                            ? quantify_by_search
                    : left->depends_on.columns && is_worth_sorting(*array) ? quantify_after_sorting
                                                                           : quantify_by_scan,
       .name = symbol_of(comparison)},
      std::array{left, array}, arena);
}

const Expression* make_quantified_test(ExpressionKind kind, const Expression* test, const Expression* left,
                                       const Expression* array, Arena& arena) {
  return make_node({.kind = operation,
                    .stability = test->stability,
                    .type = TypeId::boolean,
                    .evaluator = kind == any ? quantify_by_test<true> : quantify_by_test<false>,
                    .name = arena.copy(fmt::format("{} {}", test->name, kind == any ? "ANY" : "ALL")),
                    .element = test},
                   std::array{left, array}, arena);
}

const Expression* make_is_distinct(const Expression* left, const Expression* right, Arena& arena) {
  return make_node({.kind = operation,
                    .type = TypeId::boolean,
                    .evaluator = evaluate_is_distinct,
                    .name = "IS DISTINCT FROM"},
                   std::array{left, right}, arena);
}

const Expression* make_extreme(Extreme extreme, Type type, Expressions choices, Arena& arena) {
  const bool least = extreme == Extreme::least;
  return make_node({.kind = function,
                    .type = type,
                    .evaluator = least ? evaluate_extreme<-1> : evaluate_extreme<1>,
                    .name = least ? "LEAST" : "GREATEST"},
                   choices, arena);
}

}  // namespace spillway::sql
