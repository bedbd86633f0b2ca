// W11 and D11: whoever gets no turn in time is refused, has done nothing, and keeps its connection.
#include <gmock/gmock.h>

#include "base/readings.h"
#include "pgwire/queries/turnstile.h"
#include "pgwire/testing/test_server.h"

namespace spillway::pgwire {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// The story's client has a queue_timeout that ends before the line moves.
template <typename Story>
void behind_a_crowd(Story story) {
  const auto with_crowd = [&](TestServer& server) {
    TestClient holder = server.log_in();
    TestClient late = server.log_in("-c queue_timeout=10");
    holder.query("CREATE TABLE t (id int PRIMARY KEY); SELECT pg_advisory_lock(1)");
    std::vector<TestClient> crowd;
    while (crowd.size() < Turnstile::places) crowd.push_back(server.log_in());
    for (TestClient& each : crowd) each.send(query_message("SELECT pg_advisory_xact_lock(1)"));
    ASSERT_OK(io::sleep_for(5ms));
    story(server, late);
    ASSERT_OK(io::sleep_for(Turnstile::patience));
    EXPECT_EQ(late.query("SELECT id FROM t WHERE id = 1"), "T C(SELECT 0) Z(I)");
  };
  with_server({}, with_crowd, /*workers=*/1);
}

constexpr std::string_view insert = "INSERT INTO t VALUES (1)";

TEST(QueueTimeout, EveryTransactionThatCameWithTheRefusedOneIsRefusedToo) {
  behind_a_crowd([](TestServer& server, TestClient& late) {
    server.network->set_short_reads(false);  // Or they might not come together.
    late.send(query_message(insert) + run_message(insert) + frame('S'));
    EXPECT_EQ(late.replies(20ms), "E(ERROR 53000) Z(I)");
    EXPECT_EQ(late.replies(1ms), "E(ERROR 53000) Z(I)");
    EXPECT_EQ(metric_of(*server.server, "queue_timeouts_total"), 1);
    ASSERT_OK(io::sleep_for(1s));
    EXPECT_THAT(server.server->trouble(), HasSubstr("is overloaded"));
    ASSERT_OK(io::sleep_for(4s));
    EXPECT_EQ(server.server->trouble(), "");
  });
}

TEST(QueueTimeout, BeginSucceedsAndTheStatementAfterItIsRefused) {
  behind_a_crowd([](TestServer&, TestClient& late) {
    EXPECT_EQ(late.query("BEGIN"), "C(BEGIN) Z(T)");
    EXPECT_EQ(late.query(insert), "E(ERROR 53000) Z(E)");
    EXPECT_EQ(late.query("COMMIT"), "E(ERROR 53000) Z(I)");

    late.send(run_message("BEGIN") + run_message(insert) + run_message("COMMIT") + frame('S'));
    EXPECT_THAT(late.replies(), testing::EndsWith("C(BEGIN) E(ERROR 53000) Z(E)"));
    EXPECT_EQ(late.query("ROLLBACK; INSERT INTO t VALUES (2)"), "C(ROLLBACK) C(INSERT 0 1) Z(I)");
  });
}

TEST(QueueTimeout, NoSavepointSavesARefusedTransaction) {
  behind_a_crowd([](TestServer&, TestClient& late) {
    EXPECT_EQ(late.query("BEGIN; SAVEPOINT s"), "C(BEGIN) C(SAVEPOINT) Z(T)");
    EXPECT_EQ(late.query(insert), "E(ERROR 53000) Z(E)");
    EXPECT_EQ(late.query("ROLLBACK TO s"), "E(ERROR 53000) Z(E)");
    EXPECT_EQ(late.query("COMMIT"), "E(ERROR 53000) Z(I)");
  });
}

TEST(QueueTimeout, ARefusalTakesNoBeginAway) {
  for (const std::string& first :
       {query_message("SELECT 1; BEGIN"), run_message("SELECT 1") + run_message("BEGIN") + frame('S')}) {
    behind_a_crowd([&](TestServer&, TestClient& late) {
      late.send(first);
      EXPECT_EQ(late.replies(), "E(ERROR 53000) Z(E)");
      EXPECT_EQ(late.query(insert), "E(ERROR 25P02) Z(E)");
      EXPECT_EQ(late.query("ROLLBACK"), "C(ROLLBACK) Z(I)");
    });
  }
}

TEST(QueueTimeout, AStatementWhoseParseWasRefusedMayBeUsedPreparedAgainOrDeallocated) {
  behind_a_crowd([](TestServer&, TestClient& late) {
    const auto answer = [&](const std::string& messages) {
      late.send(messages + frame('S'));
      return late.replies();
    };
    const auto use = [](std::string_view name) { return bind_message("", name) + execute_message(); };
    EXPECT_EQ(answer(parse_message("a", "SELECT 1") + parse_message("b", "SELECT 2") +
                     parse_message("c", "SELECT 3") + parse_message("d", "SELECT 4")),
              "E(ERROR 53000) Z(I)");
    EXPECT_EQ(answer(use("a")), "E(ERROR 53000) Z(I)");
    late.query("SET queue_timeout = 0");
    EXPECT_EQ(answer(use("a")), "2 D(1) C(SELECT 1) Z(I)");
    EXPECT_EQ(answer(parse_message("b", "SELECT 7") + use("b")), "1 2 D(7) C(SELECT 1) Z(I)");
    EXPECT_EQ(late.query("DEALLOCATE c"), "C(DEALLOCATE) Z(I)");
    EXPECT_EQ(answer(use("c")), "E(ERROR 26000) Z(I)");
    EXPECT_EQ(answer(parse_message("", "SELEKT") + parse_message("d", "SELECT 8")), "E(ERROR 42601) Z(I)");
    EXPECT_EQ(answer(use("d")), "E(ERROR 26000) Z(I)");
  });
}

TEST(QueueTimeout, ACancelRequestThatComesDuringTheWaitTakesNoBeginAway) {
  behind_a_crowd([](TestServer& server, TestClient& late) {
    late.query("SET queue_timeout = 0");
    server.network->set_short_reads(false);
    late.send(run_message("BEGIN") + frame('S') + query_message(insert) + query_message("ROLLBACK"));
    server.connect().send(late.cancel_packet());
    EXPECT_EQ(late.replies(), "1 2 C(BEGIN) Z(T)");
    late.replies();
    EXPECT_EQ(late.replies(), "C(ROLLBACK) Z(I)");
  });
}

TEST(QueueTimeout, APoolsResetIsNeverRefused) {
  behind_a_crowd([](TestServer&, TestClient& late) {
    EXPECT_EQ(late.query(""), "I Z(I)");
    EXPECT_EQ(late.query("RESET ALL"), "C(RESET) Z(I)");
    EXPECT_EQ(late.query("DISCARD ALL"), "C(DISCARD ALL) Z(I)");
  });
}

TEST(QueueTimeout, TheShorterOfTheTwoTimeoutsDecidesAndZeroIsNone) {
  behind_a_crowd([](TestServer&, TestClient& late) {
    late.query("SET statement_timeout = 5");
    EXPECT_EQ(late.query(insert), "E(ERROR 57014) Z(I)");
    late.query("SET statement_timeout = 50");
    EXPECT_EQ(late.query(insert), "E(ERROR 53000) Z(I)");
    late.query("SET statement_timeout = 0; SET queue_timeout = 0");
    EXPECT_EQ(late.query("INSERT INTO t VALUES (2)"), "C(INSERT 0 1) Z(I)");
  });
}

TEST(QueueTimeout, ATransactionThatIsOpenWithoutBeginDoesNotQueueAgain) {
  const auto story = [](TestServer& server) {
    TestClient holder = server.log_in();
    TestClient open = server.log_in("-c queue_timeout=10");
    holder.query("CREATE TABLE t (id int PRIMARY KEY); SELECT pg_advisory_lock(1)");
    open.send(run_message(insert) + frame('H'));
    ASSERT_THAT(open.replies(2 * Turnstile::patience), HasSubstr("C(INSERT 0 1)"));
    std::vector<TestClient> crowd;
    while (crowd.size() < 2 * Turnstile::places) crowd.push_back(server.log_in());
    for (TestClient& each : crowd) each.send(query_message("SELECT pg_advisory_xact_lock(1)"));
    ASSERT_OK(io::sleep_for(5ms));
    open.send(run_message("INSERT INTO t VALUES (2)") + frame('S'));
    EXPECT_THAT(open.replies(), testing::EndsWith("C(INSERT 0 1) Z(I)"));
  };
  with_server({}, story, /*workers=*/1);
}

TEST(QueueTimeout, ItIsFiveSecondsUnlessItIsSet) {
  with_server({}, [](TestServer& server) {
    EXPECT_EQ(server.log_in().query("SHOW queue_timeout"), "T D(5s) C(SHOW) Z(I)");
  });
}

}  // namespace
}  // namespace spillway::pgwire
