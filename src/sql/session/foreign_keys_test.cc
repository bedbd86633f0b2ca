#include <gmock/gmock.h>

#include <atomic>

#include "io/real/environment.h"
#include "io/testing/temporary_directory.h"
#include "sql/testing/families.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

using testing::AnyOf;
using testing::HasSubstr;
using testing::Not;

void with_wallets(const std::function<void(TestSession&, TestSession&)>& story) {
  with_engine([&](TestEngine& engine) {
    TestSession first(engine);
    TestSession second(engine);
    first.must(
        "CREATE TABLE wallet (id int PRIMARY KEY, balance int); INSERT INTO wallet VALUES (1, 0), (2, 0); "
        "CREATE TABLE payment (id int PRIMARY KEY, wallet int); CREATE INDEX ON payment (wallet); "
        "ALTER TABLE payment ADD CONSTRAINT pays FOREIGN KEY (wallet) REFERENCES wallet");
    story(first, second);
  });
}

TEST(ForeignKeys, ASerializableChildCommitsThoughItsParentsBalanceHasChanged) {
  with_wallets([](TestSession& first, TestSession& second) {
    first.must("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO payment VALUES (1, 1)");
    second.must("UPDATE wallet SET balance = 5 WHERE id = 1");
    EXPECT_EQ(first("COMMIT"), "COMMIT");
  });
}

TEST(ForeignKeys, APreparedStatementLearnsOfAKeyThatIsAddedOrDropped) {
  with_wallets([](TestSession& first, TestSession& second) {
    first.must("ALTER TABLE payment DROP CONSTRAINT pays; INSERT INTO payment VALUES (1, 1)");
    const auto remove = second.prepare("DELETE FROM wallet WHERE id = $1");
    const auto pay = second.prepare("INSERT INTO payment VALUES (2, $1)");
    EXPECT_EQ(second.call(remove, {"7"}), "DELETE 0");
    first.must("ALTER TABLE payment ADD FOREIGN KEY (wallet) REFERENCES wallet");
    EXPECT_EQ(second.call(remove, {"1"}), "23503");
    EXPECT_EQ(second.call(pay, {"7"}), "23503");
    first.must("DROP TABLE payment");
    EXPECT_EQ(second.call(remove, {"1"}), "DELETE 1");
  });
}

TEST(ForeignKeys, ANewKeyWaitsForTheWritersOfItsParentAndSeesTheirWork) {
  with_wallets([](TestSession& first, TestSession& second) {
    first.must("ALTER TABLE payment DROP CONSTRAINT pays; INSERT INTO payment VALUES (1, 1)");
    first.must("BEGIN; DELETE FROM wallet WHERE id = 1");
    second.start_blocked("ALTER TABLE payment ADD FOREIGN KEY (wallet) REFERENCES wallet");
    first.must("COMMIT");
    EXPECT_EQ(second.finish(), "23503");
  });
}

TEST(ForeignKeys, ValidatingOneDoesNotFindTheOrphanThatItsOwnTransactionHasMended) {
  with_wallets([](TestSession& first, TestSession&) {
    first.must("ALTER TABLE payment DROP CONSTRAINT pays; INSERT INTO payment VALUES (1, 9)");
    first.must("ALTER TABLE payment ADD CONSTRAINT pays FOREIGN KEY (wallet) REFERENCES wallet NOT VALID");
    EXPECT_EQ(first("ALTER TABLE payment VALIDATE CONSTRAINT pays"), "23503");
    EXPECT_EQ(first("INSERT INTO wallet VALUES (9); ALTER TABLE payment VALIDATE CONSTRAINT pays"),
              "ALTER TABLE");
  });
}

TEST(ForeignKeys, ATransactionThatNamesTooManyParentsStillKeepsTheLastOne) {
  with_wallets([](TestSession& first, TestSession& second) {
    first.must("INSERT INTO wallet SELECT n, 0 FROM generate_series(3, 34000) n");
    first.must("BEGIN; INSERT INTO payment SELECT id, id FROM wallet");
    second.must("UPDATE wallet SET balance = 1 WHERE id = 34000");
    second.start_blocked("DELETE FROM wallet WHERE id = 34000");
    first.must("COMMIT");
    EXPECT_EQ(second.finish(), "23503");
  });
}

