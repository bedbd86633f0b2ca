#include "sql/types/array_codec.h"
#include "sql/types/byte_string.h"
#include "sql/types/codec.h"
#include "sql/types/datetime.h"
#include "sql/types/modifier.h"
#include "sql/types/network_order.h"

namespace spillway::sql {
namespace {

using enum TypeId;

Value read_fixed_size(TypeId id, NetworkReader& reader, Arena& arena) {
  switch (id) {
    case kBool:
      return Value::of_bool(reader.read<uint8_t>() != 0);
    case kInt2:
      return Value::of_integer(reader.read<int16_t>());
    case kInt4:
      return Value::of_integer(reader.read<int32_t>());
    case kOid:
      return Value::of_integer(reader.read<uint32_t>());
    case kDate: {
      const auto date = reader.read<int32_t>();
      return Value::of_integer(is_finite_date(date) ? checked_date(date) : date);
    }
    case kTimestamp:
    case kTimestampTz: {
      const auto timestamp = reader.read<int64_t>();
      return Value::of_integer(is_finite_timestamp(timestamp) ? checked_timestamp(timestamp) : timestamp);
    }
    case kInterval:
      return Value::of_interval({reader.read<int64_t>(), reader.read<int32_t>(), reader.read<int32_t>()},
                                arena);
    case kUuid:
      return Value::of_bytes(reader.take(kUuidBytes));
    default:  // A bigint, or the bits of a double.
      return Value::of_integer(reader.read<int64_t>());
  }
}

}  // namespace

Value parse_binary(Type type, std::string_view bytes, Arena& arena) {
  if (type.is_array) return parse_binary_array(type.element(), bytes, arena);
  if (type.id == kBytea) return Value::of_bytes(bytes);
  if (type.id == kSingleChar && bytes.starts_with('\0')) return Value::of_bytes("");
  if (type.id == kUnknown || category_of(type) == TypeCategory::kString)
    return parse_text(type, bytes, {}, arena);
  Value value;
  if (type.id == kNumeric) {
    const bool has_scale = type.modifier != Type::kNoModifier;
    value = Value::of_numeric(
        parse_binary_numeric(bytes, has_scale ? std::optional(numeric_scale(type)) : std::nullopt), arena);
  } else {
    NetworkReader reader(bytes);
    value = read_fixed_size(type.id, reader, arena);
    reader.expect_end();
  }
  return apply_modifier(type, value, Excess::kRefuse, arena);
}

void append_binary(Type type, Value value, std::string& out) {
  if (type.is_array) return append_binary_array(type.element(), Array(value), out);
  switch (type.id) {
    case kBool:
      return append_network<uint8_t>(value.integer(), out);
    case kInt2:
      return append_network<uint16_t>(value.integer(), out);
    case kInt4:
    case kOid:
    case kDate:
      return append_network<uint32_t>(value.integer(), out);
    case kInt8:
    case kFloat8:
    case kTimestamp:
    case kTimestampTz:
      return append_network<int64_t>(value.integer(), out);
    case kSingleChar:
      return out.push_back(value.bytes().empty() ? '\0' : value.bytes()[0]);
    case kNumeric:
      return append_binary_numeric(value.numeric(), out);
    case kInterval:
      append_network<int64_t>(value.interval().micros, out);
      append_network<int32_t>(value.interval().days, out);
      return append_network<int32_t>(value.interval().months, out);
    default:
      out += value.bytes();
  }
}

}  // namespace spillway::sql
