#include "pgwire/trunk/call.h"

#include <gtest/gtest.h>

#include <random>

#include "pgwire/testing/test_client.h"

namespace spillway::pgwire::trunk {
namespace {

using namespace std::string_literals;

std::string call_of(Bytes requests) {
  std::string call;
  put_call(call, requests);
  return call;
}

std::optional<std::string> expanded(Bytes call) {
  std::string room;
  return std::optional<std::string>(expand_call(call, room));
}

// As libpq sends it: a parameter "7" and a NULL.
const std::string step =
    frame('B', "\0s\0\0\0\0\2\0\0\0\0017\xff\xff\xff\xff\0\1\0\0"s) + frame('D', "P\0"s) + execute_message();
// With binary formats, as JDBC does.
const std::string binary_step = frame('B', "\0t\0\0\1\0\1\0\1\0\0\0\0\0\2\0\1\0\0"s) + execute_message();
const std::string mixture = step + parse_message("", "SELECT 1") + bind_message("", "") + binary_step +
                            bind_message("portal", "s") + execute_message("", 5) + step + frame('S') +
                            query_message("COMMIT");

// A gateway must work with the next release too (R20).
TEST(Call, ItsBytesStayAsTheyAre) {
  EXPECT_EQ(to_hex(call_of(step + frame('H') + binary_step + frame('S'))),
            "1f017302023700"
            "00054800000004"
            "3101740101010102"
            "0100");
}

TEST(Call, LosesNothingWhereverTheRequestsAreCut) {
  for (size_t cut = 0; cut <= mixture.size(); ++cut) {
    const Bytes all = mixture;
    ASSERT_EQ(expanded(call_of(all.substr(0, cut)) + call_of(all.substr(cut))), mixture) << cut;
  }
}

TEST(Call, DamagedRequestsComeBackAsTheyWereAndDamagedCallsStayInTheirRoom) {
  std::mt19937 random(1);
  const auto damaged = [&](std::string bytes) {
    for (size_t left = 1 + random() % 4; left > 0; --left)
      bytes[random() % bytes.size()] = static_cast<char>(random() % 2 == 0 ? random() % 4 : random());
    return bytes;
  };
  for (int round = 0; round < 20'000; ++round) {
    const std::string requests = damaged(mixture);
    ASSERT_EQ(expanded(call_of(requests)), requests);
    expanded(damaged(call_of(mixture)));
  }
  std::string densest;
  while (densest.size() < 300) densest += "\x3f\0\0"s;
  EXPECT_EQ(expanded(densest).value().size(), 100 * 37);
  EXPECT_EQ(expanded(densest + '\x3f'), std::nullopt);
  EXPECT_EQ(expanded("\x02"), std::nullopt);
  EXPECT_EQ(expanded(call_of(std::string(max_call_bytes, 'x'))), std::nullopt);
}

}  // namespace
}  // namespace spillway::pgwire::trunk
