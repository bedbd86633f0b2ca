#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

void with_accounts(const std::function<void(TestSession&, TestSession&)>& story) {
  with_engine([&](TestEngine& engine) {
    TestSession first(engine);
    TestSession second(engine);
    first.must(R"(
        CREATE TABLE account (id int PRIMARY KEY, name text UNIQUE, balance int NOT NULL DEFAULT 0 CHECK (balance >= 0));
        INSERT INTO account VALUES (1, 'ann', 10), (2, 'bob', 20))");
    story(first, second);
  });
}

TEST(Modify, ABrokenConstraintIsNamedAndUndoesTheWholeStatement) {
  with_accounts([](TestSession& sql, TestSession&) {
    EXPECT_EQ(sql("INSERT INTO account VALUES (3, 'cy'), (4, 'ann')"), "23505");
    EXPECT_EQ(sql.last_error().constraint, "account_name_key");
    EXPECT_EQ(sql.last_error().detail, "Key (name)=(ann) already exists.");
    EXPECT_EQ(sql("UPDATE account SET balance = 15 - balance"), "23514");
    EXPECT_EQ(sql.last_error().constraint, "account_balance_check");
    EXPECT_EQ(sql("UPDATE account SET balance = NULL WHERE id = 1"), "23502");
    EXPECT_EQ(sql("SELECT * FROM account"), "1|ann|10;2|bob|20");
    EXPECT_EQ(sql("INSERT INTO account (id) VALUES (3), (4) RETURNING *"), "3|NULL|0;4|NULL|0");
  });
}

TEST(Modify, IndexesFollowARowThatMovesOrGoes) {
  with_accounts([](TestSession& sql, TestSession&) {
    EXPECT_EQ(sql("UPDATE account SET id = id + 10 RETURNING id"), "11;12");
    EXPECT_EQ(sql("SELECT id FROM account WHERE name = 'bob'"), "12");
    EXPECT_EQ(sql("UPDATE account SET id = 12 WHERE id = 11"), "23505");
    EXPECT_EQ(sql("DELETE FROM account WHERE name = 'ann' RETURNING balance"), "10");
    EXPECT_EQ(sql("INSERT INTO account VALUES (1, 'ann')"), "INSERT 0 1");
  });
}

TEST(Modify, AStatementDoesNotSeeItsOwnWrites) {
  with_accounts([](TestSession& sql, TestSession&) {
    EXPECT_EQ(sql("INSERT INTO account SELECT id + 2, name || '2', balance FROM account"), "INSERT 0 2");
    EXPECT_EQ(sql("UPDATE account SET name = name || 'z' WHERE name > 'a'"), "UPDATE 4");
    EXPECT_EQ(
        sql("UPDATE account SET balance = balance + (SELECT sum(balance) FROM account) RETURNING balance"),
        "70;80;70;80");
  });
}

TEST(OnConflict, DoNothingLeavesNoTraceInAnyIndex) {
  with_accounts([](TestSession& sql, TestSession&) {
    EXPECT_EQ(sql("INSERT INTO account VALUES (1, 'x'), (3, 'bob'), (4, 'di'), (4, 'ed') "
                  "ON CONFLICT DO NOTHING RETURNING id"),
              "4");
    EXPECT_EQ(sql("INSERT INTO account VALUES (3, 'x')"), "INSERT 0 1");
    EXPECT_EQ(sql("INSERT INTO account VALUES (1, 'bob') ON CONFLICT (name) DO NOTHING"), "INSERT 0 0");
    EXPECT_EQ(sql("INSERT INTO account VALUES (9, 'bob') ON CONFLICT (id) DO NOTHING"), "23505");
    EXPECT_EQ(sql("INSERT INTO account VALUES (9) ON CONFLICT (balance) DO NOTHING"), "42P10");
  });
}

TEST(OnConflict, DoUpdateChangesEachRowAtMostOnce) {
  with_accounts([](TestSession& sql, TestSession&) {
    const auto upsert = [&](std::string_view rows) {
      return sql(
          fmt::format("INSERT INTO account AS a VALUES {} ON CONFLICT (name) DO UPDATE "
                      "SET balance = a.balance + excluded.balance WHERE a.id <> 2 RETURNING *",
                      rows));
    };
    EXPECT_EQ(upsert("(7, 'ann', 5), (8, 'bob', 5), (9, 'cy', 5)"), "1|ann|15;9|cy|5");
    EXPECT_EQ(upsert("(7, 'ann', 5), (8, 'ann', 5)"), "21000");
    EXPECT_EQ(upsert("(7, 'di', 5), (8, 'di', 5)"), "21000");
  });
}

