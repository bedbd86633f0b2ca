#include "sql/types/codecs/codec.h"

#include "sql/types/codecs/array_codec.h"
#include "sql/types/codecs/big_endian.h"
#include "sql/types/composite.h"
#include "sql/types/descriptor.h"
#include "sql/types/enumeration.h"
#include "sql/types/interrupts.h"
#include "sql/types/modifier.h"
#include "sql/types/utf8.h"

namespace spillway::sql {

Value parse_text(Type type, std::string_view text, const TimeContext& time, Arena& arena) {
  check_for_interrupts();
  // Integers are the commonest parameters, and one that parses is plain ASCII.
  if (!is_integer(type)) check_utf8(text);
  if (is_vector(type)) return parse_text_vector(type.id, text, arena);
  if (type.is_array) return parse_text_array(type.element(), text, time, arena);
  return apply_modifier(type, descriptor_of(type.id).parse_text(type, text, time, arena), Excess::refuse,
                        arena);
}

namespace {

Value parse_binary_row(Type type, std::string_view bytes, Arena& arena, const EnumCatalog& enums) {
  const std::vector<CompositeField> fields = enums.row_fields(type);
  NetworkReader reader(bytes);
  if (reader.read<uint32_t>() != fields.size())
    fail(sqlstate::datatype_mismatch, "wrong number of columns in a binary row");
  std::vector<Value> values;
  for (const CompositeField& field : fields) {
    if (reader.read<uint32_t>() != oid_of(field.type) && oid_of(field.type) < first_user_oid)
      fail(sqlstate::datatype_mismatch, R"(field "{}" of a binary row has the wrong type)", field.name);
    const auto size = reader.read<int32_t>();
    values.push_back(size == -1 ? Value::null() : parse_binary(field.type, reader.take(size), arena, &enums));
  }
  reader.expect_end();
  return Composite::pack(RowShape(RowShape::encode(fields)), values, arena);
}

}  // namespace

Value parse_binary(Type type, std::string_view bytes, Arena& arena, const EnumCatalog* enums) {
  if (type.has_named_rows() && !type.is_array && enums != nullptr)
    return parse_binary_row(type, bytes, arena, *enums);
  if (type.is(TypeId::enumeration)) return parse_text(type, bytes, {.enums = enums}, arena);
  if (type.is_array) return parse_binary_array(type.element(), bytes, arena, enums);
  return apply_modifier(type, descriptor_of(type.id).parse_binary(type, bytes, arena), Excess::refuse, arena);
}

void append_text(Type type, Value value, const TimeZone& zone, std::string& out) {
  check_for_interrupts();
  if (is_vector(type)) return append_text_vector(Array(value), out);
  if (type.is_array) return append_text_array(type.element(), Array(value), zone, out);
  descriptor_of(type.id).append_text(value, zone, out);
}

void append_binary(Type type, Value value, std::string& out) {
  if (type.is_array) return append_binary_array(type.element(), Array(value), out);
  descriptor_of(type.id).append_binary(value, out);
}

}  // namespace spillway::sql
