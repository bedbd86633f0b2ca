#include "base/memory_account.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

void with_numbers(const std::function<void(TestSession&, TestSession&)>& story) {
  with_engine([&](TestEngine& engine) {
    TestSession sql(engine);
    TestSession other(engine);
    sql.must("CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)");
    story(sql, other);
  });
}

TEST(Session, TheStatementsOfOneQueryAreOneTransactionUnlessTheyCommit) {
  with_numbers([](TestSession& sql, TestSession&) {
    EXPECT_EQ(sql("INSERT INTO t VALUES (4); COMMIT; INSERT INTO t VALUES (5); SELECT 1 / 0"), "22012");
    EXPECT_EQ(sql("INSERT INTO t VALUES (6); COMMIT; SELEC"), "42601");
    EXPECT_EQ(sql("SELECT max(n) FROM t"), "4");
    EXPECT_EQ(sql->status(), TransactionStatus::idle);
  });
}

TEST(Session, CachedStatementsDoNotRunAheadOfASyntaxErrorAndErrorsPointIntoTheWholeText) {
  with_numbers([](TestSession& sql, TestSession&) {
    for (int n = 4; n < 8; ++n) {
      sql.must(fmt::format("INSERT INTO t VALUES ({}); COMMIT; SELECT ';' -- ;", n));
    }
    EXPECT_EQ(sql("INSERT INTO t VALUES (8); COMMIT; SELECT ';' ';"), "42601");
    EXPECT_EQ(sql("INSERT INTO t VALUES (8); COMMIT; /* ;"), "42601");
    EXPECT_EQ(sql("SELECT max(n) FROM t"), "7");
    EXPECT_EQ(sql("SELECT 'é'; SELECT * FROM nobody"), "42P01");
    EXPECT_EQ(sql.last_error().position, 27);
  });
}

TEST(Session, AFailedBlockRefusesWorkHoldsNoLocksAndCommitsNothing) {
  with_numbers([](TestSession& sql, TestSession& other) {
    sql.must("SELECT 1");
    EXPECT_EQ(sql("BEGIN; DELETE FROM t; INSERT INTO t VALUES (NULL)"), "23502");
    EXPECT_EQ(sql->status(), TransactionStatus::failed);
    EXPECT_EQ(sql("SELECT 1"), "25P02");
    EXPECT_EQ(other("SELECT n FROM t FOR UPDATE NOWAIT"), "1;2;3");
    EXPECT_EQ(sql("COMMIT"), "ROLLBACK");
  });
}

TEST(Session, ASavepointRecoversFromAnErrorWithItsRowsSettingsAndCursors) {
  with_numbers([](TestSession& sql, TestSession&) {
    sql.must(
        "BEGIN; INSERT INTO t VALUES (4); SAVEPOINT a; DELETE FROM t; SET lock_timeout = 5; "
        "DECLARE c CURSOR FOR SELECT 1");
    EXPECT_EQ(sql("SET TRANSACTION READ ONLY; INSERT INTO t VALUES (9)"), "25006");
    EXPECT_EQ(sql("ROLLBACK TO b"), "3B001");
    EXPECT_EQ(sql("ROLLBACK TO a; SHOW lock_timeout"), "0");
    EXPECT_EQ(sql->cursor_columns("c"), nullptr);
    EXPECT_EQ(sql("INSERT INTO t VALUES (5); RELEASE a; COMMIT; SELECT n FROM t"), "1;2;3;4;5");
  });
}

TEST(Session, TheIsolationLevelIsFixedByTheFirstQuery) {
  with_numbers([](TestSession& sql, TestSession&) {
    EXPECT_EQ(sql("BEGIN; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; COMMIT AND CHAIN; "
                  "SHOW transaction_isolation"),
              "serializable");
    EXPECT_EQ(sql("SELECT 1; SET TRANSACTION ISOLATION LEVEL READ COMMITTED"), "25001");
    EXPECT_EQ(sql("ROLLBACK; SHOW transaction_isolation"), "read committed");
  });
}

