
#include "sql/types/builtin/common.h"
#include "sql/types/builtin/registry.h"
#include "sql/types/codecs/byte_string.h"

namespace spillway::sql {
namespace {

Value uuid_from_text(Type type, std::string_view text, const TimeContext& /*time*/, Arena& arena) {
  const std::optional<std::string_view> bytes = parse_uuid(text, arena);
  if (!bytes) fail_invalid_text(type.id, text);
  return Value::of_bytes(*bytes);
}

void uuid_as_text(Value value, const TimeZone& /*zone*/, std::string& out) {
  append_uuid(value.bytes(), out);
}

Value uuid_from_binary(Type /*type*/, std::string_view bytes, Arena& /*arena*/) {
  NetworkReader reader(bytes);
  const Value value = Value::of_bytes(reader.take(uuid_bytes));
  reader.expect_end();
  return value;
}

void append_uuid_key(Type /*type*/, Value value, std::string& key) { key.append(value.bytes()); }

constexpr TypeOrder uuid_order{compare_bytes, append_uuid_key, fixed_key_size<uuid_bytes>,
                               KeyRecovery::sixteen_bytes};

}  // namespace

constexpr TypeDescriptor uuid_descriptor{
    .internal_name = "uuid",
    .sql_name = "uuid",
    .array_oid = 2951,
    .declared_size = 16,
    .category = TypeCategory::other,
    .is_preferred = false,
    .parse_text = uuid_from_text,
    .append_text = uuid_as_text,
    .parse_binary = uuid_from_binary,
    .append_binary = append_bytes,
    .modifier = without_modifier,
    .order = uuid_order,
    .storage = Storage::sixteen_bytes,
};

}  // namespace spillway::sql
