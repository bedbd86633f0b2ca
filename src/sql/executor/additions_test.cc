// N19.
#include <gtest/gtest.h>

#include "io/random.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view share_additions = "SET spillway.shared_additions = on";
constexpr std::string_view add_five = "UPDATE shop SET balance = balance + 5 WHERE id = 1";
constexpr std::string_view balance_of_shop = "SELECT balance FROM shop WHERE id = 1";

// Both sessions have asked for it, and have begun a transaction. The third has done neither.
void with_two_adders(
    const std::function<void(TestSession& one, TestSession& other, TestSession& plain)>& story,
    std::string_view more_schema = "") {
  with_engine([&](TestEngine& engine) {
    TestSession one(engine);
    TestSession other(engine);
    TestSession plain(engine);
    plain.must(R"(
      CREATE TABLE shop (id int PRIMARY KEY, balance bigint NOT NULL DEFAULT 0, visits smallint DEFAULT 0,
                         cents numeric(6, 2) DEFAULT 0, stock int DEFAULT 9 CHECK (stock >= 0), rank int DEFAULT 0);
      CREATE INDEX ON shop (rank);
      CREATE TABLE sale (shop int REFERENCES shop);
      INSERT INTO shop (id) VALUES (1), (2), (3))");
    plain.must(more_schema);
    for (TestSession* session : {&one, &other}) {
      session->must(share_additions);
      session->must("SET lock_timeout = '10s'");
      session->must("BEGIN");
    }
    story(one, other, plain);
  });
}

TEST(SharedAdditions, NeitherWaitsAndEachTakesEffectWithItsCommit) {
  with_two_adders([](TestSession& one, TestSession& other, TestSession& plain) {
    EXPECT_EQ(one(add_five), "UPDATE 1");
    EXPECT_EQ(one("INSERT INTO sale VALUES (1)"), "INSERT 0 1");
    EXPECT_EQ(one("UPDATE shop SET rank = 7 WHERE id = 2 RETURNING balance"), "0");
    EXPECT_EQ(one("UPDATE shop SET balance = balance + 1 WHERE id = 9"), "UPDATE 0");
    EXPECT_EQ(
        other(
            "UPDATE shop SET balance = balance - 2, visits = 1 + visits, cents = cents + 0.25 WHERE id = 1"),
        "UPDATE 1");
    EXPECT_EQ(other.call(other.prepare("UPDATE shop SET balance = balance + $1 WHERE id = $2"), {"100", "1"}),
              "UPDATE 1");
    EXPECT_EQ(plain(balance_of_shop), "0");
    other.must("COMMIT");
    EXPECT_EQ(plain("SELECT balance, visits, cents FROM shop WHERE id = 1"), "98|1|0.25");
    one.must("SET TRANSACTION READ ONLY; COMMIT");
    EXPECT_EQ(plain(balance_of_shop), "103");
  });
}

TEST(SharedAdditions, AnyOtherUpdateKeepsItsRowToItself) {
  for (const std::string_view statement : {
           "SET LOCAL spillway.shared_additions = off; UPDATE shop SET balance = balance + 1 WHERE id = 1",
           "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; UPDATE shop SET balance = balance + 1 WHERE id "
           "= 1",
           "UPDATE shop SET balance = balance + 1 WHERE id = 1 RETURNING 1",
           "UPDATE shop SET balance = balance + 1 WHERE id = 1 AND balance >= 0",
           "UPDATE shop SET balance = 1 - balance WHERE id = 1",
           "UPDATE shop SET balance = balance + visits WHERE id = 1",
           "UPDATE shop SET balance = balance::int + 1 WHERE id = 1",
           "UPDATE shop SET balance = balance + 1, visits = 0 WHERE id = 1",
           "UPDATE shop SET stock = stock - 1 WHERE id = 1",
           "UPDATE shop SET rank = rank + 1 WHERE id = 1",
           "UPDATE shop SET visits = visits + 20000 WHERE id = 1",
           "UPDATE shop SET visits = visits + NULL WHERE id = 1",
       }) {
    with_two_adders([&](TestSession& one, TestSession& other, TestSession& /*plain*/) {
      SCOPED_TRACE(statement);
      one.must(statement);
      other.start_blocked(add_five);
      one.must("COMMIT");
      EXPECT_EQ(other.finish(), "UPDATE 1");
    });
  }
}