TEST(Session, ABeginThatFailsOpensNoBlock) {
  with_numbers([](TestSession& sql, TestSession&) {
    EXPECT_EQ(sql("DELETE FROM t; BEGIN ISOLATION LEVEL REPEATABLE READ"), "25001");
    EXPECT_EQ(sql->status(), TransactionStatus::idle);
    EXPECT_EQ(sql("SELECT count(*) FROM t"), "3");
  });
}

TEST(Session, ACursorKeepsItsSnapshotAndComputesOnlyWhatIsFetched) {
  with_numbers([](TestSession& sql, TestSession& other) {
    EXPECT_EQ(sql("DECLARE c CURSOR FOR SELECT 1"), "25P01");
    sql.must("BEGIN; DECLARE c CURSOR FOR SELECT 6 / (3 - n) FROM t");
    other.must("DELETE FROM t WHERE n = 1");
    sql.must("DELETE FROM t WHERE n = 2");
    EXPECT_EQ(sql("FETCH 2 FROM c"), "3;6");
    EXPECT_EQ(sql("MOVE BACKWARD ALL IN c; FETCH c"), "3");
    EXPECT_EQ(sql("SAVEPOINT s; DROP TABLE t"), "55006");
    EXPECT_EQ(sql("ROLLBACK TO s; FETCH ALL c"), "22012");
  });
}

TEST(Portal, ItSuspendsResumesAndEndsWithItsTransaction) {
  with_numbers([](TestSession& sql, TestSession&) {
    Portal portal;
    sql.bind(sql.prepare("SELECT n FROM t WHERE n >= $1"), {"1"}, portal);
    EXPECT_EQ(sql.execute(portal, 2), "1;2...");
    EXPECT_EQ(sql.execute(portal, 2), "3");
    sql.bind(sql.prepare("UPDATE t SET n = n + 10 RETURNING n"), {}, portal);
    EXPECT_EQ(sql.execute(portal, 1), "11...");
    EXPECT_EQ(sql->sync(), nullptr);
    EXPECT_EQ(sql.execute(portal, 1), "34000");
    EXPECT_EQ(sql("SELECT n FROM t"), "11;12;13");
  });
}

TEST(Portal, AQueryThatRanToItsEndHasNoMoreRowsButAWriteCannotRunTwice) {
  with_numbers([](TestSession& sql, TestSession&) {
    Portal portal;
    sql.bind(sql.prepare("SELECT n FROM t"), {}, portal);
    EXPECT_EQ(sql.execute(portal), "1;2;3");
    EXPECT_EQ(sql.execute(portal), "");
    sql.bind(sql.prepare(""), {}, portal);
    EXPECT_EQ(sql.execute(portal), "");
    EXPECT_EQ(sql.execute(portal), "");
    sql.bind(sql.prepare("DELETE FROM t"), {}, portal);
    EXPECT_EQ(sql.execute(portal), "DELETE 3");
    EXPECT_EQ(sql.execute(portal), "55000");
  });
}

TEST(Portal, ItsColumnsStayWhenItsFetchIsBoundAgainForAnotherCursor) {
  with_numbers([](TestSession& sql, TestSession&) {
    sql.must("BEGIN; DECLARE c CURSOR FOR SELECT n FROM t");
    const std::shared_ptr<Statement> fetch = sql.prepare("FETCH 2 FROM c");
    Portal suspended, unused, later;
    sql.bind(fetch, {}, suspended);
    sql.bind(fetch, {}, unused);
    EXPECT_EQ(sql.execute(suspended, 1), "1...");

    sql.must("CLOSE c; DECLARE c CURSOR FOR SELECT 'a', 'b'; CREATE TABLE outdates_plans (n int)");
    sql.bind(fetch, {}, later);
    ASSERT_EQ(suspended.columns()->size(), 1);
    EXPECT_EQ(sql.execute(suspended), "2");
    EXPECT_EQ(sql.execute(later), "a|b");
    EXPECT_EQ(sql.execute(unused), "0A000");
  });
}

