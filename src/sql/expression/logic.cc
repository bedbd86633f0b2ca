#include "sql/expression/logic.h"

#include "sql/expression/tree.h"

namespace spillway::sql {
namespace {

using enum ExpressionKind;

// One false decides an AND, and one true an OR.
template <bool deciding>
Value evaluate_connective(const Expression& node, EvaluationContext& context) {
  Value result = Value::of_bool(!deciding);
  for (const Expression* condition : node.arguments) {
    const Value value = condition->evaluate(context);
    if (value.is_null()) {
      result = value;
    } else if (value.boolean() == deciding) {
      return value;
    }
  }
  return result;
}

Value evaluate_not(const Expression& node, EvaluationContext& context) {
  const Value value = node.argument(0).evaluate(context);
  return value.is_null() ? value : Value::of_bool(!value.boolean());
}

Value evaluate_null_test(const Expression& node, EvaluationContext& context) {
  return Value::of_bool(node.argument(0).evaluate(context).is_null() == (node.kind == is_null));
}

template <bool wanted_truth>
Value evaluate_truth_test(const Expression& node, EvaluationContext& context) {
  const Value value = node.argument(0).evaluate(context);
  return Value::of_bool(!value.is_null() && value.boolean() == wanted_truth);
}

Value evaluate_case(const Expression& node, EvaluationContext& context) {
  Expressions branches = node.arguments;
  for (; branches.size() > 1; branches = branches.subspan(2)) {
    if (branches[0]->holds(context)) return branches[1]->evaluate(context);
  }
  return branches[0]->evaluate(context);
}

Value evaluate_coalesce(const Expression& node, EvaluationContext& context) {
  for (const Expression* choice : node.arguments) {
    if (const Value value = choice->evaluate(context); !value.is_null()) return value;
  }
  return Value::null();
}

const Expression* make_test(ExpressionKind kind, std::string_view name, Evaluator evaluator,
                            Expressions arguments, Arena& arena) {
  return make_node({.kind = kind, .type = TypeId::boolean, .evaluator = evaluator, .name = name}, arguments,
                   arena);
}

}  // namespace

const Expression* make_connective(ExpressionKind kind, Expressions conditions, Arena& arena) {
  if (conditions.empty()) return make_constant(TypeId::boolean, Value::of_bool(kind == logical_and), arena);
  if (conditions.size() == 1) return conditions[0];
  std::vector<const Expression*> flattened;
  for (const Expression* const& condition : conditions) {
    const Expressions parts = condition->kind == kind ? condition->arguments : Expressions(&condition, 1);
    flattened.insert(flattened.end(), parts.begin(), parts.end());
  }
  return kind == logical_and ? make_test(kind, "AND", evaluate_connective<false>, flattened, arena)
                             : make_test(kind, "OR", evaluate_connective<true>, flattened, arena);
}

const Expression* make_not(const Expression* condition, Arena& arena) {
  return make_test(logical_not, "NOT", evaluate_not, {&condition, 1}, arena);
}

const Expression* make_null_test(ExpressionKind kind, const Expression* operand, Arena& arena) {
  return make_test(kind, kind == is_null ? "IS NULL" : "IS NOT NULL", evaluate_null_test, {&operand, 1},
                   arena);
}

const Expression* make_truth_test(bool truth, const Expression* condition, Arena& arena) {
  return truth ? make_test(operation, "IS TRUE", evaluate_truth_test<true>, {&condition, 1}, arena)
               : make_test(operation, "IS FALSE", evaluate_truth_test<false>, {&condition, 1}, arena);
}

const Expression* make_case(Type type, Expressions branches, Arena& arena) {
  return make_node({.kind = case_when, .type = type, .evaluator = evaluate_case}, branches, arena);
}

const Expression* make_coalesce(Type type, Expressions choices, Arena& arena) {
  return make_node({.kind = coalesce, .type = type, .evaluator = evaluate_coalesce, .name = "COALESCE"},
                   choices, arena);
}

const Expression* make_only_if(const Expression* condition, const Expression* value, Arena& arena) {
  if (condition == nullptr) return value;
  return make_case(value->type,
                   std::array{condition, value, make_constant(value->type, Value::null(), arena)}, arena);
}

}  // namespace spillway::sql