TEST(SharedAdditions, OtherWritesAndLocksWaitForAddersAndKeepNewOnesOut) {
  for (const std::string_view statement :
       {"UPDATE shop SET balance = balance * 2 WHERE id = 1 RETURNING balance / 2",
        "DELETE FROM shop WHERE id = 1 RETURNING balance", "SELECT balance FROM shop WHERE id = 1 FOR UPDATE",
        "SELECT balance FROM shop WHERE id < 2 FOR SHARE"}) {
    with_two_adders([&](TestSession& one, TestSession& other, TestSession& plain) {
      SCOPED_TRACE(statement);
      one.must(add_five);
      EXPECT_EQ(plain("SELECT FROM shop WHERE id = 1 FOR UPDATE NOWAIT"), "55P03");
      plain.start_blocked(statement);
      other.start_blocked(add_five);
      one.must(add_five);
      one.must("COMMIT");
      EXPECT_EQ(plain.finish(), "10");
      EXPECT_EQ(other.finish(), statement.starts_with("DELETE") ? "UPDATE 0" : "UPDATE 1");
    });
  }
}

TEST(SharedAdditions, ATransactionReadsItsOwnInEveryWay) {
  for (const std::string_view read :
       {"SELECT balance FROM shop WHERE id = 1", "SELECT sum(balance) FROM shop", "SELECT takings()",
        "DECLARE c CURSOR FOR SELECT sum(balance) FROM shop; FETCH c",
        "UPDATE shop SET rank = 1 WHERE id = 1 RETURNING balance",
        "DELETE FROM shop WHERE id = 1 RETURNING balance",
        "CREATE TABLE copy AS SELECT * FROM shop; SELECT sum(balance) FROM copy",
        "ALTER TABLE shop ALTER balance TYPE numeric; SELECT sum(balance) FROM shop",
        "INSERT INTO shop (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET rank = 2 RETURNING balance"}) {
    with_two_adders(
        [&](TestSession& one, TestSession& /*other*/, TestSession& /*plain*/) {
          one.must(add_five);
          EXPECT_EQ(one(read), "5") << read;
          one.must("COMMIT");
        },
        "CREATE FUNCTION takings() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT "
        "sum(balance) FROM shop); END'");
  }
}

TEST(SharedAdditions, ALockingCursorNeverShowsTheRowWithoutThem) {
  with_two_adders([](TestSession& one, TestSession& /*other*/, TestSession& /*plain*/) {
    one.must("DECLARE c CURSOR FOR SELECT id FROM shop ORDER BY id FOR UPDATE");
    one.must(add_five);
    EXPECT_EQ(one("FETCH c"), "2");  // As in PostgreSQL, it passes over what was changed after it began.
  });
}

TEST(SharedAdditions, TheFirstOfATableFailsNobodyWhomItOvertakes) {
  for (const std::string_view statement :
       {"UPDATE shop SET balance = balance * 2 WHERE id = 1 RETURNING balance / 2",
        "SELECT balance FROM shop WHERE id < 2 FOR NO KEY UPDATE"}) {
    with_two_adders([&](TestSession& one, TestSession& /*other*/, TestSession& plain) {
      one.must("UPDATE shop SET rank = 1 WHERE id = 1");
      plain.start_blocked(statement);
      one.must(fmt::format("ROLLBACK; BEGIN; {}", add_five));
      CHECK_OK(io::sleep_for(1ms));
      one.must("COMMIT");
      EXPECT_EQ(plain.finish(), "5") << statement;
    });
  }
}

TEST(SharedAdditions, NorDoesItTogetherWithTheFirstHolderOfAKey) {
  for (const std::string_view statement : {"DELETE FROM till WHERE id = 1 RETURNING balance",
                                           "SELECT balance FROM till WHERE id < 2 FOR UPDATE"}) {
    with_two_adders(
        [&](TestSession& one, TestSession& other, TestSession& plain) {
          one.must("UPDATE till SET balance = 0 WHERE id = 1");
          plain.start_blocked(statement);
          other.must("SELECT FROM till WHERE id = 1 FOR KEY SHARE");
          one.must("ROLLBACK; BEGIN; UPDATE till SET balance = balance + 5 WHERE id = 1");
          CHECK_OK(io::sleep_for(1ms));
          other.must("COMMIT");
          CHECK_OK(io::sleep_for(1ms));
          one.must("COMMIT");
          EXPECT_EQ(plain.finish(), "5") << statement;
        },
        "CREATE TABLE till (id int PRIMARY KEY, balance int); INSERT INTO till VALUES (1, 0)");
  }
}

