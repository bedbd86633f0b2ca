// How much a statement reads, on tables that are large enough for a bad plan to show.
#include <gmock/gmock.h>
#include <re2/re2.h>

#include <string>
#include <utility>

#include "sql/executor/workspace.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr std::string_view payouts = R"(
    CREATE TABLE payout (id bigint PRIMARY KEY, state text NOT NULL, made timestamp NOT NULL, shop int, sent boolean,
                         cents int);
    CREATE TABLE shop (id int PRIMARY KEY, name text, region int);
    CREATE TABLE dispute (payout bigint);
    CREATE INDEX by_state ON payout (state, made);
    CREATE INDEX by_time ON payout (made);
    CREATE INDEX by_shop ON payout (shop);
    CREATE INDEX by_sent ON payout (sent, id);
    CREATE VIEW total AS SELECT shop, sum(cents) FROM payout GROUP BY shop;
    CREATE VIEW both_ways AS SELECT id, shop, cents FROM payout UNION ALL SELECT id, shop, -cents FROM payout)";

constexpr std::string_view fill_payouts = R"(
    INSERT INTO payout SELECT n, CASE WHEN n % 2000 = 0 THEN 'failed' ELSE 'done' END,
                              timestamp '1999-01-01' + n * interval '1 min', n % 1999, n < 19990, n % 97
                       FROM generate_series(1, 20000) n;
    INSERT INTO shop SELECT n, 'shop ' || n, n % 7 FROM generate_series(0, 1998) n;
    CREATE INDEX ON shop (name);
    INSERT INTO dispute VALUES (5), (500), (500), (NULL))";

// By all steps of the plan together, and with the pages that they have read. Those show the rows that a
// filter drops.
int work_of(TestSession& sql, std::string_view statement) {
  const std::string plan = sql(fmt::format("EXPLAIN (ANALYZE, TIMING off) {}", statement));
  EXPECT_THAT(plan, HasSubstr("actual rows"));
  constexpr int rows_per_page = 20;
  int work = 0;
  RE2::PartialMatch(plan, "local hits=(\\d+)", &work);
  work *= rows_per_page;
  re2::StringPiece rest(plan);
  for (int rows = 0, loops = 0; RE2::FindAndConsume(&rest, "rows=(\\d+) loops=(\\d+)", &rows, &loops);)
    work += rows * loops;
  return work;
}

