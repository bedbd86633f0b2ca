// From a parse tree to a Plan, for every kind of statement.
#pragma once

#include <memory>

#include "sql/executor/session_state.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

// `statement` belongs to the tree, and is null for an empty query. Planning never suspends.
std::shared_ptr<Plan> make_plan(SessionState& session, std::shared_ptr<const ParseTree> tree,
                                const ast::Stmt* statement, ParameterTypes parameters,
                                class Variables* variables = nullptr);

}  // namespace spillway::sql
