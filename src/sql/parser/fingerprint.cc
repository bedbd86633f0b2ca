#include "sql/parser/fingerprint.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>

#include "sql/parser/lexer.h"

namespace spillway::sql {
namespace {

// FNV-1a, since tokens are a few bytes each and the result must not depend on the process.
class TokenHash {
 public:
  void add(const Token& token) {
    const bool ignores_case = token.kind == TokenKind::word;
    for (const char byte : token.text) add(ignores_case ? absl::ascii_tolower(byte) : byte);
    add('\0');
  }
  void add(char byte) { state_ = (state_ ^ static_cast<uint8_t>(byte)) * 0x100000001b3; }
  QueryId result() const { return QueryId{static_cast<int64_t>(std::max<uint64_t>(state_, 1))}; }

 private:
  uint64_t state_ = 0xcbf29ce484222325;
};

bool is_constant(const Token& token) {
  return token.kind == TokenKind::integer || token.kind == TokenKind::decimal ||
         token.kind == TokenKind::plain_string || token.kind == TokenKind::other_string;
}

bool is_value(const Token& token) { return is_constant(token) || token.kind == TokenKind::parameter; }

// In "balance + -5" the minus belongs to the constant, and in "balance - 5" it does not.
bool is_sign(const Token& previous, const Token& token, const Token& next) {
  const bool follows_operator = previous.kind == TokenKind::symbol && !previous.is(')') && !previous.is(']');
  return token.is('-') && follows_operator && is_value(next);
}

// Only those that can show in the text count, so that a long statement is not read twice.
int64_t highest_parameter(std::string_view statement) {
  constexpr int64_t most_parameters = 65'535;
  int64_t highest = 0;
  Lexer lexer(statement.substr(0, 8 * Fingerprint::max_text_bytes));
  for (Token token = lexer.next(); token.kind != TokenKind::end; token = lexer.next()) {
    if (token.kind == TokenKind::parameter)
      highest = std::max(highest, saturated_value(token.text.substr(1)));
  }
  return std::min(highest, most_parameters);
}

}  // namespace

Fingerprint Fingerprint::of(std::string_view statement, size_t text_bytes) {
  int64_t last_number = highest_parameter(statement);
  TokenHash hash;
  std::string text;
  Lexer lexer(statement);
  Token previous;
  bool needs_space = false;
  for (Token token = lexer.next(), next; token.kind != TokenKind::end;
       previous = std::exchange(token, next)) {
    next = lexer.next();
    needs_space |= !text.empty() && previous.text.end() != token.text.begin();
    if (is_sign(previous, token, next) || (token.is(';') && next.kind == TokenKind::end)) continue;
    if (is_value(token)) {
      hash.add('$');
    } else {
      hash.add(token);
    }
    if (text.size() >= text_bytes) continue;
    if (std::exchange(needs_space, false)) text += ' ';
    if (is_constant(token)) {
      text += fmt::format("${}", ++last_number);
    } else {
      text += token.text.substr(0, std::min(text_bytes, token.text.size()) + 1);
    }
  }
  if (text.empty()) return {};
  return {hash.result(), std::string(clip_text(text, text_bytes))};
}

std::string_view clip_text(std::string_view text, size_t bytes) {
  if (text.size() <= bytes) return text;
  while (bytes > 0 && (text[bytes] & 0xc0) == 0x80) --bytes;
  return text.substr(0, bytes);
}

}  // namespace spillway::sql