TEST(Plans, AStatementAboutFewRowsReadsFewRows) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(payouts);
    sql.must("ALTER TABLE payout ADD padding text DEFAULT repeat('x', 500)");
    sql.must(fill_payouts);
    const int whole_table = work_of(sql, "SELECT * FROM payout WHERE cents < 0");
    for (
        const std::string_view statement : {
            "SELECT * FROM payout WHERE shop = 77 AND state = 'done'",
            "SELECT * FROM payout WHERE made >= '1999-01-01' AND made > '1999-01-13' ORDER BY made LIMIT 5",
            "SELECT * FROM payout WHERE made > timestamptz '2020-01-01Z'",
            "SELECT * FROM payout WHERE made::date = '1998-12-01'",
            "SELECT * FROM payout WHERE id = 7.0",
            "SELECT * FROM payout WHERE NOT sent ORDER BY id LIMIT 5",
            "SELECT * FROM payout WHERE (sent, id) > (true, 19000) ORDER BY sent, id LIMIT 5",
            "SELECT * FROM payout WHERE id < 3 OR id > 19998",
            "SELECT * FROM payout WHERE id < 3 OR made > '2020-01-01'",
            "SELECT * FROM payout WHERE made > (SELECT max(made) - interval '5 min' FROM payout)",
            "SELECT * FROM payout ORDER BY made DESC, cents LIMIT 5",
            "SELECT shop, sum(cents) FROM payout GROUP BY shop HAVING shop = 7",
            "SELECT DISTINCT shop FROM payout ORDER BY shop LIMIT 5",
            "SELECT sum(cents) OVER (ORDER BY id) FROM payout ORDER BY id LIMIT 5",
            "SELECT * FROM (SELECT cents, row_number() OVER (ORDER BY id) n FROM payout) p WHERE n <= 5",
            "SELECT * FROM payout p JOIN shop s ON s.id = p.shop WHERE name = 'shop 7' AND state = 'done'",
            "SELECT * FROM payout p LEFT JOIN shop s ON s.id = p.shop WHERE name = 'shop 7'",
            "SELECT * FROM payout p, shop s WHERE s.id = shop AND name = 'shop 7' OR s.id = shop AND name = "
            "''",
            "SELECT * FROM payout p WHERE EXISTS (SELECT 1 FROM dispute WHERE payout = p.id LIMIT 1)",
            "SELECT * FROM dispute WHERE payout IN (SELECT id FROM payout WHERE cents > 0)",
            "SELECT * FROM payout p WHERE cents > 0 AND EXISTS (SELECT 1 FROM shop WHERE id = p.id) LIMIT 1",
            "SELECT max(made) FROM payout WHERE state = 'done' AND state IN (SELECT name FROM shop)",
            "SELECT * FROM payout WHERE made > '1999-01-12' AND cents > 0 LIMIT 1",
            "SELECT * FROM payout WHERE cents = 1 AND cents = 2",
            "SELECT max(p.id) FROM payout p, payout q, shop s WHERE q.id = p.id AND s.id = 1 AND s.region = "
            "5",
            "SELECT * FROM total WHERE shop = 7",
            "SELECT * FROM shop s LEFT JOIN total ON shop = s.id WHERE name = 'shop 7'",
            "SELECT * FROM both_ways WHERE shop = 7",
            "SELECT * FROM both_ways ORDER BY id DESC LIMIT 5",
            "SELECT max(id) FROM both_ways",
            "SELECT * FROM (SELECT *, cents > 5 AS big FROM payout) p WHERE big AND NOT big",
            "SELECT * FROM payout p JOIN shop s ON s.id = p.id ORDER BY p.id DESC LIMIT 5",
            "SELECT * FROM payout WHERE (1 = 1 OR cents = 1) AND (7 IS NULL OR shop = 7)",
            "SELECT * FROM payout WHERE shop = coalesce(7, shop)",
            "SELECT * FROM payout WHERE NOT (shop <> 7 OR cents IS NULL)",
            "SELECT * FROM payout WHERE id = 7 OR id IS NULL",
            "SELECT * FROM payout WHERE cents IN (1, 2) AND cents = 3",
            "SELECT * FROM payout WHERE state ~ '^fail' OR starts_with(state, 'ne')",
            "SELECT * FROM payout WHERE state LIKE 'do\\_%'",
            "SELECT * FROM payout ORDER BY CASE WHEN 1 = 2 THEN cents END, CASE WHEN 1 = 1 THEN made END "
            "LIMIT 5",
            "SELECT * FROM payout WHERE (state, made) IN (SELECT state, made FROM payout LIMIT 3)",
            "SELECT * FROM payout WHERE (id, cents) IN (SELECT payout, 5 FROM dispute)",
            "SELECT * FROM dispute FULL JOIN payout ON id = payout WHERE id = 5",
            "SELECT * FROM payout p FULL JOIN payout q USING (id) WHERE id = 5",
            "SELECT (SELECT count(*) FROM shop s FULL JOIN payout p ON s.id = shop WHERE p.id = payout) FROM "
            "dispute",
            "SELECT * FROM payout p, LATERAL (SELECT * FROM shop WHERE id = p.shop) s WHERE name = 'shop 7'",
            "SELECT * FROM payout p LEFT JOIN LATERAL (SELECT name FROM shop WHERE id = shop) s ON true "
            "WHERE name = ''",
            "SELECT * FROM payout p, LATERAL (SELECT p.shop AS seller) l WHERE seller = 7",
            "SELECT * FROM (SELECT cents, rank() OVER (ORDER BY made) n FROM payout) p WHERE 5 >= n",
            "SELECT * FROM payout ORDER BY shop FETCH FIRST 3 ROWS WITH TIES",
            "SELECT id, cents FROM payout UNION ALL SELECT payout, 0 FROM dispute ORDER BY 1 LIMIT 5",
            "SELECT * FROM payout p WHERE 5 IS NULL OR EXISTS (SELECT 1 FROM dispute WHERE payout = p.id)",
            "SELECT (SELECT sum(cents) FROM payout WHERE id < region + 50) FROM shop WHERE id < 80",
            "WITH done AS (SELECT * FROM payout WHERE state = 'done') SELECT * FROM done WHERE shop = 7",
            "WITH t AS (SELECT * FROM total) UPDATE shop SET region = sum FROM t WHERE shop = id AND id = 7",
            "DELETE FROM payout WHERE ctid IN (SELECT ctid FROM payout WHERE id > 50 LIMIT 2)",
            R"(WITH picked AS (SELECT id FROM payout WHERE state = 'done' ORDER BY made LIMIT 3 FOR UPDATE SKIP LOCKED)
                UPDATE payout p SET cents = 1 FROM picked WHERE p.id = picked.id AND p.state = 'done')",
        }) {
      EXPECT_LT(work_of(sql, statement), whole_table / 8) << statement << "\n"
                                                          << sql(fmt::format("EXPLAIN {}", statement));
    }
  });
}

