// ValueRows reads the rows of a long INSERT ... VALUES, for which the library's trees would take a hundred
// times the size of the text (journal/long-inserts.md). The grammar gets the statement with only its first
// row.
//   VR1. The tree is the one that the grammar would have given. Whatever might mean something else is left to
//        it.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/parser/ast/statements.h"
#include "sql/types/arena.h"

namespace spillway::sql {

class ValueRows {
 public:
  // Nothing unless the text begins with such an INSERT.
  static std::optional<ValueRows> in(std::string_view text);

  // With spaces in place of the later rows, so that all else keeps its offset.
  std::string text_with_first_row() const;
  // For the tree of that text. False if the grammar has to read all rows after all.
  bool add_later_rows(ast::Stmt& statement, Arena& arena) const;

 private:
  std::string_view text_;
  std::string_view first_row_;
  std::string_view later_rows_;  // Each follows a comma.
};

}  // namespace spillway::sql
