#include <gmock/gmock.h>

#include "pgwire/testing/test_server.h"

namespace spillway::pgwire {
namespace {

using namespace std::chrono_literals;
using namespace std::string_view_literals;

const std::string sync = frame('S');

template <typename Story>
void with_table(Story story) {
  with_server({}, [&](TestServer& server) {
    TestClient client = server.log_in();
    client.query("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)");
    story(server, client);
  });
}

TEST(SimpleQuery, StopsAtTheFirstErrorAndUndoesWhatCameBefore) {
  with_table([](TestServer&, TestClient& client) {
    EXPECT_EQ(client.query("DELETE FROM t; SELECT 1 / 0; SELECT 2"), "C(DELETE 3) E(ERROR 22012) Z(I)");
    EXPECT_EQ(client.query("SELECT count(*) FROM t"), "T D(3) C(SELECT 1) Z(I)");
    EXPECT_EQ(client.query(" ; "), "I Z(I)");
  });
}

TEST(ExtendedQuery, APipelineIsOneTransactionAndSkipsToSyncAfterAnError) {
  with_table([](TestServer&, TestClient& client) {
    client.send(parse_message("add", "INSERT INTO t VALUES ($1)") + bind_message("", "add", {"4"}) +
                execute_message() + bind_message("", "add", {"1"}) + execute_message() +
                bind_message("", "add", {"5"}) + execute_message() + sync);
    EXPECT_EQ(client.replies(), "1 2 C(INSERT 0 1) 2 E(ERROR 23505) Z(I)");
    client.send(bind_message("", "add", {"4"}) + execute_message() + sync);
    EXPECT_EQ(client.replies(), "2 C(INSERT 0 1) Z(I)");
  });
}

TEST(ExtendedQuery, MessagesMayArriveOneByteAtATime) {
  with_table([](TestServer&, TestClient& client) {
    for (const char byte : run_message("SELECT max(id) FROM t") + sync) {
      client.send({&byte, 1});
      ASSERT_OK(io::sleep_for(1ms));
    }
    EXPECT_EQ(client.replies(), "1 2 D(3) C(SELECT 1) Z(I)");
  });
}

TEST(ExtendedQuery, APortalResumesUntilItsTransactionEnds) {
  with_table([](TestServer&, TestClient& client) {
    client.query("BEGIN");
    client.send(parse_message("", "SELECT id FROM t ORDER BY id") + bind_message("p", "") +
                execute_message("p", 2) + sync);
    EXPECT_EQ(client.replies(), "1 2 D(1) D(2) s Z(T)");
    client.query("SELECT 'something else'");
    client.send(execute_message("p", 2) + sync);
    EXPECT_EQ(client.replies(), "D(3) C(SELECT 1) Z(T)");
    client.query("COMMIT");
    client.send(execute_message("p") + sync);
    EXPECT_EQ(client.replies(), "E(ERROR 34000) Z(I)");
  });
}

TEST(ExtendedQuery, APortalOrACursorIsNotSaidToBeMissingWhereOnlyTheOtherKindWillDo) {
  with_table([](TestServer&, TestClient& client) {
    const auto answer = [&](const std::string& messages) {
      client.send(messages + sync);
      return client.replies();
    };
    client.query("BEGIN; DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id");
    answer(parse_message("s", "SELECT id FROM t ORDER BY id") + bind_message("p", "s"));
    client.query("SAVEPOINT a");
    for (const std::string_view text : {"MOVE FORWARD 1 p", "MOVE BACKWARD ALL p", "FETCH p", "CLOSE p"}) {
      EXPECT_EQ(client.query(text), "E(ERROR 0A000) Z(E)") << text;
      client.query("ROLLBACK TO a");
    }
    EXPECT_EQ(answer(execute_message("c")), "E(ERROR 0A000) Z(E)");
    EXPECT_EQ(client.query("ROLLBACK TO a; DECLARE p CURSOR FOR SELECT 1"),
              "C(ROLLBACK) E(ERROR 42P03) Z(E)");
    client.query("ROLLBACK TO a");
    EXPECT_EQ(answer(bind_message("c", "s")), "E(ERROR 42P03) Z(E)");
    EXPECT_EQ(client.query("ROLLBACK TO a; FETCH c"), "C(ROLLBACK) T D(1) C(FETCH 1) Z(T)");
    EXPECT_EQ(answer(execute_message("p", 1)), "D(1) s Z(T)");
    EXPECT_EQ(client.query("COMMIT; MOVE p"), "C(COMMIT) E(ERROR 34000) Z(I)");
  });
}

TEST(ExtendedQuery, ACloseMessageEndsACursorAndCloseAllEndsPortals) {
  with_table([](TestServer&, TestClient& client) {
    client.query("BEGIN; DECLARE c CURSOR FOR SELECT id FROM t");
    client.send(frame('C', "Pc\0"sv) + parse_message("s", "SELECT id FROM t") + bind_message("p", "s") +
                sync);
    EXPECT_EQ(client.replies(), "3 1 2 Z(T)");
    EXPECT_EQ(client.query("DECLARE c CURSOR FOR SELECT 1"), "C(DECLARE CURSOR) Z(T)");
    client.send(run_message("CLOSE ALL") + execute_message("p") + sync);
    EXPECT_EQ(client.replies(), "1 2 C(CLOSE CURSOR ALL) E(ERROR 34000) Z(E)");
  });
}

TEST(ExtendedQuery, CloseAllSparesThePortalThatRunsIt) {
  with_table([](TestServer&, TestClient& client) {
    client.query("BEGIN");
    client.send(parse_message("s", "CLOSE ALL") + bind_message("older", "s") + bind_message("p", "s") +
                bind_message("newer", "s") + execute_message("p") + frame('D', "Pp\0"sv) +
                bind_message("older", "s") + bind_message("newer", "s") + bind_message("p", "s") + sync);
    EXPECT_EQ(client.replies(), "1 2 2 2 C(CLOSE CURSOR ALL) n 2 2 E(ERROR 42P03) Z(E)");
  });
}

TEST(ExtendedQuery, ARollbackEndsThePortalsThatAreNewerThanItsSavepoint) {
  with_table([](TestServer&, TestClient& client) {
    const auto answer = [&](const std::string& messages) {
      client.send(messages + sync);
      return client.replies();
    };
    client.query("BEGIN");
    answer(parse_message("s", "SELECT id FROM t ORDER BY id") + bind_message("older", "s") +
           execute_message("older", 1));
    client.query("SAVEPOINT a; INSERT INTO t (id) VALUES (4); SAVEPOINT b");
    EXPECT_EQ(answer(bind_message("newer", "s") + execute_message("newer", 3)), "2 D(1) D(2) D(3) s Z(T)");
    client.query("RELEASE b; ROLLBACK TO a");
    EXPECT_EQ(answer(execute_message("older")), "D(2) D(3) C(SELECT 2) Z(T)");
    EXPECT_EQ(answer(execute_message("newer")), "E(ERROR 34000) Z(E)");
  });
}

TEST(ExtendedQuery, ASuspendedPortalKeepsItsTableUntilItIsClosed) {
  with_table([](TestServer&, TestClient& client) {
    client.query("BEGIN");
    client.send(parse_message("s", "SELECT id FROM t") + bind_message("p", "s") + execute_message("p", 1) +
                sync);
    EXPECT_EQ(client.replies(), "1 2 D(1) s Z(T)");
    client.query("SAVEPOINT a");
    EXPECT_EQ(client.query("TRUNCATE t"), "E(ERROR 55006) Z(E)");
    client.query("ROLLBACK TO a");
    client.send(frame('C', "Pp\0"sv) + bind_message("", "s") + execute_message("", 1) + sync);
    EXPECT_EQ(client.replies(), "3 2 D(1) s Z(T)");
    EXPECT_EQ(client.query("TRUNCATE t"), "C(TRUNCATE TABLE) Z(T)");  // A Query closes the unnamed portal.
  });
}

TEST(ExtendedQuery, NamesAreCheckedAndCanBeFreed) {
  with_table([](TestServer&, TestClient& client) {
    const auto answer = [&](const std::string& messages) {
      client.send(messages + sync);
      return client.replies();
    };
    EXPECT_EQ(answer(bind_message("", "s")), "E(ERROR 26000) Z(I)");
    EXPECT_EQ(answer(parse_message("s", "SELECT $1::int") + frame('D', "Ss\0"sv)), "1 t T Z(I)");
    EXPECT_EQ(answer(parse_message("s", "SELECT 2")), "E(ERROR 42P05) Z(I)");
    EXPECT_EQ(answer(bind_message("", "s")), "E(ERROR 08P01) Z(I)");
    EXPECT_EQ(
        answer(frame('C', "Ss\0"sv) + parse_message("s", "") + bind_message("", "s") + execute_message()),
        "3 1 2 I Z(I)");
    EXPECT_EQ(client.query("DEALLOCATE s"), "C(DEALLOCATE) Z(I)");
    EXPECT_EQ(answer(bind_message("", "s")), "E(ERROR 26000) Z(I)");
  });
}

TEST(ExtendedQuery, AMalformedMessageFailsTheTransactionButNotTheConnection) {
  with_table([](TestServer&, TestClient& client) {
    client.query("BEGIN; DELETE FROM t");
    client.send(frame('B', "no terminator") + sync);
    EXPECT_EQ(client.replies(), "E(ERROR 08P01) Z(E)");
    EXPECT_EQ(client.query("COMMIT; SELECT count(*) FROM t"), "C(ROLLBACK) T D(3) C(SELECT 1) Z(I)");
  });
}

TEST(Copy, WhatFollowsABadLineIsDiscarded) {
  with_table([](TestServer&, TestClient& client) {
    EXPECT_EQ(client.query("COPY t FROM STDIN"), "G silence");
    client.send(frame('d', "4\nfive\n") + frame('d', "6\n") + frame('c'));
    EXPECT_EQ(client.replies(), "E(ERROR 22P02) Z(I)");
    EXPECT_EQ(client.query("COPY t TO STDOUT"), "H d d d c C(COPY 3) Z(I)");
  });
}

TEST(Copy, OneThatWaitsForDataStillTimesOut) {
  with_table([](TestServer&, TestClient& client) {
    client.query("SET statement_timeout = 300");
    EXPECT_EQ(client.query("COPY t FROM STDIN"), "G E(ERROR 57014) Z(I)");
  });
}

TEST(Cancel, NeedsTheRightSecret) {
  with_table([](TestServer& server, TestClient& holder) {
    TestClient waiter = server.log_in();
    holder.query("BEGIN; DELETE FROM t WHERE id = 1");
    EXPECT_EQ(waiter.query("DELETE FROM t WHERE id = 1"), "silence");
    const auto cancel_with = [&](Bytes packet) {
      TestClient canceller = server.connect();
      canceller.send(packet);
      EXPECT_EQ(canceller.replies(), "closed");
    };
    std::string guess = waiter.cancel_packet();
    guess.back() ^= 1;
    cancel_with(guess);
    EXPECT_EQ(waiter.replies(), "silence");
    cancel_with(waiter.cancel_packet());
    EXPECT_EQ(waiter.replies(), "E(ERROR 57014) Z(I)");
  });
}

TEST(Settings, TheClientHearsOfAChangeAndOfItsRollback) {
  with_table([](TestServer&, TestClient& client) {
    EXPECT_EQ(client.query("BEGIN; SET TimeZone = 'Asia/Tokyo'"), "C(BEGIN) C(SET) S(TimeZone) Z(T)");
    EXPECT_EQ(client.query("ROLLBACK; SHOW timezone"), "C(ROLLBACK) T D(UTC) C(SHOW) S(TimeZone) Z(I)");
  });
}

TEST(Settings, AnIdleTransactionIsEndedButAnIdleSessionIsNot) {
  with_table([](TestServer& server, TestClient& other) {
    TestClient client = server.log_in("-c idle_in_transaction_session_timeout=2s");
    EXPECT_EQ(client.replies(10s), "silence");
    client.query("BEGIN; DELETE FROM t");
    EXPECT_EQ(client.replies(10s), "E(FATAL 25P03) closed");
    EXPECT_EQ(other.query("DELETE FROM t"), "C(DELETE 3) Z(I)");
  });
}

TEST(Connection, AnIdleTransactionTimesOutAsABlockerOnlyWhileItBlocks) {
  for (const std::string& holding : {query_message("BEGIN; DELETE FROM t"), run_message("DELETE FROM t")}) {
    with_table([&](TestServer& server, TestClient& other) {
      TestClient holder = server.log_in("-c idle_blocker_timeout=2s");
      holder.send(holding);
      holder.drain();
      EXPECT_EQ(holder.replies(10s), "silence");
      EXPECT_EQ(other.query("DELETE FROM t"), "C(DELETE 3) Z(I)");
      EXPECT_THAT(holder.replies(), testing::EndsWith("E(FATAL 25P03) closed"));
    });
  }
}

TEST(Connection, TheTimeoutForIdleBlockersSparesThoseThatWorkOrHaveNoTransaction) {
  with_table([](TestServer& server, TestClient& other) {
    TestClient holder = server.log_in("-c idle_blocker_timeout=2s");
    holder.query("SELECT pg_advisory_lock(1)");
    other.send(query_message("SELECT pg_advisory_lock(1)"));
    EXPECT_EQ(other.replies(10s), "silence");
    holder.send(query_message("BEGIN; SELECT pg_sleep(5)"));
    EXPECT_THAT(holder.replies(10s), testing::EndsWith("Z(T)"));
    for (int round = 0; round < 5; ++round) {
      EXPECT_EQ(other.replies(1500ms), "silence");
      EXPECT_THAT(holder.query("SELECT 1"), testing::EndsWith("Z(T)"));
    }
    holder.query("SET LOCAL idle_blocker_timeout = 0");
    EXPECT_EQ(other.replies(10s), "silence");
  });
}

TEST(Connection, AWaiterWhoseClientHasGoneLeavesTheQueueAndFreesItsOwnLocks) {
  with_table([](TestServer& server, TestClient& holder) {
    holder.query("BEGIN; DELETE FROM t WHERE id = 1");
    {
      TestClient waiter = server.log_in();
      waiter.query("BEGIN; DELETE FROM t WHERE id = 2");
      EXPECT_EQ(waiter.query("DELETE FROM t WHERE id = 1"), "silence");
    }
    EXPECT_EQ(server.log_in().query("DELETE FROM t WHERE id = 2"), "C(DELETE 1) Z(I)");
  });
}

TEST(Connection, AClientThatStopsBeforeItsSyncIsIdleInATransaction) {
  with_table([](TestServer& server, TestClient& client) {
    client.query("SET idle_in_transaction_session_timeout = 100");
    client.send(parse_message("", "DELETE FROM t") + bind_message("", "") + execute_message());
    EXPECT_EQ(client.replies(), "1 2 C(DELETE 3) E(FATAL 25P03) closed");
    EXPECT_EQ(server.log_in().query("DELETE FROM t"), "C(DELETE 3) Z(I)");
  });
}

TEST(Connection, ATransactionThatHasOnlyParsedEndsWhenItsClientFallsSilent) {
  with_table([](TestServer& server, TestClient& client) {
    client.query("SET idle_in_transaction_session_timeout = '5s'");
    client.send(parse_message("one", "DELETE FROM t") + parse_message("two", "SELECT id FROM t"));
    EXPECT_EQ(client.replies(10s), "silence");
    EXPECT_EQ(server.log_in().query("ALTER TABLE t ADD note int"), "C(ALTER TABLE) Z(I)");
    client.send(bind_message("", "one") + execute_message() + sync);
    EXPECT_EQ(client.replies(), "1 1 2 C(DELETE 3) Z(I)");
  });
}

TEST(Connection, ASilenceAfterParseEndsNoTransactionThatHasDoneMore) {
  with_table([](TestServer&, TestClient& client) {
    const std::string parse = parse_message("", "SELECT id FROM t");
    client.send(parse_message("", "DELETE FROM t") + bind_message("", "") + execute_message() + parse);
    EXPECT_EQ(client.replies(10s), "silence");
    client.send(sync);
    EXPECT_EQ(client.replies(), "1 2 C(DELETE 3) 1 Z(I)");

    EXPECT_EQ(client.query("BEGIN; DELETE FROM t"), "C(BEGIN) C(DELETE 0) Z(T)");
    client.send(parse);
    EXPECT_EQ(client.replies(10s), "silence");
    client.send(sync);
    EXPECT_EQ(client.replies(), "1 Z(T)");
  });
}

TEST(ExtendedQuery, AStatementThatWaitsForAlterTableIsDescribedAndRunWithTheNewColumns) {
  with_table([](TestServer& server, TestClient& client) {
    TestClient migration = server.log_in();
    migration.query("BEGIN; ALTER TABLE t ADD note int DEFAULT 7");
    client.send(run_message("SELECT * FROM t WHERE id = 1") + sync);
    EXPECT_EQ(client.replies(), "silence");
    EXPECT_EQ(migration.query("SELECT query FROM pg_stat_activity WHERE wait_event_type = 'Lock'; COMMIT"),
              "T D(SELECT * FROM t WHERE id = 1) C(SELECT 1) C(COMMIT) Z(I)");
    EXPECT_EQ(client.replies(), "1 2 D(1,7) C(SELECT 1) Z(I)");
  });
}

TEST(ExtendedQuery, AKeptStatementThatWaitsForAlterTableIsRefusedBeforeItIsDescribedAgain) {
  with_table([](TestServer& server, TestClient& client) {
    client.send(parse_message("kept", "SELECT * FROM t") + sync);
    EXPECT_EQ(client.replies(), "1 Z(I)");
    TestClient migration = server.log_in();
    migration.query("BEGIN; ALTER TABLE t RENAME id TO other");
    client.send(bind_message("", "kept") + execute_message() + sync);
    EXPECT_EQ(client.replies(), "silence");
    EXPECT_EQ(migration.query("SELECT query FROM pg_stat_activity WHERE wait_event_type = 'Lock'; COMMIT"),
              "T D(SELECT * FROM t) C(SELECT 1) C(COMMIT) Z(I)");
    EXPECT_EQ(client.replies(), "E(ERROR 0A000) Z(I)");
  });
}

}  // namespace
}  // namespace spillway::pgwire
