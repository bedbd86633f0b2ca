#include "sql/parser/splice.h"

#include <algorithm>
#include <utility>

#include "sql/parser/identifiers.h"
#include "sql/parser/lexer.h"

namespace spillway::sql {

void Splicer::replace(size_t begin, size_t end, std::string replacement) {
  replacements_[{begin, Edit::replacement}] = {end, std::move(replacement)};
}

void Splicer::insert(size_t offset, std::string_view text) {
  Replacement& insertion = replacements_[{offset, Edit::insertion}];
  insertion.end = offset;
  insertion.text += text;
}

void Splicer::replace_string(size_t offset, std::string_view value) {
  replace(offset, end_of_item(offset), quote_literal(value));
}

size_t Splicer::end_of_item(size_t offset) const {
  Lexer lexer(text_.substr(offset));
  Token last = lexer.next();
  Token next = lexer.next();
  const auto advance = [&] { last = std::exchange(next, lexer.next()); };
  const bool is_unicode = last.is("u") && next.is('&');
  if (is_unicode) {
    advance();
    advance();
  }
  // The Lexer ends a name at a doubled quote.
  while (last.kind == TokenKind::quoted_name && next.kind == last.kind &&
         next.text.begin() == last.text.end())
    advance();
  if (is_unicode && next.is("uescape")) last = lexer.next();
  return last.text.end() - text_.begin();
}

size_t Splicer::end_of_name(size_t offset) const {
  const size_t end = end_of_item(offset);
  const Token next = Lexer(text_.substr(end)).next();
  return next.is('.') ? end_of_item(next.text.end() - text_.begin()) : end;
}

std::string Splicer::take(size_t begin, size_t end) {
  Splicer part(text_.substr(0, end));
  const auto first = replacements_.lower_bound({begin, Edit::insertion});
  const auto last = replacements_.upper_bound({end, Edit::insertion});
  part.replacements_.insert(first, last);
  replacements_.erase(first, last);
  return part.result().substr(begin);
}

std::string Splicer::result() const {
  std::string result;
  size_t done = 0;
  for (const auto& [place, replacement] : replacements_) {
    const size_t begin = place.first;
    result.append(text_.substr(done, std::max(begin, done) - done)).append(replacement.text);
    done = replacement.end;
  }
  return result.append(text_.substr(done));
}

}  // namespace spillway::sql
