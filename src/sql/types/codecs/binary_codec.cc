#include "sql/types/codecs/array_codec.h"
#include "sql/types/codecs/big_endian.h"
#include "sql/types/codecs/byte_string.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/codecs/composite_codec.h"
#include "sql/types/datetime.h"
#include "sql/types/modifier.h"
#include "sql/types/object_reference.h"

namespace spillway::sql {
namespace {

using enum TypeId;

Value read_fixed_size(TypeId id, NetworkReader& reader, Arena& arena) {
  switch (id) {
    case boolean:
      return Value::of_bool(reader.read<uint8_t>() != 0);
    case int2:
      return Value::of_integer(reader.read<int16_t>());
    case int4:
      return Value::of_integer(reader.read<int32_t>());
    case oid:
      return Value::of_integer(reader.read<uint32_t>());
    case TypeId::date: {
      const auto date = reader.read<int32_t>();
      return Value::of_integer(is_finite_date(date) ? checked_date(date) : date);
    }
    case TypeId::timestamp:
    case timestamp_tz: {
      const auto timestamp = reader.read<int64_t>();
      return Value::of_integer(is_finite_timestamp(timestamp) ? checked_timestamp(timestamp) : timestamp);
    }
    case interval:
      return Value::of_interval({reader.read<int64_t>(), reader.read<int32_t>(), reader.read<int32_t>()},
                                arena);
    case uuid:
      return Value::of_bytes(reader.take(uuid_bytes));
    case regclass:
    case regtype:
    case regnamespace:
    case regproc:
    case record:
      unsupported(fmt::format("input of type {}", to_string(id)));
    default:  // A bigint, or the bits of a double.
      return Value::of_integer(reader.read<int64_t>());
  }
}

}  // namespace

Value parse_binary(Type type, std::string_view bytes, Arena& arena) {
  if (type.is_array) return parse_binary_array(type.element(), bytes, arena);
  if (type.id == bytea) return Value::of_bytes(bytes);
  if (type.id == single_char && bytes.starts_with('\0')) return Value::of_bytes("");
  if (type.id == unknown || category_of(type) == TypeCategory::string) {
    return parse_text(type, bytes, {}, arena);
  }
  Value value;
  if (type.id == numeric) {
    const bool has_scale = type.modifier != Type::no_modifier;
    value = Value::of_numeric(
        parse_binary_numeric(bytes, has_scale ? std::optional(numeric_scale(type)) : std::nullopt), arena);
  } else {
    NetworkReader reader(bytes);
    value = read_fixed_size(type.id, reader, arena);
    reader.expect_end();
  }
  return apply_modifier(type, value, Excess::refuse, arena);
}

void append_binary(Type type, Value value, std::string& out) {
  if (type.is_array) return append_binary_array(type.element(), Array(value), out);
  switch (type.id) {
    case boolean:
      return append_big_endian<uint8_t>(out, value.integer());
    case int2:
      return append_big_endian<uint16_t>(out, value.integer());
    case int4:
    case oid:
    case TypeId::date:
      return append_big_endian<uint32_t>(out, value.integer());
    case int8:
    case float8:
    case TypeId::timestamp:
    case timestamp_tz:
      return append_big_endian<int64_t>(out, value.integer());
    case single_char:
      return out.push_back(value.bytes().empty() ? '\0' : value.bytes()[0]);
    case numeric:
      return append_binary_numeric(value.numeric(), out);
    case interval:
      append_big_endian<int64_t>(out, value.interval().micros);
      append_big_endian<int32_t>(out, value.interval().days);
      return append_big_endian<int32_t>(out, value.interval().months);
    case regclass:
    case regtype:
    case regnamespace:
    case regproc:
      return append_big_endian<uint32_t>(out, ObjectReference(value).oid());
    case record:
      return append_binary_composite(Composite(value), out);
    default:
      out += value.bytes();
  }
}

}  // namespace spillway::sql
