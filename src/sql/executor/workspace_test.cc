#include "base/units.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

const EngineOptions little_memory{.operator_memory_bytes = 1, .total_memory_bytes = 512 * KiB};

// 7919 is prime, so this is each number below the count once, in a scrambled order.
std::string scrambled(int count) {
  return fmt::format("(SELECT n * 7919::bigint % {0} AS n FROM generate_series(1, {0}) n) numbers", count);
}

TEST(Workspace, ASortOfManyMoreRunsThanOneMergeTakesIsComplete) {
  with_engine(
      [](TestEngine& engine) {
        TestSession sql(engine);
        std::vector<int> expected;
        for (int n = 99'999; n >= 0; --n) expected.push_back(n);
        EXPECT_TRUE(sql(fmt::format("SELECT n FROM {} ORDER BY n DESC", scrambled(100'000))) ==
                    fmt::format("{}", fmt::join(expected, ";")));
      },
      little_memory);
}

TEST(Workspace, ASortUnderALimitDropsOnlyRowsThatAreNotWanted) {
  with_engine(
      [](TestEngine& engine) {
        TestSession sql(engine);
        EXPECT_EQ(sql(fmt::format("SELECT n FROM {} ORDER BY n LIMIT 3 OFFSET 200", scrambled(20'000))),
                  "200;201;202");
        EXPECT_EQ(sql(fmt::format("SELECT n FROM {} ORDER BY n LIMIT 2 OFFSET 9000", scrambled(20'000))),
                  "9000;9001");
      },
      little_memory);
}

TEST(Workspace, GroupsThatDoNotFitAreStillCountedOnce) {
  with_engine(
      [](TestEngine& engine) {
        TestSession sql(engine);
        EXPECT_EQ(sql(fmt::format("SELECT count(*), min(c), max(c), sum(s) FROM "
                                  "(SELECT count(*) c, sum(n) s FROM {} GROUP BY (n % 5000)::text) groups",
                                  scrambled(20'000))),
                  "5000|4|4|199990000");
      },
      little_memory);
}

TEST(Workspace, WhatCannotSpillFailsCleanlyAndGivesItsMemoryBack) {
  with_engine(
      [](TestEngine& engine) {
        TestSession sql(engine);
        for (int attempt = 0; attempt < 3; ++attempt) {
          EXPECT_EQ(sql(fmt::format("SELECT count(DISTINCT n) FROM {}", scrambled(20'000))), "53200");
          EXPECT_EQ(sql(fmt::format("SELECT count(*) FROM generate_series(1, 2) n JOIN {} USING (n)",
                                    scrambled(20'000))),
                    "53200");
        }
        EXPECT_EQ(sql(fmt::format("SELECT count(DISTINCT n) FROM {}", scrambled(3000))), "3000");
      },
      little_memory);
}

TEST(Workspace, WhileOthersHaveTheMemoryASortSpillsAndAHashTableIsRefusedLater) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    const std::string distinct = fmt::format("SELECT count(DISTINCT n) FROM {}", scrambled(20'000));
    MemoryShare others;
    others.resize(raw(MemoryNeed::refusable) - 8 * MiB);
    EXPECT_EQ(sql(fmt::format("SELECT n FROM {} ORDER BY n OFFSET 299999", scrambled(300'000))), "299999");
    EXPECT_EQ(sql(distinct), "20000");
    others.resize(raw(MemoryNeed::refusable));
    EXPECT_EQ(sql(distinct), "53200");
    EXPECT_EQ(sql("SELECT 1"), "1");
  });
}

TEST(Workspace, AMaximumThatGrowsCountsTowardTheBound) {
  with_engine(
      [](TestEngine& engine) {
        EXPECT_EQ(TestSession(engine)("SELECT count(*) FROM (SELECT max(repeat('x', size)) FROM "
                                      "generate_series(1, 10001, 10000) size, generate_series(1, 200) n "
                                      "GROUP BY n) groups"),
                  "53200");
      },
      little_memory);
}

TEST(Workspace, NeitherALongStatementNorManyLongValuesExhaustTheProcess) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    const auto list_of = [](size_t count, std::string_view item) {
      return fmt::format("{}", fmt::join(std::vector(count, item), ","));
    };
    EXPECT_EQ(sql(fmt::format("SELECT 1 IN ({})", list_of(1'000'000, "1"))), "53200");
    EXPECT_EQ(sql("SELECT " + list_of(10, "length(repeat('x', 50000000))")), "53200");
    EXPECT_EQ(sql("SELECT length(repeat('x', 50000000))"), "50000000");
  });
}

TEST(Workspace, PreparedStatementsCountTowardTheBoundUntilTheyAreClosed) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    const std::string text = "SELECT 1 --" + std::string(8 * MiB, 'x');
    std::vector<std::shared_ptr<Statement>> kept(raw(MemoryNeed::refusable) / text.size() + 1);
    const auto is_refused = [&](std::shared_ptr<Statement>& statement) {
      return sql->prepare(text, {}, statement) != nullptr;
    };
    EXPECT_TRUE(std::ranges::any_of(kept, is_refused));
    kept.clear();
    EXPECT_EQ(sql(text), "1");
  });
}

}  // namespace
}  // namespace spillway::sql
