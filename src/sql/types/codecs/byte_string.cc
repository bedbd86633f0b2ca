#include "sql/types/codecs/byte_string.h"

#include <array>

#include "base/long_strings.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"
#include "sql/types/text_scanner.h"

namespace spillway::sql {
namespace {

// Takes one byte that is written as exactly `digits` digits.
std::optional<char> take_byte(TextScanner& scanner, size_t digits, int base) {
  const std::string_view text = scanner.take(digits);
  uint8_t byte = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), byte, base);
  if (text.size() < digits || end != text.end() || error != std::errc()) return std::nullopt;
  return static_cast<char>(byte);
}

}  // namespace

std::string_view parse_hex(std::string_view text, Arena& arena) {
  char* bytes = arena.allocate(text.size() / 2);
  size_t size = 0;
  TextScanner scanner(text);
  while (scanner.skip_spaces(), !scanner.done()) {
    check_for_interrupts();
    const std::optional<char> byte = take_byte(scanner, 2, 16);
    if (!byte) fail(sqlstate::invalid_parameter_value, "invalid hexadecimal data");
    bytes[size++] = *byte;
  }
  return {bytes, size};
}

void append_hex(std::string_view bytes, std::string& out) {
  constexpr std::string_view hex_digits = "0123456789abcdef";
  reserve_if_long(out, 2 * bytes.size());
  std::array<char, 64> digits;
  for (size_t start = 0; start < bytes.size(); start += digits.size() / 2) {
    check_for_interrupts();
    char* end = digits.data();
    for (const char byte : bytes.substr(start, digits.size() / 2)) {
      *end++ = hex_digits[(byte >> 4) & 0xf];
      *end++ = hex_digits[byte & 0xf];
    }
    out.append(digits.data(), end - digits.data());
  }
}

std::string_view parse_bytea(std::string_view text, Arena& arena) {
  if (text.starts_with("\\x")) return parse_hex(text.substr(2), arena);
  char* bytes = arena.allocate(text.size());
  size_t size = 0;
  for (TextScanner scanner(text); !scanner.done();) {
    check_for_interrupts();
    const bool octal = scanner.skip('\\') && scanner.peek() != '\\';
    const std::optional<char> byte = octal ? take_byte(scanner, 3, 8) : scanner.take(1).front();
    if (!byte) fail(sqlstate::invalid_text_representation, "invalid input syntax for type bytea");
    bytes[size++] = *byte;
  }
  return {bytes, size};
}

std::optional<std::string_view> parse_uuid(std::string_view text, Arena& arena) {
  TextScanner scanner(text);
  const bool braced = scanner.skip('{');
  char* bytes = arena.allocate(uuid_bytes);
  for (size_t index = 0; index < uuid_bytes; ++index) {
    if (index > 0 && index % 2 == 0) scanner.skip('-');
    const std::optional<char> byte = take_byte(scanner, 2, 16);
    if (!byte) return std::nullopt;
    bytes[index] = *byte;
  }
  if (scanner.rest() != (braced ? "}" : "")) return std::nullopt;
  return std::string_view(bytes, uuid_bytes);
}

void append_uuid(std::string_view bytes, std::string& out) {
  for (const size_t group_bytes : {4, 2, 2, 2}) {
    append_hex(bytes.substr(0, group_bytes), out);
    out += '-';
    bytes.remove_prefix(group_bytes);
  }
  append_hex(bytes, out);
}

}  // namespace spillway::sql
