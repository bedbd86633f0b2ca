#include "sql/planner/with.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/executor/query.h"
#include "sql/expression/tree.h"
#include "sql/planner/insert.h"
#include "sql/planner/merge.h"
#include "sql/planner/modify.h"
#include "sql/planner/names.h"
#include "sql/planner/row_sources.h"

namespace spillway::sql {
namespace {

using enum CommonTableName::Stage;

constexpr size_t max_common_tables = 200;

bool writes(const ast::CommonTableExpr& entry) { return !entry.statement->is<ast::SelectStmt>(); }

std::unique_ptr<Command> plan_statement(const ast::Stmt& statement, Planner& planner, bool is_outermost) {
  const auto plan_under_with = [&](const ast::WithClause* clause, auto plan_body) {
    WithScope with(clause, planner, /*may_write=*/is_outermost);
    return with.around(plan_body(with));
  };
  if (const auto* select = statement.as<ast::SelectStmt>()) {
    // If nothing writes it is a plain query, which a portal computes only as far as it is fetched.
    if (select->with == nullptr || std::ranges::none_of(select->with->entries, writes))
      return plan_select(*select, planner);
    ast::SelectStmt body = *select;
    body.with = nullptr;
    return plan_under_with(select->with, [&](WithScope&) { return plan_select(body, planner); });
  }
  if (const auto* insert = statement.as<ast::InsertStmt>()) {
    return plan_under_with(insert->with, [&](WithScope&) { return plan_insert(*insert, planner); });
  }
  if (const auto* update = statement.as<ast::UpdateStmt>()) {
    return plan_under_with(update->with,
                           [&](WithScope& with) { return plan_update(*update, with, planner); });
  }
  if (const auto* deletion = statement.as<ast::DeleteStmt>()) {
    return plan_under_with(deletion->with,
                           [&](WithScope& with) { return plan_delete(*deletion, with, planner); });
  }
  if (const auto* merge = statement.as<ast::MergeStmt>()) {
    reject(!is_outermost, "MERGE in WITH");
    return plan_under_with(merge->with, [&](WithScope&) { return plan_merge(*merge, planner); });
  }
  return nullptr;
}

ResultColumns renamed(ResultColumns columns, const ast::CommonTableExpr& entry) {
  const size_t width = columns ? columns->size() : 0;
  if (entry.columns.size() > width) {
    fail(sqlstate::invalid_column_reference,
         R"(WITH query "{}" has {} columns available but {} columns specified)", entry.name, width,
         entry.columns.size());
  }
  for (size_t i = 0; i < entry.columns.size(); ++i) (*columns)[i].name = entry.columns[i];
  return columns;
}

bool is_plain_union(const ast::SelectStmt& select) {
  return select.set_operation != nullptr &&
         select.set_operation->kind == ast::SetOperation::Kind::set_union && select.with == nullptr &&
         select.order_by.empty() && select.offset == nullptr && select.limit == nullptr &&
         select.locking.empty();
}

void check_readable(const CommonTableName& table, std::span<const EnclosingQuery> between) {
  const auto refuse = [&](std::string_view place) {
    fail(sqlstate::invalid_recursion, R"(recursive reference to query "{}" must not appear {})", table.name,
         place);
  };
  reject(table.stage == not_begun, "a reference to a later entry of WITH RECURSIVE");
  reject(table.stage == not_recursive, "a recursive query other than a plain UNION");
  if (table.stage == in_seed) refuse("within its non-recursive term");
  if (table.stage == in_step && table.reads > 0) refuse("more than once");
  if (table.stage == in_step && !std::ranges::all_of(between, &EnclosingQuery::is_lateral))
    refuse("within a subquery");
  reject(!table.columns, "reading a WITH query without RETURNING");
}

// It sees only the entries before its own, and has named no column of an outer query.
BoundPointer bind_again(size_t position, Planner& planner) {
  check_stack_depth();
  planner.spend_effort();
  std::vector<CommonTableName>& names = planner.common_tables();
  const std::vector<CommonTableName> hidden(names.begin() + static_cast<std::ptrdiff_t>(position),
                                            names.end());
  names.resize(position);
  // The levels stay, since entries refer to them.
  const Names no_names;
  std::vector<EnclosingQuery> enclosing(hidden.front().level, {&no_names});
  enclosing.swap(planner.enclosing_queries());
  const absl::Cleanup restore = [&] { enclosing.swap(planner.enclosing_queries()); };
  BoundPointer query = bind_query(*hidden.front().query->repeated, planner);
  query->columns = hidden.front().columns.value();
  names.insert(names.end(), hidden.begin(), hidden.end());
  return query;
}

class CommonTableReader final : public BoundQuery {
 public:
  CommonTableReader(const CommonTableName& table, Planner& planner)
      : BoundQuery(planner), name_(table.name), handle_(table.handle), common_(table.query) {
    columns = *table.columns;
    first = planner.add_slots(columns.size());
    if (!common_ || !common_->query) return;
    std::vector<Assignment> outputs;
    for (Slot i = 0; i < columns.size(); ++i) outputs.push_back({first + i, common_->query->column(i)});
    as_subquery_ = with_outputs(common_->query, first, columns, std::move(outputs), planner);
  }

