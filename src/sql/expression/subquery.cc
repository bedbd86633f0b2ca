#include "sql/expression/subquery.h"

#include <algorithm>

#include "sql/expression/row_subquery.h"
#include "sql/expression/tree.h"
#include "sql/types/array.h"
#include "sql/types/compare.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

// The subquery gets an arena of its own: it may reset it, and the caller's holds live values.
// Each row is converted by the node's element, if it has one, and lasts only while it is consumed.
void run(const Expression& node, EvaluationContext context, absl::FunctionRef<bool(Value)> consume) {
  Arena scratch;
  context.arena = &scratch;
  node.subquery->pass(node.arguments, context);
  Arena converted;
  EvaluationContext converting = context;
  converting.arena = &converted;
  node.subquery->run(context, [&](const Value* row) {
    if (node.element == nullptr) return consume(*row);
    converted.reset();
    converting.row = row;
    return consume(node.element->evaluate(converting));
  });
}

Value find_any_row(const Expression& node, EvaluationContext& context, Arena& /*results*/) {
  bool found = false;
  run(node, context, [&](Value) {
    found = true;
    return false;
  });
  return Value::of_bool(found);
}

Value find_only_row(const Expression& node, EvaluationContext& context, Arena& results) {
  std::optional<Value> only;
  run(node, context, [&](Value value) {
    if (only) {
      fail(sqlstate::cardinality_violation, "more than one row returned by a subquery used as an expression");
    }
    only = value.copy_to(results);
    return true;
  });
  return only.value_or(Value::null());
}

std::vector<Value> all_rows(const Expression& node, EvaluationContext& context, Arena& results) {
  std::vector<Value> rows;
  run(node, context, [&](Value value) {
    rows.push_back(value.copy_to(results));
    if (rows.size() * sizeof(Value) + results.reserved_bytes() > max_value_bytes) {
      fail(sqlstate::program_limit_exceeded, "the result of a subquery exceeds {} bytes", max_value_bytes);
    }
    return true;
  });
  return rows;
}

Value list_rows(const Expression& node, EvaluationContext& context, Arena& results) {
  return Array::pack(all_rows(node, context, results), results);
}

Value collect_rows(const Expression& node, EvaluationContext& context, Arena& results) {
  std::vector<Value> rows = all_rows(node, context, results);
  const bool are_packed = is_packed_row(*node.element);
  const bool are_integers = is_ordered_as_integer(node.element->type);
  std::ranges::sort(rows, [&](Value left, Value right) {
    check_for_interrupts();
    if (are_integers)
      return std::pair(left.is_null(), left.integer()) < std::pair(right.is_null(), right.integer());
    return are_packed ? packed_row_precedes(*node.element, left, right)
                      : compare(node.element->type, left, right) < 0;
  });
  return Array::pack(rows, results);
}

template <auto compute>
Value once_if_possible(const Expression& node, EvaluationContext& context) {
  if (!node.arguments.empty()) return compute(node, context, *context.arena);
  Arena results;
  return context.cache->once(node.subquery, [&] { return compute(node, context, results); });
}

const Expression* make_subquery(const PlannedSubquery& planned, Type type, Evaluator evaluator,
                                const Expression* element, Arena& arena) {
  const bool varies = planned.is_volatile && !planned.arguments.empty();
  return make_node({.kind = ExpressionKind::subquery,
                    .stability = varies ? Stability::volatile_call : Stability::stable,
                    .is_semi_join = planned.is_semi_join,
                    .type = type,
                    .evaluator = evaluator,
                    .element = element,
                    .subquery = planned.subquery},
                   planned.arguments, arena);
}

}  // namespace

const Expression* make_exists(const PlannedSubquery& planned, Arena& arena) {
  return make_subquery(planned, TypeId::boolean, once_if_possible<find_any_row>, nullptr, arena);
}

const Expression* make_scalar_subquery(const PlannedSubquery& planned, Arena& arena) {
  return make_subquery(planned, planned.column_types[0], once_if_possible<find_only_row>, nullptr, arena);
}

const Expression* make_row_subquery(const PlannedSubquery& planned, const Expression* conversion,
                                    Arena& arena) {
  return make_subquery(planned, conversion->type, once_if_possible<find_only_row>, conversion, arena);
}

const Expression* make_array_subquery(const PlannedSubquery& planned, Arena& arena) {
  if (planned.column_types[0].is_array) unsupported("an array with several dimensions");
  return make_subquery(planned, planned.column_types[0].array(), once_if_possible<list_rows>, nullptr, arena);
}

const Expression* make_subquery_set(const PlannedSubquery& planned, const Expression* conversion,
                                    Arena& arena) {
  return make_subquery(planned, conversion->type.array(), once_if_possible<collect_rows>, conversion, arena);
}

}  // namespace spillway::sql