TEST(SharedAdditions, ADeferredTriggerSeesThem) {
  with_two_adders(
      [](TestSession& one, TestSession& other, TestSession& plain) {
        other.must("INSERT INTO sale VALUES (1)");
        other.must(add_five);
        EXPECT_EQ(other("SET CONSTRAINTS ALL IMMEDIATE"), "SET CONSTRAINTS");
        other.must("ROLLBACK");
        one.must("INSERT INTO sale VALUES (1)");
        one.must(add_five);
        EXPECT_EQ(one("COMMIT"), "COMMIT");
        EXPECT_EQ(plain(balance_of_shop), "5");
      },
      R"(CREATE FUNCTION require_takings() RETURNS trigger STABLE LANGUAGE plpgsql AS
           'BEGIN ASSERT (SELECT sum(balance) FROM shop) = 5; RETURN NULL; END';
         CREATE CONSTRAINT TRIGGER paid AFTER INSERT ON sale INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION require_takings())");
}

TEST(SharedAdditions, TwoThatReadTheirRowTakeTurns) {
  with_two_adders([](TestSession& one, TestSession& other, TestSession& /*plain*/) {
    one.must(add_five);
    other.must(add_five);
    one.start_blocked(balance_of_shop);
    EXPECT_EQ(other(balance_of_shop), "5");
    other.must("COMMIT");
    EXPECT_EQ(one.finish(), "10");
  });
}

TEST(SharedAdditions, SavepointsTakeBackOnlyWhatCameAfterThem) {
  with_two_adders([](TestSession& one, TestSession& /*other*/, TestSession& plain) {
    one.must(add_five);
    one.must("SAVEPOINT s");
    one.must(add_five);
    EXPECT_EQ(one(balance_of_shop), "10");
    one.must("ROLLBACK TO s");
    plain.start_blocked("DELETE FROM shop WHERE id = 1 RETURNING balance");
    one.must("COMMIT");
    EXPECT_EQ(plain.finish(), "5");
  });
}

TEST(SharedAdditions, AnOverflowFailsItsOwnStatementAndNoCommit) {
  with_two_adders([](TestSession& one, TestSession& other, TestSession& plain) {
    plain.must("UPDATE shop SET cents = 4000 WHERE id = 1; UPDATE shop SET visits = 32767 WHERE id = 2");
    one.must("UPDATE shop SET cents = cents + 4000 WHERE id = 1");
    other.start_blocked("UPDATE shop SET cents = cents + 4000 WHERE id = 1");
    one.must("COMMIT");
    EXPECT_EQ(other.finish(), "22003");
    EXPECT_EQ(one("BEGIN; UPDATE shop SET visits = visits + 1 WHERE id = 2"), "22003");
  });
}

TEST(SharedAdditions, OneCountsAsAWriteForTheChangeFeed) {
  with_two_adders([](TestSession& one, TestSession& /*other*/, TestSession& /*plain*/) {
    one.must(add_five);
    EXPECT_EQ(one("SELECT pg_create_logical_replication_slot('books', 'pgoutput')"), "25001");
  });
}

TEST(SharedAdditions, NoneIsLostAmongRandomTransactions) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(R"(CREATE TABLE shop (id int PRIMARY KEY, balance bigint, settled bigint);
                INSERT INTO shop VALUES (0, 0, 0), (1, 0, 0))");
    int64_t committed = 0;
    io::TaskGroup clients(engine.environment());
    for (uint64_t seed = 1; seed <= 8; ++seed) {
      clients.spawn([&, seed] {
        TestSession client(engine);
        io::Random random(seed);
        client.must(seed == 1 ? "" : share_additions);
        for (int round = 0; round < 150; ++round) {
          const std::array<std::string_view, 7> others{
              "",
              "",
              "",
              "SAVEPOINT s",
              "ROLLBACK TO s",
              "SELECT sum(balance) FROM shop",
              "UPDATE shop SET settled = settled + balance, balance = 0 WHERE id = 1"};
          client.must("BEGIN; SAVEPOINT s");
          int64_t added = 0;
          int64_t at_savepoint = 0;
          for (uint64_t steps = 1 + random.below(3); steps-- > 0;) {
            client(fmt::format("UPDATE shop SET balance = balance + 1 WHERE id = {}", random.below(2)));
            ++added;
            CHECK_OK(io::sleep_for(1ms * random.below(3)));
            const std::string_view other = others[random.below(others.size())];
            if (client->status() == TransactionStatus::failed) break;
            client(other);
            if (other == "SAVEPOINT s") at_savepoint = added;
            if (other == "ROLLBACK TO s") added = at_savepoint;
          }
          if (client(random.chance(0.9) ? "COMMIT" : "ROLLBACK") == "COMMIT") committed += added;
        }
      });
    }
    clients.join();
    EXPECT_GT(committed, 500);
    EXPECT_EQ(sql("SELECT sum(balance + settled) FROM shop"), std::to_string(committed));
  });
}

}  // namespace
}  // namespace spillway::sql
