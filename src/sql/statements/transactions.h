// BEGIN, COMMIT, ROLLBACK and savepoints.
#pragma once

#include <memory>

#include "sql/executor/command.h"
#include "sql/parser/parser.h"

namespace spillway::sql {

std::unique_ptr<Command> plan_transaction_control(const PgQuery__TransactionStmt& statement);

bool ends_failed_block(const Node& statement);

}  // namespace spillway::sql