TEST(Portal, AQuerySeesTheRowsOfItsBindWhateverHappensBeforeItRuns) {
  for (const std::string_view isolation : {"READ COMMITTED", "REPEATABLE READ"}) {
    with_numbers([&](TestSession& sql, TestSession& other) {
      sql.must(fmt::format("BEGIN ISOLATION LEVEL {}", isolation));
      const auto all = sql.prepare("SELECT n FROM t");
      Portal whole, in_parts, by_key, with;
      sql.bind(all, {}, whole);
      sql.bind(all, {}, in_parts);
      sql.bind(sql.prepare("SELECT n FROM t WHERE n = $1"), {"1"}, by_key);
      sql.bind(sql.prepare("WITH w AS (SELECT n FROM t) SELECT count(*) FROM w"), {}, with);
      other.must("DELETE FROM t WHERE n = 1");
      sql.must("DELETE FROM t WHERE n = 2; SAVEPOINT s; INSERT INTO t VALUES (0), (4)");
      EXPECT_EQ(sql.execute(in_parts, 1), "1...");
      sql.must("ROLLBACK TO s");
      EXPECT_EQ(sql.execute(in_parts), "2;3");
      EXPECT_EQ(sql.execute(whole), "1;2;3");
      EXPECT_EQ(sql.execute(by_key), "1");
      EXPECT_EQ(sql.execute(with), "3");
    });
  }
}

TEST(Portal, AQueryKeepsItsPlanWhenItsStatementComesToUseAnIndexThatItsSnapshotLacks) {
  with_numbers([](TestSession& sql, TestSession& other) {
    sql.must("ALTER TABLE t ADD m int DEFAULT 7");
    sql.must("BEGIN");
    const auto statement = sql.prepare("SELECT n FROM t WHERE m = 7");
    Portal early, late;
    sql.bind(statement, {}, early);
    other.must("CREATE INDEX ON t (m)");
    other.must("DELETE FROM t WHERE n = 1");
    sql.bind(statement, {}, late);
    EXPECT_EQ(sql.execute(early), "1;2;3");
    EXPECT_EQ(sql.execute(late), "2;3");
  });
}

TEST(Portal, ItHoldsItsTablesFromItsBindWhereverItFirstRuns) {
  with_numbers([](TestSession& sql, TestSession& other) {
    const auto statement = sql.prepare("SELECT n FROM t FOR UPDATE");
    Portal portal;
    sql.must("BEGIN");
    sql.bind(statement, {}, portal);
    EXPECT_EQ(sql("SAVEPOINT s; DROP TABLE t"), "55006");
    sql.must("ROLLBACK TO s");
    EXPECT_EQ(sql.execute(portal, 1), "1...");
    sql.must("ROLLBACK TO s");
    EXPECT_EQ(other("SET lock_timeout = 10; ALTER TABLE t ALTER n TYPE bigint"), "55P03");
    EXPECT_EQ(sql.execute(portal), "2;3");
  });
}

TEST(Portal, OneThatHasWrittenEndsWhenItsWritesAreRolledBack) {
  with_numbers([](TestSession& sql, TestSession&) {
    Portal portal;
    sql.must("BEGIN");
    sql.bind(sql.prepare("INSERT INTO t VALUES (4), (5) RETURNING n"), {}, portal);
    sql.must("SAVEPOINT s");
    EXPECT_EQ(sql.execute(portal, 1), "4...");
    sql.must("ROLLBACK TO s");
    EXPECT_EQ(sql.execute(portal), "34000");
  });
}

TEST(Portal, AWriteFollowsItsSessionsDdlSinceItsBind) {
  with_numbers([](TestSession& sql, TestSession&) {
    Portal portal;
    sql.must("BEGIN");
    sql.bind(sql.prepare("INSERT INTO t (n) VALUES (9)"), {}, portal);
    sql.must("ALTER TABLE t ADD CHECK (n < 5)");
    EXPECT_EQ(sql.execute(portal), "23514");
  });
}

