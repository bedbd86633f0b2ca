// N8: the ways in which a client can learn that a transaction has ended, while its commit is not yet durable.
#include <gmock/gmock.h>

#include "pgwire/testing/test_server.h"

namespace spillway::pgwire {
namespace {

constexpr std::string_view read = "SELECT n FROM t";
constexpr std::string_view old_value = "T D(0) C(SELECT 1) Z(I)";
constexpr std::string_view new_value = "T D(7) C(SELECT 1) Z(I)";

// The writer has held all sorts of locks, and changed only `t`. Its next transaction holds others.
template <typename Story>
void beside_an_undurable_commit(Story story) {
  with_server({}, [&](TestServer& server) {
    TestClient writer = server.log_in();
    TestClient observer = server.log_in();
    TestClient reader = server.log_in();
    writer.query(
        "CREATE TABLE t (n int); INSERT INTO t VALUES (0); CREATE TABLE closed (); CREATE TABLE later ();"
        "CREATE TABLE mutex (id int PRIMARY KEY, turns int); INSERT INTO mutex VALUES (1, 0), (2, 0), (3, 0);"
        "CREATE SEQUENCE numbers; SELECT nextval('numbers')");
    ASSERT_THAT(
        writer.query("BEGIN; SELECT pg_advisory_xact_lock(1); LOCK closed; UPDATE t SET n = 7;"
                     "SELECT FROM mutex WHERE id = 1 FOR UPDATE; SELECT FROM mutex WHERE id = 2 FOR SHARE"),
        testing::EndsWith("Z(T)"));
    server.database.storage().pause();
    ASSERT_EQ(writer.query("COMMIT; BEGIN; SELECT pg_advisory_xact_lock(2), nextval('numbers'); LOCK later;"
                           "SELECT FROM mutex WHERE id = 3 FOR UPDATE"),
              "silence");
    story(server, observer, reader);
  });
}

class EndedTransaction : public testing::TestWithParam<const char*> {};

INSTANTIATE_TEST_SUITE_P(
    , EndedTransaction,
    testing::Values(
        "SELECT count(*) FROM pg_locks", "SELECT min(xact_start) FROM pg_stat_activity",
        "SELECT pg_blocking_pids(1)", "SELECT pg_cancel_backend(999)", "SELECT pg_terminate_backend(999, 10)",
        "SELECT numbackends FROM pg_stat_database", "SELECT sum(calls) FROM pg_stat_statements",
        "SELECT count(*) FROM pg_stat_progress_create_index", "SELECT last_value FROM numbers",
        "SELECT last_value FROM pg_sequences", "SELECT pg_sequence_last_value('numbers')",
        "SELECT pg_advisory_lock(1)", "SELECT pg_try_advisory_xact_lock_shared(1)",
        "SELECT pg_try_advisory_lock(2)", "SELECT FROM mutex WHERE id = 1 FOR UPDATE",
        "SELECT FROM mutex WHERE id = 1 FOR KEY SHARE", "SELECT FROM mutex WHERE id = 2 FOR UPDATE NOWAIT",
        "SELECT FROM mutex WHERE id = 3 FOR UPDATE NOWAIT", "SELECT FROM mutex FOR SHARE SKIP LOCKED",
        "BEGIN; UPDATE mutex SET turns = turns + 1 WHERE id = 1",
        "BEGIN; DELETE FROM mutex WHERE id = 2; ROLLBACK",
        "BEGIN; SAVEPOINT s; SELECT FROM mutex WHERE id = 1 FOR UPDATE; ROLLBACK TO s",
        "INSERT INTO mutex VALUES (1, 0)", "INSERT INTO mutex VALUES (1, 0) ON CONFLICT DO NOTHING",
        "UPDATE mutex SET turns = 1 / turns WHERE id = 1", "BEGIN; LOCK closed IN SHARE MODE",
        "BEGIN; LOCK closed IN ROW EXCLUSIVE MODE", "BEGIN; LOCK closed IN ACCESS SHARE MODE",
        "BEGIN; LOCK later IN ACCESS SHARE MODE NOWAIT", "TABLE closed", "BEGIN; LOCK t IN SHARE MODE",
        "BEGIN; LOCK t IN SHARE ROW EXCLUSIVE MODE", "BEGIN; LOCK t IN EXCLUSIVE MODE"));

// The observer may have to wait itself. If it is answered, the reader must wait instead.
TEST_P(EndedTransaction, IsSeenOnAnotherConnection) {
  beside_an_undurable_commit([](TestServer& server, TestClient& observer, TestClient& reader) {
    EXPECT_EQ(reader.query(read), old_value);
    if (observer.query(GetParam()) == "silence") {
      server.database.storage().resume();
      EXPECT_THAT(observer.replies(), testing::HasSubstr("Z("));
      reader.send(query_message(read));
    } else {
      EXPECT_EQ(reader.query(read), "silence");
      server.database.storage().resume();
    }
    EXPECT_EQ(reader.replies(), new_value);
  });
}

TEST(EndedTransactions, AreSeenByTheNextStatementOfThePipelineThatLooked) {
  for (const char* between : {"", "COMMIT;", "ROLLBACK;"}) {
    beside_an_undurable_commit([&](TestServer& server, TestClient& observer, TestClient&) {
      EXPECT_EQ(observer.query(fmt::format("BEGIN; SELECT count(*) FROM pg_locks; {} {}", between, read)),
                "silence");
      server.database.storage().resume();
      EXPECT_THAT(observer.replies(), testing::HasSubstr("D(7) C(SELECT 1) Z("));
    });
  }
}

TEST(EndedTransactions, HoldUpNeitherWhoeverLooksNorAReaderOfOtherRows) {
  beside_an_undurable_commit([](TestServer&, TestClient& observer, TestClient& reader) {
    EXPECT_EQ(observer.query("SELECT count(*) FROM pg_stat_activity"), "T D(3) C(SELECT 1) Z(I)");
    EXPECT_EQ(reader.query("SELECT count(*) FROM mutex"), "T D(3) C(SELECT 1) Z(I)");
  });
}

TEST(EndedTransactions, ATransactionThatIsSentWholeHoldsUpNoReader) {
  beside_an_undurable_commit([](TestServer&, TestClient& payer, TestClient& reader) {
    EXPECT_EQ(payer.query(
                  "BEGIN; SELECT pg_advisory_xact_lock(1); UPDATE mutex SET turns = 1 WHERE id = 1; COMMIT"),
              "silence");
    EXPECT_EQ(reader.query(read), old_value);
  });
}

TEST(EndedTransactions, NoTransactionIsShownAsYoungerThanItsNow) {
  with_server({}, [](TestServer& server) {
    for (const char* next : {"COMMIT; BEGIN", "COMMIT AND CHAIN"}) {
      EXPECT_THAT(server.log_in().query(fmt::format(
                      "BEGIN; SELECT pg_sleep(0.001); {};"
                      "SELECT xact_start = now() FROM pg_stat_activity WHERE pid = pg_backend_pid()",
                      next)),
                  testing::EndsWith("D(t) C(SELECT 1) Z(T)"));
    }
  });
}

}  // namespace
}  // namespace spillway::pgwire
