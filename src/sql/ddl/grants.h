// GRANT and REVOKE of privileges, and ALTER DEFAULT PRIVILEGES. None of them locks the objects, so they
// neither wait for statements nor hold any up.
#pragma once

#include "sql/catalog/acl.h"
#include "sql/executor/execution.h"
#include "sql/parser/ast/privileges.h"

namespace spillway::sql {

// Only who has the role of the grantor, or that of the owner, may take a grant away. Having that of the grantee
// is not enough, or one member could strip its whole group.
bool may_revoke(const Acl& acl, const Grant& grant, SessionState& session);
// Fails with 42501 unless the user may.
void revoke_as_user(Acl& acl, const Grant& grant, bool cascade, SessionState& session);

void change_privileges(const ast::GrantStmt& statement, Execution& execution);
void change_default_privileges(const ast::DefaultPrivilegesStmt& statement, Execution& execution);

// As a RoleTest (catalog/acl.h).
struct RoleInheritance {
  bool operator()(std::string_view member, std::string_view role) const;

  SessionState& session;
};

}  // namespace spillway::sql
