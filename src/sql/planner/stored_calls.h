// Binding the call of a function or procedure that CREATE has made.
#pragma once

#include <span>
#include <vector>

#include "sql/catalog/stored_function.h"
#include "sql/expression/binding/routine.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

// All that the call may mean. In a view or a default, that is the one that it meant when it was stored.
std::vector<const StoredFunction*> stored_candidates(const ast::FunctionCall& call, Planner& planner);

// Null if none fits, or one of the built-in `rivals` fits better. Fails with 42725 if several fit alike.
const StoredFunction* choose_stored_function(const ast::FunctionCall& call, Expressions arguments,
                                             std::span<const Routine> rivals, Planner& planner);

// The node's arguments are the function's inputs, with their defaults.
const Expression* make_stored_call(const StoredFunction& function, const ast::FunctionCall& call,
                                   Expressions arguments, Scope& scope, Planner& planner);

// If a view is being defined or printed (ViewUses).
void note_call_in_view(const StoredFunction& instance, const ast::FunctionCall& call, Expressions arguments,
                       Planner& planner);

// The function with the types that these arguments give it, if it is polymorphic.
StoredFunction instance_for_call(const StoredFunction& function, const ast::FunctionCall& call,
                                 Expressions arguments);

}  // namespace spillway::sql
