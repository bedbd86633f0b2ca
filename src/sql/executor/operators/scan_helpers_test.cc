#include "base/memory_account.h"
#include "base/testing/status_matchers.h"
#include "io/real/environment.h"
#include "io/testing/temporary_directory.h"
#include "sql/repair/repairs.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr std::string_view eager = "SET min_parallel_table_scan_size = '64kB'";

// Some 200 leaves.
void make_entries(TestSession& sql, int rows = 12'000) {
  sql.must(eager);
  sql.must("CREATE TABLE entry (id int PRIMARY KEY, account int, amount bigint, at timestamptz, memo text)");
  sql.must(
      fmt::format("INSERT INTO entry SELECT n, n * 7 % 1000, n % 97, '2026-01-01'::timestamptz + n * "
                  "interval '1 minute', repeat('x', 200) FROM generate_series(1, {}) n",
                  rows));
}

std::string explain(TestSession& sql, std::string_view query) {
  return sql(fmt::format("EXPLAIN (ANALYZE, TIMING off) {}", query));
}

void expect_the_same_with_helpers(TestSession& sql, std::string_view query) {
  SCOPED_TRACE(query);
  sql.must("SET max_parallel_workers_per_gather = 0");
  EXPECT_THAT(explain(sql, query), Not(HasSubstr("Workers")));
  const std::string alone = sql(query);
  sql.must("RESET max_parallel_workers_per_gather");
  EXPECT_THAT(explain(sql, query), HasSubstr("Workers Launched: 4"));
  EXPECT_TRUE(sql(query) == alone);
}

constexpr std::string_view totals = "SELECT count(*), sum(amount), sum(id * amount) FROM entry";

void expect_all_kinds_the_same(TestSession& sql) {
  expect_the_same_with_helpers(sql, totals);
  expect_the_same_with_helpers(
      sql, "SELECT account, count(*), sum(length(memo)) FROM entry GROUP BY 1 ORDER BY 1");
  expect_the_same_with_helpers(sql, "SELECT id, length(memo) FROM entry WHERE amount = 5");
}

TEST(ScanHelpers, GiveTheAnswersOfOneTask) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    make_entries(sql);
    expect_all_kinds_the_same(sql);
    for (const std::string_view query :
         {"SELECT avg(amount), min(at), max(id::text), bool_or(id = 9000), sum(amount / 7.0) FILTER (WHERE "
          "id > 50) "
          "FROM entry",
          "SELECT count(*), sum(id) FROM entry WHERE id > 100 AND id <= 11000 AND at < now() + interval '99 "
          "years'",
          "SELECT sum(amount) FROM entry WHERE amount < 0",
          "SELECT account FROM entry WHERE amount < 0 GROUP BY 1",
          "SELECT at::date, sum(amount) FROM entry GROUP BY 1 HAVING count(*) > 5 ORDER BY 1",
          "SELECT DISTINCT amount FROM entry ORDER BY 1",
          "SELECT a % 3, count(*) FROM (SELECT id a FROM entry UNION ALL SELECT account FROM entry) u GROUP "
          "BY 1 "
          "ORDER BY 1",
          "SELECT n, (SELECT sum(amount * n) FROM entry WHERE account > n) FROM generate_series(1, 2) n",
          "SELECT string_agg(id::text, ','), sum(1.0::float8 / id), count(DISTINCT account) FROM entry WHERE "
          "amount = 3",
          "SELECT id FROM entry WHERE amount > 1",
          "SELECT id FROM entry WHERE id + 0 BETWEEN 4000 AND 9000"}) {
      expect_the_same_with_helpers(sql, query);
    }
    EXPECT_THAT(explain(sql, totals), HasSubstr("Seq Scan on entry (actual rows=12000 loops=1)"));
  });
}

