#include "sql/types/utf8.h"

#include <algorithm>
#include <cstdint>
#include <cstring>

#include "sql/types/error.h"

namespace spillway::sql {
namespace {

// Whether all eight bytes lie between 1 and 127.
bool is_plain_word(const char* start) {
  uint64_t word = 0;
  std::memcpy(&word, start, sizeof(word));
  return ((word | (word - 0x0101010101010101)) & 0x8080808080808080) == 0;
}

// Zero if the sequence is cut short, overlong, a surrogate or beyond Unicode.
size_t valid_sequence_bytes(std::string_view text) {
  const auto first = static_cast<uint8_t>(text[0]);
  if (first < 0x80) return first == 0 ? 0 : 1;
  const size_t bytes = first < 0xe0 ? 2 : first < 0xf0 ? 3 : 4;
  if (first < 0xc2 || first > 0xf4 || text.size() < bytes) return 0;
  if (!std::ranges::all_of(text.substr(1, bytes - 1), is_continuation_byte)) return 0;
  const auto second = static_cast<uint8_t>(text[1]);
  const bool overlong = (first == 0xe0 && second < 0xa0) || (first == 0xf0 && second < 0x90);
  const bool unassignable = (first == 0xed && second > 0x9f) || (first == 0xf4 && second > 0x8f);
  return overlong || unassignable ? 0 : bytes;
}

}  // namespace

void check_utf8(std::string_view text) {
  while (!text.empty()) {
    const size_t bytes = text.size() >= 8 && is_plain_word(text.data()) ? 8 : valid_sequence_bytes(text);
    if (bytes == 0) {
      fail(sqlstate::character_not_in_repertoire, "invalid byte sequence for encoding \"UTF8\": {:#04x}",
           static_cast<uint8_t>(text[0]));
    }
    text.remove_prefix(bytes);
  }
}

void replace_invalid_utf8(std::string& text) {
  for (size_t position = 0; position < text.size();) {
    const size_t bytes = valid_sequence_bytes(std::string_view(text).substr(position));
    if (bytes == 0) text[position] = '?';
    position += std::max<size_t>(bytes, 1);
  }
}

size_t character_count(std::string_view text) {
  return text.size() - std::ranges::count_if(text, [](char byte) { return is_continuation_byte(byte); });
}

std::string_view first_characters(std::string_view text, size_t characters) {
  if (characters >= text.size()) return text;
  size_t end = 0;
  for (; end < text.size(); ++end) {
    if (!is_continuation_byte(text[end]) && characters-- == 0) break;
  }
  return text.substr(0, end);
}

std::string_view last_character(std::string_view text) {
  size_t start = text.size() - 1;
  while (start > 0 && is_continuation_byte(text[start])) --start;
  return text.substr(start);
}

uint32_t take_code_point(std::string_view& text) {
  size_t bytes = 1;
  while (bytes < std::min<size_t>(text.size(), 4) && is_continuation_byte(text[bytes])) ++bytes;
  uint32_t point = text[0] & (bytes == 1 ? 0x7f : 0x7f >> bytes);
  for (const char byte : text.substr(1, bytes - 1)) point = point << 6 | (byte & 0x3f);
  text.remove_prefix(bytes);
  return point;
}

void append_code_point(uint32_t point, std::string& out) {
  int following = point < 0x80 ? 0 : point < 0x800 ? 1 : point < 0x10000 ? 2 : 3;
  out += static_cast<char>(following == 0 ? point : 0xff80 >> following | point >> 6 * following);
  while (following-- > 0) out += static_cast<char>(0x80 | (point >> 6 * following & 0x3f));
}

}  // namespace spillway::sql
