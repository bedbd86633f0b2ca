// The short cuts of statements that write many rows: sorted keys, and random keys that are not looked up.
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

constexpr std::string_view accounts = R"(
    CREATE TABLE account (id int PRIMARY KEY, balance bigint, rank int);
    INSERT INTO account SELECT n, 0, n FROM generate_series(1, 3000) AS n)";

TEST(SortedKeys, BatchesThatNameRowsInOppositeOrdersDoNotDeadlock) {
  with_engine([](TestEngine& engine) {
    TestSession holder(engine);
    TestSession first(engine);
    TestSession second(engine);
    holder.must(accounts);
    for (const std::string_view credit :
         {"UPDATE account SET balance = balance + 1 FROM unnest(ARRAY[{}]) AS n WHERE id = n",
          "INSERT INTO account SELECT n, 1 FROM unnest(ARRAY[{}]) AS n "
          "ON CONFLICT (id) DO UPDATE SET balance = account.balance + 1"}) {
      holder.must("BEGIN; UPDATE account SET rank = 0 WHERE id = 2");
      first.start_blocked(fmt::format(fmt::runtime(credit), "1, 2, 3"));
      second.start_blocked(fmt::format(fmt::runtime(credit), "3, 2, 1"));
      holder.must("COMMIT");
      EXPECT_THAT(first.finish(), testing::EndsWith(" 3"));
      EXPECT_THAT(second.finish(), testing::EndsWith(" 3"));
    }
    EXPECT_EQ(holder("SELECT sum(balance), max(balance) FROM account"), "12|4");
  });
}

TEST(SortedKeys, InsertsOfTheSameKeysInOppositeOrdersDoNotDeadlock) {
  with_engine([](TestEngine& engine) {
    TestSession holder(engine);
    TestSession first(engine);
    TestSession second(engine);
    holder.must(accounts);
    holder.must("BEGIN; INSERT INTO account VALUES (-2)");
    first.start_blocked("INSERT INTO account SELECT unnest(ARRAY[-3, -2, -1])");
    second.start_blocked("INSERT INTO account SELECT unnest(ARRAY[-1, -2, -3])");
    holder.must("ROLLBACK");
    EXPECT_EQ(first.finish(), "INSERT 0 3");
    EXPECT_THAT(second.finish(), testing::HasSubstr("23505"));
  });
}

TEST(SortedKeys, AnInsertStillFailsForItsFirstBadRow) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(accounts);
    sql.must("CREATE UNIQUE INDEX ON account (rank)");
    const auto insert = [](std::string_view ids, std::string_view ranks) {
      return fmt::format(
          "INSERT INTO account SELECT i, 1 / i, r FROM unnest(ARRAY[{}], ARRAY[{}]) AS b (i, r)", ids, ranks);
    };
    EXPECT_THAT(sql(insert("-1, 9, 3", "-1, -2, -3")), testing::HasSubstr("23505"));
    EXPECT_THAT(sql.last_error().detail, testing::HasSubstr("(id)=(9)"));
    EXPECT_THAT(sql(insert("-1, -2, 3", "-1, -1, -3")), testing::HasSubstr("23505"));
    EXPECT_THAT(sql.last_error().detail, testing::HasSubstr("(rank)=(-1)"));
    EXPECT_THAT(sql(insert("9, 0", "-1, -2")), testing::HasSubstr("23505"));
    EXPECT_THAT(sql(insert("0, 9", "-1, -2")), testing::HasSubstr("22012"));
  });
}

TEST(SortedKeys, AJoinInTheInputGoesOnWhereItWasAfterEachSortedPart) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must("CREATE TABLE t (id int PRIMARY KEY, memo text)");
    EXPECT_EQ(sql("INSERT INTO t SELECT -(100 * a + b), memo "
                  "FROM (SELECT a, rpad(a::text, 900, 'x') AS memo FROM generate_series(1, 50) AS a OFFSET "
                  "0) AS o, "
                  "generate_series(0, 76) AS b ON CONFLICT DO NOTHING"),
              "INSERT 0 3850");
    EXPECT_EQ(sql("SET enable_seqscan = off; UPDATE t SET memo = (t.memo = o.memo)::text "
                  "FROM (SELECT a, rpad(a::text, 900, 'x') AS memo FROM generate_series(1, 50) AS a OFFSET "
                  "0) AS o, "
                  "LATERAL generate_series(a - a, 76) AS b WHERE id = -(100 * a + b)"),
              "UPDATE 3850");
    EXPECT_EQ(sql("SELECT count(*) FROM t WHERE memo = 'true'"), "3850");
  });
}

