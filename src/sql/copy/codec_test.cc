#include <gtest/gtest.h>

#include <random>

#include "sql/copy/decoder.h"
#include "sql/copy/encoder.h"
#include "sql/parser/parser.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

using Row = std::vector<std::optional<std::string>>;
using Rows = std::vector<Row>;
using namespace std::string_view_literals;

CopyFormat format_of(std::string_view options, std::string_view direction = "FROM STDIN") {
  const ParseTree tree(fmt::format("COPY t {} {}", direction, options));
  const std::string names[] = {"a", "b"};
  return copy_format_of(*tree.statements()[0].as<ast::CopyStmt>(), names);
}

Rows decode_in_pieces(const CopyFormat& format, Bytes data, size_t piece_bytes) {
  const auto decoder = CopyDecoder::create(format);
  Rows rows;
  const auto drain = [&] {
    while (decoder->next()) rows.emplace_back(decoder->fields().begin(), decoder->fields().end());
  };
  for (size_t at = 0; at < data.size(); at += piece_bytes) {
    decoder->append(data.substr(at, piece_bytes));
    drain();
  }
  decoder->finish();
  drain();
  return rows;
}

Rows decode(std::string_view options, Bytes data) {
  const Rows rows = decode_in_pieces(format_of(options), data, data.size());
  EXPECT_EQ(rows, decode_in_pieces(format_of(options), data, 1)) << "Y1";
  return rows;
}

std::string_view state_of(std::string_view options, Bytes data) {
  try {
    decode(options, data);
  } catch (const SqlError& error) {
    return error.state.code;
  }
  return "accepted";
}

TEST(CopyText, ReadsEscapesNullsAndALastLineWithoutNewline) {
  EXPECT_EQ(decode("", "1\t\\N\n\\\\N\ta\\tb\\101\\x41\\q\n\\\\\tline\\\nbreak\\\\\n\tlast"),
            (Rows{{"1", std::nullopt}, {"\\N", "a\tbAAq"}, {"\\", "line\nbreak\\"}, {"", "last"}}));
}

TEST(CopyCsv, ALastLineThatOnlyLooksLikeTheEndMarkerIsNotDropped) {
  EXPECT_EQ(decode("CSV", "1,2\n\\.\n"), (Rows{{"1", "2"}}));
  EXPECT_THROW(decode("CSV", "1,2\n\\."), SqlError);  // It has too few fields.
}

TEST(CopyText, StopsAtTheEndMarker) { EXPECT_EQ(decode("", "1\t2\r\n\\.\r\njunk"), (Rows{{"1", "2"}})); }

TEST(CopyLines, MayEndInACarriageReturnAloneIfAllDo) {
  EXPECT_EQ(decode("", "1\t2\r3\ta\\\rb\\\nc\r\\.\rjunk"), (Rows{{"1", "2"}, {"3", "a\rb\nc"}}));
  EXPECT_EQ(decode("CSV", "1,\"\n\r\"\r3,4"), (Rows{{"1", "\n\r"}, {"3", "4"}}));
  EXPECT_EQ(decode("CSV", "1,2\r"), (Rows{{"1", "2"}}));
  for (const Bytes data : {"1,2\r3,4\n", "1,2\r3,4\r\n", "1,2\n3,4\r5,6\n", "1,2\r\n3,4\r"}) {
    EXPECT_EQ(state_of("CSV", data), "22P04") << data;
    EXPECT_EQ(state_of("(DELIMITER ',')", data), "22P04") << data;
  }
}

TEST(CopyText, RefusesBadLines) {
  for (const Bytes data :
       {"1\n", "1\t2\t3\n", "1\t2\r3\n", "1\t2\r\n3\t4\n", "1\t2\n3\t4\r\n", "1\t\\.x\n", "\n"}) {
    EXPECT_EQ(state_of("", data), "22P04") << data;
  }
}

