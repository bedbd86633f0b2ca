// The first byte chooses a type and a format; the rest is a value as a client might send it.
#include <optional>

#include "fuzz.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/compare.h"
#include "sql/types/error.h"

namespace spillway {
namespace {

using namespace sql;

Type type_for(uint8_t choice) {
  static const std::vector<Type> types = [] {
    std::vector<Type> all = {type_named("numeric", std::array{20, 5}), type_named("bpchar", std::array{3})};
    for (const TypeId id : all_type_ids()) all.emplace_back(id);
    return all;
  }();
  const Type type = types[(choice >> 2) % types.size()];
  return (choice & 2) != 0 ? type.array() : type;
}

std::string text_of(Type type, Value value, const TimeContext& time) {
  std::string text;
  append_text(type, value, time.zone, text);
  return text;
}

}  // namespace

void fuzz(Bytes input) {
  if (input.empty()) return;
  static const TimeContext time{.zone = TimeZone::find("Europe/Dublin").value()};
  const Type type = type_for(input[0]);
  const Bytes sent = input.substr(1);
  Arena arena;
  Value value;
  try {
    value = (input[0] & 1) != 0 ? parse_binary(type, sent, arena) : parse_text(type, sent, time, arena);
  } catch (const SqlError&) {
    return;
  }
  // What was accepted must survive COPY out and in again, in both formats.
  const std::string text = text_of(type, value, time);
  std::string binary;
  append_binary(type, value, binary);
  for (const Value again : {parse_text(type, text, time, arena), parse_binary(type, binary, arena)}) {
    // A json has no order, and is nothing but its text.
    CHECK(lacks_equality(type.id) || compare(type, value, again) == 0);
    CHECK(text_of(type, again, time) == text);
  }
}

}  // namespace spillway
