// N10 and N11: a resumed session is the session that it was, and what it saves is no burden to others.
#include "pgwire/testing/gateway_scene.h"

namespace spillway::pgwire {
namespace {

using namespace gateway_scene;

TEST(SavedSession, ALabelInAStatementKeepsItsValueWhenThatIsRenamed) {
  with_gateway([](Scene& scene, TestClient& client) {
    ask(client, "CREATE TYPE state AS ENUM ('due')");
    ask(client, "PREPARE p AS SELECT 'due'::state");
    client.send(parse_message("s", "SELECT 'due'::state") + sync_message);
    next_answer(client);
    scene.server.log_in().query(
        "ALTER TYPE state RENAME VALUE 'due' TO 'late'; ALTER TYPE state ADD VALUE 'due'");
    scene.gateway.fail_over();
    client.send(bind_message("", "s") + execute_message() + sync_message);
    EXPECT_EQ(next_answer(client), "2 D(late) C(SELECT 1) Z(I)");
    EXPECT_EQ(value_of(client, "EXECUTE p"), "late");
  });
}

TEST(SavedSession, ALiteralThatWasReadAnewKeepsItsLaterMeaning) {
  with_gateway([](Scene& scene, TestClient& client) {
    const std::string text = "SELECT timestamptz '2030-01-02 12:00', count(*) FROM t";
    ask(client, "SET TimeZone = 'CET-1'");
    ask(client, "PREPARE p AS " + text);
    client.send(parse_message("s", text) + sync_message);
    next_answer(client);
    ask(client, "SET TimeZone = 'UTC'; ALTER TABLE t ADD note text");
    for (int round = 0; round < 2; ++round) {
      client.send(bind_message("", "s") + execute_message() + sync_message);
      EXPECT_EQ(next_answer(client), "2 D(2030-01-02 12:00:00+00,0) C(SELECT 1) Z(I)");
      EXPECT_EQ(value_of(client, "EXECUTE p"), "2030-01-02 12:00:00+00,0");
      scene.gateway.fail_over();
    }
  });
}

TEST(SavedSession, ItKnowsTheSettingsThatItHasResetOrSetForOneTransaction) {
  with_gateway([](Scene& scene, TestClient& client) {
    ask(client, "SET app.tenant = 7; SET app.empty = ''");
    ask(client, "RESET app.tenant");
    scene.send_unheard(query_message("BEGIN; SET LOCAL app.clerk = 8; INSERT INTO t (n) VALUES (1); COMMIT"));
    scene.gateway.fail_over();
    next_answer(client);
    EXPECT_EQ(value_of(client,
                       "SELECT current_setting('app.tenant') || current_setting('app.clerk') || "
                       "current_setting('app.empty') = ''"),
              "t");
  });
}

TEST(SavedSession, ItCanChangeItsOwnPasswordAgain) {
  with_server({.password = "secret"}, [](TestServer& server) {
    TestGateway gateway(server);
    TestClient administrator = gateway.open();
    ASSERT_EQ(administrator.log_in_with("secret", startup_packet(), 5s), "ready");
    ask(administrator, "CREATE DATABASE till ALIAS_OF spillway; CREATE ROLE till LOGIN PASSWORD 'first'");
    TestClient client = gateway.open();
    ASSERT_EQ(client.log_in_with("first", startup_packet("till", "user"), 5s), "ready");
    for (const char* password : {"second", "third"}) {
      EXPECT_EQ(ask(client, fmt::format("ALTER ROLE till PASSWORD '{}'", password)), "C(ALTER ROLE) Z(I)");
      gateway.fail_over();
    }
  });
}

TEST(SavedSession, ASessionWhoseTemporaryTablesAreGoneGoesOn) {
  const std::string create = "CREATE TEMP TABLE own (id serial)";
  for (const auto& [earlier, last] :
       {std::pair<std::string, std::string>{"SELECT 1", create + " ON COMMIT DROP"},
        {create + "; INSERT INTO own DEFAULT VALUES", "DROP TABLE own"}}) {
    SCOPED_TRACE(last);
    with_gateway([&](Scene& scene, TestClient& client) {
      TestClient unheard = scene.gateway.log_in();
      ask(client, earlier);
      ask(client, last);
      ask(unheard, earlier);
      scene.gateway.go_deaf();
      unheard.send(query_message(last + "; INSERT INTO t (n) VALUES (1)"));
      ASSERT_OK(io::sleep_for(a_moment));
      scene.gateway.fail_over();
      EXPECT_THAT(next_answer(unheard), testing::EndsWith("C(INSERT 0 1) Z(I)"));
      EXPECT_EQ(value_of(unheard, "SELECT count(*) FROM t"), "1");
      EXPECT_EQ(ask(client, create), "C(CREATE TABLE) Z(I)");
      EXPECT_THAT(ask(client, "SELECT currval('own_id_seq')"), testing::HasSubstr("E(ERROR 55000)"));
      EXPECT_THAT(ask(client, "SELECT lastval()"), testing::HasSubstr("E(ERROR 55000)"));
    });
  }
}

TEST(SavedSession, ATemporaryTableWhoseDropIsNotCommittedStillCounts) {
  with_gateway([](Scene& scene, TestClient& client) {
    ask(client, "CREATE TEMP TABLE own ()");
    ask(client, "BEGIN; DROP TABLE own");
    scene.gateway.fail_over();
    EXPECT_EQ(next_answer(client), "E(FATAL 57P01) closed");
  });
}

std::string many_settings(char filling) {
  return fmt::format(
      "SELECT count(set_config('app.v' || n, repeat('{}', 4000), false)) FROM generate_series(1, 300) n",
      filling);
}

TEST(SavedSession, AChangeOfOneSettingAmongManyIsSmall) {
  with_gateway([](Scene& scene, TestClient& client) {
    ask(client, many_settings('x'));
    ask(client, "SET app.v1 = 1");
    EXPECT_LT(scene.gateway.stream().last_changes.size(), 100);
  });
}

// ST4 and TR3. Their answers all wait for the first.
TEST(SavedSession, LargeChangesOfManyRequestsDoNotBreakTheLink) {
  with_gateway([](Scene& scene, TestClient& client) {
    ask(client, "INSERT INTO t (n) VALUES (1)");
    scene.stall_log();
    client.send(query_message("INSERT INTO t (n) VALUES (1)"));
    for (char filling = 'a'; filling <= 'p'; ++filling) client.send(query_message(many_settings(filling)));
    ASSERT_OK(io::sleep_for(300ms));
    scene.server.database.storage().resume();
    EXPECT_EQ(next_answer(client), "C(INSERT 0 1) Z(I)");
    for (char filling = 'a'; filling <= 'p'; ++filling)
      ASSERT_EQ(next_answer(client), "T D(300) C(SELECT 1) Z(I)");
  });
}

}  // namespace
}  // namespace spillway::pgwire
