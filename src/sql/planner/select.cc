#include "sql/planner/select.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/executor/operators/join.h"
#include "sql/executor/operators/presorted.h"
#include "sql/executor/operators/ranking.h"
#include "sql/executor/operators/sort.h"
#include "sql/executor/query.h"
#include "sql/expression/comparison.h"
#include "sql/expression/tree.h"
#include "sql/planner/clause.h"
#include "sql/planner/estimator.h"
#include "sql/planner/grouping.h"
#include "sql/planner/joins.h"
#include "sql/planner/locking.h"
#include "sql/planner/row_sources.h"
#include "sql/planner/set_calls.h"
#include "sql/planner/set_operations.h"
#include "sql/planner/where_clause.h"
#include "sql/planner/windows.h"
#include "sql/planner/with.h"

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

// Not counting those inside a subquery, which PostgreSQL does not postpone.
bool has_volatile_call(const Expression& node) {
  if (node.stability == Stability::volatile_call && node.kind != ExpressionKind::subquery) return true;
  return std::ranges::any_of(node.arguments, [](const Expression* one) { return has_volatile_call(*one); });
}

// Whether the value is plainly the same in all rows that pass the conditions.
bool is_fixed(const Expression& value, const Conditions& conditions) {
  const auto fixes = [&](const Expression* condition) {
    if (condition->kind != ExpressionKind::comparison || condition->comparison != Comparison::equal)
      return false;
    const size_t side = condition->argument(0).depends_on.same_for_all_rows() ? 1 : 0;
    return condition->argument(1 - side).depends_on.same_for_all_rows() &&
           equivalent(condition->argument(side), value);
  };
  return value.depends_on.same_for_all_rows() || std::ranges::any_of(conditions, fixes);
}

void limit_lists(const ast::SelectStmt& select) {
  limit_list(select.order_by.size(), "ORDER BY");
  limit_list(select.distinct_on.size(), "DISTINCT ON");
}

// Two jsonb values may be equal although ->> tells them apart, as 1.0 and 1.00.
bool has_unequal_twins(const Expression* value) { return value->type.is(TypeId::jsonb); }

bool runs_subquery_for_each_row(const Expression& node) {
  return node.depends_on.columns && (node.kind == ExpressionKind::subquery ||
                                     std::ranges::any_of(node.arguments, [](const Expression* one) {
                                       return runs_subquery_for_each_row(*one);
                                     }));
}

// For EXISTS (... LIMIT n).
Value admits_a_row(const Expression& node, EvaluationContext& context) {
  const Value count = node.argument(0).evaluate(context);
  if (count.integer() < 0) fail(sqlstate::invalid_row_count_in_limit, "LIMIT must not be negative");
  return Value::of_bool(count.is_null() || count.integer() > 0);
}

class SelectPlanner final : public BoundSelect {
 public:
  SelectPlanner(const ast::SelectStmt& select, Planner& planner)
      : BoundSelect(planner),
        select_(select),
        earlier_side_effects_(planner.side_effects()),
        with_(select.with, planner),
        from_(planner),
        grouping_(from_, planner),
        windows_(planner),
        sets_(planner),
        is_distinct_((select.distinct && select.distinct_on.empty()) ||
                     (is_union(select) && !select.set_operation->all)) {
    limit_lists(select);
    planner.plan().is_query = true;
  }

  // The clauses are bound in PostgreSQL's order, so that the same mistake is reported first.
  void bind_targets() {
    if (const ast::SetOperation* operation = select_.set_operation;
        operation != nullptr || !select_.values.empty()) {
      from_.add_unnamed(is_union(select_)
                            ? bind_union(*operation, planner_)
                            : as_bound_query(operation == nullptr
                                                 ? plan_values(select_.values, planner_)
                                                 : plan_intersect_or_except(*operation, planner_),
                                             planner_));
      is_correlated_in_from_ = has_arguments();
      targets_.assign(from_.names().columns().begin(), from_.names().columns().end());
    } else {
      for (const ast::FromItem& item : select_.from) from_.add(item);
      is_correlated_in_from_ = has_arguments();
      targets_ = for_outputs("SELECT").bind_targets(select_.targets);
    }
    visible_ = targets_.size();
  }

