// CREATE, ALTER and DROP TRIGGER. They keep the table's writers out, so no write that commits after them has
// gone by the triggers that were there before.
#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <string>

#include "sql/catalog/partitions.h"
#include "sql/catalog/references.h"
#include "sql/ddl/functions.h"
#include "sql/ddl/lookup.h"
#include "sql/executor/session_state.h"
#include "sql/expression/tree.h"
#include "sql/planner/table_rules.h"

namespace spillway::sql {
namespace {

ObjectId lock_trigger_function(SessionState& session, ast::ObjectName name) {
  const ast::Signature no_parameters;
  name.signature = &no_parameters;
  const std::shared_ptr<const Object> function =
      lock_named(session, ast::ObjectType::function, name, LockMode::shared);
  session.rights.require(*function, Privileges::execute);
  if (function->as<StoredFunction>()->returns_trigger) return function->id;
  fail(sqlstate::invalid_object_definition, "function {} must return type trigger", name.name);
}

void set_trigger_condition(Trigger& trigger, const ast::Expr& written, const Table& table,
                           Execution& execution) {
  DefinitionPlanner scratch(execution.session());
  const Expression& bound = *bind_trigger_condition(written, table, scratch.planner);
  const bool reads_old = reads_column(bound, [&](uint32_t slot) { return slot < table.columns.size(); });
  const bool reads_new = reads_column(bound, [&](uint32_t slot) { return slot >= table.columns.size(); });
  const auto forbid = [](bool is_wrong, std::string_view kind, std::string_view values) {
    if (is_wrong)
      fail(sqlstate::invalid_object_definition, "{} trigger's WHEN condition cannot reference {} values",
           kind, values);
  };
  forbid(!trigger.is_for_rows() && (reads_old || reads_new), "statement", "column");
  forbid(trigger.is_for(TriggerEvent::insert) && reads_old, "INSERT", "OLD");
  forbid(trigger.is_for(TriggerEvent::erase) && reads_new, "DELETE", "NEW");
  trigger.condition = stored_text_with_rows(
      written, table, execution,
      [&](const ast::Expr& node, Planner& planner) { return bind_trigger_condition(node, table, planner); });
  const StoredExpression stored(trigger.condition);
  walk(stored.node(), [&](const ast::Expr& node) {
    const auto* column = node.as<ast::ColumnRef>();
    if (column != nullptr && !column->table.empty())
      trigger.condition_columns.push_back(table.number_of_column(target_column(table, column->column)));
    return true;
  });
}

void check_transition_tables(const Trigger& trigger, const ast::CreateTriggerStmt& statement,
                             const Table& table) {
  using enum TriggerEvent;
  reject(table.is_partitioned() || (table.is_partition() && trigger.is_for_rows()),
         "a transition table with partitions");
  if (trigger.is_before())
    fail(sqlstate::invalid_object_definition,
         "transition table name can only be specified for an AFTER trigger");
  reject(trigger.is_for(truncate) ||
             trigger.is_for(insert) + trigger.is_for(update) + trigger.is_for(erase) > 1 ||
             !statement.columns.empty(),
         "a transition table with TRUNCATE, several events or a list of columns");
  if ((trigger.is_for(erase) && !trigger.new_table.empty()) ||
      (trigger.is_for(insert) && !trigger.old_table.empty()))
    fail(sqlstate::invalid_object_definition, "an INSERT has no OLD TABLE, and a DELETE no NEW TABLE");
}

Trigger define_trigger(const ast::CreateTriggerStmt& statement, const Table& table, Execution& execution) {
  Trigger trigger{.name = std::string(statement.name),
                  .type = statement.type,
                  .arguments = {statement.arguments.begin(), statement.arguments.end()},
                  .is_constraint = statement.is_constraint,
                  .is_deferrable = statement.is_deferrable,
                  .is_initially_deferred = statement.is_initially_deferred,
                  .old_table = std::string(statement.old_table),
                  .new_table = std::string(statement.new_table)};
  if (trigger.has_transition_tables()) check_transition_tables(trigger, statement, table);
  reject(trigger.is_for_rows() && trigger.is_for(TriggerEvent::truncate), "TRUNCATE FOR EACH ROW");
  if (statement.condition != nullptr) set_trigger_condition(trigger, *statement.condition, table, execution);
  trigger.function = lock_trigger_function(execution.session(), statement.function);
  for (const std::string_view name : statement.columns) {
    const int16_t number = table.number_of_column(target_column(table, name));
    if (std::ranges::count(trigger.columns, number) > 0)
      fail(sqlstate::duplicate_column, R"(column "{}" specified more than once)", name);
    trigger.columns.push_back(number);
  }
  return trigger;
}

void require_unused_trigger_name(const Table& table, std::string_view name) {
  if (std::ranges::count(table.triggers, name, &Trigger::name) == 0) return;
  fail(sqlstate::duplicate_object, R"(trigger "{}" for relation "{}" already exists)", name, table.name);
}

void store_with_triggers(Table table, SessionState& session) {
  const Schema& schema = *session.catalog.schema();
  if (table.is_partition()) require_distinct_triggers(table, partitioned_table_of(schema, table));
  for (const Table* partition : partitions_of(schema, table)) require_distinct_triggers(*partition, table);
  std::ranges::sort(table.triggers, {}, &Trigger::name);
  record_dependencies(table);
  session.catalog.store(std::move(table));
}

using TriggerStates = absl::FunctionRef<char(const Trigger&)>;

// What a partition must hold for the row triggers of its table to be in these states.
std::vector<InheritedTrigger> inherited_triggers(const Table& partition, const Table& whole,
                                                 TriggerStates state_of, SessionState& session) {
  std::vector<InheritedTrigger> differing;
  for (const Trigger& trigger : whole.triggers) {
    if (!trigger.is_for_rows() || state_of(trigger) == trigger.enabled) continue;
    const InheritedTrigger* known = inherited_copy(partition.inherited_triggers, trigger.id);
    differing.push_back(
        {known != nullptr ? known->id : session.catalog.catalog().new_id(), trigger.id, state_of(trigger)});
  }
  return differing;
}

// Before `whole` is stored. The triggers that are passed on get its states, and the others keep their own.
void settle_partition_triggers(const Table& whole, absl::FunctionRef<bool(const Trigger&)> is_passed_on,
                               SessionState& session) {
  const std::shared_ptr<const Schema> before = session.catalog.schema();
  const std::vector<Trigger>& old_triggers = before->table(whole.id)->triggers;
  for (const Table* old : partitions_of(*before, whole)) {
    const auto state_of = [&](const Trigger& trigger) {
      return is_passed_on(trigger)
                 ? trigger.enabled
                 : state_in_partition(*std::ranges::find(old_triggers, trigger.id, &Trigger::id), *old);
    };
    std::vector<InheritedTrigger> wanted = inherited_triggers(*old, whole, state_of, session);
    if (wanted == old->inherited_triggers) continue;
    require_no_pending_checks(session, *old);
    Table partition = *old;  // The lock of its table covers it.
    partition.inherited_triggers = std::move(wanted);
    session.catalog.store(std::move(partition));
  }
}

void enable_triggers(const ast::AlterTriggerStmt& statement, Table& table, SessionState& session) {
  const auto is_named = [&](const Trigger& trigger) {
    return statement.trigger.empty() || trigger.name == statement.trigger;
  };
  for (Trigger& trigger : table.triggers) {
    if (is_named(trigger)) trigger.enabled = statement.value.front();
  }
  settle_partition_triggers(
      table, [&](const Trigger& trigger) { return is_named(trigger) && !statement.table.is_only; }, session);
  if (!table.is_partition()) return;
  const auto state_of = [&](const Trigger& trigger) {
    return is_named(trigger) ? statement.value.front() : state_in_partition(trigger, table);
  };
  table.inherited_triggers =
      inherited_triggers(table, partitioned_table_of(*session.catalog.schema(), table), state_of, session);
}

// PostgreSQL has triggers for them on both tables. Here the child's definition holds the state of both sides.
void enable_foreign_keys(const ast::AlterTriggerStmt& statement, ObjectId id, SessionState& session) {
  const std::shared_ptr<const Schema> schema = session.catalog.schema();
  std::set<ObjectId> sides{id};
  for (const Table* partition : partitions_of(*schema, *schema->table(id))) {
    if (!statement.table.is_only) sides.insert(partition->id);
  }
  std::set<ObjectId> children;
  for (const ObjectId side : sides) {
    if (!schema->table(side)->foreign_keys.empty()) children.insert(side);
    for (const auto& [child, key] : schema->foreign_keys_to(side)) children.insert(child->id);
  }
  if (!children.empty() && !session.rights.authority().is_superuser)
    fail(sqlstate::insufficient_privilege,
         "must be superuser to enable or disable the triggers of foreign keys");
  const bool is_off = statement.value == "D";
  for (const ObjectId child_id : children) {
    const std::shared_ptr<const Object> locked = session.catalog.lock(child_id, LockMode::alter);
    if (!locked) continue;
    Table child = *locked->as<Table>();
    for (ForeignKey& key : child.foreign_keys) {
      if (sides.contains(child_id)) key.is_off_for_child = is_off;
      if (sides.contains(key.parent)) key.is_off_for_parent = is_off;
    }
    if (child.foreign_keys != locked->as<Table>()->foreign_keys) session.catalog.store(std::move(child));
  }
}

bool inherits_trigger(const Schema& schema, const Table& table, std::string_view name) {
  return table.is_partition() &&
         std::ranges::any_of(partitioned_table_of(schema, table).triggers, [&](const Trigger& trigger) {
           return trigger.is_for_rows() && trigger.name == name;
         });
}

}  // namespace

void create_trigger(const ast::CreateTriggerStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  reject(require_named(session, ast::ObjectType::table, statement.table)->kind() == ObjectKind::view,
         "a trigger on a view");
  Table table = *lock_table(session, statement.table, LockMode::sole_writer, Privileges::trigger);
  Trigger trigger = define_trigger(statement, table, execution);
  const auto old = std::ranges::find(table.triggers, statement.name, &Trigger::name);
  if (statement.or_replace && old != table.triggers.end() && !old->is_constraint) {
    trigger.id = old->id;
    *old = std::move(trigger);
    settle_partition_triggers(table, [&](const Trigger& each) { return each.id == old->id; }, session);
  } else {
    require_unused_trigger_name(table, statement.name);
    trigger.id = session.catalog.catalog().new_id();
    table.triggers.push_back(std::move(trigger));
  }
  store_with_triggers(std::move(table), session);
}

void alter_trigger(const ast::AlterTriggerStmt& statement, Execution& execution) {
  using enum ast::AlterTriggerStmt::Action;
  SessionState& session = execution.session();
  const auto holder =
      lock_named(session, ast::ObjectType::table, statement.table, LockMode::alter, statement.if_exists);
  if (!holder) return;
  require_type(*holder, statement.table.name, ast::ObjectType::table);
  Table table = *holder->as<Table>();
  const auto named = std::ranges::find(table.triggers, statement.trigger, &Trigger::name);
  if (named == table.triggers.end() && !statement.trigger.empty() &&
      (statement.action != enable ||
       !inherits_trigger(*session.catalog.schema(), table, statement.trigger))) {
    const std::string message =
        fmt::format(R"(trigger "{}" for relation "{}" does not exist)", statement.trigger, table.name);
    if (statement.action != drop || !statement.if_exists) throw SqlError(sqlstate::undefined_object, message);
    return session.notice(NoticeLevel::notice, sqlstate::successful_completion, message + ", skipping");
  }
  if (statement.action != comment) session.catalog.lock(table.id, LockMode::sole_writer);
  switch (statement.action) {
    case drop:
      require_no_pending_checks(session, table);
      table.set_comment({named->id}, {});
      table.triggers.erase(named);
      break;
    case rename:
      require_unused_trigger_name(table, statement.value);
      named->name = statement.value;
      break;
    case comment:
      set_comment_text(table, {named->id}, statement.value);
      break;
    case enable:
      require_no_pending_checks(session, table);
      enable_triggers(statement, table, session);
  }
  store_with_triggers(std::move(table), session);
  if (statement.includes_foreign_keys) enable_foreign_keys(statement, holder->id, session);
}

}  // namespace spillway::sql
