#include <algorithm>

#include "sql/types/builtin/common.h"
#include "sql/types/builtin/registry.h"
#include "sql/types/name.h"
#include "sql/types/utf8.h"

namespace spillway::sql {
namespace {

Value string_from_text(Type /*type*/, std::string_view text, const TimeContext& /*time*/, Arena& /*arena*/) {
  return Value::of_bytes(text);
}

Value name_from_text(Type /*type*/, std::string_view text, const TimeContext& /*time*/, Arena& /*arena*/) {
  size_t end = std::min(text.size(), max_name_bytes);
  while (end > 0 && end < text.size() && is_continuation_byte(text[end])) --end;
  return Value::of_bytes(text.substr(0, end));
}

Value character_from_text(Type /*type*/, std::string_view text, const TimeContext& /*time*/,
                          Arena& /*arena*/) {
  reject(!text.empty() && (text[0] == '\\' || (text[0] & 0x80) != 0), R"(a "char" that is not plain ASCII)");
  return Value::of_bytes(text.substr(0, 1));
}

void string_as_text(Value value, const TimeZone& /*zone*/, std::string& out) { out += value.bytes(); }

Value string_from_binary(Type type, std::string_view bytes, Arena& arena) {
  check_utf8(bytes);
  return descriptor_of(type.id).parse_text(type, bytes, {}, arena);
}

Value character_from_binary(Type type, std::string_view bytes, Arena& arena) {
  return bytes.starts_with('\0') ? Value::of_bytes("") : string_from_binary(type, bytes, arena);
}

void character_as_binary(Value value, std::string& out) {
  out.push_back(value.bytes().empty() ? '\0' : value.bytes()[0]);
}

int32_t encode_length(TypeId id, std::span<const int32_t> numbers) {
  constexpr int32_t longest = 10 * 1024 * 1024;
  const int32_t length = only_modifier(numbers);
  if (length < 1 || length > longest) {
    fail(sqlstate::invalid_parameter_value, "length for type {} must be between 1 and {}",
         id == TypeId::bpchar ? "char" : "varchar", longest);
  }
  return length + modifier_bias;
}

// Spaces beyond the limit are dropped in silence, as the standard demands.
Value limit_length(Type type, Value value, Excess excess, Arena& /*arena*/) {
  const std::string_view text = value.bytes();
  const std::string_view kept = first_characters(text, maximum_length(type));
  if (excess == Excess::refuse && kept.size() < text.size() && without_padding(text).size() > kept.size()) {
    fail(sqlstate::string_data_right_truncation, "value too long for type {}", to_string(type));
  }
  return Value::of_bytes(kept);
}

Value limit_and_pad(Type type, Value value, Excess excess, Arena& arena) {
  const std::string_view text = limit_length(type, value, excess, arena).bytes();
  const size_t spaces = maximum_length(type) - character_count(text);
  if (spaces == 0) return Value::of_bytes(text);
  char* padded = arena.allocate(text.size() + spaces);
  std::fill_n(std::ranges::copy(text, padded).out, spaces, ' ');
  return Value::of_bytes({padded, text.size() + spaces});
}

std::string spell_length(Type type, std::string_view sql_name) {
  return fmt::format("{}({})", sql_name, maximum_length(type));
}

// No string holds a zero byte.
void append_string_key(Type /*type*/, Value value, std::string& key) {
  key.append(value.bytes());
  key.push_back(0);
}

size_t string_key_size(Type /*type*/, Bytes key, char flip) { return key.find(flip) + 1; }

Value unpadded(Value value) { return Value::of_bytes(without_padding(value.bytes())); }

int compare_unpadded(Type type, Value left, Value right) {
  return compare_bytes(type, unpadded(left), unpadded(right));
}

void append_unpadded_key(Type type, Value value, std::string& key) {
  append_string_key(type, unpadded(value), key);
}

constexpr ModifierRules longest_length{encode_length, limit_length, spell_length};
constexpr ModifierRules exact_length{encode_length, limit_and_pad, spell_length};
constexpr TypeOrder unpadded_order{compare_unpadded, append_unpadded_key, string_key_size,
                                   KeyRecovery::impossible};

}  // namespace

constexpr TypeOrder string_order{compare_bytes, append_string_key, string_key_size, KeyRecovery::text};

constexpr TypeDescriptor text_descriptor{
    .internal_name = "text",
    .sql_name = "text",
    .array_oid = 1009,
    .declared_size = -1,
    .category = TypeCategory::string,
    .is_preferred = true,
    .parse_text = string_from_text,
    .append_text = string_as_text,
    .parse_binary = string_from_binary,
    .append_binary = append_bytes,
    .modifier = without_modifier,
    .order = string_order,
    .storage = Storage::sized,
};

constexpr TypeDescriptor refcursor_descriptor = [] {
  TypeDescriptor made = text_descriptor;
  made.internal_name = made.sql_name = "refcursor";
  made.array_oid = 2201;
  made.category = TypeCategory::other;
  made.is_preferred = false;
  return made;
}();

constexpr TypeDescriptor varchar_descriptor{
    .internal_name = "varchar",
    .sql_name = "character varying",
    .array_oid = 1015,
    .declared_size = -1,
    .category = TypeCategory::string,
    .is_preferred = false,
    .parse_text = string_from_text,
    .append_text = string_as_text,
    .parse_binary = string_from_binary,
    .append_binary = append_bytes,
    .modifier = longest_length,
    .order = string_order,
    .storage = Storage::sized,
};

constexpr TypeDescriptor bpchar_descriptor{
    .internal_name = "bpchar",
    .sql_name = "character",
    .array_oid = 1014,
    .declared_size = -1,
    .category = TypeCategory::string,
    .is_preferred = false,
    .parse_text = string_from_text,
    .append_text = string_as_text,
    .parse_binary = string_from_binary,
    .append_binary = append_bytes,
    .modifier = exact_length,
    .order = unpadded_order,
    .storage = Storage::sized,
};

constexpr TypeDescriptor name_descriptor{
    .internal_name = "name",
    .sql_name = "name",
    .array_oid = 1003,
    .declared_size = 64,
    .category = TypeCategory::string,
    .is_preferred = false,
    .parse_text = name_from_text,
    .append_text = string_as_text,
    .parse_binary = string_from_binary,
    .append_binary = append_bytes,
    .modifier = without_modifier,
    .order = string_order,
    .storage = Storage::sized,
};

constexpr TypeDescriptor single_char_descriptor{
    .internal_name = "char",
    .sql_name = R"("char")",
    .array_oid = 1002,
    .declared_size = 1,
    .category = TypeCategory::string,
    .is_preferred = false,
    .parse_text = character_from_text,
    .append_text = string_as_text,
    .parse_binary = character_from_binary,
    .append_binary = character_as_binary,
    .modifier = without_modifier,
    .order = string_order,
    .storage = Storage::sized,
};

constexpr TypeDescriptor void_descriptor{
    .internal_name = "void",
    .sql_name = "void",
    .array_oid = 2278,
    .declared_size = 4,
    .category = TypeCategory::other,
    .is_preferred = false,
    .parse_text = refuse_text,
    .append_text = string_as_text,
    .parse_binary = refuse_binary,
    .append_binary = append_bytes,
    .modifier = without_modifier,
    .order = string_order,
    .storage = Storage::sized,
};

constexpr TypeDescriptor unknown_descriptor{
    .internal_name = "unknown",
    .sql_name = "unknown",
    .array_oid = 705,
    .declared_size = -2,
    .category = TypeCategory::other,
    .is_preferred = false,
    .parse_text = string_from_text,
    .append_text = string_as_text,
    .parse_binary = string_from_binary,
    .append_binary = append_bytes,
    .modifier = without_modifier,
    .order = string_order,
    .storage = Storage::sized,
};

}  // namespace spillway::sql
