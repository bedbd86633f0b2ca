#include "sql/feed/packed_change.h"

#include <gtest/gtest.h>

#include "sql/types/codecs/big_endian.h"
#include "sql/types/codecs/codec.h"

namespace spillway::sql {
namespace {

TEST(PackedChange, EachColumnIsSentAsItsText) {
  const std::string long_text(300, 'N');
  std::vector<std::pair<Type, Value>> columns{
      {TypeId::text, Value::of_bytes(long_text)},   {TypeId::varchar, Value::of_bytes("")},
      {TypeId::bytea, Value::of_bytes("K")},        {TypeId::boolean, Value::of_bool(true)},
      {TypeId::int2, Value::of_integer(INT16_MIN)}, {TypeId::int4, Value::null()}};
  for (const TypeId type : {TypeId::int8, TypeId::timestamp, TypeId::timestamp_tz}) {
    for (const int64_t number : std::initializer_list<int64_t>{INT64_MIN, -1, 0, 'O', 1L << 50, INT64_MAX})
      columns.emplace_back(type, Value::of_integer(number));
  }
  std::string packed = "IN";
  Appender packer(packed);
  std::string expected = "I";
  append_big_endian<uint32_t>(expected, 7);
  append_big_endian<uint16_t>(expected += 'N', columns.size());
  for (const auto& [type, value] : columns) {
    append_packed_column(type, value, packer);
    expected += value.is_null() ? 'n' : 't';
    if (value.is_null()) continue;
    std::string text;
    append_text(type, value, TimeZone(), text);
    append_big_endian<uint32_t>(expected, text.size());
    expected += text;
  }
  packer.flush();
  std::string message;
  Appender unpacker(message);
  ASSERT_TRUE(append_unpacked_change(packed, ObjectId{7}, unpacker));
  unpacker.flush();
  EXPECT_EQ(message, expected);
}

TEST(PackedChange, DamageIsNoticed) {
  for (const Bytes change : {"", "IX", "IN?a", "INt\5abc", "INi\x80"}) {
    std::string message;
    Appender unpacker(message);
    EXPECT_FALSE(append_unpacked_change(change, ObjectId{7}, unpacker)) << change;
  }
}

}  // namespace
}  // namespace spillway::sql
