// DS1 to DS3: a session that has fallen asleep keeps every rule of one that has not.
#include <gmock/gmock.h>

#include "base/readings.h"
#include "pgwire/testing/test_gateway.h"
#include "sql/catalog/revocations.h"

namespace spillway::pgwire {
namespace {

using namespace std::chrono_literals;

struct Dormitory {
  double metric(std::string_view name) const { return metric_of(*server.server, name); }
  void let_sleep(double sessions = 1) const {
    ASSERT_OK(io::sleep_for(1500ms));
    ASSERT_EQ(metric("dormant_sessions"), sessions);
  }
  std::string signal(std::string_view verb) {
    return direct.query(fmt::format("SELECT pg_{}_backend({})", verb, gateway.stream().key.backend_id));
  }

  TestServer& server;
  TestGateway gateway{server};
  TestClient direct = server.log_in();
};

template <typename Story>
void with_dormitory(Story story, ServerOptions options = {}) {
  with_server(std::move(options), [&](TestServer& server) {
    Dormitory scene{server};
    scene.direct.query("CREATE TABLE t (id serial PRIMARY KEY, n int)");
    TestClient client = scene.gateway.log_in();
    story(scene, client);
  });
}

std::string run_statement(TestClient& client, std::string_view name) {
  client.send(bind_message("", name) + execute_message() + frame('S'));
  return client.replies();
}

TEST(DormantSession, WakesWithAllThatItHadAndReportsNothingAgain) {
  with_dormitory([](Dormitory& scene, TestClient& client) {
    client.query("CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE ROLE clerk; INSERT INTO t (n) VALUES (5)");
    client.query("SET LOCAL app.gone = 1; SET app.tenant = 9; SET TimeZone = 'CET-1'; PREPARE p AS SELECT 4");
    const std::string facts =
        "SELECT pg_backend_pid(), current_setting('app.tenant'), current_setting('app.gone'), lastval(), "
        "current_setting('TimeZone'), backend_start FROM pg_stat_activity WHERE pid = pg_backend_pid()";
    const std::string before = client.query(facts);
    client.send(parse_message("first", "SELECT 'sad'::mood < 'glad'") + parse_message("", "SELECT 3") +
                frame('S'));
    EXPECT_EQ(client.replies(), "1 1 Z(I)");
    scene.let_sleep();
    scene.direct.query("ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'");
    EXPECT_EQ(run_statement(client, ""), "2 D(3) C(SELECT 1) Z(I)");
    scene.let_sleep();
    EXPECT_EQ(run_statement(client, "first"), "2 D(t) C(SELECT 1) Z(I)");
    EXPECT_EQ(client.query(facts), before);
    EXPECT_EQ(client.query("EXECUTE p"), "T D(4) C(SELECT 1) Z(I)");
    EXPECT_EQ(scene.metric("session_wakes_total"), 2);

    scene.let_sleep();
    scene.gateway.fail_over();
    scene.let_sleep();
    EXPECT_THAT(client.query("SELECT current_setting('app.gone'), current_setting('app.tenant')"),
                testing::StartsWith("T D(,9) C(SELECT 1) S("));
  });
}

TEST(DormantSession, SharesNothingWithOneThatDiffers) {
  with_dormitory([](Dormitory& scene, TestClient& first) {
    TestClient second = scene.gateway.log_in();
    TestClient third = scene.gateway.log_in("-c app.who=3");
    first.query("SET app.who = 1");
    second.query("SET app.who = 2");
    int number = 0;
    for (TestClient* client : {&first, &second, &third}) {
      client->send(parse_message("s", fmt::format("SELECT {}, current_setting('app.who')", ++number)) +
                   frame('S'));
      client->replies();
    }
    scene.let_sleep(3);
    number = 0;
    for (TestClient* client : {&first, &second, &third})
      EXPECT_EQ(run_statement(*client, "s"), fmt::format("2 D({0},{0}) C(SELECT 1) Z(I)", ++number));
  });
}

TEST(DormantSession, HearsOfAServersDefaultThatChangedMeanwhile) {
  with_dormitory([](Dormitory& scene, TestClient& client) {
    scene.let_sleep();
    scene.direct.query("ALTER SYSTEM SET TimeZone = 'CET-1'");
    scene.direct.query("SELECT pg_reload_conf()");
    EXPECT_EQ(client.query("SELECT 1"), "T D(1) C(SELECT 1) S(TimeZone) Z(I)");
  });
}

TEST(DormantSession, OneWhoseTemporaryTableIsGoneSleepsAndNeverMeetsItAgain) {
  with_dormitory([](Dormitory& scene, TestClient& client) {
    client.query("BEGIN; CREATE TEMP TABLE own ON COMMIT DROP AS SELECT 1 AS n");
    client.send(parse_message("read", "SELECT n FROM own") + frame('S'));
    client.replies();
    client.query("COMMIT");
    scene.let_sleep();
    EXPECT_EQ(run_statement(client, "read"), "E(ERROR 42P01) Z(I)");
    client.query("CREATE TEMP TABLE own AS SELECT 2 AS n");
    EXPECT_EQ(run_statement(client, "read"), "2 D(2) C(SELECT 1) Z(I)");
  });
}

TEST(DormantSession, OneThatHoldsAnythingStaysAwake) {
  for (const char* text : {"BEGIN", "SELECT pg_advisory_lock(1)", "CREATE TEMP TABLE own ()", "LISTEN news",
                           "DECLARE c CURSOR WITH HOLD FOR SELECT 1", "PREPARE p AS SELECT date 'today'"}) {
    SCOPED_TRACE(text);
    with_dormitory([&](Dormitory& scene, TestClient& client) {
      client.query(text);
      scene.let_sleep(0);
      client.query("ROLLBACK");
      client.query("DISCARD ALL");
      scene.let_sleep(1);
    });
  }
}

TEST(DormantSession, LooksLikeAnIdleOneAndKeepsItsPlace) {
  with_dormitory(
      [](Dormitory& scene, TestClient& client) {
        client.query("SET application_name = 'till'; SELECT 7");
        const std::string look = "SELECT * FROM pg_stat_activity WHERE application_name = 'till'";
        const std::string awake = scene.direct.query(look);
        scene.let_sleep();
        EXPECT_EQ(scene.direct.query(look), awake);
        EXPECT_EQ(scene.gateway.open().log_in(), "R E(FATAL 53300) closed");
        EXPECT_EQ(scene.metric("session_wakes_total"), 0);

        scene.gateway.send(trunk::Close{scene.gateway.stream().id});
        EXPECT_EQ(client.replies(), "closed");
        EXPECT_EQ(scene.direct.query(look), "T C(SELECT 0) Z(I)");
        EXPECT_EQ(scene.gateway.open().log_in(), "ready");
      },
      {.max_connections = 2});
}

TEST(DormantSession, IsTerminatedAndCancelledLikeAnyOther) {
  with_dormitory([](Dormitory& scene, TestClient& client) {
    scene.let_sleep();
    EXPECT_EQ(scene.signal("cancel"), "T D(t) C(SELECT 1) Z(I)");
    EXPECT_EQ(client.query("SELECT 1"), "T D(1) C(SELECT 1) Z(I)");

    scene.let_sleep();
    const auto [id, secret] = scene.gateway.stream().key;
    client.send(query_message("SELECT pg_sleep(60)"));
    scene.gateway.send(trunk::Cancel{1, static_cast<uint32_t>(id), static_cast<uint32_t>(secret)});
    EXPECT_THAT(client.replies(), testing::EndsWith("E(ERROR 57014) Z(I)"));

    scene.let_sleep();
    EXPECT_EQ(scene.signal("terminate"), "T D(t) C(SELECT 1) Z(I)");
    EXPECT_EQ(client.replies(), "E(FATAL 57P01) closed");
    EXPECT_EQ(scene.metric("client_connections"), 1);
  });
}

TEST(DormantSession, KeepsItsDatabaseFromBeingDroppedUnlessByForce) {
  with_dormitory([](Dormitory& scene, TestClient& /*client*/) {
    scene.direct.query("CREATE DATABASE shop");
    TestClient of_shop = scene.gateway.open();
    ASSERT_EQ(of_shop.log_in("shop", "database"), "ready");
    scene.let_sleep(2);
    scene.direct.send(query_message("DROP DATABASE shop"));
    EXPECT_EQ(scene.direct.replies(60s), "E(ERROR 55006) Z(I)");
    EXPECT_EQ(scene.direct.query("DROP DATABASE shop (FORCE)"), "C(DROP DATABASE) Z(I)");
    EXPECT_EQ(of_shop.replies(), "E(FATAL 57P01) closed");
  });
}

TEST(DormantSession, EndsWhenItsUserIsRevoked) {
  with_dormitory([](Dormitory& scene, TestClient& client) {
    scene.let_sleep();
    scene.server.engine->revocations().announce("spillway");
    EXPECT_EQ(client.replies(), "closed");
    scene.let_sleep(0);
  });
}

TEST(DormantSession, TimesOutWhenItWouldHaveAwake) {
  for (const char* text : {"", "SELECT pg_advisory_lock(1)"}) {
    with_dormitory([&](Dormitory& /*scene*/, TestClient& client) {
      client.query("SET idle_session_timeout = '3s'");
      EXPECT_EQ(client.replies(2s), "silence");
      client.query(text);
      const io::Instant start = io::now();
      EXPECT_EQ(client.replies(9s), "E(FATAL 57P05) closed");
      EXPECT_THAT(io::now() - start, testing::AllOf(testing::Gt(2990ms), testing::Lt(3010ms)));
    });
  }
}

// RC2, for replies and changes that the gateway had not acknowledged when the session fell asleep.
TEST(DormantSession, ItsNextCommitRecordsWhatTheGatewayLacks) {
  with_dormitory([](Dormitory& scene, TestClient& client) {
    scene.gateway.go_deaf();
    client.send(query_message("SET app.tenant = 9") + query_message("SELECT 1"));
    scene.let_sleep();
    client.send(query_message("INSERT INTO t (n) VALUES (1)"));
    scene.let_sleep();
    scene.gateway.connect_again();
    EXPECT_EQ(client.replies(), "C(SET) Z(I)");
    EXPECT_EQ(client.replies(), "T D(1) C(SELECT 1) Z(I)");
    EXPECT_THAT(client.replies(), testing::StartsWith("C(INSERT 0 1) "));
    EXPECT_EQ(client.query("SELECT current_setting('app.tenant'), count(*) FROM t"),
              "T D(9,1) C(SELECT 1) Z(I)");
  });
}

}  // namespace
}  // namespace spillway::pgwire
