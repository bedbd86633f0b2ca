// What tools and connection pools send to tidy up.
#pragma once

#include <memory>

#include "sql/planner/planner.h"

namespace spillway::sql {

// VACUUM and ANALYZE have nothing to do: tables hold no dead rows, and the planner no statistics.
std::unique_ptr<Command> plan_vacuum(const ast::VacuumStmt& statement, Planner& planner);
std::unique_ptr<Command> plan_deallocate(const ast::DeallocateStmt& statement);
std::unique_ptr<Command> plan_channel_statement(const ast::ChannelStmt& statement);
std::unique_ptr<Command> plan_discard(const ast::DiscardStmt& statement);
// Only pg_stat_statements, which is built in.
std::unique_ptr<Command> plan_create_extension(const ast::CreateExtensionStmt& statement, Planner& planner);

}  // namespace spillway::sql
