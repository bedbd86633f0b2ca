// COPY ... FROM STDIN and COPY ... TO STDOUT. Both stream: neither holds more than a row.
#pragma once

#include <memory>

#include "sql/executor/command.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

std::unique_ptr<Command> plan_copy(const ast::CopyStmt& statement, Planner& planner);

}  // namespace spillway::sql
