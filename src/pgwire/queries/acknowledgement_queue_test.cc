#include "pgwire/queries/acknowledgement_queue.h"

#include <gtest/gtest.h>

#include "pgwire/testing/test_server.h"

namespace spillway::pgwire {
namespace {

// Whatever happens within this time is not the doing of AQ2's deadline.
constexpr io::Duration a_moment = AcknowledgementQueue::patience / 10;

template <typename Story>
void with_commit_in_the_queue(Story story) {
  with_server({}, [&](TestServer& server) {
    TestClient client = server.log_in();
    TestClient other = server.log_in();
    client.query("CREATE TABLE t (id int PRIMARY KEY)");
    server.database.storage().pause();
    client.send(query_message("INSERT INTO t VALUES (1)"));
    ASSERT_EQ(client.replies(a_moment), "silence");
    story(server, client, other);
  });
}

TEST(AcknowledgementQueue, ItAnswersAsSoonAsTheCommitIsDurable) {
  with_commit_in_the_queue([](TestServer& server, TestClient& client, TestClient& other) {
    constexpr std::string_view state = "SELECT state FROM pg_stat_activity WHERE query LIKE 'INSERT%'";
    EXPECT_EQ(other.query(state), "T D(active) C(SELECT 1) Z(I)");
    server.database.storage().resume();
    EXPECT_EQ(client.replies(a_moment), "C(INSERT 0 1) Z(I)");
    EXPECT_EQ(other.query(state), "T D(idle) C(SELECT 1) Z(I)");
  });
}

TEST(AcknowledgementQueue, AFurtherRequestNeitherOvertakesTheAnswerNorLetsItOut) {
  with_commit_in_the_queue([](TestServer& server, TestClient& client, TestClient&) {
    client.send(query_message("BEGIN"));
    EXPECT_EQ(client.replies(a_moment), "silence");
    server.database.storage().resume();
    EXPECT_EQ(client.replies(a_moment), "C(INSERT 0 1) Z(I)");
    EXPECT_EQ(client.replies(a_moment), "C(BEGIN) Z(T)");
  });
}

TEST(AcknowledgementQueue, ACommitThatItCannotConfirmEndsTheConnection) {
  with_commit_in_the_queue([](TestServer& server, TestClient& client, TestClient&) {
    server.database.crash();
    EXPECT_EQ(client.replies(), "E(FATAL 08007) closed");
  });
}

TEST(AcknowledgementQueue, StandingByLeavesItsCommitsInDoubt) {
  with_commit_in_the_queue([](TestServer& server, TestClient& client, TestClient&) {
    server.server->stand_by();
    EXPECT_EQ(client.replies(a_moment), "E(FATAL 08007) closed");
  });
}

TEST(AcknowledgementQueue, ASessionThatIsTerminatedStillHearsOfItsCommit) {
  with_commit_in_the_queue([](TestServer& server, TestClient& client, TestClient& other) {
    other.query("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query LIKE 'INSERT%'");
    server.database.storage().resume();
    EXPECT_EQ(client.replies(a_moment), "C(INSERT 0 1) Z(I)");
    EXPECT_EQ(client.replies(a_moment), "E(FATAL 57P01) closed");
  });
}

TEST(AcknowledgementQueue, AClientThatStopsReadingLosesNoAnswerAndHoldsUpNobody) {
  with_server({}, [](TestServer& server) {
    TestClient deaf = server.log_in();
    std::array others{server.log_in(), server.log_in()};  // One on each worker.
    deaf.query("CREATE TABLE t (n int)");
    constexpr int commits = 400;
    const std::string text(3000, 'x');
    for (int commit = 0; commit < commits; ++commit) {
      deaf.send(query_message("INSERT INTO t VALUES (1) RETURNING repeat('x', 3000)"));
      ASSERT_OK(io::sleep_for(a_moment));
      for (TestClient& other : others) {
        other.send(query_message("INSERT INTO t VALUES (2)"));
        ASSERT_EQ(other.replies(a_moment), "C(INSERT 0 1) Z(I)");
      }
    }
    for (int commit = 0; commit < commits; ++commit)
      ASSERT_EQ(deaf.replies(), "T D(" + text + ") C(INSERT 0 1) Z(I)");
  });
}

}  // namespace
}  // namespace spillway::pgwire
