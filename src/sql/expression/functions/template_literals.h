// The literal text in the templates of to_char and its kin, which is the same for dates and for numbers.
#pragma once

#include <string_view>
#include <vector>

#include "sql/types/text_scanner.h"
#include "sql/types/utf8.h"

namespace spillway::sql {

inline std::string_view take_character(TextScanner& scanner) {
  return scanner.take(first_characters(scanner.rest(), 1).size());
}

// Takes a text in double quotes, or else one character, and gives the characters that it stands for. A
// backslash escapes any character within the quotes, and only a quote outside them.
inline std::vector<std::string_view> take_template_literal(TextScanner& scanner) {
  if (!scanner.skip('"')) {
    if (scanner.peek(1) == '"') scanner.skip('\\');
    return {take_character(scanner)};
  }
  std::vector<std::string_view> characters;
  while (!scanner.done() && !scanner.skip('"')) {
    if (scanner.rest().size() > 1) scanner.skip('\\');
    characters.push_back(take_character(scanner));
  }
  return characters;
}

}  // namespace spillway::sql
