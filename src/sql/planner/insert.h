#pragma once

#include <memory>

#include "sql/planner/planner.h"

namespace spillway::sql {

std::unique_ptr<Command> plan_insert(const ast::InsertStmt& insert, Planner& planner);

}  // namespace spillway::sql
