// DROP TABLE, DROP INDEX and TRUNCATE. Only the users of its sequences can depend on a table.

#include <set>

#include "sql/catalog/engine_errors.h"
#include "sql/ddl/lookup.h"
#include "sql/ddl/sequence_users.h"
#include "sql/ddl/sequence_watch.h"
#include "sql/ddl/statements.h"

namespace spillway::sql {
namespace {

using Dropper = absl::FunctionRef<void(const Table& owner, std::string_view name)>;

void drop_each(const ast::DropStmt& statement, SessionState& session, std::string_view kind,
               SqlState if_missing, Dropper drop) {
  const Sequences sequences =
      statement.kind == ast::DropStmt::Kind::table ? Sequences::lock : Sequences::leave;
  std::set<std::string_view> dropped;
  for (const auto& [schema, name, position] : statement.objects) {
    SequenceWatch watch(session, name);
    if (const std::shared_ptr<const Table> owner =
            lock_owner(session, schema, name, LockMode::exclusive, sequences)) {
      require_no_open_query(session, *owner);
      drop(*owner, name);
      watch.note_overtakers(*owner);
      dropped.insert(name);
    } else if (statement.if_exists) {
      session.notice(NoticeLevel::notice, sqlstate::successful_completion,
                     fmt::format(R"({} "{}" does not exist, skipping)", kind, name));
    } else if (!schema.empty() && !namespace_named(schema)) {
      fail(sqlstate::invalid_schema_name, R"(schema "{}" does not exist)", schema);
    } else if (!dropped.contains(name)) {
      fail(if_missing, R"({} "{}" does not exist)", kind, name);
    }
  }
}

void restart_sequences(SessionState& session, Table table) {
  // A new counter, rather than a changed one, so that a rollback brings the old position back.
  for (Column& column : table.columns) {
    if (column.sequence) {
      column.sequence->counter = session.catalog.catalog().new_counter(column.sequence->start);
    }
  }
  session.catalog.store(std::move(table));
}

}  // namespace

void drop_tables(const ast::DropStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  std::vector<std::string> sequences;
  drop_each(statement, session, "table", sqlstate::undefined_table,
            [&](const Table& table, std::string_view name) {
              if (table.name != name) fail_not_a_table(name);
              for (const TreeId tree : table.trees()) drop_tree_unless_lost(session, tree);
              for (const Column& column : table.columns) {
                if (column.sequence) sequences.push_back(column.sequence->name);
              }
              session.catalog.remove(table);
            });
  settle_users_of(sequences, statement.cascade, session);
}

void drop_indexes(const ast::DropStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  if (statement.concurrently) session.block.forbid_block("DROP INDEX CONCURRENTLY");
  drop_each(statement, session, "index", sqlstate::undefined_object,
            [&](const Table& table, std::string_view name) {
              const Index* index = table.find_index(name);
              if (index == nullptr) fail(sqlstate::wrong_object_type, R"("{}" is not an index)", name);
              if (index->is_constraint()) {
                fail(sqlstate::dependent_objects_still_exist,
                     "cannot drop index {0} because constraint {0} on table {1} requires it", name,
                     table.name);
              }
              drop_tree_unless_lost(session, index->tree);
              Table without = table;
              std::erase_if(without.indexes, [&](const Index& other) { return other.id == index->id; });
              session.catalog.store(std::move(without));
            });
}

void truncate_tables(const ast::TruncateStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  for (const ast::ObjectName& name : statement.tables) {
    const std::shared_ptr<const Table> table =
        lock_table(session, name, LockMode::exclusive, /*may_be_missing=*/false,
                   statement.restart_identity ? Sequences::lock : Sequences::leave);
    require_no_open_query(session, *table);
    for (const TreeId tree : table->trees()) or_fail(session.transaction.truncate_tree(tree));
    if (statement.restart_identity) restart_sequences(session, *table);
  }
}

}  // namespace spillway::sql
