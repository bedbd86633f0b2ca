// Adding members to roles, and removing them.
#pragma once

#include <string_view>

#include "sql/parser/ast/privileges.h"

namespace spillway::sql {

class SessionState;

void change_members(const ast::GrantRoleStmt& statement, SessionState& session);
// For a role that is being dropped.
void remove_all_members(std::string_view role, SessionState& session);

}  // namespace spillway::sql