TEST(OnConflict, ItWaitsForARivalInsertAndThenUpdatesThatRow) {
  with_accounts([](TestSession& first, TestSession& second) {
    first.must("BEGIN; INSERT INTO account VALUES (3, 'cy', 1)");
    second.start_blocked(
        "INSERT INTO account VALUES (4, 'cy') ON CONFLICT (name) DO UPDATE SET balance = account.balance + 1 "
        "RETURNING *");
    first.must("COMMIT");
    EXPECT_EQ(second.finish(), "3|cy|2");
  });
}

TEST(ReadCommitted, ARowThatChangedDuringTheWaitIsJudgedAgain) {
  with_accounts([](TestSession& first, TestSession& second) {
    first.must("BEGIN; UPDATE account SET balance = balance + 5");
    second.start_blocked("UPDATE account SET balance = balance * 2 WHERE balance <= 20 RETURNING *");
    first.must("COMMIT");
    EXPECT_EQ(second.finish(), "1|ann|30");
  });
}

TEST(ReadCommitted, ForUpdateReturnsTheLatestVersionAndPassesOverADeletedRow) {
  with_accounts([](TestSession& first, TestSession& second) {
    first.must("BEGIN; DELETE FROM account WHERE id = 1; UPDATE account SET balance = 99 WHERE id = 2");
    second.start_blocked("SELECT id, balance + 1 FROM account ORDER BY balance LIMIT 1 FOR UPDATE");
    first.must("COMMIT");
    EXPECT_EQ(second.finish(), "2|100");
  });
}

TEST(ReadCommitted, AnUpdateIsNotLostSilentlyWhenItsRowGetsAnotherPrimaryKey) {
  with_accounts([](TestSession& first, TestSession& second) {
    first.must("BEGIN; UPDATE account SET id = 7 WHERE id = 1");
    second.start_blocked("UPDATE account SET balance = balance + 1");
    first.must("COMMIT");
    EXPECT_EQ(second.finish(), "40001");
  });
}

// The log is stalled, and holds a commit that raised account 1 from 10 to 100, made account 3 and deleted
// account 4.
void with_undurable_credit(const std::function<void(TestSession&, log::InProcessStorage&)>& story) {
  with_engine([&](TestEngine& engine) {
    TestSession creditor(engine);
    TestSession sql(engine);
    sql.must(
        "CREATE TABLE account (id int PRIMARY KEY, balance int CHECK (balance BETWEEN 0 AND 100), "
        "name text UNIQUE);"
        "CREATE TABLE entry (id int PRIMARY KEY, account int REFERENCES account);"
        "INSERT INTO account VALUES (1, 10, 'ann'), (2, 20, 'bob'), (4, 40, 'di')");
    sql.must("BEGIN");
    engine.database().storage().pause();
    creditor.start_blocked(
        "UPDATE account SET balance = 100 WHERE id = 1; INSERT INTO account VALUES (3, 50);"
        "DELETE FROM account WHERE id = 4");
    story(sql, engine.database().storage());
    creditor.finish();
  });
}

TEST(EarlyAnswer, AnUpdateThatTheDurableRowWouldAllowTooIsAnsweredAtOnceButWhatFollowsWaits) {
  const std::pair<std::string_view, std::string_view> cases[] = {
      {"COMMIT", "COMMIT"},
      {"SELECT balance FROM account WHERE id = 1", "93"},
      {"UPDATE account SET balance = balance - 7 WHERE id = 1", "UPDATE 1"},
  };
  for (const auto& [next, answer] : cases) {
    with_undurable_credit([&](TestSession& sql, log::InProcessStorage& storage) {
      EXPECT_EQ(sql("UPDATE account SET balance = balance - 7 WHERE id = 1"), "UPDATE 1");
      sql.start_blocked(next);
      storage.resume();
      EXPECT_EQ(sql.finish(), answer);
    });
  }
}