TEST(Session, ReadOnlyEndsWithTheSavepointInWhichItWasSet) {
  with_numbers([](TestSession& sql, TestSession&) {
    sql.must("BEGIN; SAVEPOINT a; SET TRANSACTION READ ONLY; SAVEPOINT b; RELEASE b");
    EXPECT_EQ(sql("SHOW transaction_read_only"), "on");
    EXPECT_EQ(sql("RELEASE a; SHOW transaction_read_only"), "off");
    EXPECT_EQ(sql("INSERT INTO t (n) VALUES (9)"), "INSERT 0 1");
    EXPECT_EQ(sql("SET TRANSACTION READ ONLY; SAVEPOINT a; RELEASE a; DELETE FROM t"), "25006");
  });
}

TEST(Session, AChainKeepsTheReadOnlyOfASavepointOnlyIfItCommits) {
  with_numbers([](TestSession& sql, TestSession&) {
    const auto mode_after = [&](std::string_view begin, std::string_view last, std::string_view end) {
      sql(fmt::format("{}; SAVEPOINT a; SET TRANSACTION READ ONLY; SAVEPOINT b; {}", begin, last));
      const std::string mode = sql(fmt::format("{} AND CHAIN; SHOW transaction_read_only", end));
      sql.must("ROLLBACK");
      return mode;
    };
    EXPECT_EQ(mode_after("BEGIN", "SELECT 1", "COMMIT"), "on");
    EXPECT_EQ(mode_after("BEGIN", "SELECT 1", "ROLLBACK"), "off");
    EXPECT_EQ(mode_after("BEGIN", "SELECT 1 / 0", "COMMIT"), "off");
    EXPECT_EQ(mode_after("BEGIN READ ONLY", "SELECT 1", "ROLLBACK"), "on");
    EXPECT_EQ(mode_after("BEGIN READ ONLY", "SELECT 1 / 0", "ROLLBACK"), "on");
  });
}

TEST(Session, AStatementThatCannotWriteDoesNotHoldUpAnIndexBuild) {
  with_numbers([](TestSession& sql, TestSession& other) {
    other.must("SET lock_timeout = 10");
    sql.must("BEGIN; EXPLAIN UPDATE t SET n = 5");
    EXPECT_EQ(other("CREATE INDEX ON t (n)"), "CREATE INDEX");
    sql.must("ROLLBACK; BEGIN READ ONLY");
    Portal portal;
    sql.bind(sql.prepare("DELETE FROM t"), {}, portal);
    EXPECT_EQ(other("CREATE INDEX ON t (n)"), "CREATE INDEX");
    EXPECT_EQ(sql.execute(portal), "25006");
    sql.must("ROLLBACK; BEGIN READ ONLY");
    EXPECT_EQ(sql.bind(sql.prepare("SELECT n FROM t FOR UPDATE"), {}, portal), "25006");
  });
}

TEST(PlanCache, APreparedStatementNeverGivesOneColumnUnderTheNameOfAnother) {
  with_numbers([](TestSession& sql, TestSession& other) {
    sql.must("CREATE TABLE entry (debit int, credit int); INSERT INTO entry VALUES (10, 999)");
    const auto all = sql.prepare("SELECT * FROM entry");
    const auto returning = sql.prepare("DELETE FROM entry RETURNING *");
    const auto named = sql.prepare("SELECT credit FROM entry");
    other.must("ALTER TABLE entry DROP debit, ADD fee int DEFAULT 0");
    EXPECT_EQ(sql.call(all), "0A000");
    EXPECT_EQ(sql.call(returning), "0A000");
    EXPECT_EQ(sql.call(named), "999");
  });
}

TEST(PlanCache, TakesHundredsOfPlansFromOneConnection) {
  with_numbers([](TestSession& sql, TestSession& other) {
    const auto account = MemoryAccount::open(std::make_shared<UserMemory>(MemoryRank::writer));
    const ChargedTo connection(account.get());
    for (int i = 0; i < 600; ++i)
      sql.must(fmt::format("SELECT a.n AS n{} FROM t a, t b WHERE a.n = -b.n", i));
    ASSERT_TRUE(account->holds_much());
    EXPECT_EQ(&sql.prepare("SELECT -n FROM t")->plan(), &other.prepare("SELECT -n FROM t")->plan());
  });
}

