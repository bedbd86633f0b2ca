// Folding decides which errors a statement raises: 1/0 fails even if no row reaches it, unless a
// constant condition has already cut it off. So this follows PostgreSQL's order exactly.
#include <algorithm>

#include "sql/expression/comparison.h"
#include "sql/expression/logic.h"
#include "sql/expression/records.h"
#include "sql/expression/tree.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

using enum ExpressionKind;

bool is_constant(const Expression* expression) { return expression->kind == constant; }
bool is_null_constant(const Expression* expression) {
  return is_constant(expression) && expression->constant.is_null();
}

const Expression* fold_connective(const Expression& node, Arena& arena) {
  const bool deciding = node.kind == logical_or;
  std::vector<const Expression*> kept;
  for (const Expression* argument : node.arguments) {
    const Expression* folded = fold_constants(*argument, arena);
    if (!is_constant(folded) || is_null_constant(folded)) {
      kept.push_back(folded);
    } else if (folded->constant.boolean() == deciding) {
      return folded;
    }
  }
  if (!kept.empty() && std::ranges::all_of(kept, is_null_constant)) return kept.front();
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
  if (node.kind == case_when) return reachable_branches(node.arguments, arena);
  std::vector<const Expression*> folded;
  for (const Expression* argument : node.arguments) {
    folded.push_back(fold_constants(*argument, arena));
    if (node.kind == coalesce && is_constant(folded.back()) && !is_null_constant(folded.back())) break;
  }
  return folded;
}

Value evaluate_now(const Expression& node, Arena& arena) {
  const TimeContext unused_time;
  EvaluationContext context{.arena = &arena, .time = &unused_time};
  return node.evaluate(context);
}

// A value that does not fit its domain fails only if it is really used.
const Expression* fold_checked(const Expression& node, Arena& arena) try {
  return make_constant(node.type, evaluate_now(node, arena), arena);
} catch (const SqlError& error) {
  if (!error.state.code.starts_with("2")) throw;
  Expression deferred = node;
  deferred.stability = Stability::stable;
  return make_node(deferred, node.arguments, arena);
}

}  // namespace

const Expression* fold_constants(const Expression& root, Arena& arena) {
  if (root.kind == constant || root.kind == column || root.kind == parameter) return &root;
  if (root.kind == logical_and || root.kind == logical_or) return fold_connective(root, arena);
  const std::vector<const Expression*> arguments = folded_arguments(root, arena);
  if (root.is_strict && std::ranges::any_of(arguments, is_null_constant)) {
    return make_constant(root.type, Value::null(), arena);
  }
  const Expression* node =
      root.kind == any || root.kind == all
          ? make_quantified(root.kind, root.comparison, arguments[0], arguments[1], arena)
          : make_node(root, arguments, arena);
  if (node->depends_on.none() && is_checked(*node)) return fold_checked(*node, arena);
  return node->depends_on.none() ? make_constant(root.type, evaluate_now(*node, arena), arena) : node;
}

}  // namespace spillway::sql
