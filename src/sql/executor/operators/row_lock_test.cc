#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

using Story = std::function<void(TestSession&, TestSession&, TestSession&)>;

void with_rows(const Story& story, const txn::TestOptions& options = {}) {
  with_engine(
      [&](TestEngine& engine) {
        TestSession first(engine);
        TestSession second(engine);
        TestSession third(engine);
        first.must(
            "CREATE TABLE k (id int PRIMARY KEY, v int); INSERT INTO k VALUES (1, 10), (2, 20), (3, 30)");
        story(first, second, third);
      },
      {}, options);
}

// The answer of `waiter`, which has to wait for `change`.
std::string behind(std::string_view change, std::string_view waiter, const txn::TestOptions& options = {}) {
  std::string answer;
  with_rows(
      [&](TestSession& first, TestSession& second, TestSession&) {
        first.must(fmt::format("BEGIN; {}", change));
        second.start_blocked(waiter);
        first.must("COMMIT");
        answer = second.finish();
      },
      options);
  return answer;
}

constexpr std::string_view credit_all = "UPDATE k SET v = v + 1 RETURNING *";
constexpr std::string_view fill = "INSERT INTO k SELECT n, n FROM generate_series(100, 3000) n";

TEST(SkipLocked, AWorkerThatHasFallenBehindGetsExactlyTheJobsThatAreLeft) {
  for (const std::string_view order : {"id", "id DESC", "v", "v DESC"}) {
    with_rows([&](TestSession& worker, TestSession& others, TestSession& holder) {
      others.must(fmt::format("DELETE FROM k; {}; CREATE INDEX ON k (v)", fill));
      worker.must(fmt::format(
          "BEGIN; DECLARE jobs CURSOR FOR SELECT id FROM k ORDER BY {} FOR UPDATE SKIP LOCKED", order));
      others.must("DELETE FROM k WHERE id NOT IN (115, 116, 117, 1000, 1001, 2000, 2984, 2985)");
      others.must("INSERT INTO k VALUES (50, 50), (5000, 5000)");
      holder.must("BEGIN; SELECT 1 FROM k WHERE id = 1000 FOR UPDATE");
      EXPECT_EQ(worker("FETCH ALL FROM jobs"), order.ends_with("DESC") ? "2985;2984;2000;1001;117;116;115"
                                                                       : "115;116;117;1001;2000;2984;2985");
    });
  }
}

TEST(RowIdentity, ARowThatWasDeletedIsGoneButOneThatWasReplacedIsAConflict) {
  EXPECT_EQ(behind("DELETE FROM k WHERE id = 2", credit_all), "1|11;3|31");
  EXPECT_EQ(behind("DELETE FROM k WHERE id = 2; INSERT INTO k VALUES (2, 500)", credit_all), "40001");
  EXPECT_EQ(behind("DELETE FROM k WHERE id = 2; INSERT INTO k VALUES (2, 20)", credit_all), "40001");
  EXPECT_EQ(behind("DELETE FROM k WHERE id = 2; INSERT INTO k VALUES (2, 5)", "SELECT id FROM k FOR UPDATE"),
            "40001");
}

TEST(RowIdentity, TheKeyMayBeUsedAgainByAnotherTransactionAndWithoutAnyWaitForIt) {
  for (const std::string_view also : {std::string_view("SELECT 1"), fill}) {
    with_rows(
        [&](TestSession& first, TestSession& second, TestSession& third) {
          first.must("BEGIN; UPDATE k SET v = 0 WHERE id = 1");
          second.start_blocked(credit_all);
          third.must(fmt::format("DELETE FROM k WHERE id = 2; {}", also));
          third.must("INSERT INTO k VALUES (2, 500)");
          first.must("COMMIT");
          EXPECT_EQ(second.finish(), "40001");
        },
        {.limits = txn::tiny_limits});
  }
}

TEST(RowIdentity, ARowThatMayHaveMovedIsAConflict) {
  EXPECT_EQ(behind("UPDATE k SET id = 4 WHERE id = 2; INSERT INTO k VALUES (2, 500)", credit_all), "40001");
  EXPECT_EQ(behind("UPDATE k SET id = 0 WHERE id = 1; UPDATE k SET id = id - 1 WHERE id > 1", credit_all),
            "40001");
  // The waiter puts row 1 where row 2 was, and must not conclude that it has dealt with row 2.
  EXPECT_EQ(behind("UPDATE k SET id = 9 WHERE id = 2", "UPDATE k SET id = id + 1 WHERE id < 3"), "40001");
}

