// From PostgreSQL's regular expressions to RE2's, which give other meanings to some texts. What has no
// translation is refused.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/letter_case.h"

namespace spillway::sql {

enum class Greed { none, greedy, lazy };

struct Quantifier {
  size_t least = 0;
  std::optional<size_t> most = std::nullopt;
  Greed greed = Greed::none;  // A single count, as in {2}, has none.
};

// A pattern for one character, an anchor, a parenthesis, a bar or a quantifier.
struct RegexToken {
  std::string text;
  std::optional<Quantifier> quantifier;
};

struct TranslatedRegex {
  std::string pattern;
  std::vector<RegexToken> tokens;  // They spell the pattern.
  size_t repetitions = 1;          // How often the program may repeat a part of the pattern.
  // It lists the cases of each letter, and RE2 must add none: beyond ASCII it would pair other letters than
  // PostgreSQL does.
  bool spells_out_cases = false;
};

// The rules say which characters are letters.
TranslatedRegex translate_regex(std::string_view pattern, CaseRules rules, bool is_case_sensitive);
[[noreturn]] void fail_invalid_regex(std::string_view reason);

}  // namespace spillway::sql
