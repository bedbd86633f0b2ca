#include "sql/parser/nesting.h"

#include <algorithm>
#include <vector>

#include "sql/parser/lexer.h"

namespace spillway::sql {
namespace {

// The text between two brackets, or between CASE and END: a list of items.
struct Level {
  size_t depth() const { return chained + std::max(deepest_item, item_tokens + deepest_child); }

  void next_item() {
    deepest_item = std::max(deepest_item, item_tokens + deepest_child);
    item_tokens = 0;
    deepest_child = 0;
  }

  bool is_case = false;
  size_t chained = 0;  // Joins and set operations nest, although separators lie between them.
  size_t deepest_item = 0;
  size_t item_tokens = 0;
  size_t deepest_child = 0;
  size_t open_betweens = 0;  // Their ANDs separate nothing.
};

class NestingCounter {
 public:
  void count(const Token& token, bool is_column_name) {
    Level& level = levels_.back();
    const auto is_keyword = [&](std::string_view word) { return !is_column_name && token.is(word); };
    if (token.is('(') || token.is('[') || is_keyword("case")) {
      ++level.item_tokens;
      levels_.push_back({.is_case = token.kind == TokenKind::word});
    } else if (token.is(')') || token.is(']')) {
      close_cases();
      if (levels_.size() > 1) close();
    } else if (level.is_case && is_keyword("end")) {
      close();
    } else if (is_keyword("union") || is_keyword("intersect") || is_keyword("except") || is_keyword("join")) {
      // No chain runs through a real CASE: this one was a column's label.
      close_cases();
      ++levels_.back().chained;
    } else if (level.open_betweens > 0 && is_keyword("and")) {
      --level.open_betweens;
    } else if (token.is(',') || is_keyword("and") || is_keyword("or") || is_keyword("when")) {
      level.next_item();
    } else if (token.is(';') && levels_.size() == 1) {
      deepest_statement_ = std::max(deepest_statement_, level.depth());
      level = {};
    } else {
      level.open_betweens += is_keyword("between") ? 1 : 0;
      ++level.item_tokens;
    }
  }

  size_t open_levels() const { return levels_.size(); }

  size_t finish() {
    while (levels_.size() > 1) close();
    return std::max(deepest_statement_, levels_.back().depth());
  }

 private:
  void close() {
    const size_t depth = levels_.back().depth();
    levels_.pop_back();
    levels_.back().deepest_child = std::max(levels_.back().deepest_child, depth);
  }

  void close_cases() {
    while (levels_.back().is_case) close();
  }

  std::vector<Level> levels_ = std::vector<Level>(1);
  size_t deepest_statement_ = 0;
};

}  // namespace

size_t nesting_bound(std::string_view sql, size_t enough) {
  NestingCounter counter;
  Lexer lexer(sql);
  Token previous;
  for (Token token = lexer.next(); token.kind != TokenKind::end; previous = token, token = lexer.next()) {
    counter.count(token, previous.is('.'));
    if (counter.open_levels() > enough) break;
  }
  return counter.finish();
}

}  // namespace spillway::sql