TEST(CopyCsv, TellsNullFromTheEmptyString) {
  EXPECT_EQ(decode("CSV HEADER", "a,b\n,\"\"\n\"x,\"\"y\"\"\n\",z\"q\"z\n"),
            (Rows{{std::nullopt, ""}, {"x,\"y\"\n", "zqz"}}));
  EXPECT_EQ(decode("(FORMAT csv, FORCE_NOT_NULL (a), FORCE_NULL (b))", ",\"\"\n"),
            (Rows{{"", std::nullopt}}));
}

TEST(CopyCsv, RefusesAnOpenQuoteAndAWrongHeader) {
  EXPECT_EQ(state_of("CSV", "1,\"never closed\n"), "22P04");
  EXPECT_EQ(state_of("(FORMAT csv, HEADER match)", "b,a\n"), "22P04");
  EXPECT_EQ(state_of("(FORMAT csv, HEADER match)", "a,b\n"), "accepted");
}

TEST(CopyLines, AHeaderThatMustMatchMustBeThere) {
  for (const Bytes data : {"", "\\.\n"}) {
    EXPECT_EQ(state_of("(FORMAT csv, HEADER match)", data), "22P04") << data;
    EXPECT_EQ(state_of("(HEADER match)", data), "22P04") << data;
    EXPECT_EQ(state_of("(HEADER)", data), "accepted") << data;
  }
}

TEST(CopyText, ABackslashAtTheVeryEndIsNoPartOfTheField) {
  EXPECT_EQ(decode("", "1\t\\N\\"), (Rows{{"1", std::nullopt}}));
  EXPECT_EQ(decode("", "1\t\\N\\\\"), (Rows{{"1", "N\\"}}));
}

TEST(CopyOptions, AStarOrAListStandsForItsText) {
  EXPECT_EQ(decode("(NULL *)", "*\t\n"), (Rows{{std::nullopt, ""}}));
  EXPECT_EQ(decode("(NULL (a, b))", "a.b\t\n"), (Rows{{std::nullopt, ""}}));
}

TEST(CopyBinary, RefusesAForeignOrTruncatedFile) {
  EXPECT_EQ(state_of("BINARY", "this is not binary data"), "22P04");
  EXPECT_EQ(state_of("BINARY", "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0\0\2\0\0\0\4ab"sv), "22P04");
}

TEST(CopyOptions, ThatContradictEachOtherAreRefused) {
  EXPECT_EQ(state_of("(FORMAT xml)", "-"), "22023");
  EXPECT_EQ(state_of("(DELIMITER 'ab')", "-"), "0A000");
  EXPECT_EQ(state_of("(DELIMITER 'n')", "-"), "22023");
  EXPECT_EQ(state_of("(QUOTE '|')", "-"), "0A000");
  EXPECT_EQ(state_of("(FORMAT csv, FORMAT csv)", "-"), "42601");
  EXPECT_EQ(state_of("(SPEED 'high')", "-"), "42601");
}

TEST(CopyCodec, ReadsBackWhateverItWrote) {
  std::mt19937 random(1);
  const auto random_field = [&]() -> std::optional<std::string> {
    if (random() % 8 == 0) return std::nullopt;
    std::string text(random() % 5, ' ');
    for (char& byte : text) byte = "\\\\.N\t\n\r\",'|a0"[random() % 13];
    return text;
  };
  for (const char* options :
       {"", "(DELIMITER '|', HEADER)", "CSV", "CSV QUOTE '''' ESCAPE '\\' NULL 'N'", "BINARY"}) {
    const CopyFormat format = format_of(options, "TO STDOUT");
    const CopyEncoder encoder(format);
    Rows rows(2000);
    std::string data;
    encoder.append_header(data);
    for (Row& row : rows) {
      row = {random_field(), random_field()};
      encoder.append_row(std::vector<CopyField>(row.begin(), row.end()), data);
    }
    encoder.append_trailer(data);
    EXPECT_EQ(decode(options, data), rows) << options;
  }
}

}  // namespace
}  // namespace spillway::sql
