#pragma once

#include <memory>

#include "sql/planner/planner.h"

namespace spillway::sql {

std::unique_ptr<Command> plan_merge(const ast::MergeStmt& merge, Planner& planner);

}  // namespace spillway::sql
