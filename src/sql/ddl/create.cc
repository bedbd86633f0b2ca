// CREATE TABLE, CREATE INDEX and ALTER TABLE.

#include "sql/ddl/lookup.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_draft.h"
#include "sql/planner/select.h"
#include "sql/planner/table_rules.h"

namespace spillway::sql {
namespace {

void check_new_name(const PgQuery__RangeVar& name, const Settings& settings) {
  reject(is_given(name.catalogname), "a name qualified by a database");
  reject(*name.relpersistence != 'p', "a temporary or unlogged table");
  const std::span<const Namespace> listed = settings.search_path().listed();
  std::optional<Namespace> target = namespace_named(name.schemaname);
  if (!is_given(name.schemaname) && !listed.empty()) target = listed.front();
  if (target == Namespace::public_schema) return;
  if (target) {
    fail(sqlstate::insufficient_privilege, R"(permission denied to create "{}.{}")", name_of(*target),
         name.relname);
  }
  if (!is_given(name.schemaname)) {
    fail(sqlstate::invalid_schema_name, "no schema has been selected to create in");
  }
  fail(sqlstate::invalid_schema_name, R"(schema "{}" does not exist)", name.schemaname);
}

IndexColumn read_index_column(const PgQuery__IndexElem& element, const Table& table) {
  reject(element.expr != nullptr, "an index on an expression");
  reject(element.n_collation > 0 || element.n_opclass > 0, "a collation or operator class in an index");
  return {static_cast<uint16_t>(target_column(table, element.name)), is_descending(element.ordering),
          has_nulls_first(element.ordering, element.nulls_ordering)};
}

void alter(const PgQuery__AlterTableCmd& command, TableDraft& draft, SessionState& session) {
  if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint) {
    return draft.add_constraint(*command.def->constraint);
  }
  reject(command.subtype != PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn,
         "ALTER TABLE other than ADD COLUMN and ADD CONSTRAINT");
  const PgQuery__ColumnDef& column = *command.def->column_def;
  if (!command.missing_ok || !draft.table().find_column(column.colname)) return draft.add_column(column);
  session.notice(NoticeLevel::notice, sqlstate::duplicate_column,
                 fmt::format(R"(column "{}" of relation "{}" already exists, skipping)", column.colname,
                             draft.table().name));
}

}  // namespace

void create_table(const PgQuery__CreateStmt& statement, Execution& execution) {
  reject(statement.n_inh_relations > 0 || statement.partspec != nullptr, "inheritance or partitioning");
  reject(statement.of_typename != nullptr, "a typed table");
  reject(statement.oncommit != PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_NOOP, "ON COMMIT");
  reject(is_given(statement.tablespacename) || is_given(statement.access_method), "TABLESPACE or USING");
  check_storage_options(nodes(statement.options, statement.n_options));
  check_new_name(*statement.relation, execution.settings());
  if (statement.if_not_exists && !claim_or_skip(execution.session(), statement.relation->relname)) return;

  TableDraft draft(execution, statement.relation->relname);
  for (const Node* element : nodes(statement.table_elts, statement.n_table_elts)) {
    if (element->node_case == PG_QUERY__NODE__NODE_CONSTRAINT) {
      draft.add_constraint(*element->constraint);
    } else {
      reject(element->node_case != PG_QUERY__NODE__NODE_COLUMN_DEF, "CREATE TABLE ... LIKE");
      draft.add_column(*element->column_def);
    }
  }
  draft.finish();
}

void create_index(const PgQuery__IndexStmt& statement, Execution& execution) {
  reject(statement.concurrent, "CONCURRENTLY");
  reject(std::string_view(statement.access_method) != "btree", "an index method other than btree");
  reject(statement.where_clause != nullptr, "a partial index");
  reject(statement.n_index_including_params > 0, "INCLUDE");
  reject(statement.nulls_not_distinct, "NULLS NOT DISTINCT");
  reject(is_given(statement.table_space), "TABLESPACE");
  check_storage_options(nodes(statement.options, statement.n_options));

  TableDraft draft(execution, lock_table(execution.session(), *statement.relation));
  std::vector<IndexColumn> columns;
  for (const Node* element : nodes(statement.index_params, statement.n_index_params)) {
    columns.push_back(read_index_column(*element->index_elem, draft.table()));
  }
  if (statement.if_not_exists && !claim_or_skip(execution.session(), statement.idxname)) return;
  draft.add_index(statement.idxname, statement.unique ? IndexKind::unique : IndexKind::plain,
                  std::move(columns));
  draft.finish();
}

void alter_table(const PgQuery__AlterTableStmt& statement, Execution& execution) {
  reject(statement.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE, "ALTER of anything but a table");
  SessionState& session = execution.session();
  std::shared_ptr<const Table> table = lock_table(session, *statement.relation, statement.missing_ok);
  if (!table) {
    return session.notice(
        NoticeLevel::notice, sqlstate::successful_completion,
        fmt::format(R"(relation "{}" does not exist, skipping)", statement.relation->relname));
  }
  TableDraft draft(execution, std::move(table));
  for (const Node* command : nodes(statement.cmds, statement.n_cmds)) {
    alter(*command->alter_table_cmd, draft, session);
  }
  draft.finish();
}

}  // namespace spillway::sql
