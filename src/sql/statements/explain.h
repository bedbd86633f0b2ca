#pragma once

#include <memory>

#include "sql/planner/planner.h"

namespace spillway::sql {

std::unique_ptr<Command> plan_explain(const ast::ExplainStmt& statement, Planner& planner);

}  // namespace spillway::sql
