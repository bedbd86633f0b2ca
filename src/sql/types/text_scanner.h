// TextScanner takes small pieces from the front of a literal. Whatever does not match is left.
#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <limits>
#include <string_view>

namespace spillway::sql {

constexpr bool is_digit(char character) { return character >= '0' && character <= '9'; }
constexpr bool is_space(char character) {
  return character == ' ' || (character >= '\t' && character <= '\r');
}
constexpr bool is_letter(char character) { return (character | 0x20) >= 'a' && (character | 0x20) <= 'z'; }

constexpr std::string_view trimmed(std::string_view text) {
  while (!text.empty() && is_space(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_space(text.back())) text.remove_suffix(1);
  return text;
}

// Debian's Abseil has a string_view of its own, which makes its helpers awkward to call.
inline bool equals_ignoring_case(std::string_view text, std::string_view lower_case) {
  return std::ranges::equal(text, lower_case, {}, [](char letter) { return absl::ascii_tolower(letter); });
}

// The value of a run of digits, or the largest int64_t if it is beyond that.
inline int64_t saturated_value(std::string_view digits) {
  int64_t number = std::numeric_limits<int64_t>::max();
  std::from_chars(digits.data(), digits.data() + digits.size(), number);
  return digits.empty() ? 0 : number;
}

class TextScanner {
 public:
  explicit TextScanner(std::string_view text) : rest_(text) {}

  bool done() const { return rest_.empty(); }
  std::string_view rest() const { return rest_; }
  char peek(size_t ahead = 0) const { return ahead < rest_.size() ? rest_[ahead] : '\0'; }

  std::string_view take(size_t count) {
    const std::string_view taken = rest_.substr(0, count);
    rest_.remove_prefix(taken.size());
    return taken;
  }

  template <typename Predicate>
  std::string_view take_while(Predicate predicate) {
    return take(std::ranges::find_if_not(rest_, predicate) - rest_.begin());
  }

  bool skip(char expected) { return !done() && peek() == expected && !take(1).empty(); }
  bool skip_spaces() { return !take_while(is_space).empty(); }
  std::string_view digits() { return take_while(is_digit); }
  std::string_view letters() { return take_while(is_letter); }

  // Takes a sign, if there is one, and returns -1 or 1.
  int sign() {
    if (skip('-')) return -1;
    skip('+');
    return 1;
  }

  // Takes a decimal point and the digits after it, if there is one.
  double fraction() {
    const char* start = rest_.data();
    double value = 0;
    if (skip('.')) std::from_chars(start, digits().end(), value);
    return value;
  }

 private:
  std::string_view rest_;
};

}  // namespace spillway::sql
