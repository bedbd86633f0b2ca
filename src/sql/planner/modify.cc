#include "sql/planner/modify.h"

#include <algorithm>

#include "sql/executor/operators/streaming.h"
#include "sql/expression/row_subquery.h"
#include "sql/expression/tree.h"
#include "sql/planner/estimator.h"
#include "sql/planner/foreign_keys.h"
#include "sql/planner/joins.h"
#include "sql/planner/random_keys.h"
#include "sql/planner/table_rules.h"
#include "sql/planner/triggers.h"
#include "sql/planner/where_clause.h"
#include "sql/planner/with.h"

namespace spillway::sql {
namespace {

bool changes_key_of(const Index& index, const RowChange& change, const TableWriter& writer) {
  return std::ranges::any_of(writer.format_of(index).columns(), [&](uint16_t column) {
    return std::ranges::count(change.assignments, change.new_row + column, &Assignment::slot) > 0;
  });
}

bool changes_unique_key(const RowChange& change, const TableWriter& writer) {
  return std::ranges::any_of(writer.table().indexes,
                             [&](const Index& index) {
                               return index.is_unique() && changes_key_of(index, change, writer);
                             }) ||
         std::ranges::any_of(writer.partitions(), [&](const TableWriter& partition) {
           return changes_unique_key(change, partition);
         });
}

bool is_decided_by_row(const RowChange& change, const TableWriter& writer) {
  const auto changes_key = [&](const Index& index) { return changes_key_of(index, change, writer); };
  const auto is_volatile = [](const Expression* expression) { return expression->depends_on.is_volatile; };
  const auto is_decided_in = [&](const TableWriter& partition) {
    return is_decided_by_row(change, partition);
  };
  return std::ranges::all_of(writer.partitions(), is_decided_in) &&
         std::ranges::none_of(writer.table().indexes, changes_key) && writer.references().is_empty() &&
         std::ranges::none_of(writer.checks(), is_volatile) && !is_any_volatile(change.assignments);
}

// For SET (a, b) = (SELECT ...). The first of its columns adds the subquery to the list.
const Expression* bind_subquery_output(const ast::SetItem& item, Clause& clause,
                                       std::vector<Assignment>& subqueries, Planner& planner) {
  Arena& arena = planner.arena();
  if (item.output == 0) {
    const PlannedSubquery planned = clause.subquery(*item.value->as<ast::SubqueryExpr>());
    if (planned.column_types.size() != item.outputs)
      fail(sqlstate::syntax_error, "number of columns does not match number of values");
    std::vector<const Expression*> fields(item.outputs);
    for (uint32_t i = 0; i < item.outputs; ++i)
      fields[i] = make_column(i, planned.column_types[i], {}, arena);
    subqueries.push_back(
        {planner.add_slots(1), make_row_subquery(planned, make_packed_row(fields, arena), arena)});
  }
  return make_field_of_computed_row(*subqueries.back().value, subqueries.back().slot, item.output, arena);
}

class IgnoredWrite final : public Command {
 public:
  explicit IgnoredWrite(std::string_view verb) : verb_(verb) {}
  Completion run(Execution& /*execution*/, RowSink& /*rows*/) const override { return {verb_, 0}; }

 private:
  const std::string_view verb_;
};

// UPDATE and DELETE. The clauses are bound in the order of the calls.
class ModificationPlanner {
 public:
  // `others` is FROM or USING.
  ModificationPlanner(const ast::TableRef& table, ast::List<ast::FromItem> others, const ast::Expr* where,
                      Planner& planner)
      : planner_(planner), target_(table, planner), others_(planner) {
    for (const ast::FromItem& item : others) others_.add(item);
    Names& names = names_in_where_ = target_.names_at(target_.slots.first, planner);
    // Only here, since a row that is found by its key has none in the frame.
    names.add_ctid(target_.slots.key(), planner.arena(), target_.reading);
    names.add(others_.names());
    planner.estimator().add_table(target_.slots);
    where_clause_.emplace(where, names, planner);
  }