TEST(PlanCache, ATransactionThatHidesAnIndexDoesNotKeepOthersFromSharingPlans) {
  with_numbers([](TestSession& sql, TestSession& other) {
    sql.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    other.must("CREATE INDEX ON t (n)");
    sql.must("SELECT n FROM t; COMMIT");
    EXPECT_EQ(&sql.prepare("SELECT -n FROM t")->plan(), &other.prepare("SELECT -n FROM t")->plan());
  });
}

TEST(PlanCache, APreparedStatementFollowsTheSchemaButNeverChangesItsResultType) {
  with_numbers([](TestSession& sql, TestSession& other) {
    const auto insert = sql.prepare("INSERT INTO t (n) VALUES ($1)");
    const auto all = sql.prepare("SELECT * FROM t");
    other.must("ALTER TABLE t ADD m int DEFAULT 7");
    EXPECT_EQ(sql.call(insert, {"4"}), "INSERT 0 1");
    EXPECT_EQ(sql.call(all), "0A000");
    EXPECT_EQ(sql.call(sql.prepare("SELECT * FROM t")), "1|7;2|7;3|7;4|7");
    other.must("DROP TABLE t");
    EXPECT_EQ(sql.call(insert, {"5"}), "42P01");
  });
}

TEST(PlanCache, ASessionDoesNotKeepTheSchemaOfEachStatementThatItHasRepeatedOrPrepared) {
  with_engine([](TestEngine& engine) {
    TestSession pooled(engine);
    std::vector<std::weak_ptr<const Schema>> schemas;
    for (int tenant = 0; tenant < 20; ++tenant) {
      TestSession(engine).must(fmt::format("CREATE TABLE t{} (n int)", tenant));
      schemas.push_back((*engine).catalog().current());
      for (int repeat = 0; repeat < 2; ++repeat) pooled.must(fmt::format("TABLE t{}", tenant));
      pooled.must(fmt::format("PREPARE p{0} AS SELECT $1 + count(n) FROM t{0}", tenant));
    }
    EXPECT_GE(std::ranges::count_if(schemas, &std::weak_ptr<const Schema>::expired), 18);
    pooled.must("ALTER TABLE t1 DROP n");
    EXPECT_EQ(pooled("EXECUTE p0(7)"), "7");
    EXPECT_EQ(pooled("EXECUTE p1(7)"), "42703");
    EXPECT_EQ(pooled("PREPARE p2 AS SELECT"), "42P05");
  });
}

TEST(PlanCache, APreparedStatementWithALabelLetsGoOfItsDroppedTable) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must("CREATE TYPE state AS ENUM ('new'); CREATE TABLE job (s state)");
    sql.must("PREPARE p AS SELECT count(*) FROM job WHERE s = 'new'");
    const std::weak_ptr<const Schema> old = (*engine).catalog().current();
    sql.must("DROP TABLE job; DROP TYPE state");
    sql.must("PREPARE other AS SELECT");
    EXPECT_EQ(sql("EXECUTE p"), "42P01");
    sql.must("CREATE TYPE state AS ENUM ('first', 'new'); CREATE TABLE job AS SELECT 'new'::state s");
    sql.must("SELECT 1");
    EXPECT_TRUE(old.expired());
    EXPECT_EQ(sql("EXECUTE p"), "1");
  });
}

TEST(PlanCache, SessionsShareAPlanUnlessTheirSearchPathsDiffer) {
  with_numbers([](TestSession& sql, TestSession& other) {
    EXPECT_EQ(&sql.prepare("SELECT n FROM t")->plan(), &other.prepare("SELECT n FROM t")->plan());
    sql.must("SELECT n FROM t WHERE n = 1");
    other.must("SET search_path = pg_catalog");
    EXPECT_EQ(other("SELECT n FROM t WHERE n = 1"), "42P01");
    EXPECT_EQ(other("SELECT n FROM public.t WHERE n = 1"), "1");
  });
}

