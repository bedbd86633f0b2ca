// The single bytes of a bytea, and the binary forms of other types.
#include <string>

#include "sql/expression/binding/routine.h"
#include "sql/expression/strict.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

size_t byte_position(std::string_view bytes, int64_t position) {
  constexpr SqlState array_subscript_error{"2202E"};
  if (static_cast<size_t>(position) < bytes.size()) return position;
  fail(array_subscript_error, "index {} out of valid range, 0..{}", position, std::ssize(bytes) - 1);
}

int64_t get_byte(std::string_view bytes, int64_t position) {
  return static_cast<uint8_t>(bytes[byte_position(bytes, position)]);
}

std::string set_byte(std::string_view bytes, int64_t position, int64_t byte) {
  std::string changed(bytes);
  changed[byte_position(bytes, position)] = static_cast<char>(byte);
  return changed;
}

std::string binary_form(Call call, Value value) {
  std::string bytes;
  append_binary(call.argument_type(0), value, bytes);
  return bytes;
}

// The argument may be a narrower integer.
template <TypeId type>
std::string binary_integer(Value number) {
  std::string bytes;
  append_binary(type, number, bytes);
  return bytes;
}

}  // namespace

Routines binary_string_routines() {
  using enum TypeId;
  return {
      {"get_byte", {bytea, int4}, int4, strict<get_byte>},
      {"int2send", {int2}, bytea, strict<binary_integer<int2>>},
      {"int4send", {int4}, bytea, strict<binary_integer<int4>>},
      {"int8send", {int8}, bytea, strict<binary_integer<int8>>},
      {"set_byte", {bytea, int4, int4}, bytea, strict<set_byte>},
      {"uuid_send", {uuid}, bytea, strict<binary_form>},
  };
}

}  // namespace spillway::sql