TEST(ScanHelpers, StayOutOfWhatNeedsTheSessionOrAnOrder) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    make_entries(sql);
    sql.must("CREATE SEQUENCE s");
    for (const std::string_view query :
         {"SELECT sum(nextval('s')) FROM entry", "SELECT count(*) FROM entry WHERE random() < amount",
          "SELECT count(*) FROM entry WHERE amount > (SELECT account)",
          "SELECT sum(amount::float8) FROM entry", "SELECT max(current_setting('work_mem') || id) FROM entry",
          "SELECT array_agg(id) FROM entry", "SELECT count(*) FROM (SELECT FROM entry LIMIT 9000) e",
          "SELECT sum(amount) FROM entry WHERE id < 300"}) {
      EXPECT_THAT(explain(sql, query), testing::AllOf(HasSubstr("actual"), Not(HasSubstr("Workers"))))
          << query;
    }
    sql.must("RESET min_parallel_table_scan_size");
    EXPECT_THAT(explain(sql, totals), Not(HasSubstr("Workers")));
  });
}

TEST(ScanHelpers, CountEachGroupOnceWhenGroupsSpill) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    make_entries(sql);
    sql.must("SET work_mem = '64kB'; SET min_parallel_table_scan_size = '400kB'");
    expect_the_same_with_helpers(
        sql,
        "SELECT (id % 5000)::text, count(*), sum(amount), max(id::text) FROM entry GROUP BY 1 ORDER BY 1");
  });
}

TEST(ScanHelpers, SeeOwnWritesAndTheSnapshotAtEveryIsolationLevel) {
  for (const size_t write_set_bytes : {24 * MiB, 64 * KiB}) {
    const auto story = [](TestEngine& engine) {
      TestSession sql(engine), other(engine);
      make_entries(sql);
      for (const std::string_view level : {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}) {
        sql.must(fmt::format("BEGIN ISOLATION LEVEL {}", level));
        sql.must("UPDATE entry SET amount = 5 WHERE id % 50 = 0; DELETE FROM entry WHERE id % 50 = 2");
        sql.must("UPDATE entry SET memo = repeat('y', 300000) WHERE id IN (5000, 9000)");
        sql.must("INSERT INTO entry (id, amount) SELECT n, 5 FROM generate_series(20000, 20500) n");
        sql.must("SAVEPOINT s; DELETE FROM entry WHERE id % 50 = 4; ROLLBACK TO s");
        const std::string before = sql(totals);
        EXPECT_THAT(before, testing::StartsWith("12261|"));
        other.must("UPDATE entry SET amount = amount + 1 WHERE id % 50 = 1");
        EXPECT_EQ(sql(totals) == before, level != "READ COMMITTED");
        expect_all_kinds_the_same(sql);
        sql.must("ROLLBACK");
      }
    };
    with_engine(story, {}, {.limits = {.write_set_bytes = write_set_bytes}});
  }
}

TEST(ScanHelpers, WhatTheyHaveReadCountsForSerializability) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine), other(engine);
    make_entries(sql, 24'000);
    const auto commit_after = [&](std::string_view query, int changed_id) {
      sql.must("BEGIN ISOLATION LEVEL SERIALIZABLE");
      EXPECT_THAT(explain(sql, query), HasSubstr("Workers"));
      other.must(fmt::format("UPDATE entry SET amount = amount + 1 WHERE id = {}", changed_id));
      sql.must("UPDATE entry SET amount = amount + 1 WHERE id = 1");
      return sql("COMMIT");
    };
    EXPECT_EQ(commit_after(totals, 24'000), "40001");
    EXPECT_EQ(commit_after("SELECT FROM entry WHERE amount < 0", 7000), "40001");
    EXPECT_EQ(commit_after("SELECT count(*) FROM entry WHERE id < 11000", 11'000), "COMMIT");
    EXPECT_EQ(commit_after("SELECT FROM entry WHERE id + 0 = 2000 LIMIT 1", 24'000), "COMMIT");
  });
}

TEST(ScanHelpers, AnErrorComesAtItsRowAndLeavesTheSessionUsable) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    make_entries(sql);
    EXPECT_EQ(sql("SELECT sum(1 / (id - 9000)) FROM entry"), "22012");
    EXPECT_EQ(sql("SELECT 1 / (id - 9000) FROM entry GROUP BY 1"), "22012");
    const std::string query = "SELECT id FROM entry WHERE 1 / (id - 6000) + id % 2000 = 1999";
    EXPECT_EQ(sql(query + " LIMIT 2"), "1999;3999");
    EXPECT_EQ(sql(query), "22012");
    EXPECT_EQ(sql("SELECT count(*) FROM entry"), "12000");
  });
}

TEST(ScanHelpers, ACursorKeepsItsRowsWhileItsTransactionWrites) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    make_entries(sql);
    sql.must("BEGIN; DECLARE c CURSOR FOR SELECT id FROM entry WHERE id % 3000 = 0");
    EXPECT_EQ(sql("FETCH c"), "3000");
    EXPECT_EQ(sql("UPDATE entry SET id = id + 30000 WHERE id % 1000 = 0"), "UPDATE 12");
    EXPECT_EQ(sql("FETCH ALL c"), "6000;9000;12000");
  });
}