  void bind_set_clause(ast::List<ast::SetItem> targets) {
    change_ = plan_set_clause(targets, target_, names_at(target_.slots.first), planner_);
  }

  std::unique_ptr<Command> plan(ast::List<ast::SelectItem> returning, WithScope& with) {
    Returning results =
        plan_returning(returning, names_at(change_ ? change_->new_row : target_.slots.first), planner_);
    if (!change_) planner_.require(target_.table, Privileges::delete_rows);

    where_ = where_clause_->split(WhereClause::Joins::rechecked, others_);
    with.close();
    if (!planner_.is_replica() &&
        target_.table.ignores(change_ ? TriggerEvent::update : TriggerEvent::erase)) {
      reject(results.columns || !planner_.plan().writes_as.empty(),
             "RETURNING or another write beside a rule that does nothing");
      planner_.plan().writes_as = change_ ? "UPDATE" : "DELETE";
      return std::make_unique<IgnoredWrite>(planner_.plan().writes_as);
    }
    Conditions rechecks = where_.conditions;
    rechecks.insert(rechecks.end(), where_.rechecks.begin(), where_.rechecks.end());
    const std::vector<uint16_t> updated = change_ ? columns_set_by(*change_) : std::vector<uint16_t>();
    Modification::Parts parts{.writer = plan_writer(target_.table, planner_, updated),
                              .lock = lock_for_write(target_.slots, !change_, planner_),
                              .recheck = Recheck(planner_.all_of(rechecks)),
                              .change = std::move(change_),
                              .returning = std::move(results)};
    plan_foreign_keys(parts.writer,
                      parts.change ? RowWrites{.updated_columns = updated} : RowWrites{.deletes = true},
                      planner_);
    if (parts.change)
      plan_random_keys(parts.writer, TriggerEvent::update, {&parts.change->assignments, 1},
                       parts.change->new_row);
    if (parts.change) expect_new_keys(parts.lock, *parts.change, parts.writer);
    if (others_.relations().empty() && where_.joins.empty()) {
      find_rows_alone(parts);
    } else {
      find_rows_by_join(parts);
    }
    // A function or a subquery may write, or wait, before the row is looked up.
    const auto may_wait = [](const KeyPart& part) {
      bool has_subquery = false;
      sql::visit(*part.value, [&](const Expression& node) {
        return !(has_subquery |= node.kind == ExpressionKind::subquery);
      });
      return has_subquery;
    };
    planner_.plan().needs_view |= parts.primary_key.empty() || planner_.plan().calls_functions ||
                                  std::ranges::any_of(parts.primary_key, may_wait);
    planner_.plan().changed_rows.push_back(parts.lock.slots().first);
    planner_.plan().writes_as = parts.change ? "UPDATE" : "DELETE";
    planner_.plan().changes_rows = true;
    return std::make_unique<Modification>(std::move(parts));
  }

 private:
  Names names_at(Slot row) const {
    Names names = target_.names_at(row, planner_);
    names.add(others_.names());
    return names;
  }

