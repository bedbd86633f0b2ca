#include "sql/ddl/partitions.h"

#include <algorithm>
#include <string>
#include <utility>

#include "sql/catalog/engine_errors.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/subscription.h"
#include "sql/ddl/lookup.h"
#include "sql/ddl/partition_bounds.h"
#include "sql/ddl/partition_rows.h"
#include "sql/ddl/table_draft.h"
#include "sql/executor/session_state.h"

namespace spillway::sql {
namespace {

void require_partitioned(const Table& table) {
  if (!table.is_partitioned())
    fail(sqlstate::invalid_object_definition, R"(table "{}" is not partitioned)", table.name);
}

void require_no_other_columns(const Table& table, const Table& partition) {
  for (const Column& own : partition.columns) {
    if (table.find_column(own.name)) continue;
    fail(sqlstate::datatype_mismatch, R"(table "{}" contains column "{}" not found in parent "{}")",
         partition.name, own.name, table.name);
  }
}

void require_columns_of(const Table& table, const Table& partition) {
  for (const Column& column : table.columns) {
    const std::optional<size_t> position = partition.find_column(column.name);
    if (!position) fail(sqlstate::datatype_mismatch, R"(child table is missing column "{}")", column.name);
    const Column& own = partition.columns[*position];
    if (own.type != column.type || own.domain != column.domain)
      fail(sqlstate::datatype_mismatch, R"(child table "{}" has different type for column "{}")",
           partition.name, column.name);
    reject(column.is_generated != own.is_generated,
           "a column that is generated in only one of a table and its partition");
    if (column.not_null && !own.not_null)
      fail(sqlstate::datatype_mismatch, R"(column "{}" in child table must be marked NOT NULL)", column.name);
  }
  reject(!std::ranges::equal(table.columns, partition.columns, {}, &Column::name, &Column::name),
         "a partition whose columns are in another order than its table's");
}

// The new partition has been stored. It may have taken keys from the default one.
void admit_partition(const Table& table, const PartitionBound& bound, Execution& execution) {
  const std::shared_ptr<const Schema> schema = execution.session().catalog.schema();
  for (const Table* other : partitions_of(*schema, table)) {
    if (bound.is_default() || !other->partition_of.is_default()) continue;
    require_rows_in_bounds(
        *other, table.tree, execution,
        fmt::format(
            R"(updated partition constraint for default partition "{}" would be violated by some row)",
            other->name));
  }
  or_fail(execution.transaction().lock_tree(table.tree, LockMode::exclusive));  // PD1.
}

void attach_table(const Table& table, const ast::PartitionClause& clause, Execution& execution) {
  SessionState& session = execution.session();
  const PartitionBound bound = read_partition_bound(*clause.bound, table, execution);
  const std::shared_ptr<const Table> old = lock_table(session, clause.relation, LockMode::exclusive);
  if (old->is_partition()) fail(sqlstate::wrong_object_type, R"("{}" is already a partition)", old->name);
  if (old->id == table.id) fail(sqlstate::duplicate_table, "circular inheritance not allowed");
  reject(old->is_partitioned(), "a partition that is itself partitioned");
  for (const Table* each : {&table, old.get()}) require_no_copy_into(execution.schema(), *each);  // SB2.
  require_no_open_query(session, *old);
  require_no_other_columns(table, *old);
  require_free_bound(bound, old->name, table, execution.schema());
  require_columns_of(table, *old);
  require_distinct_triggers(*old, table);

  TableDraft draft(execution, old);
  draft.attach_to(table, bound);
  // Whoever deletes a row that the table refers to holds the table's lock, and would not look in this
  // partition.
  if (draft.has_unchecked_keys()) or_fail(execution.transaction().lock_tree(table.tree, LockMode::exclusive));
  draft.alter("ALTER TABLE", LockMode::exclusive);

  const std::shared_ptr<const Table> partition = execution.schema().table(old->id);
  require_rows_in_bounds(
      *partition, partition->tree, execution,
      fmt::format(R"(partition constraint of relation "{}" is violated by some row)", old->name));
  admit_partition(table, bound, execution);
  outdate_snapshots_of_whole(*partition, session);
}

// PD3. Beside a default partition, which PostgreSQL refuses, it stays one step. So it does beside another
// that is leaving, and in a pipeline whose earlier statements it must not commit.
bool should_leave_first(const Table& table, SessionState& session) {
  const auto is_in_the_way = [](const Table* each) {
    return each->partition_of.is_default() || each->partition_of.is_leaving;
  };
  return !session.block.has_ended_a_step() &&
         std::ranges::none_of(partitions_of(*session.catalog.schema(), table), is_in_the_way) &&
         !session.transaction.lock_tree(table.tree, LockMode::exclusive, LockWait::skip).ok();
}

void detach_table(const Table& table, const ast::PartitionClause& clause, Execution& execution) {
  SessionState& session = execution.session();
  if (clause.concurrently) session.block.forbid_block("ALTER TABLE ... DETACH CONCURRENTLY");
  const std::shared_ptr<const Table> named =
      lock_table(session, clause.relation, LockMode::shared);  // It needs no right.
  const auto find = [&] {
    const auto* found = session.catalog.schema()->find<Table>(named->id);
    if (found == nullptr || found->partition_of.table != table.id)
      fail(sqlstate::undefined_table, R"(relation "{}" is not a partition of relation "{}")", named->name,
           table.name);
    return found;
  };
  if (clause.finalizes && !find()->partition_of.is_leaving)
    fail(sqlstate::object_not_in_prerequisite_state, R"(cannot complete detaching partition "{}")",
         named->name);
  if (clause.concurrently && should_leave_first(table, session)) {
    Table leaving = *find();
    leaving.partition_of.is_leaving = true;
    session.catalog.store(std::move(leaving));
    session.block.commit();
    session.begin_transaction_in_procedure();
    session.block.forbid_block("ALTER TABLE ... DETACH CONCURRENTLY");
  }
  const auto partition =
      std::static_pointer_cast<const Table>(session.catalog.lock(find, LockMode::exclusive));
  require_no_open_query(session, *partition);
  or_fail(
      execution.transaction().lock_tree(partition->tree, LockMode::exclusive));  // Its lock from now on (T2).
  outdate_snapshots_of_whole(*partition, session);
  TableDraft draft(execution, partition);
  draft.detach();
  draft.alter("ALTER TABLE", LockMode::exclusive);
}

void attach_index(const Table& table, const Index& index, const ast::ObjectName& name, Execution& execution) {
  SessionState& session = execution.session();
  if (!table.is_partitioned())
    fail(sqlstate::wrong_object_type, R"("{}" is not a partitioned index)", index.name);
  const auto holder = lock_named(session, ast::ObjectType::index, name, LockMode::sole_writer);
  require_type(*holder, name.name, ast::ObjectType::index);
  TableDraft draft(execution, std::static_pointer_cast<const Table>(holder));
  draft.attach_index(name.name, table, index);
  draft.alter("ALTER INDEX", LockMode::sole_writer);

  const auto has_copy = [&](const Table* partition) {
    return inherited_copy(partition->indexes, index.id) != nullptr;
  };
  if (index.is_valid || !std::ranges::all_of(partitions_of(execution.schema(), table), has_copy)) return;
  Table completed = table;
  std::ranges::find(completed.indexes, index.id, &Index::id)->is_valid = true;
  session.catalog.store(std::move(completed));
}

}  // namespace

void create_partition(const ast::CreateTableStmt& statement, ObjectId name_space, Execution& execution) {
  const ast::PartitionClause& clause = *statement.partition_of;
  const std::shared_ptr<const Table> table =
      lock_table(execution.session(), clause.relation, LockMode::alter);
  require_partitioned(*table);
  require_no_open_query(execution.session(), *table);
  const PartitionBound bound = read_partition_bound(*clause.bound, *table, execution);
  require_free_bound(bound, statement.table.name, *table, execution.schema());

  TableDraft draft(execution, name_space, statement.table.name);
  draft.set_unlogged(statement.table.is_unlogged);
  for (const Column& column : table->columns) draft.inherit_column(column);
  draft.attach_to(*table, bound);
  for (const ast::TableElement& element : statement.elements) {
    if (const auto* constraint = element.as<ast::ConstraintDef>()) {
      draft.add_constraint(*constraint);
    } else {
      draft.add_column_options(*element.as<ast::ColumnDef>());
    }
  }
  draft.create();
  admit_partition(*table, bound, execution);
}

void attach_or_detach(const ast::AlterTableStmt& statement, const std::shared_ptr<const Table>& table,
                      Execution& execution) {
  const ast::PartitionClause& clause = *statement.partition;
  if (statement.type == ast::ObjectType::index)
    return attach_index(*table, *table->find_index(statement.table.name), clause.relation, execution);
  require_partitioned(*table);
  require_no_open_query(execution.session(), *table);
  clause.bound != nullptr ? attach_table(*table, clause, execution) : detach_table(*table, clause, execution);
}

void outdate_snapshots_of_whole(const Table& partition, SessionState& session) {
  if (partition.is_partition()) or_fail(session.transaction.truncate_tree(partition.lock_tree()));
}

}  // namespace spillway::sql
