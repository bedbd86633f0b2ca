// Requests of prepared statements that are in flight together (PR3, PR4, AQ4).
#include <gmock/gmock.h>

#include "base/readings.h"
#include "pgwire/queries/acknowledgement_queue.h"
#include "pgwire/testing/test_server.h"
#include "sql/activity/monitor.h"

namespace spillway::pgwire {
namespace {

using namespace std::chrono_literals;

std::string call(std::string_view name, const std::vector<std::string>& parameters = {}) {
  return bind_message("", name, parameters) + execute_message();
}

std::string record(std::string_view name, int id) { return call(name, {std::to_string(id)}) + frame('S'); }

template <typename Story>
void with_statements(Story story) {
  with_server({}, [&](TestServer& server) {
    TestClient client = server.log_in();
    client.query("CREATE TABLE t (id int PRIMARY KEY, pad text)");
    client.send(parse_message("add", "INSERT INTO t VALUES ($1)") +
                parse_message("find", "SELECT id FROM t WHERE id = $1") +
                parse_message("lock", "SELECT id FROM t WHERE id = $1 FOR UPDATE") +
                parse_message("sleep", "SELECT pg_sleep($1::int / 1e6)") +
                parse_message("set", "SELECT set_config($1, $2, false)") + frame('S'));
    ASSERT_EQ(client.replies(), "1 1 1 1 1 Z(I)");
    story(server, client);
  });
}

TEST(Records, EachIsATransactionOfItsOwnAndAFailureSparesTheOthers) {
  with_statements([](TestServer& server, TestClient& client) {
    client.send(record("add", 1) + call("add", {"2"}) + record("add", 1) + record("add", 3) +
                record("find", 2) + record("find", 3));
    for (const char* answer : {"2 C(INSERT 0 1) Z(I)", "2 C(INSERT 0 1) 2 E(ERROR 23505) Z(I)",
                               "2 C(INSERT 0 1) Z(I)", "2 C(SELECT 0) Z(I)", "2 D(3) C(SELECT 1) Z(I)"})
      EXPECT_EQ(client.replies(), answer);
    const Readings readings(server.engine->monitor());
    EXPECT_EQ(readings.value("records_total"), 5);
    EXPECT_EQ(readings.value("record_batches_total"), 2);
  });
}

// Of the misses of 150 requests, each of which looks up a cold row with that statement.
double overlap_of(std::string_view lookup) {
  double overlap = 0;
  with_statements([&](TestServer& server, TestClient& client) {
    client.query(
        "CREATE FUNCTION look(key int, note jsonb) RETURNS int LANGUAGE plpgsql AS $$ DECLARE got int; "
        "BEGIN SELECT id INTO got FROM t WHERE id = key; RETURN got; END $$");
    client.query("INSERT INTO t SELECT n, repeat('p', 1500) FROM generate_series(0, 19999) AS n");
    client.query("SELECT count(*) FROM t");  // It leaves the inner nodes in the cache.
    client.send(parse_message("look", lookup) + record("look", 19'999));
    client.replies();
    std::string requests;
    for (int id = 0; id < 150; ++id) requests += record("look", id * 30);
    overlap = server.database.storage().overlap_of_reads([&] {
      client.send(requests);
      for (int id = 0; id < 150; ++id)
        ASSERT_EQ(client.replies(), fmt::format("2 D({}) C(SELECT 1) Z(I)", id * 30));
    });
  });
  return overlap;
}

TEST(Records, TheyWaitForTheirMissesTogether) { EXPECT_GT(overlap_of("SELECT id FROM t WHERE id = $1"), 10); }

TEST(Records, SoDoCallsOfAFunction) {
  EXPECT_GT(overlap_of("SELECT look($1, to_jsonb(now()))"), 10);
  EXPECT_GT(overlap_of("SELECT * FROM look($1::bigint::int, NULL)"), 10);
}

TEST(Records, LoneOnesOfManyClientsAreFetchedTogetherAndSurviveTheirTable) {
  with_statements([](TestServer& server, TestClient& client) {
    client.query("INSERT INTO t SELECT n, repeat('p', 1500) FROM generate_series(0, 9999) AS n");
    std::vector<TestClient> crowd;
    while (crowd.size() < 80) {  // More on each worker than the queue serves at once.
      crowd.push_back(server.log_in());
      crowd.back().send(parse_message("find", "SELECT id FROM t WHERE id = $1") + frame('S'));
      crowd.back().replies();
    }
    const auto expect_of_all = [&](const auto& answer_to) {
      for (int id = 0; TestClient & each : crowd) each.send(record("find", id += 100));
      for (int id = 0; TestClient & each : crowd) ASSERT_EQ(each.replies(), answer_to(id += 100));
    };
    expect_of_all([](int id) { return fmt::format("2 D({}) C(SELECT 1) Z(I)", id); });
    client.query("TRUNCATE t");
    expect_of_all([](int) { return "2 C(SELECT 0) Z(I)"; });
    client.query("DROP TABLE t");
    expect_of_all([](int) { return "E(ERROR 42P01) Z(I)"; });
  });
}

TEST(Records, TheirAnswersLeaveTogetherUnlessOneIsSlow) {
  constexpr auto hold = std::chrono::floor<std::chrono::microseconds>(AcknowledgementQueue::longest_hold);
  with_statements([&](TestServer&, TestClient& client) {
    client.send(record("add", 1) + record("sleep", hold.count() * 3 / 4));
    EXPECT_EQ(client.replies(), "2 C(INSERT 0 1) Z(I)");
    EXPECT_EQ(client.replies(hold / 10), "2 D() C(SELECT 1) Z(I)");

    client.send(record("add", 2) + record("sleep", hold.count() * 10));
    EXPECT_EQ(client.replies(2 * hold), "2 C(INSERT 0 1) Z(I)");
    EXPECT_EQ(client.replies(), "2 D() C(SELECT 1) Z(I)");
  });
}

TEST(Records, NoneIsHeldForARequestThatHasOnlyBegunToArrive) {
  with_statements([](TestServer&, TestClient& client) {
    client.send(record("add", 1) + record("add", 2).substr(0, 7));
    EXPECT_EQ(client.replies(AcknowledgementQueue::longest_hold), "2 C(INSERT 0 1) Z(I)");
  });
}

TEST(Records, OneThatIsTornTakesNoLockUntilItsRestHasCome) {
  with_statements([](TestServer& server, TestClient& client) {
    client.query("INSERT INTO t VALUES (1)");
    TestClient other = server.log_in();
    const std::string lock = call("lock", {"1"});
    const std::string torn = lock + record("find", 1);
    for (const size_t cut : {lock.size() + 1, lock.size() + 9, torn.size() - 7, torn.size() - 1}) {
      client.send(record("find", 2) + torn.substr(0, cut));
      EXPECT_EQ(client.replies(), "2 C(SELECT 0) Z(I)");
      EXPECT_EQ(other.query("SELECT id FROM t FOR UPDATE NOWAIT"), "T D(1) C(SELECT 1) Z(I)") << cut;
      client.send(torn.substr(cut));
      EXPECT_EQ(client.replies(), "2 D(1) C(SELECT 1) 2 D(1) C(SELECT 1) Z(I)");
    }
  });
}

TEST(Records, ABindWithAnImpossibleLengthIsNotWaitedFor) {
  with_statements([](TestServer&, TestClient& client) {
    client.send(record("find", 1) + call("find", {"1"}) + std::string("B\0\0\0\1", 5));
    EXPECT_EQ(client.replies(), "2 C(SELECT 0) Z(I)");
    EXPECT_THAT(client.replies(), testing::EndsWith("E(FATAL 08P01) closed"));
  });
}

TEST(Records, ATimeoutOrACancelRequestEndsOnlyTheOneThatRuns) {
  with_statements([](TestServer& server, TestClient& client) {
    client.send(record("sleep", 100'000'000) + record("add", 1) + call("set", {"statement_timeout", "50"}) +
                frame('S') + record("sleep", 40'000) + record("sleep", 40'000) + record("sleep", 60'000) +
                record("add", 2));
    ASSERT_EQ(client.replies(10ms), "silence");
    EXPECT_EQ(server.log_in().query(
                  "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query LIKE 'SELECT pg_sleep%'"),
              "T D(t) C(SELECT 1) Z(I)");
    for (const char* answer : {"2 E(ERROR 57014) Z(I)", "2 C(INSERT 0 1) Z(I)", "2 D(50ms) C(SELECT 1) Z(I)",
                               "2 D() C(SELECT 1) Z(I)", "2 D() C(SELECT 1) Z(I)", "2 E(ERROR 57014) Z(I)",
                               "2 C(INSERT 0 1) Z(I)"})
      EXPECT_EQ(client.replies(), answer);
  });
}

TEST(Records, ThoseBehindAChangeOfTheEncodingAreConverted) {
  with_statements([](TestServer&, TestClient& client) {
    client.send(call("set", {"client_encoding", "LATIN1"}) + frame('S') + call("set", {"my.word", "\xe9"}) +
                frame('S'));
    client.replies();
    EXPECT_EQ(client.replies(), "2 D(\xe9) C(SELECT 1) Z(I)");
  });
}

// The refusal comes between two of them, and takes away the statement that the later ones were decoded for.
TEST(Records, ThoseBehindARefusalLookTheirStatementsUpAgain) {
  with_statements([](TestServer& server, TestClient& client) {
    client.query("INSERT INTO t VALUES (1)");
    TestClient other = server.log_in();
    server.database.storage().pause();
    other.send(query_message("UPDATE t SET pad = '' WHERE id = 1"));
    ASSERT_OK(io::sleep_for(25ms));
    client.send(frame('C', Bytes("Sfind\0", 6)) + parse_message("find", "SELECT -$1::int") +
                record("lock", 1) + record("sleep", 300'000) + record("find", 7));
    EXPECT_EQ(client.replies(10s), "E(ERROR 53000) Z(I)");
    EXPECT_EQ(client.replies(), "E(ERROR 53000) Z(I)");
    EXPECT_EQ(client.replies(10s), "E(ERROR 26000) Z(I)");
  });
}

}  // namespace
}  // namespace spillway::pgwire
