#include <gtest/gtest.h>

#include "io/random.h"
#include "pgwire/testing/test_server.h"

namespace spillway::pgwire {
namespace {

struct Known {
  std::string_view text;
  size_t parameters = 0;
};

constexpr auto statements = std::to_array<Known>({
    {"BEGIN"},
    {"BEGIN ISOLATION LEVEL REPEATABLE READ"},
    {"BEGIN READ ONLY"},
    {"COMMIT"},
    {"COMMIT"},
    {"ROLLBACK"},
    {"SAVEPOINT s"},
    {"ROLLBACK TO s"},
    {""},
    {"SET TIME ZONE 'UTC'"},
    {"SET TIME ZONE 5"},
    {"INSERT INTO t (id, n) VALUES ($1, $2)", 2},
    {"INSERT INTO t (id, n) VALUES ($1, $2) ON CONFLICT DO NOTHING RETURNING id", 2},
    {"UPDATE t SET n = n + $1 WHERE id = $2", 2},
    {"UPDATE t SET n = n - 3 WHERE id = 6 / $1 RETURNING n", 1},
    {"DELETE FROM t WHERE id = $1", 1},
    {"SELECT n FROM t WHERE id = $1", 1},
    {"SELECT * FROM t WHERE id >= $1 FOR UPDATE", 1},
    {"SELECT id, n FROM t ORDER BY id"},
    {"CREATE INDEX by_n ON t (n)"},
    {"DROP INDEX by_n"},
    {"ALTER TABLE t ADD COLUMN extra int"},
    {"ALTER TABLE t DROP COLUMN extra"},
});

std::string describe_portal() { return frame('D', Bytes("P\0", 2)); }

// The replies to a seeded conversation. An Execute with a limit on its rows is not for the PipelineRunner.
std::vector<std::string> converse(uint64_t seed, int32_t max_rows, size_t in_flight) {
  std::vector<std::string> replies;
  with_server({}, [&](TestServer& server) {
    TestClient client = server.log_in();
    client.query("CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n >= 0))");
    std::string messages;
    for (size_t i = 0; i < statements.size(); ++i)
      messages += parse_message(std::to_string(i), statements[i].text);
    client.send(messages + frame('S'));
    client.replies();

    io::Random random(seed);
    messages.clear();
    for (size_t round = 1; round <= 400; ++round) {
      for (uint64_t left = 1 + random.below(6); left > 0; --left) {
        if (random.chance(0.06)) messages += random.chance(0.5) ? describe_portal() : execute_message();
        const size_t chosen = random.below(statements.size());
        std::vector<std::string> parameters(statements[chosen].parameters + (random.chance(0.01) ? 1 : 0));
        for (std::string& each : parameters)
          each = random.chance(0.02) ? "junk" : std::to_string(random.below(8));
        const bool is_named = random.chance(0.8);
        if (!is_named) messages += parse_message("", statements[chosen].text);
        messages += bind_message("", is_named ? std::to_string(chosen) : "", parameters);
        if (random.chance(0.5)) messages += describe_portal();
        messages += execute_message("", max_rows);
      }
      messages += frame('S');
      if (round % in_flight != 0) continue;
      client.send(std::exchange(messages, {}));
      while (replies.size() < round) replies.push_back(client.replies());
      if (replies.back().ends_with("Z(E)") && random.chance(0.6)) client.query("ROLLBACK");
    }
  });
  return replies;
}

TEST(PipelineRunner, ItAnswersAsBindAndExecuteDoOneByOne) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const size_t in_flight = seed <= 5 ? 1 : 8;
    const std::vector<std::string> at_once = converse(seed, 0, in_flight);
    const std::vector<std::string> one_by_one = converse(seed, 1000, in_flight);
    ASSERT_EQ(at_once.size(), 400);
    for (size_t round = 0; round < at_once.size(); ++round) {
      ASSERT_EQ(at_once[round], one_by_one[round]) << "seed " << seed << ", round " << round;
    }
  }
}

TEST(PipelineRunner, AKeyThatWasReadEarlyFollowsTheTimeZoneOfItsOwnTurn) {
  with_server({}, [](TestServer& server) {
    TestClient client = server.log_in();
    client.query(
        "CREATE TABLE t (at timestamptz PRIMARY KEY, n int);"
        "INSERT INTO t VALUES ('2020-01-01 12:00+00', 1), ('2020-01-01 07:00+00', 2)");
    client.send(parse_message("find", "SELECT n FROM t WHERE at = $1") +
                parse_message("move", "SET TIME ZONE 5") + frame('S'));
    client.replies();
    const std::string find = bind_message("", "find", {"2020-01-01 12:00"}) + execute_message();
    client.send(find + bind_message("", "move") + execute_message() + find + frame('S'));
    EXPECT_EQ(client.replies(), "2 D(1) C(SELECT 1) 2 C(SET) 2 D(2) C(SELECT 1) S(TimeZone) Z(I)");
  });
}

TEST(PipelineRunner, ASessionStillShowsItsLastStatementAfterClosingIt) {
  with_server({}, [](TestServer& server) {
    TestClient client = server.log_in();
    client.send(parse_message("once", "SELECT 42") + bind_message("", "once") + execute_message() +
                frame('S'));
    client.replies();
    client.send(frame('C', Bytes("Sonce\0", 6)) + frame('S'));
    EXPECT_EQ(client.replies(), "3 Z(I)");
    EXPECT_EQ(server.log_in().query("SELECT query FROM pg_stat_activity WHERE state = 'idle'"),
              "T D(SELECT 42) C(SELECT 1) Z(I)");
  });
}

}  // namespace
}  // namespace spillway::pgwire
