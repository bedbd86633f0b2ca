// ParseTree is SQL text as PostgreSQL's own grammar reads it (libpg_query), in a tree of our own.
//   T1. A tree is at most max_tree_depth nodes deep, besides a chain of about max_set_operations, so code
//       may recurse over it on a large stack. Deeper text fails with 54001, however deep it is. The trees
//       that are made from it are deeper, and have bounds of their own (E5, O3).
//   T2. It is immutable, so threads may share it, and its nodes stay in place when it is moved.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "sql/parser/ast/statements.h"
#include "sql/types/arena.h"

namespace spillway::sql {

inline constexpr int max_tree_depth = 150;
inline constexpr int max_set_operations = 1000;

class ParseTree {
 public:
  enum class Origin : bool { client, catalog };

  explicit ParseTree(std::string_view text, Origin origin = Origin::client);

  std::span<const ast::Stmt> statements() const { return statements_; }

 private:
  bool try_value_rows(std::string_view text, Origin origin);
  void run_grammar(std::string_view text, Origin origin);

  Arena arena_;
  std::vector<ast::Stmt> statements_;
};

}  // namespace spillway::sql
