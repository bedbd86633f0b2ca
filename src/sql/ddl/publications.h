// The statements that say what the change feed tells. They are run like those of statements.h.
#pragma once

#include "sql/catalog/schema.h"
#include "sql/executor/execution.h"
#include "sql/parser/ast/statements.h"

namespace spillway::sql {

void change_publication(const ast::PublicationStmt& statement, Execution& execution);
void set_replica_identity(const ast::ReplicaIdentityStmt& statement, Execution& execution);

// For a column that is being dropped, under its table's exclusive lock. With `cascade` the table leaves each
// publication that lists the column. Otherwise any such one is an error, in which `what` names the column.
void unpublish_with_column(SessionState& session, ObjectAddress column, bool cascade, std::string_view what);
// For a column whose type is being changed.
void require_no_publication_of(const Schema& schema, ObjectId database, ObjectAddress column);

}  // namespace spillway::sql
