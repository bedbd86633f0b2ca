// From PostgreSQL's regular expressions to RE2's, which give other meanings to some texts. What has no
// translation is refused.
#pragma once

#include <string>
#include <string_view>

#include "sql/types/letter_case.h"

namespace spillway::sql {

struct TranslatedRegex {
  std::string pattern;
  size_t repetitions = 1;   // How often the program may repeat a part of the pattern.
  bool has_greedy = false;  // These two are about its quantifiers.
  bool has_lazy = false;
  // It lists the cases of each letter, and RE2 must add none: beyond ASCII it would pair other letters than
  // PostgreSQL does.
  bool spells_out_cases = false;
};

// The rules say which characters are letters.
TranslatedRegex translate_regex(std::string_view pattern, CaseRules rules, bool is_case_sensitive);
[[noreturn]] void fail_invalid_regex(std::string_view reason);

}  // namespace spillway::sql
