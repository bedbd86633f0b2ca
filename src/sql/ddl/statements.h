// The statements that change the schema. They read the parse tree when they run, since what they
// mean depends on the schema as it is once they hold their locks.
#pragma once

#include "sql/executor/execution.h"
#include "sql/parser/ast/statements.h"

namespace spillway::sql {

void create_table(const ast::CreateTableStmt& statement, Execution& execution);
void create_index(const ast::CreateIndexStmt& statement, Execution& execution);
void alter_table(const ast::AlterTableStmt& statement, Execution& execution);
void alter_sequence(const ast::AlterSequenceStmt& statement, Execution& execution);
void drop_tables(const ast::DropStmt& statement, Execution& execution);
void drop_indexes(const ast::DropStmt& statement, Execution& execution);
void truncate_tables(const ast::TruncateStmt& statement, Execution& execution);

}  // namespace spillway::sql