TEST(SortedKeys, AnOrderThatShowsInTheResultIsKept) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(accounts);
    sql.must("CREATE SEQUENCE numbers; CREATE UNIQUE INDEX ON account (rank)");
    const std::string downward = " FROM unnest(ARRAY[3000, 2999, 2998]) AS n WHERE id = n";
    sql.must("UPDATE account SET rank = rank + 1" + downward);
    sql.must("UPDATE account SET balance = nextval('numbers')" + downward);
    EXPECT_EQ(sql("SELECT balance, rank FROM account WHERE id > 2997 ORDER BY id"), "3|2999;2|3000;1|3001");
  });
}

constexpr std::string_view events = R"(
    CREATE TABLE event (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), n int, memo text);
    CREATE INDEX ON event (n))";

TEST(RandomKeys, TheirLeavesAreNotFetchedAndOlderSnapshotsDoNotSeeThem) {
  with_engine(
      [](TestEngine& engine) {
        {
          TestSession sql(engine);
          TestSession old(engine);
          sql.must(events);
          sql.must(
              "INSERT INTO event (n, memo) SELECT n, repeat(md5(n::text), 20) FROM generate_series(1, 12000) "
              "AS n");
          EXPECT_EQ(old("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(memo) FROM event"), "12000");
          const uint64_t before = engine.database().storage().pages_read();
          sql.must("INSERT INTO event (n, memo) SELECT 0, '' FROM generate_series(1, 300)");
          EXPECT_LT(engine.database().storage().pages_read() - before, 40);
          EXPECT_EQ(old("SELECT count(memo) FROM event"), "12000");
        }
        engine.restart();
        EXPECT_EQ(TestSession(engine)("SELECT count(memo) FROM event"), "12300");
      },
      {}, {.frames = 128});
}

TEST(RandomKeys, ASingleRowFetchesNothingAlsoIfItsTableHasNoOtherIndex) {
  with_engine(
      [](TestEngine& engine) {
        TestSession sql(engine);
        sql.must("CREATE TABLE event (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), memo text)");
        sql.must(
            "INSERT INTO event (memo) SELECT repeat(md5(n::text), 20) FROM generate_series(1, 12000) AS n");
        EXPECT_EQ(sql("SELECT count(memo) FROM event"), "12000");
        const uint64_t before = engine.database().storage().pages_read();
        for (int row = 0; row < 300; ++row) sql.must("INSERT INTO event (memo) VALUES ('')");
        EXPECT_LT(engine.database().storage().pages_read() - before, 40);
        EXPECT_EQ(sql("SELECT count(memo) FROM event"), "12300");
      },
      {}, {.frames = 128});
}

TEST(RandomKeys, OnceKnownTheyCollideLikeOthers) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    TestSession other(engine);
    sql.must(events);
    const std::string again = fmt::format("INSERT INTO event VALUES ('{}')",
                                          sql("BEGIN; INSERT INTO event (n) VALUES (1) RETURNING id"));
    other.start_blocked(again);
    EXPECT_EQ(sql("SAVEPOINT s; " + again), "23505");
    sql.must("ROLLBACK TO s; COMMIT");
    EXPECT_EQ(other.finish(), "23505");
    EXPECT_EQ(sql(again + ", (DEFAULT)"), "23505");
  });
}

TEST(RandomKeys, OneThatATriggerReplacesIsLookedUp) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(events);
    sql.must(
        "CREATE FUNCTION fix() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.id := md5('')::uuid; RETURN "
        "NEW; END$$");
    sql.must("CREATE TRIGGER fix BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION fix()");
    sql.must("INSERT INTO event (n) VALUES (1)");
    EXPECT_EQ(sql("INSERT INTO event (n) VALUES (2)"), "23505");
  });
}

}  // namespace
}  // namespace spillway::sql
