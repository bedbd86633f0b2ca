// The statements that say what the change feed tells. They are run like those of statements.h.
#pragma once

#include "sql/executor/execution.h"
#include "sql/parser/ast/statements.h"

namespace spillway::sql {

void change_publication(const ast::PublicationStmt& statement, Execution& execution);
void set_replica_identity(const ast::ReplicaIdentityStmt& statement, Execution& execution);

}  // namespace spillway::sql
