// D3 and FW1: no client of a gateway takes a farewell for the error of a request that has committed.
#include "pgwire/testing/gateway_scene.h"

namespace spillway::pgwire {
namespace {

using namespace gateway_scene;

const std::string payment =
    run_message("BEGIN") + run_message("INSERT INTO t (n) VALUES (1)") + run_message("COMMIT");
const std::string its_replies = "1 2 C(BEGIN) 1 2 C(INSERT 0 1) 1 2 C(COMMIT) ";

std::string termination_of(Scene& scene) {
  return fmt::format("SELECT pg_terminate_backend({})", scene.gateway.stream().key.backend_id);
}

TEST(Farewell, TheSyncBehindACommitIsAnsweredBeforeASessionThatCannotMoveEnds) {
  for (const char* holding : {"SELECT pg_advisory_lock(1)", "CREATE TEMP TABLE own ()", "LISTEN news"}) {
    for (const std::string& ending : {sync_message, frame('H') + sync_message}) {
      with_each_break([&](Scene& scene, TestClient& client, auto come_back) {
        ask(client, holding);
        scene.send_unheard(payment + ending + query_message("INSERT INTO t (n) VALUES (2)").substr(0, 9));
        come_back();
        EXPECT_EQ(next_answer(client), its_replies + "Z(I)") << holding;
        EXPECT_EQ(next_answer(client), "E(FATAL 57P01) closed");
        EXPECT_EQ(scene.rows(), "1");
      });
    }
  }
}

TEST(Farewell, SoItIsBeforeAnyOtherRefusalOfTheSession) {
  with_gateway([](Scene& scene, TestClient& client) {
    scene.send_unheard(payment + sync_message);
    scene.server.log_in().query(termination_of(scene));
    scene.gateway.fail_over();
    EXPECT_EQ(next_answer(client), its_replies + "Z(I)");
    EXPECT_EQ(next_answer(client), "E(FATAL 57P01) closed");
  });
}

TEST(Farewell, ASyncThatComesLateIsAnsweredToo) {
  with_each_break([](Scene& scene, TestClient& client, auto come_back) {
    ask(client, "LISTEN news");
    client.send(payment + frame('H'));
    EXPECT_EQ(client.replies(a_moment), its_replies + "silence");
    come_back();
    ASSERT_OK(io::sleep_for(1s));
    client.send(sync_message);
    EXPECT_EQ(next_answer(client), "Z(I)");
    EXPECT_EQ(next_answer(client), "E(FATAL 57P01) closed");
    EXPECT_EQ(scene.rows(), "1");
  });
}

TEST(Farewell, SoItIsBehindACommitThatHasRecordedNoReplies) {
  for (const char* first : {"SET app.tenant = 7", "SELECT repeat('x', 20000)"}) {
    with_gateway([&](Scene& scene, TestClient& client) {
      ask(client, "LISTEN news");
      client.send(run_message(first) + payment + parse_message("", "SELECT 1") + frame('H'));
      EXPECT_THAT(client.replies(a_moment), testing::EndsWith("C(COMMIT) 1 silence"));
      scene.gateway.fail_over();
      client.send(sync_message);
      EXPECT_EQ(next_answer(client), "Z(I)");
      EXPECT_EQ(next_answer(client), "E(FATAL 57P01) closed");
    });
  }
}

TEST(Farewell, ASyncThatWouldHaveMoreToCommitIsNotAnswered) {
  with_gateway([](Scene& scene, TestClient& client) {
    ask(client, "LISTEN news");
    client.send(payment + run_message("INSERT INTO t (n) VALUES (2)") + frame('H'));
    client.replies(a_moment);
    scene.gateway.fail_over();
    client.send(sync_message);
    EXPECT_EQ(next_answer(client), "E(FATAL 08007) closed");
    EXPECT_EQ(scene.rows(), "1");
  });
}

TEST(Farewell, ARequestThatHasCommittedAndCannotBeFinishedGets08007) {
  with_gateway([](Scene& scene, TestClient& client) {
    ask(client, "LISTEN news");
    scene.send_unheard(payment + run_message("SELECT 1") + sync_message);
    scene.gateway.fail_over();
    EXPECT_EQ(next_answer(client), its_replies + "E(FATAL 08007) closed");
  });
  with_gateway([](Scene& scene, TestClient& client) {
    scene.send_unheard(payment);
    scene.gateway.fail_over();
    EXPECT_EQ(client.replies(a_moment), its_replies + "silence");
    scene.server.log_in().query(termination_of(scene));
    EXPECT_EQ(next_answer(client), "E(FATAL 08007) closed");
  });
}

// N11 and N13.
TEST(Farewell, ASessionThatWasEndedForItsGatewaysSilenceGetsNone) {
  with_gateway([](Scene& scene, TestClient& client) {
    ask(client, "BEGIN; LOCK t");
    scene.gateway.fall_silent();
    EXPECT_EQ(scene.rows(), "0");
    ASSERT_OK(io::sleep_for(a_moment));
    EXPECT_EQ(ask(client, "INSERT INTO t (n) VALUES (1)"), "E(ERROR 40001) Z(E)");
  });
}

}  // namespace
}  // namespace spillway::pgwire
