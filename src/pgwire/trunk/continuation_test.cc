// N11 and N12: what becomes of a session, and of its requests in flight, when its gateway loses the primary.
#include <gmock/gmock.h>

#include "io/random.h"
#include "pgwire/testing/gateway_scene.h"
#include "pgwire/trunk/fields.h"
#include "pgwire/trunk/session_entries.h"
#include "txn/outcomes/outcomes.h"

namespace spillway::pgwire {
namespace {

using namespace gateway_scene;

TEST(Continuation, AnIdleSessionKeepsItsIdSettingsStatementsAndCurrval) {
  with_gateway([](Scene& scene, TestClient& /*client*/) {
    TestClient client = scene.gateway.log_in("-c lock_timeout=7");
    ask(client, "CREATE ROLE clerk; GRANT ALL ON t, t_id_seq TO clerk; INSERT INTO t (n) VALUES (5)");
    ask(client, "SET app.tenant = 9; SET ROLE clerk; SET TimeZone = 'CET-1CEST,M3.5.0,M10.5.0/3'");
    ask(client, "PREPARE p AS SELECT timestamptz '2030-07-01', timestamptz 'now'; PREPARE q AS SELECT 1");
    ask(client, "SET TimeZone = 'UTC'; DEALLOCATE q");
    const std::string facts =
        "SELECT pg_backend_pid(), current_user, current_setting('app.tenant'), "
        "current_setting('lock_timeout'), currval('t_id_seq'), lastval(), inet_client_addr()";
    const std::string before = value_of(client, facts) + value_of(client, "EXECUTE p");
    client.send(parse_message("named", "SELECT n + $1 FROM t") + parse_message("", "SELECT 3") +
                sync_message);
    EXPECT_EQ(next_answer(client), "1 1 Z(I)");

    scene.gateway.fail_over();
    scene.gateway.fail_over();
    client.send(bind_message("", "") + execute_message() + bind_message("", "named", {"1"}) +
                execute_message() + sync_message);
    EXPECT_EQ(next_answer(client), "2 D(3) C(SELECT 1) 2 D(6) C(SELECT 1) Z(I)");
    EXPECT_EQ(value_of(client, facts) + value_of(client, "EXECUTE p"), before);
    EXPECT_EQ(ask(client, "EXECUTE q"), "E(ERROR 26000) Z(I)");
    TestClient newcomer = scene.gateway.log_in();
    EXPECT_EQ(value_of(newcomer, "SELECT count(DISTINCT pid) FROM pg_stat_activity"), "3");
  });
}

TEST(Continuation, AStatementWhoseColumnsChangedMeanwhileIsRefused) {
  with_gateway([](Scene& scene, TestClient& client) {
    client.send(parse_message("all", "TABLE t") + sync_message);
    next_answer(client);
    scene.server.log_in().query("ALTER TABLE t ADD m int");
    scene.gateway.fail_over();
    client.send(bind_message("", "all") + execute_message() + sync_message);
    EXPECT_EQ(next_answer(client), "E(ERROR 0A000) Z(I)");
  });
}

TEST(Continuation, ACommitWhoseAnswerWasLostIsAnsweredAsItRan) {
  with_gateway([](Scene& scene, TestClient& client) {
    scene.send_unheard(query_message("INSERT INTO t (n) VALUES (1), (2) RETURNING id"));
    scene.gateway.fail_over();
    EXPECT_EQ(next_answer(client), "T D(1) D(2) C(INSERT 0 2) Z(I)");
    EXPECT_EQ(value_of(client, "SELECT lastval(), count(*) FROM t"), "2,2");
  });
}

TEST(Continuation, ACommitThatWasLostRunsAgain) {
  with_gateway([](Scene& scene, TestClient& client) {
    ask(client, "INSERT INTO t (n) VALUES (1)");
    scene.stall_log();
    scene.send_unheard(run_message("INSERT INTO t (n) VALUES (1)") + sync_message);
    scene.gateway.fail_over();
    EXPECT_EQ(next_answer(client), "1 2 C(INSERT 0 1) Z(I)");
    EXPECT_EQ(scene.rows(), "2");
  });
}

TEST(Continuation, ACommitIsAnsweredInFullEvenIfItsSessionCannotGoOn) {
  with_gateway([](Scene& scene, TestClient& client) {
    ask(client, "CREATE DATABASE shop ALIAS_OF spillway");
    TestClient of_shop = scene.gateway.open();
    ASSERT_EQ(of_shop.log_in("shop", "database"), "ready");
    scene.gateway.go_deaf();
    of_shop.send(query_message("INSERT INTO t (n) VALUES (1)"));
    ASSERT_OK(io::sleep_for(a_moment));
    scene.server.fail_over();
    ASSERT_EQ(scene.server.log_in().query("DROP DATABASE shop"), "C(DROP DATABASE) Z(I)");
    scene.gateway.connect_again();
    EXPECT_EQ(next_answer(of_shop), "C(INSERT 0 1) Z(I)");
    EXPECT_EQ(next_answer(of_shop), "E(FATAL 3D000) closed");
  });
}

TEST(Continuation, HundredsOfCommitsInFlightAreAllAnswered) {
  with_gateway([](Scene& scene, TestClient& client) {
    constexpr int count = 250;
    std::string requests;
    for (int i = 0; i < count; ++i) requests += query_message("BEGIN; INSERT INTO t (n) VALUES (1); COMMIT");
    scene.send_unheard(requests);
    ASSERT_OK(io::sleep_for(1s));
    scene.gateway.fail_over();
    for (int i = 0; i < count; ++i) ASSERT_EQ(next_answer(client), "C(BEGIN) C(INSERT 0 1) C(COMMIT) Z(I)");
    EXPECT_EQ(scene.rows(), "250");
  });
}

// RC2. The gateway has the long reply, and has not said so.
TEST(Continuation, RepliesThatHaveArrivedDoNotCostALaterCommitItsOwn) {
  with_gateway([](Scene& scene, TestClient& client) {
    client.send(query_message("SELECT repeat('x', 4000)") +
                query_message("INSERT INTO t (n) SELECT 1 FROM pg_sleep(1)"));
    EXPECT_THAT(next_answer(client), testing::EndsWith("C(SELECT 1) Z(I)"));
    scene.gateway.go_deaf();
    ASSERT_OK(io::sleep_for(2s));
    scene.gateway.fail_over();
    EXPECT_EQ(next_answer(client), "C(INSERT 0 1) Z(I)");
    EXPECT_EQ(scene.rows(), "1");
  });
}

// RC2. The first answer finds no credit while the second request runs.
TEST(Continuation, ACommitBehindAnswersThatCouldNotLeaveRecordsThose) {
  with_gateway([](Scene& scene, TestClient& client) {
    const auto read = [&](size_t bytes) {
      const size_t before = scene.gateway.stream().replies.size();
      client.send(query_message(fmt::format("SELECT repeat('x', {})", bytes)));
      EXPECT_OK(io::sleep_for(a_moment));
      return scene.gateway.stream().replies.size() - before - bytes;
    };
    const size_t overhead = read(1);
    read(TestGateway::reply_window_bytes - scene.gateway.stream().replies.size() - overhead);
    scene.send_unheard(query_message("INSERT INTO t (n) VALUES (1)") +
                       query_message("INSERT INTO t (n) SELECT 1 FROM pg_sleep(1)"));
    ASSERT_OK(io::sleep_for(2s));
    scene.gateway.fail_over();
    for (int count = 0; count < 2; ++count) client.replies();
    for (int count = 0; count < 2; ++count) EXPECT_EQ(next_answer(client), "C(INSERT 0 1) Z(I)");
    EXPECT_EQ(scene.rows(), "2");
  });
}

// RC2. Run again, the first would now succeed.
TEST(Continuation, ARequestThatFailedStaysFailedBehindItsSuccessor) {
  with_gateway([](Scene& scene, TestClient& client) {
    ask(client, "INSERT INTO t (n) VALUES (0)");
    scene.send_unheard(query_message("UPDATE t SET n = n - 5") + query_message("UPDATE t SET n = n + 9"));
    scene.gateway.fail_over();
    EXPECT_EQ(next_answer(client), "E(ERROR 23514) Z(I)");
    EXPECT_EQ(next_answer(client), "C(UPDATE 1) Z(I)");
    EXPECT_EQ(value_of(client, "SELECT n FROM t"), "9");
  });
}

// TR1.
TEST(Continuation, ARequestThatStillRunsOnTheBrokenLinkCannotCommitLater) {
  with_gateway([](Scene& scene, TestClient& client) {
    scene.send_unheard(query_message("INSERT INTO t (n) SELECT 1 FROM pg_sleep(1)"));
    scene.gateway.connect_again();
    EXPECT_EQ(next_answer(client), "C(INSERT 0 1) Z(I)");
    ASSERT_OK(io::sleep_for(2s));
    EXPECT_EQ(scene.rows(), "1");
  });
}

// RC3.
TEST(Continuation, ACommitThatOutlastsAnOutageOfTheLogGetsItsAnswer) {
  with_gateway([](Scene& scene, TestClient& client) {
    ask(client, "INSERT INTO t (n) VALUES (1)");
    scene.stall_log();
    client.send(query_message("INSERT INTO t (n) VALUES (1)"));
    EXPECT_EQ(client.replies(50s), "silence");
    scene.server.database.storage().resume();
    EXPECT_EQ(next_answer(client), "C(INSERT 0 1) Z(I)");
    EXPECT_EQ(scene.rows(), "2");
  });
}

TEST(Continuation, TheCommitOfAnOpenTransactionGetsItsTrueOutcome) {
  for (const bool survives : {true, false}) {
    with_gateway([&](Scene& scene, TestClient& client) {
      ask(client, "BEGIN; INSERT INTO t (n) VALUES (1)");
      if (!survives) scene.stall_log();
      scene.send_unheard(query_message("COMMIT"));
      scene.gateway.fail_over();
      EXPECT_EQ(next_answer(client), survives ? "C(COMMIT) Z(I)" : "E(ERROR 40001) Z(I)");
      EXPECT_EQ(scene.rows(), survives ? "1" : "0");
    });
  }
}

TEST(Continuation, AChainKeepsItsModesThroughALostBlock) {
  with_gateway([](Scene& scene, TestClient& client) {
    const auto retry_and_tell_modes = [&] {
      EXPECT_EQ(ask(client, "SELECT 1"), "E(ERROR 40001) Z(E)");
      EXPECT_EQ(ask(client, "ROLLBACK AND CHAIN"), "C(ROLLBACK) Z(T)");
      return value_of(client,
                      "SELECT current_setting('transaction_isolation') = 'serializable', "
                      "current_setting('transaction_read_only')");
    };
    ask(client, "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO t (n) VALUES (1)");
    scene.send_unheard(query_message("COMMIT AND CHAIN"));
    scene.gateway.fail_over();
    EXPECT_EQ(next_answer(client), "C(COMMIT) Z(T)");
    EXPECT_EQ(scene.rows(), "1");
    EXPECT_EQ(ask(client, "LOCK t"), "C(LOCK TABLE) Z(T)");
    scene.gateway.fail_over();
    EXPECT_EQ(retry_and_tell_modes(), "t,off");

    ask(client, "ROLLBACK; BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY; TABLE t");
    scene.gateway.fail_over();
    ASSERT_OK(io::sleep_for(a_moment));
    scene.gateway.fail_over();
    EXPECT_EQ(retry_and_tell_modes(), "t,on");
  });
}

TEST(Continuation, AStatementThatCommitsBeforeItsSyncIsAnsweredAsItRan) {
  with_gateway([](Scene& scene, TestClient& client) {
    scene.send_unheard(run_message("CREATE INDEX CONCURRENTLY ON t (n)") + sync_message);
    ASSERT_OK(io::sleep_for(1s));
    scene.gateway.fail_over();
    EXPECT_EQ(next_answer(client), "1 2 C(CREATE INDEX) Z(I)");
    EXPECT_EQ(value_of(client, "SELECT count(*) FROM pg_indexes WHERE tablename = 't'"), "2");
  });
}

TEST(Continuation, WhatTakesEffectApartFromItsTransactionIsNotDoneAgain) {
  for (const char* text : {"SELECT setval('t_id_seq', 7)", "SELECT pg_drop_replication_slot('old')",
                           "SELECT pg_create_logical_replication_slot('new', 'pgoutput')"}) {
    with_gateway([&](Scene& scene, TestClient& client) {
      ask(client, "SELECT pg_create_logical_replication_slot('old', 'pgoutput')");
      scene.send_unheard(query_message(fmt::format("{}, pg_sleep(9)", text)));
      ASSERT_OK(io::sleep_for(1s));
      scene.gateway.fail_over();
      EXPECT_EQ(next_answer(client), "E(FATAL 08007) closed") << text;
    });
    with_gateway([&](Scene& scene, TestClient& client) {
      ask(client, "SELECT pg_create_logical_replication_slot('old', 'pgoutput')");
      scene.send_unheard(query_message(text));
      ASSERT_OK(io::sleep_for(1s));
      scene.server.log_in().query("SELECT setval('t_id_seq', 20)");
      scene.gateway.fail_over();
      EXPECT_THAT(next_answer(client), testing::EndsWith("C(SELECT 1) Z(I)")) << text;
      EXPECT_EQ(value_of(client, "SELECT nextval('t_id_seq') > 20"), "t");
    });
  }
}

TEST(Continuation, ANotificationIsNotSentAgain) {
  with_gateway([](Scene& scene, TestClient& client) {
    TestClient listener = scene.server.log_in();
    ask(listener, "LISTEN news");
    scene.send_unheard(query_message("NOTIFY news"));
    scene.gateway.connect_again();
    EXPECT_EQ(next_answer(client), "C(NOTIFY) Z(I)");
    EXPECT_EQ(listener.replies(), "A silence");
  });
}

TEST(Continuation, AnOpenTransactionGets40001AndStaysFailedUntilItIsEnded) {
  with_gateway([](Scene& scene, TestClient& client) {
    ask(client, "BEGIN; SET lock_timeout = 3; INSERT INTO t (n) VALUES (1); SAVEPOINT s");
    scene.gateway.fail_over();
    ASSERT_OK(io::sleep_for(a_moment));
    scene.gateway.fail_over();
    EXPECT_EQ(ask(client, "INSERT INTO t (n) VALUES (2)"), "E(ERROR 40001) Z(E)");
    EXPECT_EQ(ask(client, "INSERT INTO t (n) VALUES (3)"), "E(ERROR 25P02) Z(E)");
    EXPECT_EQ(ask(client, "ROLLBACK TO s"), "E(ERROR 40001) Z(E)");
    EXPECT_EQ(ask(client, "ROLLBACK"), "C(ROLLBACK) Z(I)");
    EXPECT_EQ(value_of(client, "SELECT count(*), current_setting('lock_timeout') FROM t"), "0,0");
  });
}

TEST(Continuation, AFetchFromAPortalOfALostTransactionGets40001) {
  with_gateway([](Scene& scene, TestClient& client) {
    ask(client, "BEGIN");
    const std::string fetch = execute_message("rows", 1) + sync_message;
    client.send(parse_message("", "SELECT generate_series(1, 3)") + bind_message("rows", "") + fetch);
    EXPECT_EQ(next_answer(client), "1 2 D(1) s Z(T)");
    scene.gateway.fail_over();
    client.send(fetch);
    EXPECT_EQ(next_answer(client), "E(ERROR 40001) Z(E)");
  });
}

TEST(Continuation, ARequestThatWasFlushedMidwayLosesItsTransactionButNotItsStatements) {
  with_gateway([](Scene& scene, TestClient& client) {
    client.send(parse_message("put", "INSERT INTO t (n) VALUES (1)") + frame('H'));
    EXPECT_EQ(client.replies(a_moment), "1 silence");
    scene.gateway.fail_over();
    const std::string put = bind_message("", "put") + execute_message();
    client.send(put + frame('H'));
    EXPECT_EQ(client.replies(a_moment), "2 C(INSERT 0 1) silence");
    scene.gateway.fail_over();
    client.send(put + sync_message);
    EXPECT_EQ(next_answer(client), "E(ERROR 40001) Z(I)");
    EXPECT_EQ(scene.rows(), "0");
  });
}

TEST(Continuation, ASessionThatHoldsWhatCannotMoveIsClosed) {
  for (const char* text : {"SELECT pg_advisory_lock(1)", "CREATE TEMP TABLE own ()", "LISTEN news",
                           "DECLARE c CURSOR WITH HOLD FOR SELECT 1"}) {
    with_gateway([&](Scene& scene, TestClient& client) {
      TestClient unheard = scene.gateway.log_in();
      TestClient cleaned = scene.gateway.log_in();
      ask(cleaned, text);
      ask(cleaned, "DISCARD ALL");
      ask(client, text);
      scene.gateway.fail_over();
      EXPECT_EQ(next_answer(client), "E(FATAL 57P01) closed") << text;
      EXPECT_EQ(value_of(cleaned, "SELECT 1"), "1") << text;

      scene.gateway.go_deaf();
      unheard.send(query_message(fmt::format("{}; INSERT INTO t (n) VALUES (1)", text)));
      ASSERT_OK(io::sleep_for(a_moment));
      scene.gateway.fail_over();
      EXPECT_THAT(next_answer(unheard), testing::EndsWith("C(INSERT 0 1) Z(I)")) << text;
      EXPECT_EQ(next_answer(unheard), "E(FATAL 57P01) closed") << text;
    });
  }
}

TEST(Continuation, ACommitWhoseRepliesAreNotKnownIsNeitherRunAgainNorAnswered) {
  for (const char* text : {"INSERT INTO t (n) VALUES (1) RETURNING repeat('x', 5000)", "CALL put()",
                           "INSERT INTO t (n) VALUES (1); SET lock_timeout = 3",
                           "BEGIN; INSERT INTO t (n) VALUES (1); COMMIT; SELECT 1"}) {
    with_gateway([&](Scene& scene, TestClient& client) {
      ask(client,
          "CREATE PROCEDURE put() LANGUAGE plpgsql AS 'BEGIN INSERT INTO t (n) VALUES (1); COMMIT; END'");
      scene.send_unheard(query_message(text));
      scene.gateway.fail_over();
      EXPECT_EQ(next_answer(client), "E(FATAL 08007) closed") << text;
      EXPECT_EQ(scene.rows(), "1") << text;
    });
  }
}

TEST(Continuation, ARequestWhoseRepliesHavePartlyLeftOrWhoseBytesAreGoneDoesNotRunAgain) {
  with_gateway([](Scene& scene, TestClient& client) {
    TestClient copier = scene.gateway.log_in();
    TestClient large = scene.gateway.log_in();
    copier.send(query_message("COPY t FROM STDIN"));
    EXPECT_EQ(copier.replies(a_moment), "G silence");
    scene.gateway.stream(1).is_copying = true;
    large.send(query_message("SELECT pg_sleep(1)"));
    scene.gateway.stream(2).kept_from = scene.gateway.stream(2).sent;
    client.send(query_message("SELECT repeat('x', 40000), pg_sleep(n) FROM generate_series(0, 1) n"));
    ASSERT_OK(client.next_message(1s));
    ASSERT_OK(client.next_message(1s));
    scene.gateway.fail_over();
    EXPECT_EQ(next_answer(client), "E(FATAL 08007) closed");
    EXPECT_EQ(next_answer(copier), "E(FATAL 57P01) closed");
    EXPECT_EQ(next_answer(large), "E(FATAL 57P01) closed");
  });
}

TEST(Continuation, ARequestThatWasCancelledIsNotRunAgain) {
  with_gateway([](Scene& scene, TestClient& client) {
    scene.send_unheard(query_message("INSERT INTO t (n) SELECT 1 FROM pg_sleep(1)"));
    scene.gateway.stream().cancelled = scene.gateway.stream().sent;
    scene.gateway.fail_over();
    EXPECT_EQ(next_answer(client), "E(ERROR 57014) Z(I)");
    EXPECT_EQ(value_of(client, "SELECT count(*) FROM t"), "0");
  });
}

// CO3.
TEST(Continuation, NoSessionGoesOnInALogThatHasGoneBack) {
  with_gateway([](Scene& scene, TestClient& client) {
    TestClient of_other_history = scene.gateway.log_in();
    auto note = trunk::decode_fields<trunk::Note>(scene.gateway.stream().note).value();
    note.durable_end = note.durable_end + 1 * GiB;
    scene.gateway.stream().note = trunk::encode_fields(note);
    std::string changes;
    trunk::put_timeline(changes, {.history = log::TimelineId{8}, .timelines = {{log::TimelineId{8}}}});
    ASSERT_TRUE(scene.gateway.stream(1).saved.apply(changes));
    scene.send_unheard(query_message("SELECT 1"));
    scene.gateway.fail_over();
    EXPECT_EQ(next_answer(client), "E(FATAL 08007) closed");
    EXPECT_EQ(next_answer(of_other_history), "E(FATAL 57P01) closed");
  });
}

TEST(Continuation, AfterOutcomesHaveExpiredNoSessionGoesOn) {
  with_gateway([](Scene& scene, TestClient& client) {
    TestClient idle = scene.gateway.log_in();
    scene.send_unheard(query_message("INSERT INTO t (n) VALUES (1)"));
    scene.server.fail_over();
    ASSERT_OK(io::sleep_for(3 * txn::Outcomes::time_to_keep));
    scene.gateway.connect_again();
    EXPECT_EQ(next_answer(client), "E(FATAL 08007) closed");
    EXPECT_EQ(next_answer(idle), "E(FATAL 57P01) closed");
    EXPECT_EQ(scene.rows(), "1");
  });
}

// TK1 and EN1.
TEST(Continuation, AGatewayCanNeitherAlterWhatItKeepsNorGiveItToAnotherStream) {
  using Forgery = std::function<void(TestGateway&)>;
  const auto copy_entry = [](const std::string& name) -> Forgery {
    return [name](TestGateway& gateway) {
      std::string changes;
      trunk::SavedSession::put_change(changes, name, gateway.stream(1).saved.entries().at(name));
      CHECK(gateway.stream().saved.apply(changes));
    };
  };
  const Forgery alter_ticket = [](TestGateway& gateway) {
    std::string ticket = gateway.stream().saved.entries().at("t");
    ticket[ticket.find("spillway")] = 'S';
    std::string changes;
    trunk::SavedSession::put_change(changes, "t", ticket);
    CHECK(gateway.stream().saved.apply(changes));
  };
  const Forgery be_another = [](TestGateway& gateway) { gateway.id = trunk::GatewayId{8}; };
  for (const Forgery& forge :
       {copy_entry("t"), copy_entry("slock_timeout"), copy_entry("qp"), alter_ticket, be_another}) {
    with_gateway([&](Scene& scene, TestClient& client) {
      TestClient other = scene.gateway.log_in();
      ask(other, "SET lock_timeout = 3; PREPARE p AS SELECT 1");
      forge(scene.gateway);
      scene.gateway.fail_over();
      EXPECT_EQ(next_answer(client), "E(FATAL 57P01) closed");
    });
  }
}

TEST(Continuation, ASessionKeepsItsPlaceThoughANewcomerHasFilledTheLimit) {
  with_server({.password = "secret"}, [](TestServer& server) {
    TestGateway gateway(server);
    const auto log_in = [](TestClient& client, std::string_view user) {
      return client.log_in_with("secret", startup_packet(user, "user"), 5s);
    };
    TestClient administrator = gateway.open();
    ASSERT_EQ(log_in(administrator, "spillway"), "ready");
    ask(administrator, "CREATE DATABASE till ALIAS_OF spillway");
    ask(administrator, "CREATE ROLE till LOGIN PASSWORD 'secret' CONNECTION LIMIT 1");
    TestClient client = gateway.open();
    ASSERT_EQ(log_in(client, "till"), "ready");
    server.fail_over();
    TestClient newcomer = server.connect();
    ASSERT_EQ(log_in(newcomer, "till"), "ready");
    gateway.connect_again();
    EXPECT_EQ(value_of(client, "SELECT 1"), "1");
    TestClient late = server.connect();
    EXPECT_THAT(log_in(late, "till"), testing::HasSubstr("E(FATAL 53300)"));
  });
}

// N16.
TEST(Continuation, ASwitchoverLetsOpenTransactionsFinishAndHoldsNewOnes) {
  with_gateway([](Scene& scene, TestClient& client) {
    TestClient late = scene.gateway.log_in();
    ask(client, "BEGIN; INSERT INTO t (n) VALUES (1)");
    io::TaskGroup switchover(scene.server.machine);
    switchover.spawn([&] { scene.server.server->drain_gateways(); });
    ASSERT_OK(io::sleep_for(a_moment));
    late.send(query_message("BEGIN"));
    EXPECT_EQ(late.replies(500ms), "silence");
    EXPECT_EQ(switchover.size(), 1);
    EXPECT_EQ(ask(client, "INSERT INTO t (n) VALUES (2); SET lock_timeout = 3"), "C(INSERT 0 1) C(SET) Z(T)");
    EXPECT_EQ(ask(client, "COMMIT"), "C(COMMIT) Z(I)");
    EXPECT_OK(switchover.join_until(io::after(a_moment)));
    scene.gateway.fail_over();
    EXPECT_EQ(next_answer(late), "C(BEGIN) Z(T)");
    EXPECT_EQ(value_of(late, "SELECT count(*) FROM t"), "2");
  });
}

TEST(Continuation, ASwitchoverFailsNoBlockThatHasDoneNothing) {
  for (const char* ending : {"COMMIT AND CHAIN", "COMMIT; BEGIN ISOLATION LEVEL SERIALIZABLE"}) {
    with_gateway([&](Scene& scene, TestClient& client) {
      ask(client, "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO t (n) VALUES (1)");
      io::TaskGroup switchover(scene.server.machine);
      switchover.spawn([&] { scene.server.server->drain_gateways(); });
      ASSERT_OK(io::sleep_for(a_moment));
      EXPECT_THAT(ask(client, ending), testing::EndsWith("Z(T)"));
      client.send(query_message("INSERT INTO t (n) VALUES (2); SHOW transaction_isolation"));
      EXPECT_OK(switchover.join_until(io::after(a_moment)));
      scene.gateway.fail_over();
      EXPECT_EQ(next_answer(client), "C(INSERT 0 1) T D(serializable) C(SHOW) Z(T)");
      ask(client, "ROLLBACK");
      EXPECT_EQ(scene.rows(), "1");
    });
  }
}

TEST(Continuation, ASwitchoverServesTheSecondConnectionForWhichATransactionWaits) {
  with_gateway([](Scene& scene, TestClient& client) {
    TestClient second = scene.gateway.log_in();
    ask(second, "SELECT 1");
    ask(client, "BEGIN; INSERT INTO t (n) VALUES (1)");
    io::TaskGroup switchover(scene.server.machine);
    switchover.spawn([&] { scene.server.server->drain_gateways(); });
    ASSERT_OK(io::sleep_for(a_moment));
    EXPECT_EQ(value_of(second, "SELECT 2"), "2");
    EXPECT_EQ(ask(client, "COMMIT"), "C(COMMIT) Z(I)");
    EXPECT_OK(switchover.join_until(io::after(a_moment)));
    second.send(query_message("SELECT 3"));
    EXPECT_EQ(second.replies(), "silence");
  });
}

TEST(Continuation, ABlockThatHasDoneAnythingAtAllIsLost) {
  for (const char* text :
       {"INSERT INTO t (n) VALUES (1); BEGIN", "SET LOCAL lock_timeout = 1; BEGIN", "NOTIFY news; BEGIN",
        "BEGIN; LOCK t", "BEGIN; LOCK t; BEGIN", "BEGIN; SAVEPOINT s", "BEGIN; SET LOCAL lock_timeout = 1",
        "BEGIN; SELECT now()"}) {
    with_gateway([&](Scene& scene, TestClient& client) {
      ask(client, text);
      scene.gateway.fail_over();
      EXPECT_EQ(ask(client, "TABLE t"), "E(ERROR 40001) Z(E)") << text;
    });
  }
}

TEST(Continuation, ASwitchoverWaitsASecondAtMost) {
  with_gateway([](Scene& scene, TestClient& client) {
    ask(client, "BEGIN; LOCK t");
    const io::Instant start = io::now();
    scene.server.server->drain_gateways();
    EXPECT_LT(io::now() - start, 1s + a_moment);
  });
}

// Whole transactions, whose answers each depend on all that have committed before.
std::string random_request(io::Random& random, int number) {
  const std::string change =
      fmt::format("UPDATE t SET n = n + {} RETURNING n", static_cast<int>(random.below(19)) - 10);
  const std::string name = fmt::format("s{}", random.below(3));
  switch (random.below(8)) {
    case 0:
      return query_message(change);
    case 1:
      return query_message(fmt::format("BEGIN; {}; COMMIT", change));
    case 2:
      return run_message(change) + sync_message;
    case 3:
      return run_message("BEGIN") + run_message("UPDATE t SET n = n + 1") + run_message("COMMIT") +
             run_message(change) + sync_message;
    case 4:
      return frame('C', 'S' + name + '\0') + parse_message(name, change) + sync_message;
    case 5:
      return bind_message("", name) + execute_message() + sync_message;
    case 6:
      return query_message(fmt::format("SET app.step = {}", number));
    default:
      return query_message("SELECT n, current_setting('app.step', true) FROM t");
  }
}

// With `has_faults`, the client gets its answers through lost batches, lost commits, new links and failovers.
std::vector<std::string> answers_to_script(uint64_t seed, bool has_faults) {
  std::vector<std::string> answers;
  with_gateway([&](Scene& scene, TestClient& client) {
    ask(client, "INSERT INTO t (n) VALUES (0)");
    io::Random script(seed);
    io::Random faults(~seed);
    for (int round = 0; round < 12; ++round) {
      std::vector<std::string> requests(1 + script.below(5));
      for (std::string& request : requests) request = random_request(script, round);
      size_t unanswered = 0;
      for (const std::string& request : requests) {
        client.send(request);
        ++unanswered;
        if (request.find("BEGIN;") != std::string::npos) {
          client.send(query_message("ROLLBACK"));
          ++unanswered;
        }
        while (has_faults && faults.below(3) == 0) {
          const bool loses_commits = faults.below(2) == 0;
          scene.gateway.go_deaf(faults.below(3));
          ASSERT_OK(io::sleep_for(std::chrono::microseconds(faults.below(600))));
          if (loses_commits) scene.stall_log();
          ASSERT_OK(io::sleep_for(std::chrono::microseconds(faults.below(2000))));
          loses_commits || faults.below(2) == 0 ? scene.gateway.fail_over() : scene.gateway.connect_again();
        }
      }
      for (; unanswered > 0; --unanswered) answers.push_back(next_answer(client));
    }
    answers.push_back(ask(client, "SELECT n FROM t"));
  });
  return answers;
}

TEST(Continuation, NoFaultChangesTheAnswersToWholeTransactions) {
  for (uint64_t seed = 1; seed <= 12; ++seed)
    ASSERT_EQ(answers_to_script(seed, true), answers_to_script(seed, false)) << "seed " << seed;
}

}  // namespace
}  // namespace spillway::pgwire