TEST(PlanCache, QueriesThatDifferOnlyInTheirLiteralsKeepTheirOwnMeanings) {
  with_numbers([](TestSession& sql, TestSession&) {
    for (int round = 0; round < 3; ++round) {
      EXPECT_EQ(sql("SELECT n, -n FROM t WHERE n < 3 ORDER BY 1"), "1|-1;2|-2");
      EXPECT_EQ(sql("SELECT n, -n FROM t WHERE n < 5000000000 ORDER BY 2"), "3|-3;2|-2;1|-1");
      EXPECT_EQ(sql("SELECT n / 2 FROM t GROUP BY n / 2 ORDER BY 1"), "0;1");
      EXPECT_EQ(sql("SELECT n / 2 FROM t GROUP BY n / 3 ORDER BY 1"), "42803");
      EXPECT_EQ(sql("SELECT n FROM t WHERE n = 'x'"), "22P02");
      EXPECT_EQ(sql("SELECT 1 / 1 FROM t WHERE n = 9"), "");
      EXPECT_EQ(sql("SELECT 1 / 0 FROM t WHERE n = 9"), "22012");
      EXPECT_EQ(sql("SELECT CASE WHEN n > 0 AND 1 = 2 THEN 1 / 0 ELSE n END FROM t WHERE n = 1"), "1");
    }
  });
}

TEST(Prefetch, AKeyThatIsOddOrWrongIsHarmlessUntilItsStatementRuns) {
  with_numbers([](TestSession& sql, TestSession&) {
    const auto statement =
        sql.prepare("SELECT n FROM t WHERE n = CASE WHEN 1 IN ($1::int, $2::int) THEN 2 / $2 END");
    for (const Bytes divisor : {"1", "0", "junk"}) {
      Pipeline pipeline;
      pipeline.add(*statement, {{RawParameter{"1"}, RawParameter{divisor}}});
      sql->fetch(pipeline);
    }
    EXPECT_EQ(sql.call(statement, {"1", "1"}), "2");
    EXPECT_EQ(sql.call(statement, {"1", "0"}), "22012");
  });
}

TEST(Session, ACancelRequestOrATimeoutEndsAWaitAndALongComputation) {
  with_numbers([](TestSession& sql, TestSession& other) {
    other.must("BEGIN; DELETE FROM t");
    for (const std::string_view query : {"DELETE FROM t", "SELECT pg_sleep(1000)"}) {
      sql.start_blocked(query);
      sql->cancel();
      EXPECT_EQ(sql.finish(), "57014");
    }
    EXPECT_EQ(sql("SET statement_timeout = 20; SELECT count(*) FROM generate_series(1, 1000000000000)"),
              "57014");
    EXPECT_EQ(sql("SELECT 1"), "1");
  });
}

TEST(Session, ALiteralKeepsTheMeaningThatItHadAtItsParse) {
  with_numbers([](TestSession& sql, TestSession& other) {
    constexpr std::string_view text =
        "SELECT '2020-01-01'::timestamptz = '2020-01-01 00:00+00' FROM t LIMIT 1";
    sql.prepare(text);  // So that the session keeps it.
    const auto in_utc = sql.prepare(text);
    const auto cursor = sql.prepare(fmt::format("DECLARE c CURSOR FOR {}", text));
    sql.must("SET TIME ZONE 'Asia/Tokyo'");
    const auto in_tokyo = sql.prepare(text);
    other.must("CREATE TABLE unrelated (n int)");
    EXPECT_EQ(sql.call(in_utc), "t");
    EXPECT_EQ(sql.call(in_tokyo), "f");
    sql.must("BEGIN");
    sql.call(cursor);
    EXPECT_EQ(sql("FETCH c"), "t");
    sql.must("COMMIT");
    other.must("ALTER TABLE t ADD m int");
    EXPECT_EQ(sql.call(in_utc), "f");

    sql.must("SELECT pg_sleep(0.002)");
    const auto then = sql.prepare("SELECT 'now'::timestamptz < now()");
    sql.must("SELECT pg_sleep(0.002)");
    EXPECT_EQ(sql.call(then), "t");
  });
}

