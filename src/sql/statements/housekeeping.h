// What tools and connection pools send to tidy up.
#pragma once

#include <memory>

#include "sql/planner/planner.h"

namespace spillway::sql {

// VACUUM and ANALYZE have nothing to do: tables hold no dead rows, and the planner no statistics.
std::unique_ptr<Command> plan_vacuum(const PgQuery__VacuumStmt& statement, Planner& planner);
std::unique_ptr<Command> plan_deallocate(const PgQuery__DeallocateStmt& statement);
std::unique_ptr<Command> plan_discard(const PgQuery__DiscardStmt& statement);

}  // namespace spillway::sql
