// W1 and W2: what a client may hear while the log is stalled, and when the primary is deposed.
#include <gmock/gmock.h>

#include "pgwire/testing/test_server.h"

namespace spillway::pgwire {
namespace {

template <typename Story>
void with_table(Story story) {
  with_server({}, [&](TestServer& server) {
    TestClient client = server.log_in();
    ASSERT_EQ(client.query("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)"),
              "C(CREATE TABLE) C(INSERT 0 1) Z(I)");
    story(server, client);
  });
}

TEST(Confirmation, ACommitIsAcknowledgedOnlyOnceItIsDurable) {
  with_table([](TestServer& server, TestClient& client) {
    server.database.storage().pause();
    EXPECT_EQ(client.query("BEGIN; INSERT INTO t VALUES (2, 0); COMMIT"), "silence");
    server.database.storage().resume();
    EXPECT_EQ(client.replies(), "C(BEGIN) C(INSERT 0 1) C(COMMIT) Z(I)");
  });
}

TEST(Confirmation, AFlushDoesNotLetAnAcknowledgementOutEarly) {
  with_table([](TestServer& server, TestClient& client) {
    client.query("BEGIN; INSERT INTO t VALUES (2, 0)");
    server.database.storage().pause();
    client.send(parse_message("", "COMMIT") + bind_message("", "") + execute_message() + frame('H'));
    EXPECT_EQ(client.replies(), "silence");
    server.database.storage().resume();
    EXPECT_EQ(client.replies(), "1 2 C(COMMIT) silence");
  });
}

TEST(Confirmation, ARowOrAnErrorThatDependsOnAnUndurableCommitWaitsForIt) {
  with_table([](TestServer& server, TestClient& writer) {
    TestClient duplicate = server.log_in();
    TestClient reader = server.log_in();
    server.database.storage().pause();
    writer.send(query_message("INSERT INTO t VALUES (2, 0); UPDATE t SET n = 7 WHERE id = 1"));
    ASSERT_OK(io::sleep_for(std::chrono::milliseconds(10)));
    EXPECT_EQ(duplicate.query("INSERT INTO t VALUES (2, 8)"), "silence");
    EXPECT_EQ(reader.query("SELECT n FROM t WHERE id = 1 FOR UPDATE"), "silence");
    server.database.storage().resume();
    EXPECT_EQ(duplicate.replies(), "E(ERROR 23505) Z(I)");
    EXPECT_EQ(reader.replies(), "T D(7) C(SELECT 1) Z(I)");
  });
}

TEST(Confirmation, ACommitOfUnknownFateEndsTheConnection) {
  with_table([](TestServer& server, TestClient& client) {
    server.database.storage().pause();
    EXPECT_EQ(client.query("UPDATE t SET n = 1"), "silence");
    server.database.crash();
    EXPECT_EQ(client.replies(), "E(FATAL 08007) closed");
  });
}

TEST(Confirmation, ALaterErrorDoesNotHideACommitOfUnknownFate) {
  with_table([](TestServer& server, TestClient& client) {
    server.database.storage().pause();
    EXPECT_EQ(client.query("BEGIN; UPDATE t SET n = 1; COMMIT; SELECT 1 / 0"), "silence");
    server.database.crash();
    EXPECT_EQ(client.replies(), "E(FATAL 08007) closed");
  });
}

TEST(Confirmation, StandingByDuringACommitDoesNotCallItRolledBack) {
  with_table([](TestServer& server, TestClient& client) {
    server.database.storage().pause();
    EXPECT_EQ(client.query("UPDATE t SET n = 1"), "silence");
    server.server->stand_by();
    const std::string last_words = client.replies();
    EXPECT_TRUE(last_words == "E(FATAL 08007) closed" || last_words == "closed") << last_words;
  });
}

TEST(Confirmation, StandingByWhileARowAwaitsConfirmationTellsTheClientToReconnect) {
  with_table([](TestServer& server, TestClient& writer) {
    TestClient reader = server.log_in();
    server.database.storage().pause();
    EXPECT_EQ(writer.query("UPDATE t SET n = 1"), "silence");
    EXPECT_EQ(reader.query("SELECT n FROM t FOR UPDATE"), "silence");
    server.server->stand_by();
    const std::string last_words = reader.replies();
    EXPECT_TRUE(last_words == "E(FATAL 57P01) closed" || last_words == "closed") << last_words;
  });
}

TEST(Confirmation, ARefusalWithNoCommitBehindItIsAnOrdinaryError) {
  with_table([](TestServer& server, TestClient& client) {
    server.database.storage().tail().fail(error(Code::unavailable, "no storage majority"));
    const std::string read =
        parse_message("s", "SELECT * FROM t") + bind_message("", "s") + execute_message() + frame('S');
    // The client never heard that "s" was prepared, so it must be able to prepare it again.
    for (int attempt = 0; attempt < 2; ++attempt) {
      client.send(read);
      EXPECT_EQ(client.replies(), "E(ERROR 53000) Z(I)");
    }
  });
}

TEST(Confirmation, WhatACommitHasDoneToChannelsIsNeverCalledRefused) {
  for (const char* statement : {"NOTIFY jobs", "UNLISTEN jobs", "LISTEN other"}) {
    with_table([&](TestServer& server, TestClient& client) {
      TestClient bystander = server.log_in();
      for (TestClient* each : {&client, &bystander}) EXPECT_EQ(each->query("LISTEN jobs"), "C(LISTEN) Z(I)");
      server.database.storage().tail().fail(error(Code::unavailable, "no storage majority"));
      EXPECT_EQ(bystander.query("TABLE t"), "E(ERROR 53000) Z(I)");
      EXPECT_EQ(client.query(statement), "E(FATAL 08007) closed");
    });
  }
}

TEST(Confirmation, ANewListenerReadsEachCommitOfWhichItWillNotHear) {
  with_table([](TestServer& server, TestClient& sender) {
    TestClient listener = server.log_in();
    server.database.storage().pause();
    EXPECT_EQ(sender.query("UPDATE t SET n = 1; NOTIFY jobs"), "silence");
    EXPECT_EQ(listener.query("BEGIN; LISTEN jobs; COMMIT; SELECT n FROM t"), "silence");
    server.database.storage().resume();
    EXPECT_EQ(listener.replies(), "C(BEGIN) C(LISTEN) C(COMMIT) T D(1) C(SELECT 1) Z(I)");
  });
}

TEST(Confirmation, ARefusedDiscardAllEndsTheConnection) {
  with_table([](TestServer& server, TestClient& client) {
    TestClient stager = server.log_in();
    stager.query("CREATE TEMP TABLE own (n int)");
    EXPECT_EQ(client.query("DISCARD ALL"), "C(DISCARD ALL) Z(I)");
    log::Tail& tail = server.database.storage().tail();
    tail.fail(error(Code::unavailable, "no storage majority"));
    EXPECT_EQ(client.query("TABLE t"), "E(ERROR 53000) Z(I)");
    for (TestClient* each : {&client, &stager})
      EXPECT_EQ(each->query("DISCARD ALL"), "E(FATAL 53000) closed");
  });
}

TEST(Confirmation, AChannelThatATransactionLeavesAndJoinsAgainLosesNothing) {
  with_table([](TestServer& server, TestClient& sender) {
    TestClient listener = server.log_in();
    const auto heard_across = [&](std::string_view change) {
      listener.query("LISTEN jobs; LISTEN other");
      listener.query("BEGIN");
      sender.query("NOTIFY jobs; NOTIFY other");
      listener.query(change);
      return std::ranges::count(listener.query("COMMIT"), 'A');
    };
    EXPECT_EQ(heard_across("UNLISTEN jobs; LISTEN jobs"), 2);
    EXPECT_EQ(heard_across("UNLISTEN *; LISTEN jobs"), 1);
    EXPECT_EQ(heard_across("LISTEN jobs; UNLISTEN *"), 0);
  });
}

TEST(Confirmation, ARefusedPrepareCanBeRetried) {
  with_table([](TestServer& server, TestClient& writer) {
    TestClient client = server.log_in();
    client.query("PREPARE earlier AS SELECT 1");
    server.database.storage().pause();
    EXPECT_EQ(writer.query("UPDATE t SET n = 1"), "silence");
    client.send(
        query_message("DEALLOCATE earlier; PREPARE earlier AS SELECT 3; DEALLOCATE ALL; PREPARE p AS SELECT "
                      "2; SELECT FROM t FOR UPDATE"));
    EXPECT_EQ(client.replies(std::chrono::seconds(30)), "E(ERROR 53000) Z(I)");
    server.database.storage().resume();
    EXPECT_EQ(client.query("PREPARE p AS SELECT 2; EXECUTE earlier"), "C(PREPARE) T D(1) C(SELECT 1) Z(I)");
  });
}

TEST(Confirmation, ARefusedDeallocateKeepsAStatementOfTheProtocol) {
  for (const char* name : {"s", "ALL"}) {
    with_table([&](TestServer& server, TestClient& writer) {
      TestClient client = server.log_in();
      client.send(parse_message("s", "SELECT 1") + frame('S'));
      client.replies();
      server.database.storage().pause();
      EXPECT_EQ(writer.query("UPDATE t SET n = 1"), "silence");
      client.send(query_message(fmt::format("DEALLOCATE {}; SELECT FROM t FOR UPDATE", name)));
      EXPECT_EQ(client.replies(std::chrono::seconds(30)), "E(ERROR 53000) Z(I)");
      server.database.storage().resume();
      EXPECT_EQ(client.query("DEALLOCATE s; DEALLOCATE s"), "C(DEALLOCATE) E(ERROR 26000) Z(I)");
    });
  }
}

TEST(Confirmation, WhoHasHadALockSeesTheLastHoldersCommitInItsNextTransaction) {
  for (const char* lock : {"SELECT pg_advisory_xact_lock(1)", "LOCK t IN SHARE MODE",
                           "SELECT FROM mutex WHERE id = 1 FOR UPDATE"}) {
    for (const char* end : {"COMMIT", "ROLLBACK"}) {
      with_table([&](TestServer& server, TestClient& writer) {
        writer.query("CREATE TABLE mutex (id int PRIMARY KEY); INSERT INTO mutex VALUES (1)");
        TestClient reader = server.log_in();
        server.database.storage().pause();
        EXPECT_EQ(writer.query("SELECT pg_advisory_xact_lock(1) FROM mutex FOR UPDATE; UPDATE t SET n = 7"),
                  "silence");
        EXPECT_EQ(reader.query(fmt::format("BEGIN; {}; {}; SELECT n FROM t", lock, end)), "silence");
        server.database.storage().resume();
        EXPECT_THAT(reader.replies(), testing::EndsWith("D(7) C(SELECT 1) Z(I)"));
      });
    }
  }
}

TEST(Confirmation, ADeposedPrimaryShowsNeitherRowsNorTheCatalog) {
  with_table([](TestServer& server, TestClient& client) {
    TestClient other = server.log_in();
    server.database.crash();
    EXPECT_EQ(client.query("SELECT * FROM t"), "E(FATAL 57P01) closed");
    EXPECT_EQ(other.query("SELECT relname FROM pg_class"), "E(FATAL 57P01) closed");
  });
}

TEST(Confirmation, ADeposedPrimaryTurnsNewClientsAwayBeforeItKnowsToStandBy) {
  with_table([](TestServer& server, TestClient&) {
    server.database.crash();
    EXPECT_EQ(server.connect().log_in(), "E(FATAL 57P03) closed");
  });
}

// From now on no confirmation succeeds, as when the lease has run out, until storage resumes.
void hold_up_everybody(TestServer& server) {
  server.database.storage().pause();
  Transaction awaited_by_all(*server.database, Confirmation::deferred);
  ASSERT_OK(awaited_by_all.begin());
  ASSERT_OK(awaited_by_all.create_tree());
  ASSERT_OK(awaited_by_all.commit([] {}));
}

// The client's next round trip is refused, as when storage is away, though it has committed nothing.
std::string refused(TestServer& server, TestClient& client, std::string_view messages) {
  hold_up_everybody(server);
  client.send(messages);
  const std::string replies = client.replies(std::chrono::seconds(10));
  server.database.storage().resume();
  log::Tail& tail = server.database.storage().tail();
  EXPECT_OK(tail.wait_durable(tail.end(), io::after(std::chrono::seconds(1))));
  return replies;
}

TEST(Confirmation, ARefusedStepOfAnExtendedQuerySkipsASimpleOneBeforeTheSync) {
  const std::string insert = run_message("INSERT INTO t VALUES (2, 0)");
  for (const std::string& simple :
       {query_message("SELECT 1"), query_message("SELECT 1 / 0"), query_message("COPY t FROM STDIN"),
        query_message("SELECT repeat('x', 100000)"), frame('Q', "no end"), frame('F')}) {
    with_table([&](TestServer& server, TestClient& client) {
      EXPECT_EQ(refused(server, client, run_message("SELECT * FROM t") + simple + insert + frame('S')),
                "E(ERROR 53000) Z(I)");
      EXPECT_EQ(client.query("SELECT id FROM t"), "T D(1) C(SELECT 1) Z(I)");
    });
  }
}

TEST(Confirmation, OpeningABlockOrASavepointIsNotRefused) {
  for (const auto& [messages, replies] : std::initializer_list<std::pair<std::string, std::string_view>>{
           {query_message("BEGIN READ ONLY; SAVEPOINT s"), "C(BEGIN) C(SAVEPOINT) Z(T)"},
           {run_message("START TRANSACTION") + frame('S'), "1 2 C(START TRANSACTION) Z(T)"},
           {run_message("BEGIN") + query_message("SAVEPOINT s"), "1 2 C(BEGIN) C(SAVEPOINT) Z(T)"},
           {query_message("BEGIN; SELECT * FROM t; SAVEPOINT s"), "E(ERROR 53000) Z(E)"},
           {query_message("BEGIN; SELECT * FROM missing"), "E(ERROR 53000) Z(E)"},
           {parse_message("b", "BEGIN") + parse_message("", "SELECT * FROM t") + bind_message("", "b") +
                execute_message() + frame('S'),
            "E(ERROR 53000) Z(E)"}}) {
    with_table([&](TestServer& server, TestClient& client) {
      EXPECT_EQ(refused(server, client, messages), replies);
    });
  }
}

TEST(Confirmation, ABeginDoesNotLetOutWhatCameBeforeIt) {
  with_table([](TestServer& server, TestClient& client) {
    TestClient reader = server.log_in();
    reader.send(parse_message("b", "BEGIN") + frame('S'));
    EXPECT_EQ(reader.replies(), "1 Z(I)");
    server.database.storage().pause();
    EXPECT_EQ(client.query("UPDATE t SET n = 1; COMMIT; BEGIN"), "silence");
    server.database.crash();
    EXPECT_EQ(client.replies(), "E(FATAL 08007) closed");
    reader.send(parse_message("", "SELECT * FROM t") + bind_message("", "b") + execute_message() +
                frame('S'));
    EXPECT_EQ(reader.replies(), "E(FATAL 57P01) closed");
  });
}

TEST(Confirmation, AStatementWhoseReplyWasDroppedMayBeRunOrPreparedAgain) {
  with_table([](TestServer& server, TestClient& client) {
    const auto answer = [&](const std::string& messages) {
      client.send(messages + frame('S'));
      return client.replies();
    };
    const auto run = [](std::string_view name) { return bind_message("", name) + execute_message(); };
    std::string parses;
    for (int i = 0; i <= 100; ++i) parses += parse_message(std::to_string(i), "SELECT id FROM t");
    EXPECT_EQ(refused(server, client, parses + frame('S')), "E(ERROR 53000) Z(I)");
    EXPECT_EQ(answer(run("1")), "2 D(1) C(SELECT 1) Z(I)");
    EXPECT_EQ(answer(parse_message("2", "SELECT 7") + run("2")), "1 2 D(7) C(SELECT 1) Z(I)");
    EXPECT_EQ(answer(parse_message("2", "SELECT 8")), "E(ERROR 42P05) Z(I)");
    EXPECT_EQ(answer(run("0")), "E(ERROR 26000) Z(I)");  // Only so many are kept.
  });
}

TEST(Confirmation, AStatementThatARefusalBringsBackRunsAsItWasPrepared) {
  with_table([](TestServer& server, TestClient& client) {
    const auto answer = [&](const std::string& messages) {
      client.send(messages + frame('S'));
      return client.replies();
    };
    answer(parse_message("sum", "SELECT id + $1 FROM t") + parse_message("all", "TABLE t"));
    EXPECT_EQ(refused(server, client, query_message("DEALLOCATE ALL; TABLE t")), "E(ERROR 53000) Z(I)");
    client.query("ALTER TABLE t ADD m int");
    EXPECT_EQ(answer(parse_message("sum", "SELECT 1")), "E(ERROR 42P05) Z(I)");
    EXPECT_EQ(answer(bind_message("", "sum", {"4"}) + execute_message()), "2 D(5) C(SELECT 1) Z(I)");
    EXPECT_EQ(answer(bind_message("", "all") + execute_message()), "E(ERROR 0A000) Z(I)");
  });
}

TEST(Confirmation, ACloseIsNotRefused) {
  const std::string close = frame('C', std::string("Pp") + '\0');
  for (const auto& [messages, replies] : std::initializer_list<std::pair<std::string, std::string_view>>{
           {query_message("SELECT * FROM t"), "3 E(ERROR 53000) Z(I)"},
           {run_message("BEGIN") + query_message("SAVEPOINT s"), "3 1 2 C(BEGIN) C(SAVEPOINT) Z(T)"},
           {frame('S'), "3 Z(I)"},
           {run_message("SELECT * FROM t") + frame('S'), "E(ERROR 53000) Z(I)"}}) {
    with_table([&](TestServer& server, TestClient& client) {
      EXPECT_EQ(refused(server, client, close + messages), replies);
    });
  }
}

TEST(Confirmation, ASyncWithNothingToCommitIsNotRefused) {
  for (const auto& [before, reply] : {std::pair{"SELECT 1", "Z(I)"},
                                      {"BEGIN; UPDATE t SET n = 1", "Z(T)"},
                                      {"BEGIN; SELECT 1 / 0", "Z(E)"}}) {
    with_table([&](TestServer& server, TestClient& client) {
      client.query(before);
      EXPECT_EQ(refused(server, client, frame('S')), reply);
    });
  }
}

TEST(Confirmation, ASyncThatCommitsWaitsThoughAllBeforeItWasAnswered) {
  for (const std::string& before : {std::string(), frame('C', std::string("Pp") + '\0')}) {
    with_table([&](TestServer& server, TestClient& client) {
      client.send(run_message("UPDATE t SET n = 1") + frame('H'));
      EXPECT_EQ(client.replies(), "1 2 C(UPDATE 1) silence");
      server.database.storage().pause();
      client.send(before + frame('S'));
      EXPECT_EQ(client.replies(), "silence");
      server.database.crash();
      EXPECT_EQ(client.replies(), "E(FATAL 08007) closed");
    });
  }
}

TEST(Confirmation, TheSyncOfATransactionThatOnlyReadIsNotRefusedOnceItsRowsHaveGoneOut) {
  for (const std::string_view statement :
       {"SELECT * FROM t", "SELECT * FROM t FOR UPDATE", "DELETE FROM t WHERE id = 9",
        "SELECT set_config('application_name', 'till', false)"}) {
    with_table([&](TestServer& server, TestClient& client) {
      client.send(run_message("SET lock_timeout = 5") + run_message(statement) + frame('H'));
      client.replies();
      EXPECT_THAT(refused(server, client, frame('S')),
                  testing::AllOf(testing::EndsWith("Z(I)"), testing::Not(testing::HasSubstr("E("))))
          << statement;
      // A later refusal does not undo what that Sync has acknowledged.
      EXPECT_EQ(refused(server, client, query_message("SELECT 1")), "E(ERROR 53000) Z(I)");
      EXPECT_EQ(client.query("SHOW lock_timeout"), "T D(5ms) C(SHOW) Z(I)");
    });
  }
}

TEST(Confirmation, ARefusedCommitTakesThePlaceOfTheLastCompletionOrEndsTheConnection) {
  with_table([](TestServer& server, TestClient& client) {
    log::Tail& tail = server.database.storage().tail();
    tail.set_space_limit({.refuse_from = tail.end(), .cause = "the log is full"});
    client.send(run_message("UPDATE t SET n = 1") + frame('S'));
    EXPECT_EQ(client.replies(std::chrono::seconds(5)), "1 2 E(ERROR 53000) Z(I)");
    client.send(run_message("UPDATE t SET n = 1") + frame('H'));
    EXPECT_EQ(client.replies(), "1 2 C(UPDATE 1) silence");
    client.send(frame('S'));
    EXPECT_EQ(client.replies(std::chrono::seconds(5)), "E(FATAL 53000) closed");
    EXPECT_EQ(server.log_in().query("SELECT n FROM t"), "T D(0) C(SELECT 1) Z(I)");
  });
}

TEST(Confirmation, AConflictAtASyncIsAnOrdinaryErrorUnlessItIsRefused) {
  for (const bool is_refused : {false, true}) {
    with_table([&](TestServer& server, TestClient& client) {
      client.query("SET default_transaction_isolation = serializable");
      client.send(run_message("INSERT INTO t SELECT 2, n FROM t") + frame('H'));
      client.replies();
      server.log_in().query("UPDATE t SET n = 1");
      if (is_refused) hold_up_everybody(server);
      client.send(frame('S'));
      EXPECT_EQ(client.replies(std::chrono::seconds(5)),
                is_refused ? "E(FATAL 53000) closed" : "E(ERROR 40001) Z(I)");
    });
  }
}

TEST(Confirmation, ATimeoutEndsTheWaitAndShowsNothing) {
  for (const std::string& messages :
       {query_message("SELECT n FROM t; SELECT pg_sleep(3)"), query_message("SELECT n FROM t"),
        run_message("SELECT pg_sleep(3), n FROM t") + frame('S'),
        run_message("SELECT n FROM t") + frame('S')}) {
    with_table([&](TestServer& server, TestClient& client) {
      client.query("SET statement_timeout = 200");
      hold_up_everybody(server);
      client.send(messages);
      EXPECT_EQ(client.replies(std::chrono::milliseconds(900)), "E(ERROR 57014) Z(I)");
    });
  }
}

TEST(Confirmation, ButNotTheWaitForACommit) {
  with_table([](TestServer& server, TestClient& client) {
    client.query("SET statement_timeout = 200");
    server.database.storage().pause();
    client.send(query_message("BEGIN; UPDATE t SET n = 1; COMMIT; SELECT pg_sleep(3)"));
    EXPECT_EQ(client.replies(std::chrono::seconds(2)), "silence");
    server.database.storage().resume();
    EXPECT_EQ(client.replies(), "C(BEGIN) C(UPDATE 1) C(COMMIT) T E(ERROR 57014) Z(I)");
  });
}

TEST(Confirmation, ANameDoesNotRunAReplacementWhoseReplyWasDropped) {
  for (const auto& [name, close] : {std::pair{"s", frame('C', std::string("Ss") + '\0')},
                                    {"s", run_message("DEALLOCATE s")},
                                    {"s", run_message("DEALLOCATE ALL")},
                                    {"", ""}}) {
    with_table([&](TestServer& server, TestClient& client) {
      const auto answer = [&](const std::string& messages) {
        client.send(messages + frame('S'));
        return client.replies();
      };
      EXPECT_EQ(answer(parse_message(name, "SELECT 1")), "1 Z(I)");
      const std::string parses = parse_message(name, "SELECT 2") + parse_message("other", "SELECT 3");
      EXPECT_EQ(refused(server, client, close + parses + frame('S')), "E(ERROR 53000) Z(I)");
      EXPECT_EQ(answer(bind_message("", name) + execute_message()), "E(ERROR 26000) Z(I)");
      if (*name != '\0') {  // A second attempt finds nothing to close.
        EXPECT_EQ(refused(server, client, parses + frame('S')), "E(ERROR 53000) Z(I)");
        EXPECT_EQ(answer(bind_message("", name) + execute_message()), "E(ERROR 26000) Z(I)");
      }
      EXPECT_EQ(answer(bind_message("", "other") + execute_message()), "2 D(3) C(SELECT 1) Z(I)");
    });
  }
}

TEST(Confirmation, NoSavepointSurvivesRepliesThatWereDropped) {
  with_table([](TestServer& server, TestClient& client) {
    client.query("BEGIN; SAVEPOINT s");
    EXPECT_EQ(refused(server, client, query_message("UPDATE t SET n = n - 10; RELEASE s; SAVEPOINT s")),
              "E(ERROR 53000) Z(E)");
    EXPECT_EQ(client.query("ROLLBACK TO s"), "E(ERROR 53000) Z(E)");
    EXPECT_EQ(client.query("COMMIT"), "E(ERROR 53000) Z(I)");
    EXPECT_EQ(client.query("SELECT n FROM t"), "T D(0) C(SELECT 1) Z(I)");
  });
}

TEST(Confirmation, ACommitFailsAloudIfARefusalHasTakenItsSavepoints) {
  for (const std::string_view step :
       {"SELECT 1", "SELECT 1 / 0", "RELEASE s; TABLE t", "ROLLBACK TO s; TABLE t"}) {
    for (const auto& [end, reply] : {std::pair{"COMMIT", "E(ERROR 53000) Z(I)"},
                                     {"COMMIT AND CHAIN", "E(ERROR 53000) Z(E)"},
                                     {"ROLLBACK", "C(ROLLBACK) Z(I)"}}) {
      with_table([&](TestServer& server, TestClient& client) {
        client.query("BEGIN; UPDATE t SET n = 1; SAVEPOINT s");
        EXPECT_EQ(refused(server, client, query_message(step)), "E(ERROR 53000) Z(E)");
        client.query("ROLLBACK TO s");
        client.send(run_message(end) + frame('S'));
        EXPECT_EQ(client.replies(), std::string("1 2 ") + reply) << step;
        client.query("ROLLBACK");
        EXPECT_EQ(client.query("BEGIN; SELECT n FROM t; SAVEPOINT s; SELECT 1 / 0"),
                  "C(BEGIN) T D(0) C(SELECT 1) C(SAVEPOINT) E(ERROR 22012) Z(E)");
        EXPECT_EQ(client.query("COMMIT"), "C(ROLLBACK) Z(I)");
      });
    }
  }
}

TEST(Confirmation, SoDoesOneWithoutSavepoints) {
  with_table([](TestServer& server, TestClient& client) {
    client.query("BEGIN; SAVEPOINT s; COMMIT; BEGIN");
    EXPECT_EQ(refused(server, client, query_message("SELECT 1")), "E(ERROR 53000) Z(E)");
    EXPECT_EQ(client.query("COMMIT"), "E(ERROR 53000) Z(I)");
  });
}

TEST(Confirmation, APortalDoesNotGoOnBehindRowsThatWereDropped) {
  // The longer rows are refused in the middle of the statement.
  for (const std::string_view length : {"1", "100000"}) {
    with_table([&](TestServer& server, TestClient& client) {
      client.query("BEGIN");
      client.send(
          parse_message("", fmt::format("SELECT repeat('x', {}) FROM generate_series(1, 9)", length)) +
          bind_message("p", "") + frame('S'));
      EXPECT_EQ(client.replies(), "1 2 Z(T)");
      client.query("SAVEPOINT s");
      EXPECT_EQ(refused(server, client, execute_message("p", 2) + frame('S')), "E(ERROR 53000) Z(E)");
      client.query("ROLLBACK TO s");
      client.send(execute_message("p", 1) + frame('S'));
      EXPECT_EQ(client.replies(), "E(ERROR 53000) Z(E)");
    });
  }
}

TEST(Confirmation, ASetWhoseReplyWasDroppedIsUndone) {
  with_table([](TestServer& server, TestClient& client) {
    client.query("SET lock_timeout = 5");
    EXPECT_THAT(refused(server, client, query_message("SET lock_timeout = 6; COMMIT; SET lock_timeout = 7")),
                testing::StartsWith("E(ERROR 53000)"));
    EXPECT_EQ(client.query("SHOW lock_timeout"), "T D(5ms) C(SHOW) Z(I)");
  });
}

TEST(Confirmation, NoHandlerOrLimitSwallowsARefusal) {
  for (const std::string_view step :
       {"BEGIN PERFORM tell(9); EXCEPTION WHEN OTHERS THEN NULL; END",
        "BEGIN PERFORM tell(9); EXCEPTION WHEN insufficient_resources THEN PERFORM tell(9); END",
        "PERFORM b.n FROM t a LEFT JOIN t b ON b.id = a.n WHERE tell(a.id) LIMIT 1"}) {
    with_table([&](TestServer& server, TestClient& client) {
      ASSERT_EQ(
          client.query("INSERT INTO t SELECT generate_series(2, 2000), 0; CREATE FUNCTION tell(id int) "
                       "RETURNS bool STABLE LANGUAGE plpgsql AS $$ BEGIN IF id > 1 THEN FOR i IN 1..10 LOOP "
                       "RAISE NOTICE '%', repeat('x', 4000); END LOOP; END IF; RETURN true; END $$"),
          "C(INSERT 0 1999) C(CREATE FUNCTION) Z(I)");
      const std::string job = fmt::format("DO $$ BEGIN {}; UPDATE t SET n = 1 WHERE id = 1; END $$", step);
      EXPECT_EQ(refused(server, client, query_message(job)), "E(ERROR 53000) Z(I)") << step;
      EXPECT_EQ(refused(server, client, run_message(job) + frame('S')), "E(ERROR 53000) Z(I)") << step;
      EXPECT_EQ(client.query("SELECT sum(n) FROM t"), "T D(0) C(SELECT 1) Z(I)");
    });
  }
}

TEST(Confirmation, AHandlerDoesNotGoOnAfterACommitOfUnknownFate) {
  with_table([](TestServer& server, TestClient& client) {
    const std::string job =
        "DO $$ BEGIN UPDATE t SET n = 1; COMMIT; BEGIN FOR i IN 1..10 LOOP RAISE NOTICE '%', repeat('x', "
        "4000); END LOOP; EXCEPTION WHEN OTHERS THEN NULL; END; UPDATE t SET n = 2; COMMIT; END $$";
    EXPECT_EQ(refused(server, client, query_message(job)), "E(FATAL 08007) closed");
    EXPECT_EQ(server.log_in().query("SELECT n FROM t"), "T D(1) C(SELECT 1) Z(I)");
  });
}

TEST(Confirmation, AHandlerStillCatchesTheCodeOfARefusalIfAFunctionRaisesIt) {
  with_table([](TestServer&, TestClient& client) {
    EXPECT_EQ(
        client.query("DO $$ BEGIN RAISE insufficient_resources; EXCEPTION WHEN OTHERS THEN NULL; END $$"),
        "C(DO) Z(I)");
  });
}

}  // namespace
}  // namespace spillway::pgwire
