// ParseTree is SQL text as PostgreSQL's own grammar reads it (libpg_query, through protobuf-c).
//   T1. A tree is at most max_tree_depth nodes deep, so code may recurse over it on a task's stack.
//       Deeper text fails with 54001, however deep it is.
//   T2. It is immutable, so threads may share it, and its nodes stay in place when it is moved.
#pragma once

#include <pg_query/pg_query.pb-c.h>

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/arena.h"

namespace spillway::sql {

using Node = PgQuery__Node;

inline constexpr int max_tree_depth = 150;

struct ParsedStatement {
  const Node* node;
  std::string_view text;  // Without its semicolon.
};

class ParseTree {
 public:
  explicit ParseTree(std::string_view text);

  std::span<const ParsedStatement> statements() const { return statements_; }

 private:
  Arena arena_;
  std::vector<ParsedStatement> statements_;
};

// New values for quoted literals, by their offset in the statement.
using Respellings = std::map<uint32_t, std::string>;

// An expression as SQL text that parses back to the same tree when it follows "SELECT ".
std::string deparse_expression(const Node& expression, const Respellings& respellings = {});

}  // namespace spillway::sql
