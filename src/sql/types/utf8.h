// Text is UTF-8. That of a forged row may be malformed: then any answer will do, but whatever works on text
// must stay within its bytes, and end.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace spillway::sql {

// Fails with 22021 on a malformed sequence or a zero byte.
void check_utf8(std::string_view text);
// Puts a question mark in the place of each byte that check_utf8 would refuse.
void replace_invalid_utf8(std::string& text);

size_t character_count(std::string_view text);
// The first `characters` of the text, or all of it.
std::string_view first_characters(std::string_view text, size_t characters);
// The text must not be empty.
std::string_view last_character(std::string_view text);

// Removes the first character of a text that is not empty. The result is below 2^21.
uint32_t take_code_point(std::string_view& text);
void append_code_point(uint32_t point, std::string& out);

constexpr bool is_continuation_byte(char byte) { return (byte & 0xc0) == 0x80; }

// The padding of a char(n) value carries no meaning.
constexpr std::string_view without_padding(std::string_view text) {
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

}  // namespace spillway::sql