TEST(ForeignKeys, TheyOutlastARestartAsDoTypesAndPartialIndexes) {
  with_engine([](TestEngine& engine) {
    TestSession(engine).must(
        fmt::format("{}; CREATE TYPE e AS ENUM ('b', 'a'); CREATE DOMAIN d e NOT NULL; ALTER TABLE child ADD "
                    "v d DEFAULT 'a'",
                    family_tables));
    engine.restart();
    TestSession sql(engine);
    EXPECT_EQ(sql("INSERT INTO child VALUES (1, 1)"), "23503");
    EXPECT_EQ(sql("INSERT INTO child (id, v) VALUES (1, NULL)"), "23502");
    EXPECT_EQ(sql("INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1, 1), (2, 1)"), "23505");
    EXPECT_EQ(sql("INSERT INTO child VALUES (1) RETURNING v > 'b'"), "t");
  });
}

TEST(ForeignKeys, NoRaceOnRealThreadsLeavesAnOrphan) {
  constexpr int clients = 4;
  const io::TemporaryDirectory directory;
  io::RealEnvironment environment({.workers = clients});
  environment.run([&] {
    TestEngine engine(environment, {.temporary_directory = directory.path()});
    TestSession(engine).must(family_tables);
    std::atomic<int> commits = 0;
    io::TaskGroup group(environment);
    for (int client = 0; client < clients; ++client) {
      const auto work = [&, client] {
        io::Random random(client);
        TestSession sql(engine);
        for (int round = 0; round < 500; ++round) {
          const std::string begun = begin_family_change(random);
          const std::string answer = sql(fmt::format("{}; {}; COMMIT", begun, any_family_write(random)));
          ASSERT_THAT(answer, AnyOf("COMMIT", "23503", "23505", "40001", "40P01"));
          commits += answer == "COMMIT" ? 1 : 0;
          sql.must("ROLLBACK");
          ASSERT_EQ(sql(count_family_faults), "0");
        }
      };
      group.spawn_on(client, work, io::StackSize::large);
    }
    group.join();
    EXPECT_GT(commits, 500);
  });
}

TEST(IndexChoice, APartialOrExpressionIndexServesTheQueriesThatItCovers) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(
        "CREATE TABLE t (id int PRIMARY KEY, state varchar(9), email varchar(9), meta jsonb, n int); "
        "CREATE INDEX open ON t (n) WHERE state::text IN ('new', 'held'); CREATE INDEX mail ON t "
        "(lower(email::text)); "
        "CREATE INDEX tag ON t ((meta ->> 'tag')) WHERE meta ->> 'tag' IS NOT NULL; INSERT INTO t VALUES (1, "
        "'done', NULL, NULL, 0)");
    EXPECT_THAT(sql("EXPLAIN SELECT * FROM t WHERE state = 'held' ORDER BY n LIMIT 1"),
                HasSubstr("using open"));
    EXPECT_THAT(sql("EXPLAIN SELECT * FROM t WHERE state <> 'done' AND n = 1"), Not(HasSubstr("using open")));
    EXPECT_THAT(sql("EXPLAIN SELECT * FROM t WHERE lower(email) LIKE 'a%'"), HasSubstr("using mail"));
    EXPECT_THAT(sql("EXPLAIN SELECT * FROM t WHERE meta ->> 'tag' = 'x'"), HasSubstr("using tag"));
    // Without EXPLAIN the literals become parameters at first. A scan of the table would divide by zero.
    EXPECT_EQ(sql("SELECT count(*) FROM t WHERE 1 / n = 1 AND state = 'new'"), "0");
    EXPECT_EQ(sql("SELECT count(*) FROM t WHERE 1 / n = 1 AND meta ->> 'tag' = 'x'"), "0");
  });
}

