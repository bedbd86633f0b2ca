// Giving objects to another owner, and removing all that a role has.
#pragma once

#include <string>

#include "sql/catalog/object.h"
#include "sql/executor/execution.h"
#include "sql/parser/ast/privileges.h"

namespace spillway::sql {

// The caller has locked the object exclusively, with its sequences. Fails with 42501 unless the user may.
void change_owner(const Object& object, const std::string& successor, SessionState& session);

// These apply to the session's database, and to the databases themselves.
void reassign_owned(const ast::ReassignOwnedStmt& statement, Execution& execution);
void drop_owned(const ast::DropOwnedStmt& statement, Execution& execution);

}  // namespace spillway::sql
