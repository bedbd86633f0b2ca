// X1, X2 and RC4: what was ended or cancelled stays so, whatever a gateway has missed.
#include "pgwire/testing/gateway_scene.h"
#include "txn/outcomes/outcomes.h"

namespace spillway::pgwire {
namespace {

using namespace gateway_scene;

const std::string slow_insert = query_message("INSERT INTO t (n) SELECT 1 FROM pg_sleep(1)");

std::string signal_to(Scene& scene, std::string_view verb, std::string_view role = "none",
                      size_t stream = 0) {
  TestClient direct = scene.server.log_in();
  ask(direct, fmt::format("SET ROLE {}", role));
  return value_of(direct,
                  fmt::format("SELECT pg_{}_backend({})", verb, scene.gateway.stream(stream).key.backend_id));
}

TEST(Stops, ASessionThatWasTerminatedUnheardNeverGoesOn) {
  with_each_break([](Scene& scene, TestClient& client, auto come_back) {
    TestClient bystander = scene.gateway.log_in();
    scene.send_unheard(query_message("INSERT INTO t (n) VALUES (1)") + slow_insert);
    EXPECT_EQ(signal_to(scene, "terminate"), "t");
    come_back();
    EXPECT_EQ(next_answer(client), "C(INSERT 0 1) Z(I)");
    EXPECT_EQ(next_answer(client), "E(FATAL 57P01) closed");
    EXPECT_EQ(value_of(bystander, "SELECT count(*) FROM t, pg_sleep(2)"), "1");
  });
}

TEST(Stops, ATerminationTakesEffectAtOnceButIsNotConfirmedBeforeItIsDurable) {
  with_gateway([](Scene& scene, TestClient& client) {
    TestClient direct = scene.server.log_in();
    scene.stall_log();
    direct.send(
        query_message(fmt::format("SELECT pg_terminate_backend({})", scene.gateway.stream().key.backend_id)));
    EXPECT_EQ(client.replies(a_moment), "E(FATAL 57P01) closed");
    EXPECT_EQ(direct.replies(500ms), "silence");
    scene.server.database.storage().resume();
    EXPECT_EQ(next_answer(direct), "T D(t) C(SELECT 1) Z(I)");
  });
}

TEST(Stops, ASessionThatIsAwayIsEndedByWhoeverHasTheRight) {
  for (const std::string_view role : {"none", "clerk"}) {
    with_gateway([&](Scene& scene, TestClient& client) {
      ask(client, "CREATE ROLE clerk");
      scene.send_unheard(slow_insert);
      scene.server.fail_over();
      EXPECT_EQ(signal_to(scene, "terminate", role), "f");
      scene.gateway.fail_over();
      EXPECT_EQ(next_answer(client), role == "clerk" ? "C(INSERT 0 1) Z(I)" : "E(FATAL 57P01) closed");
    });
  }
}

TEST(Stops, ASessionThatIsAwayNeverGoesOnInAnotherDatabaseOfTheSameName) {
  for (const char* making : {"CREATE DATABASE shop", "CREATE DATABASE shop ALIAS_OF spillway"}) {
    for (const char* removal : {"DROP DATABASE shop WITH (FORCE)", "ALTER DATABASE shop RENAME TO former"}) {
      with_gateway([&](Scene& scene, TestClient& bystander) {
        ASSERT_EQ(ask(bystander, making), "C(CREATE DATABASE) Z(I)");
        TestClient client = scene.gateway.open();
        ASSERT_EQ(client.log_in("shop", "database"), "ready");
        scene.gateway.go_deaf();
        scene.server.fail_over();
        TestClient direct = scene.server.log_in();
        ask(direct, removal);
        ASSERT_EQ(ask(direct, making), "C(CREATE DATABASE) Z(I)");
        scene.gateway.fail_over();
        EXPECT_EQ(ask(client, "SELECT 1"), "E(FATAL 57P01) closed") << making << "; " << removal;
        EXPECT_EQ(value_of(bystander, "SELECT 1"), "1");
      });
    }
  }
}

TEST(Stops, OnlyTheRequestWhoseCancellationWasUnheardFailsAgain) {
  with_each_break([](Scene& scene, TestClient& client, auto come_back) {
    scene.send_unheard(query_message("SELECT 1") + slow_insert + query_message("SELECT 2"));
    EXPECT_EQ(signal_to(scene, "cancel"), "t");
    come_back();
    EXPECT_EQ(next_answer(client), "T D(1) C(SELECT 1) Z(I)");
    EXPECT_EQ(next_answer(client), "E(ERROR 57014) Z(I)");
    EXPECT_EQ(next_answer(client), "T D(2) C(SELECT 1) Z(I)");

    EXPECT_EQ(signal_to(scene, "cancel"), "t");  // It is idle.
    scene.send_unheard(slow_insert);
    come_back();
    EXPECT_EQ(next_answer(client), "C(INSERT 0 1) Z(I)");
    EXPECT_EQ(scene.rows(), "1");
  });
}

TEST(Stops, AStatementThatASwitchoverInterruptsRunsAgain) {
  for (const char* source : {"pg_sleep(1)", "pg_advisory_xact_lock(1)"}) {
    for (int earlier_sessions = 0; earlier_sessions < 4; ++earlier_sessions) {
      with_gateway([&](Scene& scene, TestClient& /*first*/) {
        for (int count = 0; count < earlier_sessions; ++count) scene.gateway.log_in();
        TestClient holder = scene.server.log_in();
        ask(holder, "SELECT pg_advisory_lock(1)");
        TestClient client = scene.gateway.log_in();
        client.send(query_message(fmt::format("INSERT INTO t (n) SELECT 1 FROM {}", source)));
        ASSERT_OK(io::sleep_for(a_moment));
        scene.server.server->stand_by();
        ASSERT_OK(io::sleep_for(a_moment));
        scene.gateway.fail_over();
        EXPECT_EQ(next_answer(client), "C(INSERT 0 1) Z(I)") << source;
        EXPECT_EQ(scene.rows(), "1");
      });
    }
  }
}

TEST(Stops, ACancelledStatementBehindACommitOfItsRequestDoesNotRunAgain) {
  with_each_break([](Scene& scene, TestClient& client, auto come_back) {
    scene.send_unheard(run_message("BEGIN") + run_message("INSERT INTO t (n) VALUES (1)") +
                       run_message("COMMIT") + run_message("INSERT INTO t (n) SELECT 1 FROM pg_sleep(1)") +
                       sync_message);
    EXPECT_EQ(signal_to(scene, "cancel"), "t");
    come_back();
    EXPECT_THAT(next_answer(client), testing::EndsWith("C(COMMIT) E(ERROR 57014) Z(I)"));
    EXPECT_EQ(scene.rows(), "1");
  });
}

// SG2.
TEST(Stops, ASignalWhoseAnswerWasLostIsNotSentAgain) {
  with_gateway([](Scene& scene, TestClient& client) {
    TestClient victim = scene.server.log_in();
    const std::string pid = value_of(victim, "SELECT pg_backend_pid()");
    victim.send(query_message("SELECT pg_sleep(9)"));
    ASSERT_OK(io::sleep_for(a_moment));
    scene.send_unheard(query_message(fmt::format("SELECT pg_cancel_backend({})", pid)));
    EXPECT_THAT(next_answer(victim), testing::EndsWith("E(ERROR 57014) Z(I)"));
    victim.send(query_message("SELECT 1 FROM pg_sleep(1)"));
    scene.gateway.connect_again();
    EXPECT_EQ(next_answer(client), "T D(t) C(SELECT 1) Z(I)");
    EXPECT_EQ(next_answer(victim), "T D(1) C(SELECT 1) Z(I)");
  });
}

constexpr const char* absent_sessions = "FROM pg_stat_activity WHERE wait_event = 'GatewayReconnect'";

TEST(Stops, ASessionWhoseGatewayIsCutOffIsListedAndCanBeStopped) {
  for (const auto& [call, answer] : {std::pair{"pg_terminate_backend(pid)", "E(FATAL 57P01) closed"},
                                     {"pg_cancel_backend(pid)", "E(ERROR 57014) Z(I)"},
                                     {"query LIKE 'INSERT%'", "C(INSERT 0 1) Z(I)"}}) {
    with_gateway([&](Scene& scene, TestClient& client) {
      TestClient direct = scene.server.log_in();
      scene.send_unheard(slow_insert);
      scene.gateway.hang_up();
      ASSERT_OK(io::sleep_for(5min));
      EXPECT_EQ(value_of(direct, fmt::format("SELECT {} {}", call, absent_sessions)), "t");
      scene.gateway.connect_again();
      EXPECT_EQ(next_answer(client), answer);
      EXPECT_EQ(value_of(direct, fmt::format("SELECT count(*) {}", absent_sessions)), "0");
    });
  }
}

TEST(Stops, ASessionThatCannotComeBackIsNoLongerListed) {
  for (const bool gateway_returns : {true, false}) {
    with_gateway([&](Scene& scene, TestClient& /*client*/) {
      TestClient direct = scene.server.log_in();
      scene.gateway.hang_up();
      scene.gateway.stream().is_closed = true;
      if (gateway_returns) scene.gateway.connect_again();
      ASSERT_OK(io::sleep_for(gateway_returns ? io::Duration(20s) : txn::Outcomes::time_to_keep + 1s));
      EXPECT_EQ(value_of(direct, fmt::format("SELECT count(*) {}", absent_sessions)), "0");
    });
  }
}

}  // namespace
}  // namespace spillway::pgwire
