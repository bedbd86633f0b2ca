// R11: whatever a statement waits for, it can be ended, and it hears of an outage within seconds.
#include <gmock/gmock.h>

#include "pgwire/queries/turnstile.h"
#include "pgwire/testing/test_server.h"

namespace spillway::pgwire {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::HasSubstr;

void cancel(TestServer& server, const TestClient& client) {
  TestClient canceller = server.connect();
  canceller.send(client.cancel_packet());
  canceller.drain();
}

TEST(Waits, AStatementWhoseClientDoesNotReadEndsWithItsTimeoutOrACancelRequest) {
  for (const bool has_timeout : {true, false}) {
    with_server({}, [&](TestServer& server) {
      TestClient deaf = server.log_in();
      TestClient other = server.log_in();
      deaf.query("CREATE TABLE t (id int PRIMARY KEY)");
      if (has_timeout) deaf.query("SET statement_timeout = '3s'");
      deaf.query("BEGIN; INSERT INTO t VALUES (1)");
      deaf.send(query_message("SELECT repeat('x', 100000) FROM generate_series(1, 1000)"));
      other.send(query_message("INSERT INTO t VALUES (1)"));
      EXPECT_EQ(other.replies(2900ms), "silence");
      if (!has_timeout) cancel(server, deaf);
      EXPECT_EQ(other.replies(500ms), "C(INSERT 0 1) Z(I)");

      EXPECT_TRUE(deaf.replies().ends_with("x) E(ERROR 57014) Z(E)"));
      EXPECT_EQ(deaf.query("ROLLBACK"), "C(ROLLBACK) Z(I)");
    });
  }
}

TEST(Waits, AStatementThatWaitsForAPageEndsWithACancelRequest) {
  with_server({}, [](TestServer& server) {
    TestClient client = server.log_in();
    client.query("CREATE TABLE t (id int PRIMARY KEY, memo text)");
    client.send(query_message("INSERT INTO t SELECT id, repeat('x', 1500) FROM generate_series(1, 6000) id"));
    ASSERT_EQ(client.replies(60s), "C(INSERT 0 6000) Z(I)");
    server.database.storage().delay_answers(3s);
    client.send(query_message("SELECT count(memo) FROM t"));
    ASSERT_THAT(client.replies(200ms), EndsWith("silence"));
    cancel(server, client);
    EXPECT_THAT(client.replies(500ms), EndsWith("E(ERROR 57014) Z(I)"));
  });
}

TEST(Waits, ACancelRequestIsNotLostBetweenTheMessagesOfAPipeline) {
  with_server({}, [](TestServer& server) {
    TestClient client = server.log_in();
    client.query("CREATE TABLE t (id int PRIMARY KEY)");
    const auto run = [](std::string_view text) {
      return parse_message("", text) + bind_message("", "") + execute_message();
    };
    server.database.storage().pause();
    // The Flush waits for the log.
    client.send(run("BEGIN") + run("INSERT INTO t VALUES (1)") + run("COMMIT") + frame('H') +
                run("SELECT pg_sleep(60)") + frame('S'));
    ASSERT_THAT(client.replies(200ms), EndsWith("silence"));
    cancel(server, client);
    server.database.storage().resume();
    EXPECT_THAT(client.replies(), EndsWith("C(COMMIT) E(ERROR 57014) Z(I)"));

    // One that comes while the client has sent nothing is not for its next message, even without a Sync.
    client.send(run("SELECT 1") + frame('H'));
    ASSERT_THAT(client.replies(200ms), EndsWith("C(SELECT 1) silence"));
    cancel(server, client);
    client.send(run("SELECT 2") + frame('S'));
    EXPECT_THAT(client.replies(), EndsWith("D(2) C(SELECT 1) Z(I)"));
  });
}

TEST(Waits, ANextvalThatStoresItsCounterEndsWithItsTimeoutOrACancelRequest) {
  for (const bool has_timeout : {true, false}) {
    with_server({}, [&](TestServer& server) {
      TestClient client = server.log_in();
      TestClient behind = server.log_in();
      client.query("CREATE TABLE t (id serial PRIMARY KEY)");
      if (has_timeout) client.query("SET statement_timeout = 300");
      server.database.storage().pause();
      client.send(query_message("SELECT nextval('t_id_seq')"));
      ASSERT_THAT(client.replies(100ms), EndsWith("silence"));
      behind.send(query_message("SELECT nextval('t_id_seq')"));
      if (!has_timeout) cancel(server, client);
      EXPECT_THAT(client.replies(500ms), EndsWith("E(ERROR 57014) Z(I)"));
      server.database.storage().resume();
      EXPECT_EQ(behind.replies(), "T D(1) C(SELECT 1) Z(I)");
    });
  }
}

TEST(Waits, ClientsThatQueueForASequenceAllHearSoonThatTheLogStandsStill) {
  with_server({}, [](TestServer& server) {
    server.log_in().query("CREATE TABLE t (id serial PRIMARY KEY)");
    std::vector<TestClient> clients;
    while (clients.size() < 20) clients.push_back(server.log_in());
    server.database.storage().pause();
    const io::Instant start = io::now();
    for (TestClient& client : clients) client.send(query_message("INSERT INTO t DEFAULT VALUES"));
    for (TestClient& client : clients) EXPECT_THAT(client.replies(200s), HasSubstr("E(ERROR 53000)"));
    EXPECT_LT(io::now() - start, 10s);
    server.database.storage().resume();
  });
}

TEST(Waits, ACancelRequestCountsForAStatementThatIsStillAtTheTurnstile) {
  const auto story = [](TestServer& server) {
    TestClient holder = server.log_in();
    TestClient late = server.log_in();
    holder.query("CREATE TABLE t (id int PRIMARY KEY); SELECT pg_advisory_lock(1)");
    std::vector<TestClient> crowd;
    while (crowd.size() < Turnstile::places) crowd.push_back(server.log_in());
    for (TestClient& each : crowd) each.send(query_message("SELECT pg_advisory_xact_lock(1)"));
    ASSERT_OK(io::sleep_for(10ms));
    late.send(query_message("INSERT INTO t VALUES (1)"));
    ASSERT_EQ(late.replies(10ms), "silence");
    cancel(server, late);
    EXPECT_EQ(late.replies(), "E(ERROR 57014) Z(I)");
    EXPECT_EQ(late.query("SELECT id FROM t"), "T C(SELECT 0) Z(I)");
  };
  with_server({}, story, /*workers=*/1);
}

TEST(Waits, TheTurnstileFailsNoStatementThatControlsTheTransactionOrTheSession) {
  for (const bool cancels : {false, true}) {
    for (const char* text : {"BEGIN", "/* a */ start transaction", "ROLLBACK", "DISCARD ALL", "RESET ALL",
                             "SET search_path = a"}) {
      const auto story = [&](TestServer& server) {
        TestClient holder = server.log_in();
        TestClient late = server.log_in();
        holder.query("SELECT pg_advisory_lock(1)");
        if (!cancels) late.query("SET statement_timeout = 20");
        std::vector<TestClient> crowd;
        while (crowd.size() < Turnstile::places) crowd.push_back(server.log_in());
        for (TestClient& each : crowd) each.send(query_message("SELECT pg_advisory_xact_lock(1)"));
        ASSERT_OK(io::sleep_for(10ms));
        late.send(query_message(text));
        ASSERT_OK(io::sleep_for(5ms));
        if (cancels) cancel(server, late);
        EXPECT_NE(late.replies().find("C("), std::string::npos) << text;
      };
      with_server({}, story, /*workers=*/1);
    }
  }
}

TEST(Waits, AStatementTimesOutAtTheTurnstile) {
  const auto story = [](TestServer& server) {
    TestClient holder = server.log_in();
    TestClient late = server.log_in();
    holder.query("CREATE TABLE t (id int PRIMARY KEY); SELECT pg_advisory_lock(1)");
    late.query("SET statement_timeout = 20");
    std::vector<TestClient> crowd;
    while (crowd.size() < Turnstile::places) crowd.push_back(server.log_in());
    for (TestClient& each : crowd) each.send(query_message("SELECT pg_advisory_xact_lock(1)"));
    ASSERT_OK(io::sleep_for(10ms));
    constexpr std::string_view insert = "INSERT INTO t VALUES (1)";
    for (const std::string& request : {query_message(insert), run_message(insert) + frame('S')}) {
      late.send(request);
      EXPECT_EQ(late.replies(35ms), "E(ERROR 57014) Z(I)");
    }
    ASSERT_OK(io::sleep_for(Turnstile::patience));
    EXPECT_EQ(late.query("SELECT id FROM t"), "T C(SELECT 0) Z(I)");
  };
  with_server({}, story, /*workers=*/1);
}

}  // namespace
}  // namespace spillway::pgwire