TEST(RowIdentity, AKeyMayBeReusedAcrossASpill) {
  const std::string replace =
      fmt::format("DELETE FROM k WHERE id = 2; {}; INSERT INTO k VALUES (2, 500)", fill);
  EXPECT_EQ(behind(replace, credit_all, {.limits = txn::tiny_limits}), "40001");
}

TEST(RowIdentity, ACommitThatHasSpilledCastsNoDoubtOnTheRowsThatItHasOnlyUpdated) {
  for (const std::string_view reuse : {
           "DELETE FROM k WHERE id = 2; INSERT INTO k VALUES (2, 0)",
           "INSERT INTO k VALUES (9, 0); DELETE FROM k WHERE id = 9; INSERT INTO k VALUES (9, 1)",
           "SAVEPOINT s; DELETE FROM k; INSERT INTO k VALUES (1, 0); ROLLBACK TO s",
       }) {
    EXPECT_EQ(behind(fmt::format("{}; {}; UPDATE k SET v = 11 WHERE id = 1", fill, reuse),
                     "UPDATE k SET v = v + 1 WHERE id <= 1 RETURNING *", {.limits = txn::tiny_limits}),
              "1|12")
        << reuse;
  }
}

TEST(RowIdentity, AReusedKeyIsNoticedAmongTooManyToName) {
  constexpr std::string_view replace = "DELETE FROM k WHERE id = 2; INSERT INTO k VALUES (2, 500)";
  constexpr std::string_view add = "INSERT INTO k SELECT generate_series(100, 20000)";
  const std::string many = fmt::format("{0}; DELETE FROM k WHERE id >= 100; {0}", add);
  EXPECT_EQ(behind(fmt::format("{}; {}", replace, many), credit_all), "40001");
  EXPECT_EQ(behind(fmt::format("{}; {}", many, replace), credit_all), "40001");
  const std::string undone = fmt::format("SAVEPOINT s; {}; ROLLBACK TO s", many);
  EXPECT_EQ(behind(fmt::format("{}; {}", replace, undone), credit_all), "40001");
  EXPECT_EQ(behind(fmt::format("DELETE FROM k WHERE id = 3; UPDATE k SET v = 0; {}", undone), credit_all),
            "1|1;2|1");
}

TEST(RowIdentity, AnyNumberOfReusedKeysIsToldFromTheRowsThatHaveMerelyChanged) {
  // In many commits, which are small, or large by the tiny limits.
  for (const txn::Limits& limits : {txn::Limits{}, txn::tiny_limits}) {
    for (const int replaced : {2, 3}) {
      with_rows(
          [&](TestSession& first, TestSession& second, TestSession& third) {
            first.must("BEGIN; UPDATE k SET v = 11 WHERE id = 1");
            second.start_blocked("UPDATE k SET v = v + 1 WHERE id <= 2 RETURNING *");
            third.must(fmt::format("{0}; DELETE FROM k WHERE id = {1}; INSERT INTO k VALUES ({1}, 20)", fill,
                                   replaced));
            for (int round = 0; round < 8; ++round)
              third.must(fmt::format("DELETE FROM k WHERE id >= 100; {}", fill));
            first.must("COMMIT");
            EXPECT_EQ(second.finish(), replaced == 2 ? "40001" : "1|12;2|21");
          },
          {.limits = limits});
    }
  }
}

TEST(RowIdentity, AnOlderSnapshotSeesTheRowThatWasReplaced) {
  with_rows([](TestSession& first, TestSession& second, TestSession&) {
    first.must("ALTER TABLE k ADD memo text DEFAULT 'old'");
    second.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    first.must(
        "DELETE FROM k; INSERT INTO k VALUES (1, 10, 'old'), (2, 0, NULL), (3, 0, repeat('x', 20000))");
    EXPECT_EQ(second("SELECT * FROM k"), "1|10|old;2|20|old;3|30|old");
    EXPECT_EQ(second("SELECT memo FROM k WHERE id = 3"), "old");
  });
}

TEST(RowIdentity, AnUpdatedRowIsStillItselfWhileOtherKeysComeAndGo) {
  constexpr std::string_view credit = "UPDATE k SET v = v + 1 WHERE id <= 1 RETURNING *";
  constexpr std::string_view update = "UPDATE k SET v = 11 WHERE id = 1";
  for (const std::string_view churn : {
           "DELETE FROM k WHERE id = 2; INSERT INTO k VALUES (2, 0)",
           "UPDATE k SET id = id + 10 WHERE id > 1; UPDATE k SET id = id - 10 WHERE id > 1",
           "SAVEPOINT s; DELETE FROM k; INSERT INTO k VALUES (1, 0); ROLLBACK TO s",
       }) {
    EXPECT_EQ(behind(fmt::format("{}; {}", churn, update), credit), "1|12") << churn;
  }
  EXPECT_EQ(behind(fmt::format("DELETE FROM k WHERE id = 2; {}; {}", fill, update), credit,
                   {.limits = txn::tiny_limits}),
            "1|12");
}