TEST(Plans, WhatReadsMostOfATableScansOrHashesIt) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(payouts);
    sql.must(fill_payouts);
    const std::string of_most = "EXPLAIN SELECT sum(cents) FROM payout WHERE state = 'done'";
    EXPECT_THAT(sql(of_most), HasSubstr("Seq Scan"));
    EXPECT_THAT(sql("EXPLAIN SELECT count(*) FROM payout WHERE state = 'done'"),
                HasSubstr("Index Only Scan"));
    EXPECT_THAT(sql("EXPLAIN SELECT sum(cents * region) FROM payout p JOIN shop s ON s.id = p.shop"),
                testing::ContainsRegex("Seq Scan on payout.*Hash Lookup.*Seq Scan on shop"));
    EXPECT_THAT(sql("EXPLAIN SELECT count(*) FROM payout p LEFT JOIN shop s ON s.id = p.shop"),
                Not(HasSubstr("Join")));
    EXPECT_THAT(sql("EXPLAIN SELECT (SELECT count(*) FROM dispute WHERE payout = id) FROM payout"),
                HasSubstr("Hash Lookup"));
    EXPECT_THAT(
        sql("EXPLAIN ANALYZE SELECT * FROM payout p JOIN shop s ON s.id = shop WHERE cents + region < 0 "
            "ORDER BY p.id LIMIT 1"),
        testing::AllOf(HasSubstr("Hashed After"), Not(testing::ContainsRegex("shop_pkey[^;]*loops=20000"))));
    sql.must(
        "CREATE VIEW page AS SELECT p.id, name, sum FROM payout p LEFT JOIN shop s ON s.id = shop LEFT JOIN "
        "total USING (shop)");
    EXPECT_THAT(sql("EXPLAIN SELECT count(*) FROM (SELECT id, name FROM page) p"), Not(HasSubstr("Join")));
    EXPECT_THAT(
        sql("EXPLAIN ANALYZE SELECT sum((SELECT region FROM shop WHERE id = shop)) FROM payout"),
        testing::AllOf(HasSubstr("Hashed After"), Not(testing::ContainsRegex("shop_pkey[^;]*loops=20000"))));
    sql.must("SET enable_seqscan = off");
    EXPECT_THAT(sql(of_most), HasSubstr("by_state"));
  });
}

uint64_t pages_of_second_call(TestSession& sql, const std::shared_ptr<Statement>& statement,
                              const std::vector<std::string>& parameters, std::string_view answer) {
  EXPECT_EQ(sql.call(statement, parameters), answer);
  const PageReads before = PageReads::current();
  sql.call(statement, parameters);
  return PageReads::current().since(before).local_hits;
}

TEST(Plans, APreparedStatementFollowsTheGrowthOfItsTableAndItsParameters) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(payouts);
    const auto count = sql.prepare("SELECT count(cents) FROM payout WHERE state = $1 AND sent = $2");
    EXPECT_EQ(sql.call(count, {"done", "false"}), "0");
    sql.must(fill_payouts.substr(0, fill_payouts.find(';')));
    EXPECT_LT(pages_of_second_call(sql, count, {"done", "false"}, "10"), 60);
    EXPECT_LT(pages_of_second_call(sql, count, {"failed", "true"}, "9"), 60);
  });
}

TEST(Plans, NewVariantsTakeThePlaceOfOldOnes) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(payouts);
    const VariantBudget& budget = *(*engine).workspace().variant_budget();
    std::vector<std::shared_ptr<Statement>> statements;
    for (int i = 0; i < 60; ++i) {
      const auto& statement = statements.emplace_back(sql.prepare(fmt::format(
          "SELECT count(*) FROM payout WHERE shop = {} AND state = '{}'", i, std::string(200 * KiB, 'x'))));
      ASSERT_EQ(sql.call(statement), "0");
      ASSERT_EQ(budget.holders.back(), statement->plan().variants.get());
    }
    EXPECT_LE(budget.bytes, 16 * MiB);
    EXPECT_LT(budget.holders.size(), statements.size());
  });
}

TEST(Plans, AHashTableBeyondTheProcessorsCachesGivesEveryMatch) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    EXPECT_EQ(sql("SELECT count(*), count(b), sum(b - 2 * a) FROM generate_series(1, 40000) a LEFT JOIN "
                  "generate_series(2, 60001) b ON b / 2 = a"),
              "70000|60000|30000");
  });
}

TEST(Plans, AStatementByKeyHasNoVariants) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(payouts);
    for (const std::string_view text : {"UPDATE payout SET cents = $2 WHERE id = $1 AND state = 'done'",
                                        "SELECT * FROM shop s JOIN payout p ON s.id = p.shop WHERE p.id = $1",
                                        "SELECT * FROM payout WHERE id = ANY ($1) ORDER BY id FOR UPDATE",
                                        "SELECT * FROM payout WHERE shop = $1 ORDER BY id DESC LIMIT $2"}) {
      EXPECT_EQ(sql.prepare(text)->plan().variants, nullptr) << text;
    }
  });
}

