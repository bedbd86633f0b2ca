#include "sql/types/codecs/codec.h"

#include <gtest/gtest.h>

#include "sql/types/compare.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

using enum TypeId;
using namespace std::string_view_literals;

std::string text_of(Type type, Value value, const TimeZone& zone = {}) {
  std::string text;
  append_text(type, value, zone, text);
  return text;
}

std::string outcome(Type type, const std::function<Value(Arena&)>& parse) {
  try {
    Arena arena;
    return text_of(type, parse(arena));
  } catch (const SqlError& error) {
    return std::string(error.state.code);
  }
}

std::string from_text(Type type, std::string_view text) {
  return outcome(type, [&](Arena& arena) { return parse_text(type, text, {}, arena); });
}

std::string from_binary(Type type, std::string_view bytes) {
  return outcome(type, [&](Arena& arena) { return parse_binary(type, bytes, arena); });
}

TEST(Codec, ValuesSurviveTextAndBinary) {
  const std::vector<std::pair<Type, std::vector<std::string_view>>> samples = {
      {int2, {"-32768", "32767"}},
      {int8, {"-9223372036854775808", "0"}},
      {float8, {"0.1", "1e+15", "-Infinity", "NaN", "5e-324"}},
      {numeric, {"0.000", "-12345.678", "10000", "0.00001", "99999999999999999999999999999999999999"}},
      {bytea, {"\\x", "\\x00ff"}},
      {uuid, {"a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"}},
      {date, {"4714-11-24 BC", "5874897-12-31", "-infinity"}},
      {timestamp_tz, {"1999-12-31 23:59:59.999999+00", "0044-03-15 12:00:00+00 BC", "infinity"}},
      {interval, {"00:00:00", "-1 years -2 mons +3 days -04:05:06.7"}},
      {Type(TypeId::text).array(), {"{}", R"({a,"",NULL,"null","x\"y, z"})"}},
      {Type(numeric).array(), {"{1.50,123456789012345678901234567890}"}},
  };
  for (const auto& [type, texts] : samples) {
    for (const std::string_view text : texts) {
      Arena arena;
      std::string bytes;
      append_binary(type, parse_text(type, text, {}, arena), bytes);
      EXPECT_EQ(from_binary(type, bytes), text);
    }
  }
}

TEST(Codec, ModifierPadsRoundsOrRefuses) {
  EXPECT_EQ(from_text(type_named("bpchar", std::array{3}), "é"), "é  ");
  EXPECT_EQ(from_text(type_named("varchar", std::array{2}), "éé   "), "éé");
  EXPECT_EQ(from_text(type_named("varchar", std::array{2}), "abc"), "22001");
  EXPECT_EQ(from_text(type_named("numeric", std::array{4, 2}), "0.125" + std::string(100, '0')), "0.13");
  EXPECT_EQ(from_text(type_named("numeric", std::array{4, 2}), "99.995"), "22003");
}

TEST(Codec, NumericKeepsEveryDigitWithinPostgresRangeAndIsRefusedBeyond) {
  const std::string third = "-0." + std::string(39, '3');
  EXPECT_EQ(from_text(numeric, third), third);
  EXPECT_EQ(from_text(numeric, "1e38"), "1" + std::string(38, '0'));
  EXPECT_EQ(from_text(type_named("numeric", std::array{50}), std::string(38, '9') + ".5"),
            "1" + std::string(38, '0'));
  EXPECT_EQ(from_text(numeric, "1e1000000000"), "22003");
  EXPECT_EQ(from_text(numeric, "1e-16384"), "22003");
  EXPECT_EQ(from_text(numeric, "0e1000000000"), "0");
}

TEST(Codec, TextMustBeUtf8WithoutZeroBytes) {
  for (const std::string_view text :
       {"\xc0\x80"sv, "\xed\xa0\x80"sv, "\xf4\x90\x80\x80"sv, "abcdefg\xc3"sv, "abcd\0efgh"sv}) {
    EXPECT_EQ(from_text(TypeId::text, text), "22021");
    EXPECT_EQ(from_binary(varchar, text), "22021");
  }
}

TEST(Codec, BinaryOfTheWrongSizeOrRangeIsRefused) {
  EXPECT_EQ(from_binary(int4, "abc"), "08P01");
  EXPECT_EQ(from_binary(int4, "abcde"), "22P03");
  EXPECT_EQ(from_binary(date, "\x7f\xff\xff\xfe"), "22008");
  EXPECT_EQ(from_binary(Type(int4).array(), "\0\0\0\1\0\0\0\0\0\0\0\x17\x7f\xff\xff\xff\0\0\0\1"sv), "08P01");
}

TEST(Codec, SkippedAndRepeatedClockTimesMeanTheLaterInstant) {
  const TimeContext time{.zone = TimeZone::find("america/new_york").value()};
  Arena arena;
  const auto read = [&](std::string_view text) {
    return text_of(timestamp_tz, parse_text(timestamp_tz, text, time, arena), time.zone);
  };
  EXPECT_EQ(read("2024-03-10 02:30"), "2024-03-10 03:30:00-04");
  EXPECT_EQ(read("2024-11-03 01:30"), "2024-11-03 01:30:00-05");
}

TEST(TimeZone, PosixOffsetsPointWestAndPathsAreNoNames) {
  EXPECT_EQ(TimeZone::find("GMT-05:30")->seconds_east_at(0), 19800);
  EXPECT_EQ(TimeZone::find("-7")->seconds_east_at(0), -25200);
  EXPECT_FALSE(TimeZone::find("/etc/localtime"));
  EXPECT_FALSE(TimeZone::find("Europe/../UTC"));
}

TEST(Compare, ValuesAreEqualHoweverTheyAreSpelled) {
  const std::vector<std::tuple<Type, std::string_view, std::string_view>> pairs = {
      {numeric, "1.5", "1.50000000000000000000000"},
      {interval, "1 mon", "720 hours"},
      {bpchar, "a", "a  "},
      {float8, "0", "-0"},
      {float8, "NaN", "-NaN"}};
  Arena arena;
  for (const auto& [type, one, other] : pairs) {
    const Value left = parse_text(type, one, {}, arena);
    const Value right = parse_text(type, other, {}, arena);
    EXPECT_EQ(compare(type, left, right), 0) << one;
    EXPECT_LT(compare(type, left, Value::null()), 0) << one;
  }
}

}  // namespace
}  // namespace spillway::sql
