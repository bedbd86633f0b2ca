// SET, RESET and SHOW.
#pragma once

#include <memory>

#include "sql/executor/command.h"
#include "sql/executor/session_state.h"
#include "sql/parser/ast/statements.h"

namespace spillway::sql {

std::unique_ptr<Command> plan_set(const ast::SetStmt& statement);
std::unique_ptr<Command> plan_show(const ast::ShowStmt& statement);

// ISOLATION LEVEL, READ ONLY and the like. With the prefix "default_", for later transactions.
void set_transaction_modes(SessionState& session, ast::List<ast::Option> modes, std::string_view prefix,
                           bool local = false);

}  // namespace spillway::sql
