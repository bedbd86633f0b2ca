#pragma once

#include <memory>

#include "sql/planner/planner.h"

namespace spillway::sql {

std::unique_ptr<Command> plan_explain(const PgQuery__ExplainStmt& statement, Planner& planner);

}  // namespace spillway::sql
