// Planning the statements that read and write tables, with the WITH clause that may lead them.
#pragma once

#include <memory>

#include "sql/planner/select.h"

namespace spillway::sql {

// Null unless it is a SELECT, an INSERT, an UPDATE or a DELETE.
std::unique_ptr<Command> plan_data_statement(const ast::Stmt& statement, Planner& planner);

PlannedQuery read_common_table(const CommonTable& table, Planner& planner);

}  // namespace spillway::sql
