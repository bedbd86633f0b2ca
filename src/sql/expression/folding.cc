// Folding decides which errors a statement raises: 1/0 fails even if no row reaches it, unless a
// constant condition has already cut it off. So this follows PostgreSQL's order exactly.
#include <algorithm>

#include "sql/expression/comparison.h"
#include "sql/expression/logic.h"
#include "sql/expression/tree.h"

namespace spillway::sql {
namespace {

using enum ExpressionKind;

bool is_constant(const Expression* expression) { return expression->kind == kConstant; }
bool is_null(const Expression* expression) {
  return is_constant(expression) && expression->constant.is_null();
}

const Expression* fold_connective(const Expression& node, Arena& arena) {
  const bool deciding = node.kind == kOr;
  std::vector<const Expression*> kept;
  for (const Expression* argument : node.arguments) {
    const Expression* folded = fold_constants(*argument, arena);
    if (!is_constant(folded) || is_null(folded)) {
      kept.push_back(folded);
    } else if (folded->constant.boolean() == deciding) {
      return folded;
    }
  }
  if (!kept.empty() && std::ranges::all_of(kept, is_null)) return kept.front();
  return make_connective(node.kind, kept, arena);
}

std::vector<const Expression*> reachable_branches(Expressions branches, Arena& arena) {
  std::vector<const Expression*> kept;
  const Expression* otherwise = branches.back();
  for (; branches.size() > 1; branches = branches.subspan(2)) {
    const Expression* condition = fold_constants(*branches[0], arena);
    if (!is_constant(condition)) {
      kept.insert(kept.end(), {condition, fold_constants(*branches[1], arena)});
    } else if (condition->constant.is_true()) {
      otherwise = branches[1];
      break;
    }
  }
  kept.push_back(fold_constants(*otherwise, arena));
  return kept;
}

std::vector<const Expression*> folded_arguments(const Expression& node, Arena& arena) {
  if (node.kind == kCase) return reachable_branches(node.arguments, arena);
  std::vector<const Expression*> folded;
  for (const Expression* argument : node.arguments) {
    folded.push_back(fold_constants(*argument, arena));
    if (node.kind == kCoalesce && is_constant(folded.back()) && !is_null(folded.back())) break;
  }
  return folded;
}

Value evaluate_now(const Expression& node, Arena& arena) {
  const TimeContext unused_time;
  EvaluationContext context{.arena = &arena, .time = &unused_time};
  return node.evaluate(context);
}

}  // namespace

const Expression* fold_constants(const Expression& root, Arena& arena) {
  if (root.kind == kConstant || root.kind == kColumn || root.kind == kParameter) return &root;
  if (root.kind == kAnd || root.kind == kOr) return fold_connective(root, arena);
  const std::vector<const Expression*> arguments = folded_arguments(root, arena);
  if (root.is_strict && std::ranges::any_of(arguments, is_null))
    return make_constant(root.type, Value::null(), arena);
  const Expression* node =
      root.kind == kAny || root.kind == kAll
          ? make_quantified(root.kind, root.comparison, arguments[0], arguments[1], arena)
          : make_node(root, arguments, arena);
  return node->depends_on.none() ? make_constant(root.type, evaluate_now(*node, arena), arena) : node;
}

}  // namespace spillway::sql