  // They are the same in every row, so the UNION can compute them itself, once it knows their types.
  std::vector<const Expression*> take_untyped_targets() {
    std::vector<const Expression*> untyped(targets_.size());
    for (size_t i = 0; i < targets_.size() && !select_.distinct && !is_distinct_; ++i) {
      if (!targets_[i].value->type.is(TypeId::unknown)) continue;
      untyped[i] =
          std::exchange(targets_[i].value, make_constant(TypeId::text, Value::null(), planner_.arena()));
    }
    return untyped;
  }

  void bind_other_clauses(std::span<const Type> destinations) {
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

  bool accepts(const Expression& condition) override {
    if (!is_transparent() || condition.depends_on.is_volatile) return false;
    const Expression* inside = over_source(condition);
    const auto is_own = [&](Slot slot) { return from_.relation_holding(slot) != nullptr; };
    return inside != nullptr && (is_decorrelated_ || never_fails_on(*inside, is_own));  // BQ3.
  }

  std::optional<double> distinct_values(size_t position) override {
    const Expression* source = source_of(position);
    if (source == nullptr) return std::nullopt;
    const Relation* relation =
        source->kind == ExpressionKind::column ? from_.relation_holding(source->index) : nullptr;
    return relation != nullptr && relation->query
               ? relation->query->distinct_values(source->index - relation->first)
               : planner_.estimator().distinct_values(*source);
  }

  void drop_unused_outputs() override {
    for (size_t i = 0; i < visible_ && !is_distinct_ && !has_side_effects_; ++i) {
      auto& [slot, value] = outputs_[i];
      if (!planner_.is_used(slot) && std::ranges::count(order_, i, &SortedTarget::target) == 0)
        value = make_constant(value->type, Value::null(), planner_.arena());
    }
  }

  std::optional<Conditions> decorrelate(const EnclosingQuery& passed, bool keeps_output) override {
    if (passed.arguments.empty())
      return keeps_output && is_transparent() && source_of(0) != nullptr ? std::optional(Conditions())
                                                                         : std::nullopt;
    const auto position_of = [&](Slot slot) -> size_t {
      return std::ranges::find(passed.argument_slots, slot) - passed.argument_slots.begin();
    };
    const auto is_argument = [&](Slot slot) { return position_of(slot) < passed.arguments.size(); };
    if (!is_correlated_only_by_conditions(is_argument, keeps_output)) return std::nullopt;

    Conditions on = from_.take_conditions(is_argument);
    if (const Expression* count = std::exchange(window_.count, nullptr)) {
      const Expression test{.kind = ExpressionKind::function,
                            .type = TypeId::boolean,
                            .evaluator = admits_a_row,
                            .name = "LIMIT"};
      from_.add_condition(make_node(test, {&count, 1}, planner_.arena()));
    }
    order_.clear();
    targets_.resize(keeps_output ? 1 : 0);
    for (const Expression* condition : on) {
      sql::visit(*condition, [&](const Expression& node) {
        if (node.kind == ExpressionKind::column && !is_argument(node.index))
          targets_[find_or_add_target(&node)].name = node.name;
        return true;
      });
    }
    visible_ = targets_.size();
    bind_outputs();
    for (const Expression*& condition : on) {
      condition = rewrite(*condition, planner_.arena(), [&](const Expression& node) -> const Expression* {
        if (node.kind != ExpressionKind::column) return nullptr;
        return is_argument(node.index) ? passed.arguments[position_of(node.index)]
                                       : column(find_or_add_target(&node));
      });
    }
    is_decorrelated_ = true;
    return on;
  }

 private:
  struct SortedTarget {
    bool operator==(const SortedTarget&) const = default;
    size_t target;
    bool descending;
    bool nulls_first;
  };

  // What is asked of the joins, for some request of the query's reader.
  struct Demand {
    RowRequest request() const { return {conditions, order, window, counts_groups}; }

    Conditions conditions;
    std::vector<SortedTarget> sorted;  // The query's own order, or else its reader's.
    std::vector<OrderKey> order = {};  // Over the rows of the joins.
    RowWindow window = {};
    bool counts_groups = false;
  };

  bool has_arguments() const {
    return !planner_.enclosing_queries().empty() && !planner_.enclosing_queries().back().arguments.empty();
  }

  void bind_outputs() {
    // The spare slot gives a query without columns something for a subquery to read.
    first = planner_.add_slots(targets_.size() + 1);
    columns.clear();
    outputs_.clear();
    for (const NamedValue& target : targets_) {
      if (outputs_.size() < visible_) columns.push_back(target.describe());
      outputs_.push_back({first + static_cast<Slot>(outputs_.size()), planner_.fold(target.value)});
    }
  }

  void add_conditions(WhereClause& where) {
    using enum WhereClause::Joins;
    // SKIP LOCKED passes over erased rows only if it reads a scan directly (LR5).
    const bool skips = std::ranges::any_of(locks_, &RowLock::skips);
    WhereClause::Parts parts = where.split(skips ? none : locks_.empty() ? plain : rechecked, from_);
    from_.add_folded_conditions(parts.conditions);
    for (SemiJoin& join : parts.joins) from_.add_semi_join(std::move(join));
    rechecks_ = std::move(parts.rechecks);
  }

  void test_keys_before_grouping() {
    if (std::ranges::any_of(grouping_.keys(), has_unequal_twins)) return;
    for (const Expression* condition : conjuncts_of(*having_)) {
      const Expression* of_rows = grouping_.over_rows(*condition);
      if (of_rows != nullptr && never_fails_on(*of_rows, [](Slot) { return true; }))
        from_.add_folded_conditions({&of_rows, 1});
    }
  }

  const Expression* last_row_passing(const Expression& condition) const override {
    using enum Comparison;
    if (condition.kind != ExpressionKind::comparison || !is_transparent() || is_distinct_ ||
        !order_.empty() ||
        (condition.comparison != less && condition.comparison != less_or_equal &&
         condition.comparison != equal)) {
      return nullptr;
    }
    const Expression& number = condition.argument(0);
    const Expression* last = condition.arguments[1];
    if (number.kind != ExpressionKind::column || !holds(number.index) || !is_integer(last->type) ||
        !last->depends_on.same_for_all_rows() ||
        !windows_.numbers_all_rows(*outputs_[number.index - first].value)) {
      return nullptr;
    }
    Arena& arena = planner_.arena();
    return make_extreme(Extreme::greatest, TypeId::int8,
                        std::array{last, make_constant(TypeId::int8, Value::of_integer(0), arena)}, arena);
  }

  bool windows_leave_sorted(std::span<const SortedTarget> sorted) const {
    const std::vector<OrderKey> given = windows_.last_order();
    std::vector<OrderKey> wanted;
    for (const auto& [target, descending, nulls_first] : sorted)
      wanted.push_back({targets_[target].value, descending, nulls_first});
    return !is_distinct_ && sets_.empty() && wanted.size() <= given.size() &&
           same_order(wanted, std::span(given).first(wanted.size()));
  }

  void add_demand_of_windows(const RowRequest& request, Demand& demand) const {
    const bool ends_sorted = windows_leave_sorted(demand.sorted);
    if (!ends_sorted) demand.sorted = order_;
    if (is_grouped() || has_side_effects_) return;
    demand.order = windows_.first_order();
    if (ends_sorted && windows_.has_one_order() && distinct_keys_ == 0)
      demand.window = window_for(request, demand);
  }

  RowWindow window_for(const RowRequest& request, const Demand& demand) const {
    return is_transparent() && (request.order.empty() || common_keys(demand.sorted, request) > 0)
               ? request.window
               : window_;
  }

  bool is_correlated_only_by_conditions(absl::FunctionRef<bool(Slot)> is_argument, bool keeps_output) const {
    const auto is_correlated = [&](const Expression* value) { return reads_column(*value, is_argument); };
    const auto is_joined_by_argument = [&](const JoinItem& item) {
      return std::ranges::any_of(item.on, is_correlated);
    };
    return !has_side_effects_ && !is_correlated_in_from_ && !is_grouped() && !is_distinct_ &&
           distinct_keys_ == 0 && windows_.empty() && sets_.empty() && with_.empty() &&
           window_.offset == nullptr &&
           (window_.count == nullptr || (!keeps_output && !is_correlated(window_.count))) &&
           std::ranges::none_of(targets_, is_correlated, &NamedValue::value) &&
           std::ranges::none_of(from_.group().items, is_joined_by_argument);
  }

  // Whether leaving rows out of its joins can do the work of leaving out some of its results.
  bool is_transparent() const {
    return !has_side_effects_ && window_.count == nullptr && window_.offset == nullptr && sets_.empty() &&
           (!is_grouped() || grouping_.has_plain_keys());
  }

  // The output as a value of the joined rows. Null unless all the rows that bear on a result agree in it.
  const Expression* source_of(size_t target) const {
    const auto distinct_keys = std::span(order_).first(distinct_keys_);
    if (!windows_.all_partition_by(*targets_[target].value) ||
        (distinct_keys_ > 0 && std::ranges::count(distinct_keys, target, &SortedTarget::target) == 0)) {
      return nullptr;
    }
    const bool merges_rows = is_grouped() || is_distinct_ || distinct_keys_ > 0 || !windows_.empty();
    if (merges_rows && has_unequal_twins(outputs_[target].value)) return nullptr;
    return is_grouped() ? grouping_.over_rows(*outputs_[target].value) : outputs_[target].value;
  }

  const Expression* over_source(const Expression& value) const {
    return in_terms_of(value, [&](size_t target) { return source_of(target); });
  }

  // As far as its keys are outputs.
  std::vector<SortedTarget> as_targets(std::span<const OrderKey> order) const {
    std::vector<SortedTarget> sorted;
    for (const auto& [value, descending, nulls_first] : order) {
      if (value->kind != ExpressionKind::column || !holds(value->index)) break;
      sorted.push_back({value->index - first, descending, nulls_first});
    }
    return sorted;
  }

  Demand demand_for(const RowRequest& request) const {
    Demand demand{.sorted = order_.empty() && is_transparent() ? as_targets(request.order) : order_};
    for (const Expression* condition : request.conditions)
      demand.conditions.push_back(over_source(*condition));
    if (!windows_.empty()) add_demand_of_windows(request, demand);
    if (!windows_.empty() || !sets_.empty() || (is_grouped() && !grouping_.has_plain_keys())) return demand;

    const bool merges_rows = is_grouped() || is_distinct_;
    demand.window = window_for(request, demand);
    demand.counts_groups = merges_rows || distinct_keys_ > 0 || (is_transparent() && request.counts_groups);
    if (merges_rows && demand.window.count == nullptr) return demand;
    for (const auto& [target, descending, nulls_first] : demand.sorted) {
      const Expression* value =
          is_grouped() ? grouping_.over_rows(*outputs_[target].value) : outputs_[target].value;
      if (value == nullptr) break;
      demand.order.push_back({value, descending, nulls_first});
    }
    // Any order brings the rows of a group together.
    if (merges_rows && demand.sorted.empty() && visible_ > 0) {
      if (const Expression* key = is_distinct_ ? source_of(0) : grouping_.keys().front())
        demand.order.push_back({key});
    }
    if (merges_rows && demand.order.empty()) demand.window = {};
    return demand;
  }

  size_t common_keys(const std::vector<SortedTarget>& sorted, const RowRequest& request) const {
    return std::ranges::mismatch(sorted, as_targets(request.order)).in1 - sorted.begin();
  }

  Estimate estimate_accepted(const RowRequest& request) override {
    Estimator& estimator = planner_.estimator();
    const Demand demand = demand_for(request);
    Estimate estimate = is_grouped() ? grouping_.estimate(demand.request())
                                     : estimate_joins(from_, demand.request(), planner_);
    const bool is_presorted = !demand.order.empty() && estimate.ordered_keys > 0 &&
                              (windows_.empty() || demand.window.count != nullptr);
    if (having_ != nullptr) estimate.rows *= guess_selectivity(*having_);
    if (!windows_.empty()) estimate.total += estimate.rows * cost::sorted_row;
    if (!sets_.empty()) estimate.rows *= estimator.set_size(*sets_.calls().front());
    if (is_distinct_ || distinct_keys_ > 0) {
      Conditions keys;
      for (size_t i = 0; i < (is_distinct_ ? visible_ : distinct_keys_); ++i)
        keys.push_back(outputs_[is_distinct_ ? i : order_[i].target].value);
      estimate.total += estimate.rows * cost::hash_probe;
      estimate.rows = estimator.groups_among(estimate.rows, keys);
    }
    if (!is_presorted && !order_.empty())
      estimate.total += estimate.rows * (window_.count == nullptr ? cost::sorted_row : cost::row_of_top_sort);
    if (!is_presorted && (!order_.empty() || is_grouped() || is_distinct_ || !windows_.empty()))
      estimate.startup = estimate.total;
    if (window_.count != nullptr) {
      estimate.total = estimator.cost_of(estimate, {.window = window_});
      estimate.rows = std::min(estimate.rows, estimator.number_in(window_.count, estimate.rows));
    }
    estimate.ordered_keys = is_presorted || !order_.empty() ? common_keys(demand.sorted, request) : 0;
    return estimate;
  }

  Joined plan_accepted(const RowRequest& request) override {
    Demand demand = demand_for(request);
    OperatorPointer extremes = grouping_.read_only_extremes(demand.conditions);
    Joined rows = extremes ? Joined{std::move(extremes)} : plan_joins(from_, demand.request(), planner_);
    add_later_steps(rows, demand);
    // A row that has changed while it was waited for keeps the place of its old version.
    rows.ordered_keys = locks_.empty() ? common_keys(demand.sorted, request) : 0;
    return rows;
  }

  // It is not inlined, so that its variables take no stack while the subqueries are planned.
  [[gnu::noinline]] void add_later_steps(Joined& rows, Demand& demand) {
    const size_t presorted_keys = std::min(rows.ordered_keys, demand.order.size());
    if (order_.empty() && presorted_keys == 0) demand.sorted.clear();  // The reader sorts no slower.
    const bool merges_rows = is_grouped() || is_distinct_;
    const bool has_one_group = is_grouped() && !grouping_.has_keys();
    const bool is_sorted =
        !windows_.empty()
            ? !has_side_effects_ && windows_leave_sorted(demand.sorted)
            : sets_.empty() && (has_one_group || (!merges_rows && presorted_keys == demand.sorted.size()));

    std::unique_ptr<PresortedBatches> batches;
    if (presorted_keys > 0 && !is_sorted && !rows.has_one_row && windows_.empty()) {
      batches = std::make_unique<PresortedBatches>(
          std::move(rows.root), std::span(demand.order).first(presorted_keys),
          from_.used_slots(from_.group().members()), planner_.add_slots(1));
      rows.root = batches->make_reader();
    }
    rows.has_one_row = (rows.has_one_row || has_one_group) && sets_.empty();
    OperatorPointer root = with_groups_and_windows(
        std::move(rows.root), presorted_keys > 0 && presorted_keys == demand.order.size());

    const absl::Cleanup restore = [this, outputs = outputs_]() mutable {
      outputs_ = std::move(outputs);
    };  // BQ2.
    std::vector<Assignment> postponed;
    if (counts_as_sorted(is_sorted, rows.has_one_row)) postponed = postpone_outputs();
    root = with_projection(std::move(root), outputs_);
    if (is_distinct_) root = with_distinct(std::move(root));
    if (!demand.sorted.empty() && !is_sorted) root = with_sort(std::move(root), demand.sorted);
    if (batches) {
      batches->body = std::move(root);
      root = std::move(batches);
    }
    if (distinct_keys_ > 0) root = with_first_of_each(std::move(root));
    if (!locks_.empty()) root = with_locks(std::move(root));
    rows.root = with_.around(with_limit(with_projection(std::move(root), std::move(postponed)), window_));
    check_depth(*rows.root);
  }

  Clause with_aggregates(std::string_view title) {
    return {planner_, from_.names(), title, &grouping_.aggregates()};
  }
  Clause for_outputs(std::string_view title) {
    Clause clause = with_aggregates(title);
    clause.allow(windows_);
    clause.allow(sets_);
    return clause;
  }
  bool is_grouped() const { return grouping_.is_needed() || having_ != nullptr; }

  void resolve_target_types(std::span<const Type> destinations) {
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
  std::optional<size_t> find_output(const ast::Expr& node, std::string_view clause) const {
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

  size_t find_or_add_target(const Expression* value) {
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

  void bind_order_key(const ast::SortItem& key) {
    std::optional<size_t> target = find_output(*key.value, "ORDER BY");
    reject(!target && select_.set_operation != nullptr && bare_name(*key.value).empty(),
           "ordering a UNION by an expression");
    if (!target) target = find_or_add_target(for_outputs("ORDER BY").bind_value(*key.value));
    planner_.note_key(*targets_[*target].value);
    order_.push_back({*target, key.descending, key.nulls_first});
  }

  // The keys of DISTINCT ON become the first of the order.
  void bind_distinct_keys() {
    std::vector<size_t> keys;
    for (const ast::Expr& written : select_.distinct_on) {
      const std::optional<size_t> output = find_output(written, "DISTINCT ON");
      keys.push_back(output ? *output : find_or_add_target(for_outputs("DISTINCT ON").bind_value(written)));
      planner_.note_key(*targets_[keys.back()].value);
    }
    const auto is_among = [&](size_t target) {
      return [this, target](size_t key) { return equivalent(*targets_[key].value, *targets_[target].value); };
    };
    while (distinct_keys_ < order_.size() &&
           std::ranges::any_of(keys, is_among(order_[distinct_keys_].target)))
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

  Slot bind_group_key(const ast::Expr& node) {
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
    if (target) return grouping_.add_output_as_key(key);
    const auto repeated = std::ranges::find_if(
        targets_, [&](const NamedValue& output) { return equivalent(*output.value, *key); });
    return repeated == targets_.end() ? grouping_.add_key(key) : grouping_.add_output_as_key(repeated->value);
  }

  const Expression* bind_row_count(const ast::Expr* node, std::string_view clause) {
    if (node == nullptr) return nullptr;
    const Expression* count =
        planner_.binder().require(Clause(planner_, from_.names(), clause).bind(*node), TypeId::int8, clause);
    if (from_.relations_in(*count) != 0) {
      fail(sqlstate::invalid_column_reference, "argument of {} must not contain variables", clause);
    }
    return planner_.fold(count);
  }

  // Without a sort the outputs are computed from left to right, so that set_config() acts on those after it.
  // PostgreSQL sorts even a single row, unless the conditions fix every key of the order.
  bool counts_as_sorted(bool is_sorted, bool has_one_row) const {
    if (order_.empty() || is_distinct_) return false;
    if (!is_sorted) return true;
    return has_one_row && !std::ranges::all_of(order_, [&](const SortedTarget& key) {
             return is_fixed(*outputs_[key.target].value, from_.group().conditions);
           });
  }

  // So that nextval numbers the rows in their final order, and a subquery runs only for those within the
  // LIMIT. The columns that it reads are sorted along, and so are the volatile keys that it repeats.
  std::vector<Assignment> postpone_outputs() {
    std::vector<Assignment> postponed;
    Arena& arena = planner_.arena();
    const auto carry = [&](const Expression& node) -> const Expression* {
      const Expression* column = node.kind == ExpressionKind::column ? &node : volatile_key_like(node);
      if (column == nullptr) return nullptr;
      outputs_.push_back({planner_.add_slots(1), column});
      return make_column(outputs_.back().slot, node.type, column->name, arena);
    };
    for (size_t i = 0; i < visible_; ++i) {
      const auto [slot, value] = outputs_[i];
      const bool is_dear =
          window_.count != nullptr && !has_side_effects_ && runs_subquery_for_each_row(*value);
      if (!(is_dear || has_volatile_call(*value)) || std::ranges::count(order_, i, &SortedTarget::target) > 0)
        continue;
      postponed.push_back({slot, rewrite(*value, arena, carry)});
      outputs_[i].value = make_constant(value->type, Value::null(), arena);
    }
    return postponed;
  }

  // The column that holds it, or null.
  const Expression* volatile_key_like(const Expression& node) {
    if (!node.depends_on.is_volatile) return nullptr;
    std::optional<size_t> earliest;
    for (const SortedTarget& key : order_) {
      if (equivalent(*outputs_[key.target].value, node))
        earliest = std::min(key.target, earliest.value_or(key.target));
    }
    return earliest ? output(*earliest) : nullptr;
  }

  OperatorPointer with_groups_and_windows(OperatorPointer rows, bool is_presorted) {
    if (is_grouped()) rows = with_filter(grouping_.plan(std::move(rows)), having_);
    if (windows_.empty() && sets_.empty()) return rows;
    rows = windows_.plan(std::move(rows),
                         is_grouped() ? grouping_.slots() : from_.used_slots(from_.group().members()),
                         is_presorted);
    if (!sets_.empty()) {
      auto expansion = std::make_unique<NestedLoop>();
      expansion->outer = std::move(rows);
      expansion->inner = sets_.plan();
      rows = std::move(expansion);
    }
    return rows;
  }

  const Expression* output(size_t target) {
    const auto& [slot, value] = outputs_[target];
    return make_column(slot, value->type, label_of(*value), planner_.arena());
  }

  OperatorPointer with_distinct(OperatorPointer input) {
    auto distinct = std::make_unique<Aggregation>();
    distinct->input = std::move(input);
    distinct->is_grouped = true;
    for (size_t i = 0; i < visible_; ++i) distinct->keys.push_back({outputs_[i].slot, output(i)});
    return distinct;
  }

  OperatorPointer with_first_of_each(OperatorPointer input) {
    auto ranking = std::make_unique<Ranking>();
    ranking->input = std::move(input);
    for (const SortedTarget& key : std::span(order_).first(distinct_keys_))
      ranking->partition.push_back({{outputs_[key.target].value->type}, output(key.target)});
    Arena& arena = planner_.arena();
    const Expression* number = make_column(planner_.add_slots(1), TypeId::int8, "row_number()", arena);
    ranking->outputs.push_back({WindowFunction::row_number, number->index});
    return with_filter(std::move(ranking),
                       make_comparison(Comparison::equal, number,
                                       make_constant(TypeId::int8, Value::of_integer(1), arena), arena));
  }

  OperatorPointer with_sort(OperatorPointer input, std::span<const SortedTarget> order) {
    auto sort = std::make_unique<Sort>();
    sort->input = std::move(input);
    for (const SortedTarget& key : order) {
      const Expression* value = output(key.target);
      sort->key.push_back({{value->type, true, key.descending, key.nulls_first}, value});
    }
    const auto varies = [](const Expression* bound) {
      return bound != nullptr && bound->depends_on.is_volatile;
    };
    if (!locks_.empty()) {
      sort->slots = from_.used_slots(from_.group().members());
    } else if (distinct_keys_ == 0 && !varies(window_.count) && !varies(window_.offset)) {
      sort->window = window_;
    }
    for (size_t i = 0; i < outputs_.size(); ++i) {
      if (i < visible_ || i >= targets_.size() || distinct_keys_ > 0) sort->slots.push_back(outputs_[i].slot);
    }
    return sort;
  }

  OperatorPointer with_locks(OperatorPointer input) {
    auto lock_rows = std::make_unique<LockRows>();
    lock_rows->input = std::move(input);
    lock_rows->locks = locks_;
    Conditions conditions = from_.group().conditions;
    conditions.insert(conditions.end(), rechecks_.begin(), rechecks_.end());
    lock_rows->recheck = Recheck(planner_.all_of(conditions), from_.lateral_inputs());
    lock_rows->outputs = outputs_;
    return lock_rows;
  }

  const ast::SelectStmt& select_;  // Only while binding (BQ1).
  const size_t earlier_side_effects_;
  WithScope with_;
  FromClause from_;
  Grouping grouping_;
  Windows windows_;
  SetCalls sets_;
  const bool is_distinct_;
  NamedValues targets_;  // The visible ones, and then those that only ORDER BY needs.
  size_t visible_ = 0;
  const Expression* having_ = nullptr;
  std::vector<SortedTarget> order_;
  size_t distinct_keys_ = 0;  // How many of those DISTINCT ON has.
  RowWindow window_;
  std::vector<RowLock> locks_;
  Conditions rechecks_;              // For the semi joins.
  std::vector<Assignment> outputs_;  // One for each target, and then what postponed outputs read.
  bool has_side_effects_ = false;
  bool is_correlated_in_from_ = false;
  bool is_decorrelated_ = false;
};

}  // namespace

std::shared_ptr<BoundSelect> bind_query(const ast::SelectStmt& select, Planner& planner,
                                        std::span<const Type> destinations) {
  auto query = std::make_shared<SelectPlanner>(select, planner);
  query->bind_targets();
  query->bind_other_clauses(destinations);
  return query;
}

BoundPointer bind_operand(const ast::SelectStmt& select, Planner& planner) {
  reject(!select.locking.empty(), "FOR UPDATE in a UNION");
  auto query = std::make_shared<SelectPlanner>(select, planner);
  query->bind_targets();
  query->untyped = query->take_untyped_targets();
  query->bind_other_clauses({});
  return query;
}

PlannedQuery plan_query(const ast::SelectStmt& select, Planner& planner, std::span<const Type> destinations) {
  return plan_whole(bind_query(select, planner, destinations));
}

PlannedQuery without_duplicates(PlannedQuery query, Planner& planner) {
  auto distinct = std::make_unique<Aggregation>();
  distinct->input = std::move(query.root);
  distinct->is_grouped = true;
  for (const ResultColumn& column : query.columns) {
    const Slot slot = query.first + static_cast<Slot>(distinct->keys.size());
    distinct->keys.push_back({slot, make_column(slot, column.type, column.name, planner.arena())});
  }
  query.root = std::move(distinct);
  return query;
}

std::unique_ptr<Command> plan_select(const ast::SelectStmt& select, Planner& planner) {
  PlannedQuery query = plan_query(select, planner);
  return std::make_unique<Query>(std::move(query.root), query.first, std::move(query.columns));
}

std::unique_ptr<Command> plan_table_scan(Planner& planner, const Table& table,
                                         std::span<const size_t> columns) {
  planner.use_table(table);
  planner.plan().needs_view = true;
  const TableSlots slots{&table, planner.add_slots(TableSlots::count(table))};
  const NamedValues all = columns_of(table, slots.first, planner.arena());
  const Slot first = planner.add_slots(columns.size());
  std::vector<Assignment> outputs;
  std::vector<ResultColumn> described;
  for (const size_t column : columns) {
    planner.mark_used(*all[column].value);
    outputs.push_back({first + static_cast<Slot>(outputs.size()), all[column].value});
    described.push_back(all[column].describe());
  }
  OperatorPointer root = with_projection(make_scan(slots, table.name, {}, planner), std::move(outputs));
  return std::make_unique<Query>(std::move(root), first, std::move(described));
}

}  // namespace spillway::sql