TEST(EarlyAnswer, ATransactionGoesOnUntilItWouldShowWhatIsNotDurable) {
  const std::pair<std::string_view, std::string_view> cases[] = {
      {"SELECT balance FROM account WHERE id = 1", "93"},
      {"SELECT balance FROM account WHERE name = 'ann'", "93"},
      {"SELECT account FROM account WHERE id = 1", "(1,93,ann)"},
      {"SELECT name FROM account WHERE id = 1 AND balance > 50", "ann"},
      {"SELECT name FROM account WHERE id IN (1, 2) ORDER BY balance", "bob;ann"},
      {"SELECT balance FROM account WHERE id = 1 FOR UPDATE", "93"},
      {"SELECT max(balance) FROM account", "93"},
      {"SELECT id FROM account WHERE id = 3", "3"},
      {"SELECT count(*) FROM account WHERE id = 4", "0"},
      {"UPDATE account SET balance = balance - 7 WHERE id = 1", "UPDATE 1"},
      {"UPDATE account SET balance = balance + 50 WHERE id = 1", "23514"},
      {"INSERT INTO account VALUES (3)", "23505"},
      {"INSERT INTO account VALUES (4)", "INSERT 0 1"},
      {"INSERT INTO account VALUES (6, 0, 'di')", "INSERT 0 1"},
      {"INSERT INTO entry VALUES (2, 3)", "INSERT 0 1"},
      {"INSERT INTO entry VALUES (2, 4)", "23503"},
      {"COMMIT", "COMMIT"},
  };
  for (const auto& [next, answer] : cases) {
    SCOPED_TRACE(next);
    with_undurable_credit([&](TestSession& sql, log::InProcessStorage& storage) {
      sql.must("SET enable_seqscan = off");
      EXPECT_EQ(sql("UPDATE account SET balance = balance - 7 WHERE id = 1"), "UPDATE 1");
      EXPECT_EQ(sql("SELECT name FROM account WHERE id = 1"), "ann");
      EXPECT_EQ(sql("SELECT balance FROM account WHERE id = 2 FOR UPDATE"), "20");
      EXPECT_EQ(sql("UPDATE account SET balance = balance + 7 WHERE id = 2 RETURNING balance"), "27");
      EXPECT_EQ(sql("INSERT INTO account VALUES (5, 0, 'ed')"), "INSERT 0 1");
      EXPECT_EQ(sql("INSERT INTO entry VALUES (1, 1)"), "INSERT 0 1");
      EXPECT_EQ(sql("SELECT count(*) FROM entry"), "1");
      sql.start_blocked(next);
      storage.resume();
      EXPECT_EQ(sql.finish(), answer);
    });
  }
}

TEST(EarlyAnswer, AnAnswerThatACrashCouldMakeWrongWaitsForTheLog) {
  const std::pair<std::string_view, std::string_view> cases[] = {
      {"UPDATE account SET balance = balance - 50 WHERE id = 1", "UPDATE 1"},
      {"UPDATE account SET balance = 90 / (balance - 10) WHERE id = 1", "UPDATE 1"},
      {"UPDATE account SET balance = balance + 1 WHERE id = 1", "23514"},
      {"UPDATE account SET balance = 0 WHERE id = 3", "UPDATE 1"},
      {"UPDATE account SET balance = 0 WHERE id = 1 AND balance = 10", "UPDATE 0"},
      {"UPDATE account SET name = 'x' WHERE id = 1", "UPDATE 1"},
      {"UPDATE account SET balance = balance - 1 WHERE id = 1 RETURNING balance", "99"},
  };
  for (const auto& [statement, answer] : cases) {
    with_undurable_credit([&](TestSession& sql, log::InProcessStorage& storage) {
      sql.start_blocked(statement);
      storage.resume();
      EXPECT_EQ(sql.finish(), answer);
    });
  }
}

TEST(RowLocks, SkipLockedNowaitAndLockTimeoutDoNotWaitForEver) {
  with_accounts([](TestSession& first, TestSession& second) {
    first.must("BEGIN; SELECT * FROM account WHERE id = 1 FOR UPDATE");
    EXPECT_EQ(second("SELECT id FROM account FOR UPDATE SKIP LOCKED"), "2");
    EXPECT_EQ(second("SELECT id FROM account FOR UPDATE NOWAIT"), "55P03");
    EXPECT_EQ(second("SET lock_timeout = '1s'; DELETE FROM account"), "55P03");
  });
}

TEST(RepeatableRead, AnUpdateNeitherFindsANewerRowNorOverwritesANewerVersion) {
  with_accounts([](TestSession& first, TestSession& second) {
    first.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    second.must("INSERT INTO account VALUES (3); UPDATE account SET balance = 0 WHERE id = 1");
    EXPECT_EQ(first("UPDATE account SET balance = 1 WHERE id = 3"), "UPDATE 0");
    EXPECT_EQ(first("UPDATE account SET balance = 1 WHERE id = 1"), "40001");
  });
}

}  // namespace
}  // namespace spillway::sql
