// The value that a SET gives.
#pragma once

#include <string>

#include "sql/parser/ast/statements.h"

namespace spillway::sql {

// The values of a SET, as one text.
std::string value_of(const ast::SetStmt& statement);

}  // namespace spillway::sql
