#include "sql/types/json/json.h"

#include "sql/types/builtin/common.h"
#include "sql/types/builtin/registry.h"
#include "sql/types/integer_key.h"
#include "sql/types/json/json_path.h"
#include "sql/types/utf8.h"

namespace spillway::sql {
namespace {

constexpr char jsonb_version = 1;  // Its binary form is this, and then its text.

Value json_from_text(Type type, std::string_view text, const TimeContext& /*time*/, Arena& arena) {
  if (type.is(TypeId::jsonb)) return Value::of_bytes(arena.copy(canonical_json(text)));
  if (type.is(TypeId::jsonpath)) return Value::of_bytes(arena.copy(JsonPath(text).text()));
  check_json(text);
  return Value::of_bytes(text);
}

void json_as_text(Value value, const TimeZone& /*zone*/, std::string& out) { out += value.bytes(); }

Value json_from_binary(Type type, std::string_view bytes, Arena& arena) {
  if (!type.is(TypeId::json)) {
    if (!bytes.starts_with(jsonb_version))
      fail(sqlstate::invalid_binary_representation, "unsupported jsonb version number");
    bytes.remove_prefix(1);
  }
  check_utf8(bytes);
  return json_from_text(type, bytes, {}, arena);
}

void jsonb_as_binary(Value value, std::string& out) { out.append(1, jsonb_version).append(value.bytes()); }

// In a key, each value begins with the number of its kind. An array or an object goes on with its size.
constexpr char tag_of(Json::Kind kind) { return static_cast<char>(1 + static_cast<int>(kind)); }
// At the top, PostgreSQL sorts an empty array before everything else.
constexpr char tag_of_lone_empty_array = 0;

void append_json_part_key(Json part, size_t depth, std::string& key) {
  check_json_depth(depth);
  key.push_back(tag_of(part.kind()));
  if (part.kind() == Json::Kind::string) {
    key.append(part.unquoted()).push_back(0);
  } else if (part.kind() == Json::Kind::number) {
    Arena arena;
    order_of(TypeId::numeric)
        .append_key(TypeId::numeric, Value::of_numeric(parse_numeric(part.text()), arena), key);
  } else if (part.kind() == Json::Kind::boolean) {
    key.push_back(part.text().front());
  } else if (!part.is_scalar()) {
    append_integer_key(static_cast<int64_t>(part.size()), key);
    for (JsonParts parts(part); parts.next();) {
      if (part.kind() == Json::Kind::object) append_json_part_key(parts.key(), depth + 1, key);
      append_json_part_key(parts.value(), depth + 1, key);
    }
    key.push_back(0);
  }
}

void append_jsonb_key(Type /*type*/, Value value, std::string& key) {
  if (value.bytes() == "[]") return key.push_back(tag_of_lone_empty_array);
  append_json_part_key(Json(value.bytes()), 0, key);
}

size_t jsonb_key_size(Type type, Bytes key, char flip) {
  size_t size = 0;
  int64_t depth = 0;
  do {
    if (size >= key.size()) return key.size() + 1;
    const auto tag = static_cast<char>(key[size++] ^ flip);
    if (tag == 0) --depth;
    if (tag <= tag_of(Json::Kind::null)) continue;
    if (size == key.size()) return key.size() + 1;
    if (tag == tag_of(Json::Kind::boolean)) {
      ++size;
    } else if (tag < tag_of(Json::Kind::array)) {
      const Type scalar = tag == tag_of(Json::Kind::string) ? TypeId::text : TypeId::numeric;
      size += order_of(scalar).key_size(scalar, key.substr(size), flip);
    } else {
      size += integer_key_size(type, key.substr(size), flip);
      ++depth;
    }
  } while (depth > 0);
  return size;
}

// Two texts of json may differ and mean the same, so PostgreSQL gives the type no order.
void refuse_json_key(Type type, Value /*value*/, std::string& /*key*/) {
  fail(sqlstate::undefined_function, "could not identify an equality operator for type {}",
       internal_name(type.id));
}

constexpr TypeOrder no_json_order{compare_by_keys, refuse_json_key, jsonb_key_size, KeyRecovery::impossible};
constexpr TypeOrder jsonb_order{compare_by_keys, append_jsonb_key, jsonb_key_size, KeyRecovery::impossible};

}  // namespace

constexpr TypeDescriptor json_descriptor{
    .internal_name = "json",
    .sql_name = "json",
    .array_oid = 199,
    .declared_size = -1,
    .category = TypeCategory::other,
    .is_preferred = false,
    .parse_text = json_from_text,
    .append_text = json_as_text,
    .parse_binary = json_from_binary,
    .append_binary = append_bytes,
    .modifier = without_modifier,
    .order = no_json_order,
    .storage = Storage::sized,
};

constexpr TypeDescriptor jsonb_descriptor{
    .internal_name = "jsonb",
    .sql_name = "jsonb",
    .array_oid = 3807,
    .declared_size = -1,
    .category = TypeCategory::other,
    .is_preferred = false,
    .parse_text = json_from_text,
    .append_text = json_as_text,
    .parse_binary = json_from_binary,
    .append_binary = jsonb_as_binary,
    .modifier = without_modifier,
    .order = jsonb_order,
    .storage = Storage::sized,
};

constexpr TypeDescriptor jsonpath_descriptor{
    .internal_name = "jsonpath",
    .sql_name = "jsonpath",
    .array_oid = 4073,
    .declared_size = -1,
    .category = TypeCategory::other,
    .is_preferred = false,
    .parse_text = json_from_text,
    .append_text = json_as_text,
    .parse_binary = json_from_binary,
    .append_binary = jsonb_as_binary,
    .modifier = without_modifier,
    .order = no_json_order,
    .storage = Storage::sized,
};

}  // namespace spillway::sql
