// Lexer splits SQL text where PostgreSQL's scanner would, just finely enough to tell literals and
// brackets from what merely looks like them. It takes any bytes and reports no errors.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/types/text_scanner.h"

namespace spillway::sql {

enum class TokenKind : uint8_t {
  end,
  word,  // A keyword or a bare name.
  quoted_name,
  integer,
  decimal,
  plain_string,  // In single quotes, which are all that has to be removed to get its value.
  other_string,
  parameter,
  symbol,  // One character of an operator or of punctuation, or the two dots of a range.
};

struct Token {
  bool is(char symbol) const { return kind == TokenKind::symbol && text[0] == symbol; }
  bool is(std::string_view lower_case_word) const {
    return kind == TokenKind::word && equals_ignoring_case(text, lower_case_word);
  }

  TokenKind kind = TokenKind::end;
  std::string_view text;
};

// What a word or a quoted name stands for. Any other token gives its text in lower case.
std::string name_in(const Token& token);

class Lexer {
 public:
  explicit Lexer(std::string_view sql) : scanner_(sql) {}

  Token next();

 private:
  void skip_spaces_and_comments();
  void skip_block_comment();
  TokenKind scan();
  TokenKind scan_number();
  TokenKind scan_string(bool backslash_escapes);
  TokenKind scan_after_dollar();
  bool skip_string_continuation();

  TextScanner scanner_;
};

}  // namespace spillway::sql
