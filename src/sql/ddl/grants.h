// GRANT and REVOKE of privileges, and ALTER DEFAULT PRIVILEGES. None of them locks the objects, so they
// neither wait for statements nor hold any up.
#pragma once

#include "sql/executor/execution.h"
#include "sql/parser/ast/privileges.h"

namespace spillway::sql {

void change_privileges(const ast::GrantStmt& statement, Execution& execution);
void change_default_privileges(const ast::DefaultPrivilegesStmt& statement, Execution& execution);

// As a RoleTest (catalog/acl.h).
struct RoleInheritance {
  bool operator()(std::string_view member, std::string_view role) const;

  SessionState& session;
};

}  // namespace spillway::sql
