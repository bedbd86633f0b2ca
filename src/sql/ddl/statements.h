// The statements that change the schema. They read the parse tree when they run, since what they
// mean depends on the schema as it is once they hold their locks.
#pragma once

#include "sql/catalog/stored_view.h"
#include "sql/executor/command.h"
#include "sql/executor/execution.h"
#include "sql/parser/ast/functions.h"
#include "sql/parser/ast/statements.h"

namespace spillway::sql {

class Planner;

// One for each kind. The caller has called CatalogView::begin_ddl().
void create_table(const ast::CreateTableStmt& statement, Execution& execution);
void create_index(const ast::CreateIndexStmt& statement, Execution& execution);
void reindex(const ast::ReindexStmt& statement, Execution& execution);
void create_schema(const ast::CreateSchemaStmt& statement, Execution& execution);
void create_sequence(const ast::CreateSequenceStmt& statement, Execution& execution);
void create_view(const ast::CreateViewStmt& statement, Execution& execution);
void create_enum(const ast::CreateEnumStmt& statement, Execution& execution);
void create_composite(const ast::CreateCompositeStmt& statement, Execution& execution);
void rename_label(const ast::RenameLabelStmt& statement, Execution& execution);
void change_rule(const ast::RuleStmt& statement, Execution& execution);
void create_domain(const ast::CreateDomainStmt& statement, Execution& execution);
void create_database(const ast::CreateDatabaseStmt& statement, Execution& execution);
void alter_table(const ast::AlterTableStmt& statement, Execution& execution);
void alter_enum(const ast::AlterEnumStmt& statement, Execution& execution);
void alter_sequence(const ast::AlterSequenceStmt& statement, Execution& execution);
void alter_object(const ast::AlterObjectStmt& statement, Execution& execution);
void set_comment(const ast::CommentStmt& statement, Execution& execution);
void drop_objects(const ast::DropStmt& statement, Execution& execution);
void drop_database(const ast::DropDatabaseStmt& statement, Execution& execution);
void truncate_tables(const ast::TruncateStmt& statement, Execution& execution);

// Parts of alter_object() and alter_table().
void rename_database(std::string_view old_name, std::string_view new_name, Execution& execution);
void set_view_options(const StoredView& view, ast::List<ast::AlterAction> actions, SessionState& session);
void rename_view_column(const StoredView& view, const ast::Rename& rename, SessionState& session);

// The position of a column that a statement names. Fails with 42703.
size_t view_column(const StoredView& view, std::string_view name);
// For a materialized view. `place` makes its table, once the columns are known, and gives the view that id.
StoredView define_view(const ast::CreateViewStmt& statement, Execution& execution,
                       absl::FunctionRef<void(StoredView&, const Plan&)> place);

std::unique_ptr<Command> plan_create_materialized_view(const ast::CreateMaterializedViewStmt& statement,
                                                       Planner& planner);
void refresh_view(const ast::RefreshStmt& statement, Execution& execution);
// It fails only when it runs, so such a statement can still be prepared, or stand in a function.
std::unique_ptr<Command> plan_refusal_of_unpopulated(const Table& view, ResultColumns columns);

// Its query is planned beforehand, like any other.
std::unique_ptr<Command> plan_create_table_as(const ast::CreateTableAsStmt& statement, Planner& planner);

}  // namespace spillway::sql
