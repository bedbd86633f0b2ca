#include "sql/parser/lexer.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "sql/types/interrupts.h"
#include "sql/types/text_search.h"

namespace spillway::sql {
namespace {

using enum TokenKind;

constexpr auto starts_word = [](char next) { return is_letter(next) || next == '_' || (next & 0x80) != 0; };
constexpr auto continues_tag = [](char next) { return starts_word(next) || is_digit(next); };
constexpr auto continues_word = [](char next) { return continues_tag(next) || next == '$'; };
constexpr auto continues_line = [](char next) { return next != '\n' && next != '\r'; };

}  // namespace

Token Lexer::next() {
  check_for_interrupts();
  skip_spaces_and_comments();
  const char* start = scanner_.rest().data();
  const TokenKind kind = scan();
  return {kind, {start, scanner_.rest().data()}};
}

void Lexer::skip_spaces_and_comments() {
  while (true) {
    scanner_.skip_spaces();
    if (scanner_.rest().starts_with("--")) {
      scanner_.take_while(continues_line);
    } else if (scanner_.rest().starts_with("/*")) {
      skip_block_comment();
    } else {
      return;
    }
  }
}

void Lexer::skip_block_comment() {
  size_t depth = 0;
  do {
    check_for_interrupts();
    const bool opens = scanner_.rest().starts_with("/*");
    const bool closes = scanner_.rest().starts_with("*/");
    depth = depth + (opens ? 1 : 0) - (closes ? 1 : 0);
    scanner_.take(opens || closes ? 2 : 1);
  } while (depth > 0 && !scanner_.done());
}

TokenKind Lexer::scan() {
  if (scanner_.done()) return end;
  const char first = scanner_.peek();
  if ((first | 0x20) == 'e' && scanner_.peek(1) == '\'') {
    scanner_.take(2);
    scan_string(/*backslash_escapes=*/true);
    return other_string;
  }
  if (starts_word(first)) {
    scanner_.take_while(continues_word);
    return word;
  }
  if (scanner_.rest().starts_with("..")) {
    scanner_.take(2);
    return symbol;
  }
  if (is_digit(first) || (first == '.' && is_digit(scanner_.peek(1)))) return scan_number();
  scanner_.take(1);
  if (first == '\'') return scan_string(/*backslash_escapes=*/false);
  if (first == '$') return scan_after_dollar();
  if (first != '"') return symbol;
  scanner_.take_while([](char next) { return next != '"'; });
  scanner_.take(1);
  return quoted_name;
}

TokenKind Lexer::scan_number() {
  TokenKind kind = integer;
  scanner_.digits();
  if (scanner_.peek(1) != '.' && scanner_.skip('.')) {
    scanner_.digits();
    kind = decimal;
  }
  const size_t marker_bytes = scanner_.peek(1) == '+' || scanner_.peek(1) == '-' ? 2 : 1;
  if ((scanner_.peek() | 0x20) == 'e' && is_digit(scanner_.peek(marker_bytes))) {
    scanner_.take(marker_bytes);
    scanner_.digits();
    kind = decimal;
  }
  return kind;
}

TokenKind Lexer::scan_string(bool backslash_escapes) {
  for (TokenKind kind = plain_string;; kind = other_string) {
    scanner_.take_while([&](char next) { return next != '\'' && !(backslash_escapes && next == '\\'); });
    if (scanner_.done()) return other_string;
    if (scanner_.take(1) == "\\") {
      scanner_.take(1);
    } else if (!scanner_.skip('\'') && !skip_string_continuation()) {
      return kind;
    }
  }
}

// Two strings with a line break between them are one, and the second keeps the first one's escapes.
bool Lexer::skip_string_continuation() {
  TextScanner ahead = scanner_;
  bool line_broken = false;
  while (true) {
    line_broken |= !std::ranges::all_of(ahead.take_while(is_space), continues_line);
    if (!ahead.rest().starts_with("--")) break;
    ahead.take_while(continues_line);
  }
  if (!line_broken || !ahead.skip('\'')) return false;
  scanner_ = ahead;
  return true;
}

TokenKind Lexer::scan_after_dollar() {
  if (!scanner_.digits().empty()) return parameter;
  const char* dollar = scanner_.rest().data() - 1;
  TextScanner ahead = scanner_;
  ahead.take_while(continues_tag);
  if (!ahead.skip('$')) return symbol;
  const std::string_view quote(dollar, ahead.rest().data());
  ahead.take(find_bytes(ahead.rest(), quote));
  ahead.take(quote.size());
  scanner_ = ahead;
  return other_string;
}

std::string name_in(const Token& token) {
  if (token.kind == TokenKind::quoted_name)
    return absl::StrReplaceAll(std::string(token.text.substr(1, token.text.size() - 2)), {{"\"\"", "\""}});
  return absl::AsciiStrToLower(std::string(token.text));
}

}  // namespace spillway::sql
