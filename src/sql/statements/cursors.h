// DECLARE, FETCH, MOVE and CLOSE. A cursor moves forward, or back to its start.
#pragma once

#include <memory>

#include "sql/executor/cursors.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

std::unique_ptr<Command> plan_declare(const ast::DeclareStmt& statement, Planner& planner);
std::unique_ptr<Command> plan_fetch(const ast::FetchStmt& statement, Planner& planner,
                                    const Cursors& cursors);
std::unique_ptr<Command> plan_close(const ast::CloseStmt& statement);

}  // namespace spillway::sql
