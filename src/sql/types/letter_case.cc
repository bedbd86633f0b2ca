#include "sql/types/letter_case.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <clocale>
#include <cwctype>

#include "sql/types/error.h"
#include "sql/types/interrupts.h"
#include "sql/types/utf8.h"

namespace spillway::sql {
namespace {

enum class LetterCase : uint8_t { lower, upper, title };

locale_t unicode_locale() {
  static const locale_t only = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  if (only == nullptr) fail(sqlstate::internal_error, "the system has no locale C.UTF-8");
  return only;
}

template <LetterCase wanted>
std::string_view recase(std::string_view text, CaseRules rules, Arena& arena) {
  bool is_in_word = false;
  const auto wants_upper = [&](bool is_alphanumeric) {
    return wanted == LetterCase::title ? !std::exchange(is_in_word, is_alphanumeric)
                                       : wanted == LetterCase::upper;
  };
  if (rules == CaseRules::ascii || std::ranges::all_of(text, absl::ascii_isascii)) {
    char* changed = arena.allocate(text.size());
    const auto convert = [&](char byte) {
      return wants_upper(absl::ascii_isalnum(byte)) ? absl::ascii_toupper(byte) : absl::ascii_tolower(byte);
    };
    return {changed, std::ranges::transform(text, changed, convert).out};
  }
  const locale_t locale = unicode_locale();
  std::string changed;
  while (!text.empty()) {
    check_for_interrupts();
    const wint_t point = take_code_point(text);
    append_code_point(
        wants_upper(iswalnum_l(point, locale) != 0) ? towupper_l(point, locale) : towlower_l(point, locale),
        changed);
  }
  return arena.copy(changed);
}

}  // namespace

std::string_view to_lower(std::string_view text, CaseRules rules, Arena& arena) {
  return recase<LetterCase::lower>(text, rules, arena);
}
std::string_view to_upper(std::string_view text, CaseRules rules, Arena& arena) {
  return recase<LetterCase::upper>(text, rules, arena);
}
std::string_view to_title(std::string_view text, CaseRules rules, Arena& arena) {
  return recase<LetterCase::title>(text, rules, arena);
}

std::array<uint32_t, 2> cases_of(uint32_t point) {
  return {towlower_l(point, unicode_locale()), towupper_l(point, unicode_locale())};
}

std::vector<std::pair<uint32_t, uint32_t>> foreign_members_of_class(const char* name) {
  const locale_t locale = unicode_locale();
  const wctype_t wanted = wctype_l(name, locale);
  std::vector<std::pair<uint32_t, uint32_t>> ranges;
  for (uint32_t point = 0x80; point <= 0x10ffff; ++point) {
    if (iswctype_l(point, wanted, locale) == 0) continue;
    if (ranges.empty() || ranges.back().second != point - 1) ranges.emplace_back(point, point);
    ranges.back().second = point;
  }
  return ranges;
}

}  // namespace spillway::sql
