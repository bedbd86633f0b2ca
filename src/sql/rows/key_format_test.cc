#include "sql/rows/key_format.h"

#include <gtest/gtest.h>

#include "sql/types/codecs/codec.h"
#include "sql/types/compare.h"
#include "sql/types/integer_key.h"
#include "sql/types/object_reference.h"

namespace spillway::sql {
namespace {

struct Samples {
  Type type;
  std::vector<std::string_view> texts;
};

const Samples samples[] = {
    {TypeId::int8,
     {"-9223372036854775808", "-65537", "-65536", "-257", "-256", "-2", "-1", "0", "1", "255", "256",
      "9223372036854775807"}},
    {TypeId::refcursor, {"", "a", "b"}},
    {TypeId::text, {"", "a", "a ", "a\x01", "ab", "b", "é"}},
    {TypeId::bpchar, {"", "a", "a  ", "a\x01", "ab"}},
    {TypeId::bytea,
     {"\\x", "\\x00", "\\x0000", "\\x0001", "\\x00ff", "\\x01", "\\xff", "\\xff00", "\\xffff"}},
    {TypeId::numeric,
     {"-1e131071",
      "-1.0000000000000000000000000000000000000001",
      "1.0000000000000000000000000000000000000000",
      "1.0000000000000000000000000000000000000001",
      "-1e-16383",
      "1e-16383",
      "1e131071",
      "-99999999999999999999999999999999999999",
      "-10",
      "-1.50",
      "-1.5",
      "-0.001",
      "0",
      "0.00",
      "0.001",
      "0.01",
      "1",
      "1.0",
      "1.05",
      "10",
      "99999999999999999999999999999999999999"}},
    {TypeId::float8, {"-Infinity", "-1", "-5e-324", "-0", "0", "1", "Infinity", "NaN"}},
    {TypeId::interval,
     {"-178000000 years", "-1 day", "0", "24 hours", "1 day", "30 days", "1 mon", "178000000 years"}},
    {TypeId::date, {"-infinity", "1999-12-31", "2000-01-01", "infinity"}},
    {TypeId::boolean, {"f", "t"}},
    {TypeId::int2, {"-32768", "0", "32767"}},
    {TypeId::int4, {"-2147483648", "0", "2147483647"}},
    {TypeId::oid, {"0", "256", "4294967295"}},
    {TypeId::varchar, {"", "a", "a ", "é"}},
    {TypeId::name, {"", "a", "a ", "é"}},
    {TypeId::single_char, {"", "a", "b"}},
    {TypeId::timestamp, {"-infinity", "1999-12-31 23:59:59.999999", "2000-01-01", "infinity"}},
    {TypeId::timestamp_tz, {"-infinity", "2000-01-01 01:00+01", "2000-01-01 00:00+00", "infinity"}},
    {Type(TypeId::numeric).array(), {"{}", "{-1}", "{0}", "{0,0}", "{0.0,NULL}", "{NULL}"}},
    {TypeId::float4, {"-Infinity", "-0", "0", "0.1", "NaN"}},
    {TypeId::time_of_day, {"00:00", "00:00:00.000001", "24:00"}},
    {TypeId::inet, {"10.0.0.0/7", "10.1.2.3/8", "10.0.0.0/9", "10.0.0.1", "::", "::1"}},
    {TypeId::cidr, {"0.0.0.0/0", "10/8", "::/0"}},
    {TypeId::pg_lsn, {"0/0", "0/FFFFFFFF", "1/0", "7FFFFFFF/FFFFFFFF"}},
    {TypeId::bit, {"", "0", "00", "01", "1"}},
    {TypeId::varbit, {"", "0", "10"}},
    {TypeId::xid8, {"0", "3", "9223372036854775807"}},
    {TypeId::jsonb,
     {"[]", "null", R"("")", "-1", "1", "1.0", "true", "[[]]", "[null, 2]", "{}", R"({"a": {"": [1]}})"}},
    {TypeId::uuid, {"00000000-0000-0000-0000-000000000000", "ff000000-0000-0000-0000-000000000000"}},
};

int sign(int number) { return (number > 0) - (number < 0); }

std::string key_of(const KeyField& field, Value value) {
  std::string key;
  append_key(field, value, key);
  return key;
}

void check_field(const KeyField& field, const std::vector<Value>& values) {
  for (const Value left : values) {
    const std::string followed = key_of(field, left) + "rest";
    Bytes rest = followed;
    skip_key(field, rest);
    EXPECT_EQ(rest, "rest");
    for (const Value right : values) {
      const int order = sign(compare(field.type, left, right)) * (field.descending ? -1 : 1);
      EXPECT_EQ(sign(key_of(field, left).compare(key_of(field, right))), order);
      EXPECT_EQ(key_of(field, left).starts_with(key_of(field, right)), order == 0);
    }
  }
}

TEST(KeyFormat, BytesCompareAsValuesDoInBothDirectionsAndNoneIsAPrefix) {
  for (const auto& [type, texts] : samples) {
    SCOPED_TRACE(to_string(type));
    Arena arena;
    std::vector<Value> values{Value::null()};
    for (const std::string_view text : texts) values.push_back(parse_text(type, text, {}, arena));
    check_field({.type = type}, values);
    check_field({.type = type, .descending = true, .nulls_first = true}, values);
  }
}

TEST(KeyFormat, EveryTypeThatCanBeAColumnHasSamples) {
  for (const Type type : all_type_ids()) {
    if (type.is(TypeId::unknown) || lacks_equality(type.id) || type.is(TypeId::record) ||
        type.is(TypeId::void_type) || is_object_reference(type))
      continue;
    EXPECT_EQ(std::ranges::count(samples, type, &Samples::type), 1) << to_string(type);
  }
}

TEST(KeyFormat, AnIntegerComesBackFromAKeyThatHoldsOnlyItsSignificantBytes) {
  const KeyField field{.type = TypeId::int8, .nullable = false};
  for (const int64_t number : {INT64_MIN, -257L, -256L, -1L, 0L, 1L, 256L, INT64_MAX}) {
    const std::string key = key_of(field, Value::of_integer(number));
    const char* at = key.data();
    EXPECT_EQ(take_integer_key(at), number);
    EXPECT_EQ(at, key.data() + key.size());
  }
  EXPECT_EQ(key_of(field, Value::of_integer(7'000'000)).size(), 4);
}

}  // namespace
}  // namespace spillway::sql
