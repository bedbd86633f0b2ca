// BEGIN, COMMIT, ROLLBACK and savepoints.
#pragma once

#include <memory>
#include <string_view>

#include "spillway/transaction.h"
#include "sql/executor/command.h"
#include "sql/parser/ast/statements.h"

namespace spillway::sql {

class SessionState;

// With these modes, whatever the session's defaults are.
void begin_chained_block(SessionState& session, const TransactionOptions& modes, std::string_view deferrable);

std::unique_ptr<Command> plan_transaction_control(const ast::TransactionStmt& statement);

bool begins_block(const ast::Stmt& statement);
bool ends_failed_block(const ast::Stmt& statement);

std::unique_ptr<Command> plan_set_constraints(const ast::SetConstraintsStmt& statement);

}  // namespace spillway::sql
