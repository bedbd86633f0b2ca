// The statements that manage roles and their members. Who may run them is as in PostgreSQL 15. A user's
// sessions end if it is dropped or loses LOGIN, SUPERUSER or pg_write_all_data.
#pragma once

#include <memory>

#include "sql/catalog/role.h"
#include "sql/executor/command.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

std::unique_ptr<Command> plan_user_statement(const ast::CreateRoleStmt& statement, Planner& planner);
std::unique_ptr<Command> plan_user_statement(const ast::AlterRoleStmt& statement, Planner& planner);
std::unique_ptr<Command> plan_user_statement(const ast::GrantRoleStmt& statement, Planner& planner);
std::unique_ptr<Command> plan_user_statement(const ast::DropRoleStmt& statement, Planner& planner);

// Fails with 42501 unless the user may alter or drop that role.
void require_manager_of(const Role& role, SessionState& session);

}  // namespace spillway::sql