TEST(Session, AChainAfterAFailureKeepsItsIsolation) {
  with_numbers([](TestSession& sql, TestSession&) {
    EXPECT_EQ(sql("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1 / 0"), "22012");
    EXPECT_EQ(sql("ROLLBACK AND CHAIN; SHOW transaction_isolation"), "serializable");
  });
}

TEST(Portal, ItAndACursorGoOnWhenTheirTableIsRenamed) {
  with_numbers([](TestSession& sql, TestSession&) {
    Portal portal;
    sql.must("BEGIN; DECLARE c CURSOR FOR SELECT n FROM t FOR UPDATE; FETCH c");
    sql.bind(sql.prepare("SELECT n FROM t"), {}, portal);
    sql.must("ALTER TABLE t RENAME n TO m; ALTER TABLE t RENAME TO u; CREATE TABLE t (n text)");
    EXPECT_EQ(sql.execute(portal, 2), "1;2...");
    EXPECT_EQ(sql("FETCH ALL c"), "2;3");
    for (const std::string_view change : {"ALTER TABLE u ADD o int", "CREATE INDEX ON u (m)", "TRUNCATE u"}) {
      EXPECT_EQ(sql(fmt::format("SAVEPOINT s; {}", change)), "55006") << change;
      sql.must("ROLLBACK TO s");
    }
    EXPECT_EQ(sql.execute(portal), "3");
  });
}

TEST(Portal, AWriteGoesToTheTableThatItWasBoundToWhateverThatIsCalledByThen) {
  with_numbers([](TestSession& sql, TestSession&) {
    Portal portal;
    sql.must("BEGIN");
    const auto insert = sql.prepare("INSERT INTO t VALUES (3)");
    sql.bind(insert, {}, portal);
    sql.must("ALTER TABLE t RENAME TO u; CREATE TABLE t (n int); INSERT INTO t VALUES (3); DELETE FROM u");
    EXPECT_EQ(sql.execute(portal), "INSERT 0 1");
    EXPECT_EQ(sql("SELECT n FROM u"), "3");
    // But no plan may write past a new rule.
    sql.bind(insert, {}, portal);
    sql.must("CREATE UNIQUE INDEX ON t (n)");
    EXPECT_EQ(sql.execute(portal), "23505");
  });
}

TEST(Portal, AWriteThatWasBoundWhileReadOnlyKeepsAnIndexThatCameSince) {
  with_numbers([](TestSession& sql, TestSession& other) {
    Portal portal;
    sql.must("CREATE TABLE u (n int); INSERT INTO u VALUES (3)");
    sql.must("BEGIN READ ONLY");
    sql.bind(sql.prepare("INSERT INTO u VALUES (3)"), {}, portal);
    other.must("CREATE TABLE unrelated (n int)");
    sql.must("SET TRANSACTION READ WRITE");
    other.must("CREATE UNIQUE INDEX ON u (n)");
    EXPECT_EQ(sql.execute(portal), "23505");
  });
}

TEST(Portal, AWriteIsRefusedIfItNeedsANewPlanAndItsNamesMeanSomethingElse) {
  with_numbers([](TestSession& sql, TestSession&) {
    sql.must("CREATE TABLE u (a int, b int, c int)");
    for (const std::string_view change :
         {"ALTER TABLE u RENAME TO old; CREATE TABLE u (a int, b int); ALTER TABLE old ALTER b SET DEFAULT 1",
          "ALTER TABLE u RENAME a TO d; ALTER TABLE u RENAME b TO a; ALTER TABLE u ALTER c SET DEFAULT 1",
          "ALTER TABLE u DROP a", "DROP TABLE u; CREATE TABLE u (a int, b int, c int)"}) {
      Portal portal;
      sql.must("BEGIN");
      sql.bind(sql.prepare("INSERT INTO u VALUES (1, 2)"), {}, portal);
      sql.must(change);
      EXPECT_EQ(sql.execute(portal), "55006") << change;
      sql.must("ROLLBACK");
    }
  });
}

}  // namespace
}  // namespace spillway::sql
