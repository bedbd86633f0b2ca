// BEGIN, COMMIT, ROLLBACK and savepoints.
#pragma once

#include <memory>

#include "sql/executor/command.h"
#include "sql/parser/ast/statements.h"

namespace spillway::sql {

std::unique_ptr<Command> plan_transaction_control(const ast::TransactionStmt& statement);

bool begins_block(const ast::Stmt& statement);
bool ends_failed_block(const ast::Stmt& statement);

std::unique_ptr<Command> plan_set_constraints(const ast::SetConstraintsStmt& statement);

}  // namespace spillway::sql
