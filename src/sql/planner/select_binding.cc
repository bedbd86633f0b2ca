// The methods of SelectPlanner that give the clauses their names and types.
#include <algorithm>

#include "sql/expression/tree.h"
#include "sql/planner/row_sources.h"
#include "sql/planner/select_planner.h"
#include "sql/planner/set_operations.h"

namespace spillway::sql {
namespace {

// Empty unless the node is a column name without a table.
std::string_view bare_name(const ast::Expr& node) {
  const auto* reference = node.as<ast::ColumnRef>();
  return reference != nullptr && reference->table.empty() ? reference->column : std::string_view();
}

bool is_union(const ast::SelectStmt& select) {
  return select.set_operation != nullptr && select.set_operation->kind == ast::SetOperation::Kind::set_union;
}

void limit_lists(const ast::SelectStmt& select) {
  limit_list(select.order_by.size(), "ORDER BY");
  limit_list(select.distinct_on.size(), "DISTINCT ON");
}

}  // namespace

SelectPlanner::SelectPlanner(const ast::SelectStmt& select, Planner& planner)
    : BoundSelect(planner),
      select_(select),
      earlier_side_effects_(planner.side_effects()),
      with_(select.with, planner),
      from_(planner),
      grouping_(from_, planner),
      windows_(planner),
      sets_(planner),
      is_union_(is_union(select)),
      is_distinct_((select.distinct && select.distinct_on.empty()) ||
                   (is_union(select) && !select.set_operation->all)) {
  limit_lists(select);
  planner.plan().is_query = true;
  if (!select.grouping_sets.empty()) from_.keep_columns_apart();
}

// The clauses are bound in PostgreSQL's order, so that the same mistake is reported first.
void SelectPlanner::bind_targets() {
  if (const ast::SetOperation* operation = select_.set_operation;
      operation != nullptr || !select_.values.empty()) {
    from_.add_unnamed(is_union(select_) ? bind_union(*operation, planner_)
                                        : as_bound_query(operation == nullptr
                                                             ? plan_values(select_.values, planner_)
                                                             : plan_intersect_or_except(*operation, planner_),
                                                         planner_));
    is_correlated_in_from_ = has_arguments();
    targets_.assign(from_.names().columns().begin(), from_.names().columns().end());
    for (const NamedValue& target : targets_) planner_.mark_used(*target.value);
  } else {
    for (const ast::FromItem& item : select_.from) from_.add(item);
    is_correlated_in_from_ = has_arguments();
    targets_ = for_outputs("SELECT").bind_targets(select_.targets);
  }
  visible_ = targets_.size();
}

// They are the same in every row, so the UNION can compute them itself, once it knows their types.
std::vector<const Expression*> SelectPlanner::take_untyped_targets() {
  std::vector<const Expression*> untyped(targets_.size());
  for (size_t i = 0; i < targets_.size() && !select_.distinct && !is_distinct_; ++i) {
    if (!targets_[i].value->type.is(TypeId::unknown)) continue;
    untyped[i] =
        std::exchange(targets_[i].value, make_constant(TypeId::text, Value::null(), planner_.arena()));
  }
  return untyped;
}

void SelectPlanner::bind_other_clauses(std::span<const Type> destinations) {
  WhereClause where(select_.where, from_.names(), planner_);
  having_ = with_aggregates("HAVING").bind_condition(select_.having);
  resolve_target_types(destinations);
  for (const ast::SortItem& item : select_.order_by) bind_order_key(item);
  bind_distinct_keys();
  reject(distinct_keys_ > 0 && !sets_.empty(), "DISTINCT ON with sets in the select list");
  // PostgreSQL expands sets after it has sorted, so the values of each stay in their order.
  if (!order_.empty() && !sets_.empty() && !is_distinct_)
    order_.push_back({find_or_add_target(sets_.ordinality()), false, false});
  std::vector<Slot> keys;
  for (const ast::Expr& item : select_.group_by) keys.push_back(bind_group_key(item));
  grouping_.set_sets(select_.grouping_sets, keys, select_.has_distinct_sets);
  window_.offset = bind_row_count(select_.offset, "OFFSET");
  window_.count = bind_row_count(select_.limit, "LIMIT");
  if (select_.with_ties && ast::is_null_literal(*select_.limit))
    fail(sqlstate::invalid_row_count_in_limit,
         "row count cannot be null in FETCH FIRST ... WITH TIES clause");
  tie_keys_ = select_.with_ties ? select_.order_by.size() : 0;

  const bool locks_rows = !select_.locking.empty();
  reject(locks_rows && (is_grouped() || is_distinct_ || select_.distinct),
         "FOR UPDATE with DISTINCT, GROUP BY or aggregates");
  reject(locks_rows && !(windows_.empty() && sets_.empty()),
         "FOR UPDATE with window functions or sets in the select list");
  locks_ = plan_row_locks(select_.locking, from_, planner_);
  if (is_grouped()) {
    for (NamedValue& target : targets_) target.value = grouping_.over_groups(*target.value);
    if (having_ != nullptr) having_ = grouping_.over_groups(*having_);
    const auto over_groups = [&](const Expression& value) { return grouping_.over_groups(value); };
    windows_.rewrite_keys(over_groups);
    sets_.rewrite_arguments(over_groups);
  }
  if (windows_.draw_volatile_keys_once()) {
    for (NamedValue& target : targets_) target.value = windows_.over_drawn_keys(*target.value);
    sets_.rewrite_arguments([&](const Expression& value) { return windows_.over_drawn_keys(value); });
  }
  bind_outputs();
  add_conditions(where);
  with_.close();
  has_side_effects_ = planner_.side_effects() > earlier_side_effects_;
  if (has_side_effects_) grouping_.note_side_effects();
  having_ = planner_.fold(having_);
  if (having_ != nullptr && !has_side_effects_) test_keys_before_grouping();
}

bool SelectPlanner::has_arguments() const {
  return !planner_.enclosing_queries().empty() && !planner_.enclosing_queries().back().arguments.empty();
}

void SelectPlanner::bind_outputs() {
  // The spare slot gives a query without columns something for a subquery to read.
  first = planner_.add_slots(targets_.size() + 1);
  columns.clear();
  outputs_.clear();
  for (const NamedValue& target : targets_) {
    if (outputs_.size() < visible_) columns.push_back(target.describe());
    outputs_.push_back({first + static_cast<Slot>(outputs_.size()), planner_.fold(target.value)});
  }
}

void SelectPlanner::add_conditions(WhereClause& where) {
  using enum WhereClause::Joins;
  // SKIP LOCKED passes over erased rows only if it reads a scan directly (LR5).
  const bool skips = std::ranges::any_of(locks_, &RowLock::skips);
  WhereClause::Parts parts = where.split(skips ? none : locks_.empty() ? plain : rechecked, from_);
  from_.add_folded_conditions(parts.conditions);
  for (SemiJoin& join : parts.joins) from_.add_semi_join(std::move(join));
  rechecks_ = std::move(parts.rechecks);
}

Clause SelectPlanner::with_aggregates(std::string_view title) {
  return {planner_, from_.names(), title, &grouping_.aggregates()};
}

Clause SelectPlanner::for_outputs(std::string_view title) {
  Clause clause = with_aggregates(title);
  clause.allow(windows_);
  clause.allow(sets_);
  return clause;
}

void SelectPlanner::resolve_target_types(std::span<const Type> destinations) {
  const bool needs_ordering = is_distinct_ || !select_.group_by.empty();
  for (size_t i = 0; i < targets_.size(); ++i) {
    const Expression*& value = targets_[i].value;
    if (value->type.is(TypeId::unknown) && i < destinations.size() && !needs_ordering) {
      value = planner_.binder().coerce(value, destinations[i].unmodified(), Coercion::assignment);
    }
    value = planner_.binder().resolve(value);
  }
}

// ORDER BY and GROUP BY may refer to an output by its name or its number.
std::optional<size_t> SelectPlanner::find_output(const ast::Expr& node, std::string_view clause) const {
  if (const auto* literal = node.as<ast::Literal>()) {
    if (literal->kind != ast::Literal::Kind::integer) {
      fail(sqlstate::syntax_error, "non-integer constant in {}", clause);
    }
    const int32_t number = literal->integer;
    if (number >= 1 && static_cast<size_t>(number) <= visible_) return number - 1;
    fail(sqlstate::invalid_column_reference, "{} position {} is not in select list", clause, number);
  }
  const std::string_view name = bare_name(node);
  std::optional<size_t> found;
  for (size_t i = 0; i < visible_; ++i) {
    if (name.empty() || targets_[i].name != name) continue;
    if (!found) found = i;
    if (!equivalent(*targets_[*found].value, *targets_[i].value)) {
      fail(sqlstate::ambiguous_column, R"({} "{}" is ambiguous)", clause, name);
    }
  }
  return found;
}

size_t SelectPlanner::find_or_add_target(const Expression* value) {
  for (size_t i = 0; i < targets_.size(); ++i) {
    if (equivalent(*targets_[i].value, *value)) return i;
  }
  if (is_distinct_) {
    fail(sqlstate::invalid_column_reference,
         "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
  }
  targets_.push_back({.value = value});
  return targets_.size() - 1;
}

void SelectPlanner::bind_order_key(const ast::SortItem& key) {
  std::optional<size_t> target = find_output(*key.value, "ORDER BY");
  reject(!target && select_.set_operation != nullptr && bare_name(*key.value).empty(),
         "ordering a UNION by an expression");
  if (!target) target = find_or_add_target(for_outputs("ORDER BY").bind_value(*key.value));
  planner_.note_key(*targets_[*target].value);
  order_.push_back({*target, key.descending, key.nulls_first});
}

// The keys of DISTINCT ON become the first of the order.
void SelectPlanner::bind_distinct_keys() {
  std::vector<size_t> keys;
  for (const ast::Expr& written : select_.distinct_on) {
    const std::optional<size_t> output = find_output(written, "DISTINCT ON");
    keys.push_back(output ? *output : find_or_add_target(for_outputs("DISTINCT ON").bind_value(written)));
    planner_.note_key(*targets_[keys.back()].value);
  }
  const auto is_among = [&](size_t target) {
    return [this, target](size_t key) { return equivalent(*targets_[key].value, *targets_[target].value); };
  };
  while (distinct_keys_ < order_.size() && std::ranges::any_of(keys, is_among(order_[distinct_keys_].target)))
    ++distinct_keys_;
  for (const size_t key : keys) {
    if (std::ranges::any_of(std::span(order_).first(distinct_keys_), is_among(key), &SortedTarget::target))
      continue;
    if (distinct_keys_ < order_.size())
      fail(sqlstate::invalid_column_reference,
           "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    order_.push_back({key, false, false});
    ++distinct_keys_;
  }
}

Slot SelectPlanner::bind_group_key(const ast::Expr& node) {
  const bool is_input_column = from_.names().find({}, bare_name(node)) != nullptr;
  const std::optional<size_t> target = is_input_column ? std::nullopt : find_output(node, "GROUP BY");
  const Expression* key =
      target ? targets_[*target].value : Clause(planner_, from_.names(), "GROUP BY").bind_value(node);
  if (grouping_.holds_aggregate(*key)) {
    fail(sqlstate::grouping_error, "aggregate functions are not allowed in GROUP BY");
  }
  if (windows_.is_read_by(*key))
    fail(sqlstate::windowing_error, "window functions are not allowed in GROUP BY");
  reject(sets_.is_read_by(*key), "grouping by a function that returns a set");
  planner_.note_key(*key);
  const bool is_for_sets = !select_.grouping_sets.empty();
  // Then n + 1 would not be seen to repeat n + 1. The statement is planned again, as it was written.
  reject(is_for_sets && key->depends_on.parameters && planner_.parameters().stand_for_literals,
         "a key of grouping sets whose literals have become parameters");
  if (target) {
    // Keys are told apart by their nodes, and all outputs of one column share a node.
    if (is_for_sets && std::ranges::count(std::span(targets_).first(*target), key, &NamedValue::value) > 0)
      targets_[*target].value = planner_.arena().make(Expression(*key));
    return grouping_.add_output_as_key(targets_[*target].value, is_for_sets);
  }
  const auto repeated = std::ranges::find_if(
      targets_, [&](const NamedValue& output) { return equivalent(*output.value, *key); });
  return repeated == targets_.end() ? grouping_.add_key(key)
                                    : grouping_.add_output_as_key(repeated->value, is_for_sets);
}

const Expression* SelectPlanner::bind_row_count(const ast::Expr* node, std::string_view clause) {
  if (node == nullptr) return nullptr;
  const Expression* count =
      planner_.binder().require(Clause(planner_, from_.names(), clause).bind(*node), TypeId::int8, clause);
  if (from_.relations_in(*count) != 0) {
    fail(sqlstate::invalid_column_reference, "argument of {} must not contain variables", clause);
  }
  return planner_.fold(count);
}

}  // namespace spillway::sql
