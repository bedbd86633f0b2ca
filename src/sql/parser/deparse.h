// From an expression back to SQL text, which is how the catalog keeps defaults and checks.
#pragma once

#include <map>
#include <span>
#include <string>

#include "sql/parser/ast/expressions.h"

namespace spillway::sql {

// New values for quoted literals, and ids for the names of types, by their offset in the statement.
using Respellings = std::map<uint32_t, std::string>;

// The names of the types to which quoted literals are to be cast, likewise. An empty one at the name of a call
// says that it means a cast.
using AddedCasts = std::map<uint32_t, std::string>;

inline ast::TypeCast as_cast(const ast::FunctionCall& call) {
  return {&call.arguments.front(), {.name = call.name}};
}

// The text parses back to the same tree when it follows "SELECT ". Fails with 0A000 on what no definition
// may hold: subqueries, parameters, aggregates and the like. A star in a ROW is written out as `columns`, if
// there are any, so that it takes in no later ones.
std::string deparse_expression(const ast::Expr& expression, const Respellings& respellings = {},
                               std::span<const std::string_view> columns = {}, const AddedCasts& casts = {});

struct Renaming {
  std::string_view table = {};  // Its present name. Empty for a trigger, whose OLD and NEW stay as they are.
  std::span<const std::string_view> columns =
      {};  // As the text knows them. Any other name is the whole row's.
  std::string_view old_column = {};
  std::string_view new_column = {};
};

// The same, for after a column or its table has been renamed, or for a copy in another table.
std::string deparse_renamed(const ast::Expr& expression, const Renaming& renaming);

}  // namespace spillway::sql
