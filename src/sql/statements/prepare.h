// PREPARE and EXECUTE. Their names are apart from those of the protocol's prepared statements.
#pragma once

#include <memory>

#include "sql/executor/session_state.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

std::unique_ptr<Command> plan_prepare(const ast::PrepareStmt& statement);
std::unique_ptr<Command> plan_execute(const ast::ExecuteStmt& statement, Planner& planner,
                                      SessionState& session);
// A statement of either kind, or all if the name is empty. False if no statement has the name.
bool deallocate(SessionState& session, std::string_view name);

struct PreparedQuery;
// Whether its plan has labels of an enum or times, which its text may no longer mean.
bool has_resolved_literals(const PreparedQuery& query);

}  // namespace spillway::sql