TEST(RowIdentity, AKeyThatWasReusedBeforeTheStatementBeganIsNothingSpecial) {
  with_rows([](TestSession& first, TestSession& second, TestSession&) {
    first.must("UPDATE k SET id = 4 WHERE id = 1; INSERT INTO k VALUES (1, 0)");
    first.must("BEGIN; UPDATE k SET v = 7 WHERE id = 1; DELETE FROM k WHERE id = 4");
    second.start_blocked("UPDATE k SET v = v + 1 WHERE id <= 1 RETURNING *");
    first.must("COMMIT");
    EXPECT_EQ(second.finish(), "1|8");
  });
}

constexpr std::string_view credit_by_key = "UPDATE k SET v = v + 1 WHERE id = 2 RETURNING *";

TEST(RowIdentity, AStatementByKeyTakesNoOtherRowThanItWaitedFor) {
  for (const std::string_view also : {std::string_view("SELECT 1"), fill}) {
    for (const std::string_view leave : {"DELETE FROM k WHERE id = 2", "UPDATE k SET id = 4 WHERE id = 2"}) {
      const std::string gone = fmt::format("{}; {}", leave, also);
      const std::string replaced = gone + "; INSERT INTO k VALUES (2, 20)";
      for (const std::string_view waiter : {credit_by_key, std::string_view("DELETE FROM k WHERE id = 2")}) {
        EXPECT_EQ(behind(replaced, waiter, {.limits = txn::tiny_limits}), "40001") << replaced;
      }
      EXPECT_EQ(behind(gone, "DELETE FROM k WHERE id = 2", {.limits = txn::tiny_limits}), "DELETE 0");
      EXPECT_EQ(
          behind(replaced, "INSERT INTO k VALUES (2) ON CONFLICT (id) DO UPDATE SET v = k.v + 1 RETURNING *",
                 {.limits = txn::tiny_limits}),
          "2|21");
    }
  }
}

TEST(RowIdentity, NorOneThatWasInsertedByWhoeverWasAheadInTheQueue) {
  with_rows([](TestSession& first, TestSession& second, TestSession& third) {
    first.must("BEGIN; DELETE FROM k WHERE id = 2");
    second.start_blocked("INSERT INTO k VALUES (2, 500)");
    third.start_blocked(credit_by_key);
    first.must("COMMIT");
    EXPECT_EQ(second.finish(), "INSERT 0 1");
    EXPECT_EQ(third.finish(), "40001");
  });
}

TEST(RowIdentity, AStatementByKeyGoesOnWithARowThatWasOnlyUpdated) {
  for (const std::string_view also : {std::string_view("SELECT 1"), fill}) {
    const std::string change = fmt::format(
        "DELETE FROM k WHERE id = 2; INSERT INTO k VALUES (2, 0); COMMIT; BEGIN; DELETE FROM k WHERE id <> "
        "2; {};"
        "INSERT INTO k VALUES (1, 0); UPDATE k SET v = 7 WHERE id = 2",
        also);
    EXPECT_EQ(behind(change, credit_by_key, {.limits = txn::tiny_limits}), "2|8");
  }
}

TEST(RowIdentity, AReplacementJustBeforeAStatementByKeyIsNoConflictThoughItIsNotDurable) {
  for (const std::string_view also : {std::string_view("SELECT 1"), fill}) {
    with_rows(
        [&](TestSession& sql, TestSession&, TestSession&) {
          sql.must(fmt::format("BEGIN; DELETE FROM k; {}; INSERT INTO k VALUES (2, 0); COMMIT; {}", also,
                               credit_by_key));
          EXPECT_EQ(sql("SELECT v FROM k WHERE id = 2"), "1");
        },
        {.limits = txn::tiny_limits});
  }
}