  // The scan, which is made next, then leaves out the same parts as the lock.
  void leave_long_columns_unread(Modification::Parts& parts) {
    const Table& table = target_.table;
    const std::vector<uint16_t> assigned =
        parts.change ? columns_set_by(*parts.change) : std::vector<uint16_t>();
    const auto is_assigned = [&](uint16_t column) { return std::ranges::count(assigned, column) > 0; };
    const Index* const key = table.primary_key();
    if (table.is_partition() || table.is_partitioned() ||
        (key != nullptr && std::ranges::any_of(key->columns, is_assigned, &IndexColumn::column))) {
      return planner_.mark_used(target_.slots.value());  // The row may move, or have bounds to keep.
    }
    if (parts.writer.is_published()) return planner_.mark_used(target_.slots.value());  // W6.
    for (const uint16_t column : parts.writer.columns_in_rules())
      planner_.mark_used(target_.slots.first + column);
    std::vector<bool> is_read;
    std::vector<bool> is_touched;
    for (size_t position = 0; position < table.columns.size(); ++position) {
      const auto column = static_cast<uint16_t>(position);
      if (parts.change && !is_assigned(column) && planner_.is_used(parts.change->new_row + column)) {
        planner_.mark_used(target_.slots.first + column);
      }
      is_read.push_back(planner_.is_used(target_.slots.first + column));
      is_touched.push_back(is_read.back() || is_assigned(column));
    }
    parts.lock.leave_out(parts_beyond(table, is_read));
    parts.writer.leave_unchanged_all_but(std::move(is_touched));
  }

  void find_rows_alone(Modification::Parts& parts) {
    leave_long_columns_unread(parts);
    planner_.mark_used(target_.slots.key());
    const AccessPath path = choose_access_path(planner_, target_.slots, {where_.conditions});
    parts.scan = make_scan(target_.slots, target_.alias, path, planner_);
    if (path.finds_one_row() && path.index->is_primary() && path.remaining.empty()) {
      parts.primary_key = path.search.equal;
    }
    parts.is_decided_by_row = parts.change && !parts.returning.columns && !planner_.plan().calls_functions &&
                              is_decided_by_row(*parts.change, parts.writer);
  }

  void find_rows_by_join(Modification::Parts& parts) {
    others_.add_target(target_.slots, target_.alias);
    others_.add_folded_conditions(where_.conditions);
    for (SemiJoin& join : where_.joins) others_.add_semi_join(std::move(join));
    planner_.mark_used(target_.slots.key());
    planner_.mark_used(target_.slots.value());
    const bool takes_any_order = !is_any_volatile(parts.returning.outputs) &&
                                 !(parts.change && depends_on_order(*parts.change, parts.writer));
    parts.scan = plan_joins(others_, {}, planner_, JoinTarget{&target_.table, takes_any_order}).root;
  }