  bool accepts(const Expression& condition) override {
    return is_inlined() && as_subquery_->accepts(condition);
  }

  std::optional<double> distinct_values(size_t position) override {
    return as_subquery_ ? as_subquery_->distinct_values(position) : std::nullopt;
  }

  void drop_unused_outputs() override {
    if (is_inlined()) as_subquery_->drop_unused_outputs();
  }

 private:
  bool is_inlined() const { return common_ && common_->is_inlined(); }

  // What a statement has written, or one round of a recursion has found, is seldom much.
  Estimate estimate_accepted(const RowRequest& request) override {
    if (is_inlined()) return as_subquery_->estimate(request);
    return listed_rows(as_subquery_ ? as_subquery_->estimate({}).rows : 10);
  }

  Joined plan_accepted(const RowRequest& request) override {
    if (is_inlined()) return as_subquery_->plan(request);
    if (common_) common_->is_scanned = true;
    return {scan_common_table(name_, handle_, first)};
  }

  const std::string name_;
  const Slot handle_;
  const std::shared_ptr<CommonQuery> common_;
  BoundPointer as_subquery_;
};

}  // namespace

std::unique_ptr<Command> plan_data_statement(const ast::Stmt& statement, Planner& planner) {
  return plan_statement(statement, planner, /*is_outermost=*/true);
}

WithScope::WithScope(const ast::WithClause* clause, Planner& planner, bool may_write)
    : planner_(planner), outer_names_(planner.common_tables().size()) {
  if (clause == nullptr) return;
  if (outer_names_ + clause->entries.size() > max_common_tables) {
    fail(sqlstate::statement_too_complex, "WITH can have at most {} entries", max_common_tables);
  }
  planner.plan().needs_view = true;
  for (const ast::CommonTableExpr& entry : clause->entries) {
    if (std::ranges::count(clause->entries, entry.name, &ast::CommonTableExpr::name) > 1) {
      fail(sqlstate::duplicate_alias, R"(WITH query name "{}" specified more than once)", entry.name);
    }
    reject(writes(entry) && !may_write, "WITH that changes data anywhere but at the head of a statement");
    if (clause->recursive) planner.common_tables().push_back({entry.name});
  }
  for (const ast::CommonTableExpr& entry : clause->entries) add(entry, clause->recursive);
}

WithScope::~WithScope() {
  if (!is_closed_) planner_.common_tables().resize(outer_names_);
}

void WithScope::close() {
  if (std::exchange(is_closed_, true)) return;
  order_entries();
  for (size_t i = 0; i < queries_.size(); ++i)
    queries_[i]->has_one_reader = planner_.common_tables()[outer_names_ + i].reads == 1;
  planner_.common_tables().resize(outer_names_);
}

CommonTables WithScope::plan_entries() {
  CommonTables planned;
  for (size_t i = 0; i < tables_.size(); ++i) {
    if (queries_[i]->is_inlined()) continue;
    if (!tables_[i].command) {
      PlannedQuery query = plan_whole(queries_[i]->query);
      tables_[i].command =
          std::make_shared<Query>(std::move(query.root), query.first, std::move(query.columns));
    }
    planned.push_back(tables_[i]);
  }
  return planned;
}

void WithScope::add(const ast::CommonTableExpr& entry, bool is_recursive) {
  const size_t position = outer_names_ + tables_.size();
  Plan& plan = planner_.plan();
  // FOR UPDATE sets it as well, which shows whether this entry locks rows.
  const std::string_view wrote_as = std::exchange(plan.writes_as, {});
  const size_t earlier_locks = planner_.row_locks();
  const size_t earlier_side_effects = planner_.side_effects();
  const auto common = std::make_shared<CommonQuery>();
  std::unique_ptr<Command> command;
  if (is_recursive) {
    command = plan_recursive(entry, position);
  } else if (writes(entry)) {
    command = plan_statement(*entry.statement, planner_, /*is_outermost=*/false);
  } else {
    common->query = bind_query(*entry.statement->as<ast::SelectStmt>(), planner_);
    common->may_be_inlined = entry.is_materialized != true &&
                             planner_.side_effects() == earlier_side_effects && !planner_.may_vary();
    if (common->may_be_inlined && entry.is_materialized.has_value() &&
        planner_.view_context().uses == nullptr)
      common->repeated = entry.statement->as<ast::SelectStmt>();
  }
  const bool may_lock = !plan.writes_as.empty();
  if (!wrote_as.empty()) plan.writes_as = wrote_as;
  if (writes(entry)) locks_of_writers_ += planner_.row_locks() - earlier_locks;

  const Slot handle = planner_.add_slots(1);
  if (!is_recursive) planner_.common_tables().emplace_back();
  const bool reads_itself = planner_.common_tables()[position].reads > 0;
  planner_.common_tables()[position] = {entry.name,
                                        complete,
                                        renamed(command ? command->columns() : common->query->columns, entry),
                                        handle,
                                        planner_.enclosing_queries().size(),
                                        planner_.may_vary(),
                                        /*reads=*/0,
                                        common};
  queries_.push_back(common);
  tables_.push_back(
      {std::string(entry.name), std::move(command), handle, writes(entry), may_lock, reads_itself});
}

// FOR UPDATE passes over the rows that its statement has written. So, as in PostgreSQL, it comes before the
// writers that it need not wait for: those that stand after it, and those whose rows nobody reads.
void WithScope::order_entries() {
  using enum CommonTable::Runs;
  const bool locks_rows = planner_.row_locks() > locks_of_writers_;
  bool precedes_writer = false;
  for (size_t i = tables_.size(); i-- > 0;) {
    CommonTable& table = tables_[i];
    const bool is_read = planner_.common_tables()[outer_names_ + i].reads > 0;
    if (table.writes) {
      precedes_writer |= is_read || !locks_rows;
      table.runs = precedes_writer ? first : last;
    } else if (table.may_lock && is_read && precedes_writer) {
      table.runs = first;
    }
  }
}

// Whether the entry really reads itself shows only when its second side has been planned.
std::unique_ptr<Command> WithScope::plan_recursive(const ast::CommonTableExpr& entry, size_t position) {
  std::vector<CommonTableName>& names = planner_.common_tables();
  const auto* select = entry.statement->as<ast::SelectStmt>();
  if (select == nullptr || !is_plain_union(*select)) {
    names[position].stage = not_recursive;
    return plan_statement(*entry.statement, planner_, /*is_outermost=*/false);
  }
  const ast::SetOperation& operation = *select->set_operation;
  names[position].stage = in_seed;
  const BoundPointer seed = bind_operand(*operation.left, planner_);
  const std::vector<ResultColumn> seed_columns = seed->columns;
  const Slot handle = planner_.add_slots(1);
  names[position] = {
      entry.name,     in_step, renamed(seed_columns, entry), handle, planner_.enclosing_queries().size(),
      /*varies=*/true};
  UnionSides sides = align_for_union(seed, bind_operand(*operation.right, planner_), planner_);
  names[position].stage = complete;

  if (names[position].reads == 0) {
    PlannedQuery both = std::move(sides).concatenated();
    if (!operation.all) both = without_duplicates(std::move(both), planner_);
    return std::make_unique<Query>(std::move(both.root), both.first, std::move(both.columns));
  }
  auto recursion = std::make_unique<RecursiveUnion>();
  for (size_t i = 0; i < seed_columns.size(); ++i) {
    recursion->types.push_back(sides.columns[i].type);
    if (seed_columns[i].type == sides.columns[i].type) continue;
    fail(sqlstate::datatype_mismatch,
         R"(recursive query "{}" column {} has type {} in non-recursive term but type {} overall)",
         entry.name, i + 1, to_string(seed_columns[i].type), to_string(sides.columns[i].type));
  }
  recursion->seed = std::move(sides.left);
  recursion->step = std::move(sides.right);
  recursion->handle = handle;
  recursion->first = sides.first;
  recursion->is_distinct = !operation.all;
  return std::make_unique<Query>(std::move(recursion), sides.first, std::move(sides.columns));
}

BoundPointer read_common_table(std::string_view name, Planner& planner) {
  std::vector<CommonTableName>& names = planner.common_tables();
  const auto table = std::ranges::find(names.rbegin(), names.rend(), name, &CommonTableName::name);
  if (table == names.rend()) return nullptr;
  check_readable(*table, std::span(planner.enclosing_queries()).subspan(table->level));
  if (table->reads > 0 && table->query && table->query->repeated != nullptr && planner.has_effort_left())
    return bind_again(names.rend() - table - 1, planner);
  ++table->reads;
  // A subquery without arguments runs only once for the statement, and would keep an answer from other rows.
  if (table->varies)
    planner.pass_inward(make_column(table->handle, TypeId::int8, name, planner.arena()), name, table->level);
  return std::make_shared<CommonTableReader>(*table, planner);
}

}  // namespace spillway::sql