TEST(OwnWrites, AStatementMeetsNoRowTwiceEvenWhenItsWritesHaveSpilled) {
  with_rows(
      [](TestSession& sql, TestSession&, TestSession&) {
        sql.must(fmt::format("BEGIN; {}", fill));
        EXPECT_EQ(sql("UPDATE k SET v = 0 FROM generate_series(0, 5999) n WHERE id = n % 3001"),
                  "UPDATE 2904");
        EXPECT_EQ(sql("INSERT INTO k SELECT id, 1 FROM k ON CONFLICT (id) DO UPDATE SET v = 1"),
                  "INSERT 0 2904");
        sql.must("DECLARE c CURSOR FOR SELECT id FROM k FOR UPDATE; UPDATE k SET v = 2 WHERE id <> 200");
        EXPECT_EQ(sql("FETCH ALL c"), "200");
        EXPECT_EQ(sql("INSERT INTO k SELECT n % 3000 FROM generate_series(0, 3000) n ON CONFLICT (id) DO "
                      "UPDATE SET v = 3"),
                  "21000");
      },
      {.limits = txn::tiny_limits});
}

TEST(OwnWrites, ACursorForUpdateReturnsARowWhoseChangeWasRolledBack) {
  with_rows([](TestSession& sql, TestSession&, TestSession&) {
    sql.must("BEGIN; DECLARE c CURSOR FOR SELECT * FROM k FOR UPDATE; UPDATE k SET v = 0 WHERE id = 1");
    sql.must("SAVEPOINT s; DELETE FROM k; ROLLBACK TO s");
    EXPECT_EQ(sql("FETCH ALL c"), "2|20;3|30");
  });
}

TEST(Lateral, OnlyAChangeToWhatTheItemHasReadIsAConflict) {
  constexpr std::string_view change = "UPDATE k SET v = 0 WHERE id = 1";
  EXPECT_EQ(behind(change,
                   "SELECT v, x FROM k, LATERAL (SELECT v - 5 AS x OFFSET 0) l WHERE id = 1 FOR UPDATE OF k"),
            "40001");
  // This one is only a name for a value, which is computed again.
  EXPECT_EQ(behind(change, "SELECT v, x FROM k, LATERAL (SELECT v - 5 AS x) l WHERE id = 1 FOR UPDATE OF k"),
            "0|-5");
  EXPECT_EQ(behind(change, "SELECT v, x FROM k, abs(v) x ORDER BY x LIMIT 1 FOR UPDATE OF k"), "40001");
  EXPECT_EQ(behind(change, "SELECT v, x FROM k, LATERAL (SELECT id + 1 AS x) l WHERE id = 1 FOR UPDATE OF k"),
            "0|2");
}

TEST(SkipLocked, ItDoesNotGuessBesideMoreSharesThanCanBeListed) {
  with_engine(
      [](TestEngine& engine) {
        TestSession sharer(engine);
        TestSession worker(engine);
        const auto take = [&](std::string_view ids, std::string_view policy) {
          return worker(fmt::format("SELECT count(*) FROM (SELECT FROM k WHERE id {} FOR UPDATE {}) taken",
                                    ids, policy));
        };
        sharer.must("CREATE TABLE k (id int PRIMARY KEY); INSERT INTO k SELECT generate_series(1, 50100)");
        sharer.must("BEGIN; SELECT FROM k WHERE id <= 33000 FOR KEY SHARE");
        sharer.must("SAVEPOINT s; SELECT FROM k WHERE id BETWEEN 33001 AND 50000 FOR KEY SHARE");
        EXPECT_EQ(take("> 50000", "SKIP LOCKED"), "40001");
        EXPECT_EQ(take("> 50000", "NOWAIT"), "40001");
        EXPECT_EQ(take("BETWEEN 32700 AND 33000", "SKIP LOCKED"), "0");
        EXPECT_EQ(take("= 33000", "NOWAIT"), "55P03");
        worker.start_blocked("SELECT id FROM k WHERE id = 50000 FOR UPDATE");
        sharer.must("ROLLBACK TO s");
        EXPECT_EQ(worker.finish(), "50000");
        EXPECT_EQ(take("BETWEEN 32901 AND 33100", "SKIP LOCKED"), "100");
      },
      {.total_memory_bytes = 256 * KiB});
}

TEST(SkipLocked, ItTellsAFreeRowFromASharedOneWithNearlyTheSameHash) {
  with_engine([](TestEngine& engine) {
    TestSession sharer(engine);
    // In the table with this id, the hashes of the two large keys agree in 50 bits.
    sharer.must("CREATE TABLE k (id int PRIMARY KEY); INSERT INTO k SELECT generate_series(1, 33000)");
    ASSERT_EQ(sharer("SELECT 'k'::regclass::oid"), "16384");
    sharer.must("INSERT INTO k VALUES (65241482), (96163297)");
    sharer.must("BEGIN; SELECT FROM k WHERE id <= 65241482 ORDER BY id FOR KEY SHARE");
    EXPECT_EQ(TestSession(engine)("SELECT id FROM k WHERE id >= 65241482 FOR UPDATE SKIP LOCKED"),
              "96163297");
  });
}