TEST(ScanHelpers, ARefusedBlockFailsOnlyTheStatement) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    make_entries(sql, 3000);
    MemoryAccount& account = *MemoryContext::current().account;
    for (const std::string_view query : {"SELECT amount % 3, count(*) FROM entry GROUP BY 1 ORDER BY 1",
                                         "SELECT id FROM entry WHERE id % 1000 = 0"}) {
      ASSERT_THAT(explain(sql, query), HasSubstr("Workers"));
      const std::string right = sql(query);
      for (uint32_t block = 1, left = 0; left == 0; ++block) {
        account.plan_refusal(block);
        const std::string answer = sql(query);
        left = account.plan_refusal(0);
        ASSERT_THAT(answer, testing::AnyOf(right, "53200"));
      }
      EXPECT_THAT(explain(sql, query), HasSubstr("Workers"));
    }
  });
}

TEST(ScanHelpers, OnRealThreadsTheBooksBalanceBesideTransfersAndATimeoutStopsThem) {
  const io::TemporaryDirectory directory;
  io::RealEnvironment environment({.workers = 4});
  environment.run([&] {
    TestEngine engine(environment, {.temporary_directory = directory.path()});
    const auto account = MemoryAccount::open(std::make_shared<UserMemory>(MemoryRank::administrator));
    const ChargedTo connection(account.get());
    TestSession sql(engine);
    make_entries(sql);
    sql.must("CREATE INDEX ON entry (account, amount)");
    const std::string total = sql("SELECT sum(amount) FROM entry");
    const auto transfer = [&] {
      TestSession clerk(engine);
      for (int n = 0; n < 300; ++n) {
        clerk.must(
            fmt::format("UPDATE entry SET amount = amount - 1, memo = memo || memo WHERE id = {};"
                        "UPDATE entry SET amount = amount + 1 WHERE id = {}",
                        1 + n * 37, 11'999 - n * 31));
      }
    };
    io::TaskGroup clerks(environment);
    clerks.spawn_on(1, transfer, io::StackSize::large);
    sql.must("SET work_mem = '64kB'");
    do {
      sql.must("BEGIN; INSERT INTO entry (id, amount) VALUES (20000, 5), (20001, -5)");
      EXPECT_EQ(sql("SELECT sum(amount) FROM entry"), total);
      EXPECT_EQ(sql("SELECT sum(s) FROM (SELECT sum(amount) s FROM entry GROUP BY id % 4000) g"), total);
      EXPECT_EQ(sql("SELECT id FROM entry WHERE id % 5000 = 0"), "5000;10000;20000");
      sql.must("ROLLBACK");
      EXPECT_OK((*engine).repairs().check_rows());
    } while (clerks.size() > 0);

    // Some 60 GB of hashing, all of it in the helpers' parts.
    sql.must("SET statement_timeout = 200");
    EXPECT_EQ(
        sql("SELECT max(md5(repeat(memo, CASE WHEN id > 1000 THEN 5000 END)) || md5(repeat(memo, CASE WHEN "
            "id > 1000 THEN 20000 END))) FROM entry"),
        "57014");
  });
}

}  // namespace
}  // namespace spillway::sql
