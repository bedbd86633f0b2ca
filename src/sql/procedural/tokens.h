// Tokens is a place in the body of a function, for a parser that looks ahead and hands parts of the text on.
#pragma once

#include <absl/functional/function_ref.h>

#include <initializer_list>
#include <string>
#include <string_view>
#include <vector>

#include "sql/parser/lexer.h"

namespace spillway::sql::procedural {

class Tokens {
 public:
  // Keywords in lower case, or punctuation.
  using Stops = std::initializer_list<std::string_view>;

  explicit Tokens(std::string_view text);

  // Past the end, each is of kind `end`.
  const Token& peek(size_t ahead = 0) const { return tokens_[std::min(next_ + ahead, tokens_.size() - 1)]; }
  const Token& take();
  bool is_at_end() const { return peek().kind == TokenKind::end; }
  bool is_at(std::string_view word, size_t ahead = 0) const;
  bool is_at_any(Stops words) const;
  bool is_at_name(size_t ahead = 0) const;
  bool is_at_string() const {
    return peek().kind == TokenKind::plain_string || peek().kind == TokenKind::other_string;
  }
  bool skip(std::string_view word);
  // := or =
  bool skip_assignment();
  int line();

  size_t position() const { return next_; }
  void go_back_to(size_t position) { next_ = position; }

  // These fail with 42601 if something else comes.
  void expect(std::string_view word);
  std::string name();
  std::vector<std::string> dotted_name();
  std::string string();
  // The text up to a semicolon, or up to one of the stops outside brackets. It may be empty.
  std::string_view text_until(Stops stops);
  [[noreturn]] void fail_syntax() const;

 private:
  std::vector<Token> tokens_;
  size_t next_ = 0;
  const char* counted_to_;
  int line_ = 1;
};

}  // namespace spillway::sql::procedural
