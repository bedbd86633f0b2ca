// Reading the definition of one column.
#pragma once

#include "sql/catalog/table.h"
#include "sql/executor/session_state.h"
#include "sql/parser/ast/statements.h"

namespace spillway::sql {

void check_column_name(std::string_view name);
bool is_system_column(std::string_view name);
// Fails unless a table can store it.
Type as_column_type(Type type);
bool is_serial(const ast::ColumnDef& definition);

// Without its default, identity, keys and checks.
Column read_column(const ast::ColumnDef& definition, SessionState& session);

}  // namespace spillway::sql
