// The statements that store default settings (catalog/setting_defaults.h). They are the administrator's,
// except that a writer may set their own.
//   ALTER SYSTEM SET ...                             For all sessions, open ones too, after pg_reload_conf().
//   ALTER DATABASE name SET ...                      These apply from the next login.
//   ALTER ROLE {name | ALL} [IN DATABASE name] SET ...
#pragma once

#include <memory>

#include "sql/executor/command.h"
#include "sql/parser/ast/statements.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

std::unique_ptr<Command> plan_set_default(const ast::SetDefaultStmt& statement, Planner& planner);

}  // namespace spillway::sql