TEST(Plans, APartialIndexServesOnlyTheParametersThatImplyItsPredicate) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(payouts);
    sql.must(fill_payouts);
    sql.must("DROP INDEX by_state; CREATE UNIQUE INDEX ON payout (cents) WHERE state = 'failed'");
    const auto count = sql.prepare("SELECT count(*) FROM payout WHERE cents = $1 AND state = $2");
    for (int round = 0; round < 2; ++round) {
      EXPECT_LT(pages_of_second_call(sql, count, {"60", "failed"}, "1"), 10);
      EXPECT_EQ(sql.call(count, {"60", "done"}), "205");
    }
  });
}

TEST(Plans, AHashTableThatDoesNotFitGivesWayToTheIndex) {
  with_engine(
      [](TestEngine& engine) {
        TestSession sql(engine);
        sql.must(payouts);
        sql.must(fill_payouts);
        sql.must("DROP INDEX shop_name_idx; UPDATE shop SET name = repeat('x', 1000)");
        const std::string join =
            "SELECT sum(length(name) + 0 * cents) FROM payout p LEFT JOIN shop s ON s.id = p.shop";
        EXPECT_THAT(sql("EXPLAIN ANALYZE " + join),
                    testing::ContainsRegex("Hash Lookup.*shop_pkey.*loops=20000"));
        EXPECT_EQ(sql(join), "20000000");
      },
      {.total_memory_bytes = 1 * MiB});
}

TEST(Plans, WhatIsVolatileOrGuardedOrLocksRunsAsItWasWritten) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(payouts);
    sql.must(fill_payouts);
    sql.must("CREATE SEQUENCE draws");
    for (const std::string_view query :
         {"SELECT id FROM (SELECT id, nextval('draws') FROM shop) s WHERE id = 7",
          "SELECT id FROM (SELECT id, max(nextval('draws')) FROM shop GROUP BY id) s WHERE id = 7",
          "WITH s AS (SELECT id FROM shop WHERE nextval('draws') > 0) SELECT id FROM dispute JOIN s ON id = "
          "payout",
          "SELECT 1 FROM dispute WHERE payout IN (SELECT id FROM shop WHERE nextval('draws') > 0)",
          "SELECT min(id), max(id) FROM (SELECT id, nextval('draws') FROM shop ORDER BY id) s"}) {
      sql.must(fmt::format("SELECT setval('draws', 1); {}", query));
      EXPECT_EQ(sql("SELECT currval('draws')"), "2000") << query;
    }
    EXPECT_EQ(sql("SELECT count(*) FROM (SELECT region FROM shop GROUP BY 1 HAVING min(id) > 0) s WHERE 6 / "
                  "region > 1"),
              "3");

    TestSession other(engine);
    sql.must("BEGIN; SELECT * FROM (SELECT id FROM shop WHERE id < 5 FOR UPDATE) s WHERE id = 1");
    EXPECT_EQ(other("SELECT id FROM shop WHERE id = 3 FOR UPDATE NOWAIT"), "55P03");
  });
}

TEST(Plans, ARowBesideALeftJoinIsJudgedAgainAfterAWait) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    TestSession waiter(engine);
    sql.must(payouts);
    sql.must("INSERT INTO payout VALUES (1, 'new', now(), 1, false, 5); INSERT INTO shop VALUES (1, 'one')");
    for (const auto& [change, answer] :
         {std::pair("cents = 6", "6|one"), {"shop = 2", "40001"}, {"cents = 0", ""}}) {
      sql.must(fmt::format("BEGIN; UPDATE payout SET {}", change));
      waiter.must("BEGIN");
      waiter.start_blocked(
          "SELECT cents, name FROM payout p JOIN (VALUES (0)) v (low) ON cents > low LEFT JOIN shop s ON "
          "s.id = shop FOR UPDATE OF p");
      sql.must("COMMIT");
      EXPECT_EQ(waiter.finish(), answer);
      waiter.must("ROLLBACK");
    }
  });
}

TEST(Plans, ARowThatASemiJoinFoundIsJudgedAgainAfterAWait) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    TestSession waiter(engine);
    sql.must(payouts);
    sql.must(fill_payouts);
    sql.must("BEGIN; UPDATE payout SET cents = 0 WHERE id = 5; UPDATE payout SET cents = 40 WHERE id = 500");
    waiter.start_blocked(R"(UPDATE payout SET cents = cents + 1
                            WHERE cents > 0 AND EXISTS (SELECT 1 FROM dispute WHERE payout = id) RETURNING id, cents)");
    sql.must("COMMIT");
    EXPECT_EQ(waiter.finish(), "500|41");
  });
}

}  // namespace
}  // namespace spillway::sql
