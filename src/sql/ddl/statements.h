// The statements that change the schema. They read the parse tree when they run, since what they
// mean depends on the schema as it is once they hold their locks.
#pragma once

#include "sql/executor/execution.h"
#include "sql/parser/parser.h"

namespace spillway::sql {

void create_table(const PgQuery__CreateStmt& statement, Execution& execution);
void create_index(const PgQuery__IndexStmt& statement, Execution& execution);
void alter_table(const PgQuery__AlterTableStmt& statement, Execution& execution);
void drop_tables(const PgQuery__DropStmt& statement, Execution& execution);
void drop_indexes(const PgQuery__DropStmt& statement, Execution& execution);
void truncate_tables(const PgQuery__TruncateStmt& statement, Execution& execution);

}  // namespace spillway::sql