  Planner& planner_;
  const TargetTable target_;
  FromClause others_;
  Names names_in_where_;
  std::optional<WhereClause> where_clause_;
  WhereClause::Parts where_;
  std::optional<RowChange> change_;
};

}  // namespace

TargetTable::TargetTable(const ast::TableRef& reference, Planner& planner)
    : table(planner.use_table(reference.table)),
      alias(reference.visible_name()),
      slots{&table, planner.add_slots(TableSlots::count(table))},
      reading(planner.require(table, Privileges::select, Requirement::Columns::listed)) {}

Returning plan_returning(ast::List<ast::SelectItem> targets, const Names& names, Planner& planner) {
  if (targets.empty()) return {};
  NamedValues values = Clause(planner, names, "RETURNING").bind_targets(targets);
  if (values.empty()) fail(sqlstate::syntax_error, "RETURNING must have at least one column");
  Returning returning{.columns = std::vector<ResultColumn>()};
  Slot slot = planner.add_slots(values.size());
  for (NamedValue& output : values) {
    output.value = planner.binder().resolve(output.value);
    returning.columns->push_back(output.describe());
    returning.outputs.push_back({slot++, planner.fold(output.value)});
  }
  return returning;
}

std::vector<uint16_t> columns_set_by(const RowChange& change) {
  std::vector<uint16_t> columns;
  for (const Assignment& assignment : change.assignments)
    columns.push_back(static_cast<uint16_t>(assignment.slot - change.new_row));
  return columns;
}

bool is_any_volatile(std::span<const Assignment> assignments) {
  return std::ranges::any_of(assignments,
                             [](const Assignment& each) { return each.value->depends_on.is_volatile; });
}

void expect_new_keys(RowLock& lock, const RowChange& change, const TableWriter& writer) {
  for (size_t place = 0; place < writer.partitions().size(); ++place)
    expect_new_keys(lock.of_partition(place), change, writer.partitions()[place]);
  for (const auto& [slot, value] : change.assignments) {
    const auto column = static_cast<uint16_t>(slot - change.new_row);
    const auto refers_to_it = [&](const Reference* reference) {
      return std::ranges::count(reference->parent_columns, column) > 0;
    };
    if (std::ranges::none_of(writer.references().from_children, refers_to_it)) continue;
    bool runs_query = !change.subqueries.empty();
    sql::visit(*value, [&](const Expression& node) {
      return !(runs_query |= node.kind == ExpressionKind::subquery || node.kind == ExpressionKind::external);
    });
    if (runs_query) continue;
    if (!value->depends_on.is_volatile) {
      lock.expect({column, value});
    } else if (!value->depends_on.columns && value->kind != ExpressionKind::coalesce) {
      lock.expect(
          {column, nullptr});  // Unlike coalesce(id, gen_random_uuid()), it will hardly stay the same.
    }
  }
}

bool depends_on_order(const RowChange& change, const TableWriter& writer) {
  return is_any_volatile(change.assignments) || changes_unique_key(change, writer);
}

RowChange plan_set_clause(ast::List<ast::SetItem> targets, const TargetTable& target, const Names& names,
                          Planner& planner) {
  Clause clause(planner, names, "UPDATE");
  std::vector<const Expression*> values;
  std::vector<Assignment> subqueries;
  for (const ast::SetItem& item : targets) {
    values.push_back(item.outputs > 0 ? bind_subquery_output(item, clause, subqueries, planner)
                     : item.value->is<ast::DefaultValue>() ? nullptr
                                                           : clause.bind(*item.value));
  }

  const RequirementId updating =
      planner.require(target.table, Privileges::update, Requirement::Columns::listed_or_any);
  RowChange change{.old_row = target.slots.first,
                   .new_row = planner.add_slots(target.table.columns.size()),
                   .subqueries = std::move(subqueries)};
  const DomainGuard guard(target.table, TriggerEvent::update, planner);
  for (size_t i = 0; i < targets.size(); ++i) {
    const size_t position = target_column(target.table, targets[i].column);
    planner.require_column(updating, target.table.number_of_column(position));
    reject(targets[i].sets_part, "assigning to part of a column");
    const Column& column = target.table.columns[position];
    const Slot slot = change.new_row + static_cast<Slot>(position);
    const Expression* value =
        values[i] == nullptr
            ? plan_default(column, planner)
            : planner.binder().assign(values[i], NamedType{column.type, static_cast<uint32_t>(column.domain)},
                                      column.name);
    if (std::ranges::count(change.assignments, slot, &Assignment::slot) > 0) {
      fail(sqlstate::syntax_error, R"(multiple assignments to same column "{}")", column.name);
    }
    if (((column.identity == Identity::always && !planner.is_replica()) || column.is_generated) &&
        values[i] != nullptr) {
      fail(sqlstate::generated_always, R"(column "{}" can only be updated to DEFAULT)", column.name);
    }
    change.assignments.push_back({slot, guard.checked(position, value, values[i])});
  }
  std::ranges::sort(change.assignments, {}, &Assignment::slot);
  for (Assignment& assignment : change.assignments) assignment.value = planner.fold(assignment.value);
  return change;
}

std::unique_ptr<Command> plan_update(const ast::UpdateStmt& update, WithScope& with, Planner& planner) {
  ModificationPlanner steps(update.target, update.from, update.where, planner);
  steps.bind_set_clause(update.set);
  return steps.plan(update.returning, with);
}

std::unique_ptr<Command> plan_delete(const ast::DeleteStmt& deletion, WithScope& with, Planner& planner) {
  ModificationPlanner steps(deletion.target, deletion.using_items, deletion.where, planner);
  return steps.plan(deletion.returning, with);
}

}  // namespace spillway::sql
