#include "sql/planner/where_clause.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/expression/comparison.h"
#include "sql/expression/row_subquery.h"
#include "sql/expression/tree.h"
#include "sql/planner/simplified_conditions.h"
#include "sql/planner/subquery_lookahead.h"

namespace spillway::sql {
namespace {

// Beyond this the search for an order would cost more than it saves.
constexpr size_t max_relations_with_semi_joins = 16;

bool tests_membership(const Expression& condition) {
  return condition.kind == ExpressionKind::any || is_row_membership(condition);
}

// Whether the query may run many times, in all of which a subquery without arguments is computed only once.
bool may_run_often(Planner& planner) {
  return std::ranges::any_of(planner.enclosing_queries(),
                             [](const EnclosingQuery& query) { return !query.arguments.empty(); }) ||
         std::ranges::count(planner.common_tables(), CommonTableName::Stage::in_step,
                            &CommonTableName::stage) > 0;
}

}  // namespace

WhereClause::WhereClause(const ast::Expr* where, const Names& names, Planner& planner)
    : Clause(planner, names, "WHERE") {
  if (where != nullptr) find_candidates(*where);
  condition_ = bind_condition(where);
}

void WhereClause::find_candidates(const ast::Expr& node) {
  using enum ast::Connective::Kind;
  using Kind = ast::SubqueryExpr::Kind;
  const auto* connective = node.as<ast::Connective>();
  if (connective != nullptr && connective->kind != negation) {  // WC3.
    for (const ast::Expr& operand : connective->operands) find_candidates(operand);
    return;
  }
  // Some ORMs write EXISTS (...) = true.
  if (const auto* call = node.as<ast::OperatorCall>();
      call != nullptr && call->left != nullptr && call->left->is<ast::SubqueryExpr>() &&
      call->left->as<ast::SubqueryExpr>()->kind == Kind::exists)
    return find_candidates(*call->left);
  const bool is_negated = connective != nullptr && connective->kind == negation;
  const auto* link = (is_negated ? connective->operands.front() : node).as<ast::SubqueryExpr>();
  if (link == nullptr || candidates_.size() == max_relations_with_semi_joins) return;
  if (link->kind == Kind::exists || (link->kind == Kind::any && link->symbol == "=" && !is_negated))  // WC2.
    candidates_.push_back({&node, link});
}

PlannedSubquery WhereClause::subquery(const ast::SubqueryExpr& link) {
  const auto candidate =
      std::ranges::find(candidates_, link.select, [](const Candidate& each) { return each.link->select; });
  if (candidate == candidates_.end()) return Clause::subquery(link);
  return bind_subquery(*link.select, [&](const std::shared_ptr<BoundSelect>& query, InnerQuery& inner) {
    *candidate = {candidate->written, candidate->link, &inner, query, planner_.enclosing_queries().back()};
  });
}

WhereClause::Parts WhereClause::split(Joins joins, const FromClause& from) {
  if (condition_ == nullptr) return {};
  Parts parts;
  for (const Expression* condition : conjuncts_of(*planner_.fold(condition_))) {
    const bool may_hide_one =
        condition->kind == ExpressionKind::logical_or ||
        (condition->kind == ExpressionKind::comparison && condition->argument(0).subquery != nullptr);
    if (joins == Joins::plain && !candidates_.empty() && may_hide_one)
      condition = simplified_condition(*condition, planner_);  // WC3.
    std::ranges::copy(conjuncts_of(*condition), std::back_inserter(parts.conditions));
  }
  for (const Candidate& candidate : std::exchange(candidates_, {})) {
    const auto condition = std::ranges::find_if(parts.conditions, [&](const Expression* each) {
      const bool wraps = each->kind == ExpressionKind::logical_not || tests_membership(*each);
      return (wraps ? each->arguments.back() : each)->subquery == candidate.inner;
    });
    const bool may_join = joins != Joins::none && condition != parts.conditions.end() &&
                          planner_.view_context().uses == nullptr &&
                          from.relations().size() + parts.joins.size() < max_relations_with_semi_joins;
    std::optional<SemiJoin> join = may_join ? as_join(**condition, candidate) : std::nullopt;
    if (!join) {
      planner_.enclosing_queries().push_back(candidate.passed);
      const absl::Cleanup leave = [&] { planner_.enclosing_queries().pop_back(); };
      plan_subquery(*candidate.link, *candidate.query, *candidate.inner);
      continue;
    }
    parts.conditions.erase(condition);
    parts.joins.push_back(*std::move(join));
    planner_.forget_subquery(*candidate.inner);
    if (joins == Joins::rechecked) parts.rechecks.push_back(planner_.fold(bind_condition(candidate.written)));
  }
  return parts;
}

bool WhereClause::reads_own_row(const Expression& value) const {
  const std::vector<EnclosingQuery>& enclosing = planner_.enclosing_queries();
  return reads_column(value, [&](Slot slot) {
    return (enclosing.empty() || std::ranges::count(enclosing.back().argument_slots, slot) == 0) &&
           std::ranges::count(planner_.common_tables(), slot, &CommonTableName::handle) == 0;
  });
}

std::optional<SemiJoin> WhereClause::as_join(const Expression& condition, const Candidate& candidate) {
  const Expressions arguments = candidate.passed.arguments;
  const size_t fields = tests_membership(condition) ? condition.arguments.size() - 1 : 0;
  if (condition.depends_on.is_volatile || !reads_own_row(condition) ||
      (arguments.empty() && may_run_often(planner_)))
    return std::nullopt;
  std::optional<Conditions> on = candidate.query->decorrelate(candidate.passed, fields);
  if (!on) return std::nullopt;
  for (size_t i = 0; i < fields; ++i) {
    const Expression& conversion = *condition.arguments.back()->element;
    const Expression* member =
        rewrite(is_packed_row(conversion) ? conversion.argument(i) : conversion, planner_.arena(),
                [&](const Expression& node) {
                  return node.kind == ExpressionKind::column ? candidate.query->column(node.index) : nullptr;
                });
    on->push_back(make_comparison(Comparison::equal, condition.arguments[i], member, planner_.arena()));
  }
  for (const Expression* test : *on) planner_.mark_used(*test);
  return SemiJoin{condition.kind == ExpressionKind::logical_not ? JoinKind::anti : JoinKind::semi,
                  candidate.query, *std::move(on)};
}

}  // namespace spillway::sql
