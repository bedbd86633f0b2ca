#include "sql/types/codecs/array_codec.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "sql/types/codecs/big_endian.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"
#include "sql/types/text_scanner.h"

namespace spillway::sql {
namespace {

// Beyond this the packed array could not be allocated anyway.
constexpr size_t max_elements = max_value_bytes / sizeof(Value);

[[noreturn]] void reject_shape() { unsupported("an array with several dimensions or its own bounds"); }

[[noreturn]] void reject_literal(std::string_view text) {
  fail(sqlstate::invalid_text_representation, "malformed array literal: \"{}\"", text);
}

void push(Value element, std::vector<Value>& elements) {
  check_for_interrupts();
  if (elements.size() == max_elements) fail(sqlstate::program_limit_exceeded, "array has too many elements");
  elements.push_back(element);
}

// Nothing stands for NULL.
std::optional<std::string> read_element(TextScanner& scanner, std::string_view literal) {
  scanner.skip_spaces();
  if (scanner.peek() == '{') reject_shape();
  const bool quoted = scanner.skip('"');
  const std::string_view stops = quoted ? "\"" : "\",{}";
  std::string text;
  size_t escaped_end = 0;
  while (!scanner.done() && stops.find(scanner.peek()) == std::string_view::npos) {
    if (scanner.skip('\\')) escaped_end = text.size() + 1;
    check_for_interrupts();
    text += scanner.take(1);
  }
  if (quoted ? !scanner.skip('"') : text.empty()) reject_literal(literal);
  scanner.skip_spaces();
  if (quoted) return text;
  while (text.size() > escaped_end && is_space(text.back())) text.pop_back();
  if (escaped_end == 0 && equals_ignoring_case(text, "null")) return std::nullopt;
  return text;
}

void append_element(std::string_view text, std::string& out) {
  if (!text.empty() && !equals_ignoring_case(text, "null") &&
      text.find_first_of("{},\"\\ \t\n\r\v\f") == std::string_view::npos) {
    out += text;
    return;
  }
  out += '"';
  for (const char character : text) {
    check_for_interrupts();
    if (character == '"' || character == '\\') out += '\\';
    out += character;
  }
  out += '"';
}

}  // namespace

Value parse_text_array(Type element, std::string_view text, const TimeContext& time, Arena& arena) {
  TextScanner scanner(trimmed(text));
  if (scanner.peek() == '[') reject_shape();
  if (!scanner.skip('{')) reject_literal(text);
  scanner.skip_spaces();
  std::vector<Value> elements;
  if (scanner.peek() != '}') {
    do {
      const std::optional<std::string> item = read_element(scanner, text);
      push(item ? parse_text(element, arena.copy(*item), time, arena) : Value::null(), elements);
    } while (scanner.skip(','));
  }
  if (scanner.rest() != "}") reject_literal(text);
  return Array::pack(elements, arena);
}

void append_text_array(Type element, Array array, const TimeZone& zone, std::string& out) {
  if (array.lower_bound() != 1 && array.size() > 0) {
    out += fmt::format("[{}:{}]=", array.lower_bound(), array.lower_bound() + std::ssize(array) - 1);
  }
  out += '{';
  std::string text;
  for (size_t index = 0; index < array.size(); ++index) {
    if (index > 0) out += ',';
    if (array[index].is_null()) {
      out += "NULL";
      continue;
    }
    text.clear();
    append_text(element, array[index], zone, text);
    append_element(text, out);
  }
  out += '}';
}

Value parse_text_vector(Type element, std::string_view text, Arena& arena) {
  std::vector<Value> elements;
  for (TextScanner scanner(trimmed(text)); !scanner.done(); scanner.skip_spaces()) {
    push(parse_text(element, scanner.take_while(std::not_fn(is_space)), {}, arena), elements);
  }
  return Array::pack(elements, arena, 0);
}

void append_text_vector(Array vector, std::string& out) {
  for (size_t index = 0; index < vector.size(); ++index) {
    out += fmt::format("{}{}", index > 0 ? " " : "", vector[index].integer());
  }
}

Value parse_binary_array(Type element, std::string_view bytes, Arena& arena, const EnumCatalog* enums) {
  NetworkReader reader(bytes);
  const auto dimensions = reader.read<int32_t>();
  const auto flags = reader.read<uint32_t>();
  if (dimensions < 0 || flags > 1) fail(sqlstate::invalid_binary_representation, "invalid array header");
  // A user's type has another OID in each database.
  if (const auto oid = reader.read<uint32_t>();
      oid != oid_of(element) && std::max(oid, oid_of(element)) < first_user_oid) {
    fail(sqlstate::datatype_mismatch, "binary array does not have element type {}", to_string(element));
  }
  if (dimensions > 1) reject_shape();
  const uint32_t count = dimensions == 0 ? 0 : reader.read<uint32_t>();
  const int32_t lower_bound = dimensions == 0 ? 1 : reader.read<int32_t>();
  if (count > 0 && lower_bound != 0 && lower_bound != 1) reject_shape();  // Some drivers count from 0.
  std::vector<Value> elements;
  while (elements.size() < count) {
    const auto size = reader.read<int32_t>();
    push(size == -1 ? Value::null() : parse_binary(element, reader.take(size), arena, enums), elements);
  }
  reader.expect_end();
  return Array::pack(elements, arena, count > 0 ? lower_bound : 1);
}

void append_binary_array(Type element, Array array, std::string& out) {
  bool has_nulls = false;
  for (size_t index = 0; index < array.size(); ++index) has_nulls |= array[index].is_null();
  append_big_endian<int32_t>(out, array.size() > 0 ? 1 : 0);
  append_big_endian<int32_t>(out, has_nulls ? 1 : 0);
  append_big_endian<uint32_t>(out, oid_of(element));
  if (array.size() == 0) return;
  append_big_endian<uint32_t>(out, array.size());
  append_big_endian<int32_t>(out, array.lower_bound());
  std::string bytes;
  for (size_t index = 0; index < array.size(); ++index) {
    bytes.clear();
    check_for_interrupts();
    if (!array[index].is_null()) append_binary(element, array[index], bytes);
    append_big_endian<int32_t>(out, array[index].is_null() ? -1 : static_cast<int32_t>(bytes.size()));
    out += bytes;
  }
}

}  // namespace spillway::sql
