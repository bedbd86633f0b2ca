// Upper and lower case. Each character becomes one other, as in PostgreSQL.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "sql/types/arena.h"

namespace spillway::sql {

// The rules are those of the locale C, or of C.UTF-8. A database keeps those that it was created with.
enum class CaseRules : uint8_t { ascii, unicode };

constexpr std::string_view locale_name(CaseRules rules) {
  return rules == CaseRules::ascii ? "C" : "C.UTF-8";
}

std::string_view to_lower(std::string_view text, CaseRules rules, Arena& arena);
std::string_view to_upper(std::string_view text, CaseRules rules, Arena& arena);
// The first letter of each word in upper case, and the others in lower.
std::string_view to_title(std::string_view text, CaseRules rules, Arena& arena);

// The lower and the upper form of a character, by Unicode's rules.
std::array<uint32_t, 2> cases_of(uint32_t point);

// The first and last of each run of characters beyond ASCII that are in a class such as "alpha", by Unicode's
// rules.
std::vector<std::pair<uint32_t, uint32_t>> foreign_members_of_class(const char* name);

}  // namespace spillway::sql
