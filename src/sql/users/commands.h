// The statements that manage users. They are the administrator's, except that a writer may change
// their own password. Dropping a user, or changing its rights, ends its sessions.
//   CREATE USER name PASSWORD '...' [IN ROLE pg_write_all_data]     Otherwise it may only read.
//   ALTER USER name PASSWORD '...'
//   GRANT pg_write_all_data TO name, and REVOKE ... FROM name      Also the roles of settings/user.h.
//   DROP USER [IF EXISTS] name
#pragma once

#include <memory>

#include "sql/executor/command.h"
#include "sql/planner/planner.h"
#include "sql/users/accounts.h"

namespace spillway::sql {

std::unique_ptr<Command> plan_user_statement(const ast::CreateRoleStmt& statement, Planner& planner);
std::unique_ptr<Command> plan_user_statement(const ast::AlterRoleStmt& statement, Planner& planner);
std::unique_ptr<Command> plan_user_statement(const ast::GrantRoleStmt& statement, Planner& planner);
std::unique_ptr<Command> plan_user_statement(const ast::DropRoleStmt& statement, Planner& planner);

// None if there is no such user. A user's own request fails while its rights are being taken away (U2).
std::optional<Account> lock_account_for_change(Execution& execution, std::string_view name);

}  // namespace spillway::sql
