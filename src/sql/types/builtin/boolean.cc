
#include "sql/types/builtin/common.h"
#include "sql/types/builtin/registry.h"
#include "sql/types/text_scanner.h"

namespace spillway::sql {
namespace {

Value boolean_from_text(Type /*type*/, std::string_view text, const TimeContext& /*time*/, Arena& /*arena*/) {
  const std::string_view word = trimmed(text);
  const auto abbreviates = [&](std::string_view whole) {
    return equals_ignoring_case(word,
                                whole.substr(0, std::max<size_t>(word.size(), whole[0] == 'o' ? 2 : 1)));
  };
  if (abbreviates("true") || abbreviates("yes") || abbreviates("on") || word == "1")
    return Value::of_bool(true);
  if (abbreviates("false") || abbreviates("no") || abbreviates("off") || word == "0")
    return Value::of_bool(false);
  fail_invalid_text(TypeId::boolean, text);
}

void boolean_as_text(Value value, const TimeZone& /*zone*/, std::string& out) {
  out.push_back(value.boolean() ? 't' : 'f');
}

Value boolean_from_binary(Type type, std::string_view bytes, Arena& arena) {
  return Value::of_bool(parse_binary_integer<uint8_t>(type, bytes, arena).integer() != 0);
}

}  // namespace

constexpr TypeDescriptor boolean_descriptor{
    .internal_name = "bool",
    .sql_name = "boolean",
    .array_oid = 1000,
    .declared_size = 1,
    .category = TypeCategory::boolean,
    .is_preferred = true,
    .parse_text = boolean_from_text,
    .append_text = boolean_as_text,
    .parse_binary = boolean_from_binary,
    .append_binary = append_binary_integer<uint8_t>,
    .modifier = without_modifier,
    .order = integer_order,
    .storage = Storage::one_byte,
};

}  // namespace spillway::sql
