#include "sql/procedural/tokens.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "sql/catalog/references.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"
#include "sql/types/name.h"

namespace spillway::sql::procedural {

Tokens::Tokens(std::string_view text) : counted_to_(text.data()) {
  Lexer lexer(text);
  do {
    const Token token = lexer.next();
    // The Lexer ends a name at a doubled quote.
    if (token.kind == TokenKind::quoted_name && !tokens_.empty() && tokens_.back().text.ends_with('"') &&
        tokens_.back().text.end() == token.text.begin()) {
      tokens_.back().text = {tokens_.back().text.begin(), token.text.end()};
    } else {
      tokens_.push_back(token);
    }
  } while (tokens_.back().kind != TokenKind::end);
}

const Token& Tokens::take() {
  check_for_interrupts();
  if (is_at_end()) fail_syntax();
  return tokens_[next_++];
}

bool Tokens::is_at(std::string_view word, size_t ahead) const {
  const Token& token = peek(ahead);
  return token.kind == TokenKind::symbol ? token.text == word : token.is(word);
}

bool Tokens::is_at_any(Stops words) const {
  return std::ranges::any_of(words, [&](std::string_view word) { return is_at(word); });
}

bool Tokens::is_at_name(size_t ahead) const {
  const TokenKind kind = peek(ahead).kind;
  return kind == TokenKind::word || kind == TokenKind::quoted_name || kind == TokenKind::parameter;
}

bool Tokens::skip(std::string_view word) {
  if (!is_at(word)) return false;
  take();
  return true;
}

bool Tokens::skip_assignment() {
  if (is_at(":") && is_at("=", 1)) take();
  return skip("=");
}

int Tokens::line() {
  const char* here = std::max(peek().text.data(), counted_to_);
  line_ += static_cast<int>(std::count(std::exchange(counted_to_, here), here, '\n'));
  return line_;
}

void Tokens::expect(std::string_view word) {
  if (!skip(word)) fail_syntax();
}

std::string Tokens::name() {
  if (!is_at_name()) fail_syntax();
  const Token& token = take();
  const std::string whole =
      token.kind == TokenKind::quoted_name
          ? absl::StrReplaceAll(std::string(token.text.substr(1, token.text.size() - 2)), {{"\"\"", "\""}})
          : absl::AsciiStrToLower(std::string(token.text));
  if (whole.empty()) fail(sqlstate::syntax_error, "zero-length delimited identifier");
  return std::string(truncated_name(whole, max_name_bytes));
}

std::vector<std::string> Tokens::dotted_name() {
  std::vector parts{name()};
  while (skip(".")) parts.push_back(name());
  return parts;
}

// The grammar knows best what the escapes mean.
std::string Tokens::string() {
  if (!is_at_string()) fail_syntax();
  return std::string(StoredExpression(std::string(take().text)).node().as<ast::Literal>()->text);
}

std::string_view Tokens::text_until(Stops stops) {
  const char* const begin = peek().text.data();
  const char* end = begin;
  for (int depth = 0; !is_at_end() && !is_at(";") && (depth > 0 || !is_at_any(stops));) {
    if (is_at("(") || is_at("[")) ++depth;
    if ((is_at(")") || is_at("]")) && --depth < 0) fail_syntax();
    const std::string_view text = take().text;
    end = text.data() + text.size();
  }
  return {begin, end};
}

void Tokens::fail_syntax() const {
  if (is_at_end()) fail(sqlstate::syntax_error, "syntax error at end of input");
  fail(sqlstate::syntax_error, R"(syntax error at or near "{}")", peek().text);
}

}  // namespace spillway::sql::procedural
