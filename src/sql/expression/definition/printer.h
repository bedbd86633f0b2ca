// Prints a Term exactly as PostgreSQL 15's pg_get_expr does, since clients pick such text apart: Rails
// finds a default by its cast, and others a check by its brackets.
#pragma once

#include <string>

#include "sql/expression/definition/term.h"

namespace spillway::sql {

// `fewer` is what PostgreSQL calls pretty.
enum class Brackets : uint8_t { all, fewer };

std::string print_term(const Term& term, Brackets brackets);

}  // namespace spillway::sql