TEST(SkipLocked, ItWaitsForTheTableAndSkipsOnlyRows) {
  EXPECT_EQ(behind("CREATE INDEX ON k (v)", "SELECT id FROM k FOR UPDATE SKIP LOCKED"), "1;2;3");
  EXPECT_EQ(behind("CREATE INDEX ON k (v)", "SELECT (SELECT id FROM k LIMIT 1 FOR UPDATE NOWAIT)"), "1");
}

TEST(OwnRewrite, TheTableCannotBeUsedAfterwardsIfItHasChangedSinceTheSnapshot) {
  for (const std::string_view change : {std::string_view("UPDATE k SET v = 0 WHERE id = 1"), fill}) {
    for (const std::string_view rewrite :
         {"ALTER TABLE k DROP CONSTRAINT k_pkey", "ALTER TABLE k ADD r serial",
          "ALTER TABLE k ALTER v TYPE text; ALTER TABLE k ADD r serial"}) {
      with_rows(
          [&](TestSession& first, TestSession& second, TestSession&) {
            first.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM k");
            second.must(change);
            first.must(fmt::format("{}; SAVEPOINT s", rewrite));
            for (const std::string_view use : {"SELECT * FROM k", "DELETE FROM k WHERE id = 1"}) {
              EXPECT_EQ(first(use), "40001") << rewrite;
              first.must("ROLLBACK TO s");
            }
            EXPECT_EQ(first("COMMIT"), "COMMIT");
            EXPECT_EQ(first("DELETE FROM k WHERE id = 1"), "DELETE 1");
          },
          {.limits = txn::tiny_limits});
    }
  }
}

TEST(OwnRewrite, ChangesToOtherTablesAreNoConflict) {
  with_rows([](TestSession& first, TestSession& second, TestSession&) {
    first.must("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE k SET v = 0 WHERE id = 1");
    second.must("CREATE TABLE other (id int); INSERT INTO other VALUES (1)");
    first.must("ALTER TABLE k DROP CONSTRAINT k_pkey");
    EXPECT_EQ(first(credit_all), "1|1;2|21;3|31");
  });
}

TEST(MerelyLocked, AnInsertDoesNotWaitForSuchARow) {
  with_rows([](TestSession& first, TestSession& second, TestSession&) {
    first.must("BEGIN; SELECT * FROM k FOR UPDATE; UPDATE k SET v = 0 WHERE id = 2");
    second.must("SET lock_timeout = 10");
    for (const std::string_view level : {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}) {
      second.must(fmt::format("SET default_transaction_isolation = '{}'", level));
      EXPECT_EQ(second("INSERT INTO k VALUES (1), (3) ON CONFLICT DO NOTHING"), "INSERT 0 0");
      EXPECT_EQ(second("INSERT INTO k VALUES (1)"), "23505");
      EXPECT_EQ(second("INSERT INTO k VALUES (2) ON CONFLICT DO NOTHING"), "55P03");
      EXPECT_EQ(second("INSERT INTO k VALUES (1) ON CONFLICT (id) DO UPDATE SET v = 0"), "55P03");
    }
  });
}

TEST(MerelyLocked, AnInsertWaitsOnceTheHolderHasChangedTheRow) {
  constexpr std::string_view insert = "INSERT INTO k VALUES (2) ON CONFLICT DO NOTHING";
  EXPECT_EQ(behind("SELECT * FROM k FOR UPDATE; DELETE FROM k WHERE id = 2", insert), "INSERT 0 1");
  EXPECT_EQ(behind("SELECT * FROM k FOR UPDATE; UPDATE k SET id = 9 WHERE id = 2", insert), "INSERT 0 1");
  EXPECT_EQ(behind(fmt::format("{}; DELETE FROM k WHERE id = 2; DELETE FROM k", fill), insert,
                   {.limits = txn::tiny_limits}),
            "INSERT 0 1");
}

TEST(MerelyLocked, ARowThatIsNewerThanTheSnapshotIsStillAConflict) {
  with_rows([](TestSession& first, TestSession& second, TestSession&) {
    second.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    first.must("INSERT INTO k VALUES (4)");
    first.must("BEGIN; SELECT * FROM k FOR UPDATE");
    EXPECT_EQ(second("INSERT INTO k VALUES (4) ON CONFLICT DO NOTHING"), "40001");
  });
}

}  // namespace
}  // namespace spillway::sql
