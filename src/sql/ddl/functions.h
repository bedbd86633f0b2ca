// CREATE and ALTER of functions, procedures and triggers. Dropping, renaming and moving a function are those
// of any object.
#pragma once

#include "sql/catalog/stored_function.h"
#include "sql/executor/execution.h"
#include "sql/parser/ast/functions.h"

namespace spillway::sql {

void create_function(const ast::CreateFunctionStmt& statement, Execution& execution);
void create_aggregate(const ast::CreateAggregateStmt& statement, Execution& execution);
void alter_function(const ast::AlterFunctionStmt& statement, Execution& execution);
void create_trigger(const ast::CreateTriggerStmt& statement, Execution& execution);
void alter_trigger(const ast::AlterTriggerStmt& statement, Execution& execution);

inline bool is_function(ast::ObjectType type) {
  return type == ast::ObjectType::function || type == ast::ObjectType::procedure ||
         type == ast::ObjectType::routine || type == ast::ObjectType::aggregate;
}

// Null if there is none. A name without a signature fails with 42725 if several have it.
const StoredFunction* find_named_function(const SessionState& session, const ast::ObjectName& name);

// It also takes `record`. It locks nothing.
DeclaredType find_declared_type(const SessionState& session, const ast::TypeSource& source);

}  // namespace spillway::sql