TEST(ForeignKeys, ASerializableCheckCountsAsAReadOnlyIfItsHoldIsRolledBack) {
  const std::string pay = "INSERT INTO payment VALUES (1, 1); ";
  const std::string pay_other = "INSERT INTO payment VALUES (2, 2); ";
  std::string deep;
  for (int id = 10; id < 30; ++id)
    deep += fmt::format("SAVEPOINT d; INSERT INTO payment VALUES ({}, 2); ", id);
  for (const auto& [steps, outcome] : std::initializer_list<std::pair<std::string, std::string>>{
           {"SAVEPOINT a; " + pay + "ROLLBACK TO a", "40001"},
           {"SAVEPOINT a; SAVEPOINT b; " + pay + "RELEASE b; ROLLBACK TO a", "40001"},
           {"SAVEPOINT a; " + pay_other + "SAVEPOINT b; " + pay + "RELEASE b; ROLLBACK TO a", "40001"},
           {deep + pay + "ROLLBACK TO d", "40001"},
           {"SAVEPOINT a; " + pay + "SAVEPOINT b; " + deep + "RELEASE b; ROLLBACK TO a", "40001"},
           {"SAVEPOINT a; " + pay, "COMMIT"},
           {"SAVEPOINT a; " + pay + "RELEASE a; SAVEPOINT b; ROLLBACK TO b", "COMMIT"},
           {"SAVEPOINT a; SAVEPOINT b; " + pay + "RELEASE b; SAVEPOINT c; ROLLBACK TO c", "COMMIT"},
           {"SAVEPOINT a; " + pay + "SAVEPOINT b; " + pay_other + "ROLLBACK TO b", "COMMIT"}}) {
    with_wallets([&](TestSession& first, TestSession& second) {
      first.must("BEGIN ISOLATION LEVEL SERIALIZABLE; " + steps);
      second.must("UPDATE wallet SET balance = 5 WHERE id = 1");
      EXPECT_EQ(first("INSERT INTO wallet VALUES (3, 0); COMMIT"), outcome) << steps;
    });
  }
}

TEST(ForeignKeys, ASerializableReaderCannotKeepWhatACheckSawBeyondItsSnapshot) {
  for (const auto& [wallet, outcome] : {std::pair{"1", "40001"}, {"2", "COMMIT"}}) {
    with_wallets([&](TestSession& first, TestSession& second) {
      first.must(
          "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM payment WHERE wallet = 1 AND id = 9; SAVEPOINT "
          "s");
      second.must(fmt::format("INSERT INTO payment VALUES (1, {})", wallet));
      EXPECT_THAT(first("DELETE FROM wallet WHERE id = 1"), AnyOf("23503", "DELETE 1"));
      EXPECT_EQ(first("ROLLBACK TO s; COMMIT"), outcome);
    });
  }
}

TEST(ForeignKeys, RollingBackToASavepointFreesThoseWhoWaitForItsHoldsAndNoOthers) {
  for (const auto& [hold, wait, answer] :
       {std::tuple{"SELECT FROM wallet WHERE id = 1 FOR SHARE", "UPDATE wallet SET balance = 1 WHERE id = 1",
                   "UPDATE 1"},
        {"INSERT INTO payment VALUES (1, 1)", "DELETE FROM wallet WHERE id = 1", "DELETE 1"},
        {"DELETE FROM wallet WHERE id = 1", "INSERT INTO payment VALUES (1, 1)", "INSERT 0 1"}}) {
    with_wallets([&](TestSession& first, TestSession& second) {
      first.must(fmt::format("BEGIN; SAVEPOINT a; {}; SAVEPOINT b; INSERT INTO payment VALUES (2, 2)", hold));
      second.must("SET lock_timeout = '10s'");
      second.start_blocked(wait);
      first.must("ROLLBACK TO b");
      EXPECT_EQ(second.finish(), "55P03");
      second.start_blocked(wait);
      first.must("ROLLBACK TO a");
      EXPECT_EQ(second.finish(), answer);
    });
  }
}

}  // namespace

}  // namespace spillway::sql
