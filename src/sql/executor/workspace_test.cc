#include "sql/executor/workspace.h"

#include <list>

#include "base/units.h"
#include "io/sim/disk.h"
#include "sql/executor/operators/hash_partitions.h"
#include "sql/executor/temporary_space.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

const EngineOptions little_memory{.total_memory_bytes = 512 * KiB};

// 7919 is prime, so this is each number below the count once, in a scrambled order.
std::string scrambled(int count) {
  return fmt::format("(SELECT n * 7919::bigint % {0} AS n FROM generate_series(1, {0}) n) numbers", count);
}

// An inner join would hash the small side.
std::string join_with(int count) {
  return fmt::format("SELECT count(*) FROM generate_series(1, 2) n LEFT JOIN {} USING (n)", scrambled(count));
}

TEST(Workspace, ASortOfManyMoreRunsThanOneMergeTakesIsComplete) {
  with_engine(
      [](TestEngine& engine) {
        TestSession sql(engine);
        sql.must("SET work_mem = '64kB'");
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

TEST(Workspace, EveryAggregateGivesTheSameWhetherOrNotItsGroupsSpill) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    const std::string aggregates =
        "count(*), count(nullif(n % 3, 0)), sum(n), sum(n::int), avg(n), sum(n / 7.0), sum(n::float8), "
        "avg(n * interval '1 second'), min(n::text), max(n * 1e20), bool_and(n > 50), bool_or(n = 77), "
        "sum(n) FILTER (WHERE n < 100), count(DISTINCT n % 7), sum(DISTINCT n / 5000), max(DISTINCT n::text)";
    for (const std::string_view grouping :
         {"", "GROUP BY n % 3 ORDER BY 9", "GROUP BY (n % 900)::text ORDER BY 9"}) {
      const std::string query = fmt::format("SELECT {} FROM {} {}", aggregates, scrambled(20'000), grouping);
      sql.must("RESET work_mem");
      const std::string in_memory = sql(query);
      ASSERT_GT(in_memory.size(), 50) << in_memory;
      sql.must("SET work_mem = 64");
      EXPECT_TRUE(sql(query) == in_memory) << grouping;
    }
    EXPECT_EQ(sql("SELECT count(DISTINCT n), sum(n) FROM generate_series(1, 0) n"), "0|NULL");
  });
}

// The rows come to 85 MB, and the groups to less than one.
TEST(Workspace, TheFilesOfAGroupingGrowWithItsGroupsAndNotWithItsRows) {
  with_engine(
      [](TestEngine& engine) {
        TestSession sql(engine);
        sql.must("SET work_mem = '256kB'");
        EXPECT_EQ(sql(fmt::format("SELECT count(*), min(c), max(c) FROM (SELECT count(*) c FROM {} "
                                  "GROUP BY repeat('x', 400) || n % 1000) groups",
                                  scrambled(100'000))),
                  "1000|100|100");
      },
      {.temporary_file_bytes = 64 * MiB});
}

TEST(Workspace, WorkMemIsASizeOfAtLeast64kB) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must("SET work_mem = 2048");
    EXPECT_EQ(sql("SHOW work_mem"), "2MB");
    EXPECT_EQ(sql("SET work_mem = '63kB'"), "22023");
    EXPECT_EQ(sql("SET work_mem = '1 min'"), "22023");
  });
}

TEST(Workspace, WhatCannotSpillFailsCleanlyAndGivesItsMemoryBack) {
  with_engine(
      [](TestEngine& engine) {
        TestSession sql(engine);
        for (int attempt = 0; attempt < 3; ++attempt) {
          EXPECT_EQ(sql(join_with(20'000)), "53200");
        }
        EXPECT_EQ(sql(join_with(1000)), "2");
      },
      little_memory);
}

TEST(Workspace, AJoinByPrimaryKeyGoesOnWithoutRoomForAHashTable) {
  with_engine(
      [](TestEngine& engine) {
        TestSession sql(engine);
        sql.must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 60000)");
        EXPECT_EQ(sql("SELECT count(*) FROM generate_series(1, 20000) n JOIN t ON id = 3 * n"), "20000");
        EXPECT_EQ(sql("SELECT count(*) FROM t a JOIN t b ON a.id + 1 = b.id - 1"), "59998");
      },
      little_memory);
}

TEST(Workspace, WhileOthersHaveTheMemoryASortSpillsAndAHashTableIsRefusedLater) {
  // Earlier tests of this process may have left some memory charged.
  const size_t of_earlier_tests = MemoryAccount::bytes_of_process();
  with_engine([&](TestEngine& engine) {
    TestSession sql(engine);
    MemoryReservation others;
    {
      const ChargedTo nobody(nullptr);
      others.resize(raw(MemoryNeed::refusable) - of_earlier_tests - 8 * MiB);
    }
    EXPECT_EQ(sql(fmt::format("SELECT n FROM {} ORDER BY n OFFSET 299999", scrambled(300'000))), "299999");
    EXPECT_EQ(sql(join_with(20'000)), "2");
    others.resize(raw(MemoryNeed::vital) - of_earlier_tests - 1 * MiB);
    EXPECT_EQ(sql(join_with(20'000)), "53200");
    EXPECT_EQ(sql("SELECT 1"), "1");
  });
}

TEST(Workspace, ASortGetsOnlyItsShareOfTheTemporaryFilesAndGivesItBack) {
  EngineOptions options = little_memory;
  options.temporary_file_bytes = 16 * MiB;
  with_engine(
      [](TestEngine& engine) {
        TestSession sql(engine);
        const auto sort = [](int megabytes) {
          return fmt::format("SELECT n FROM generate_series(1, {}) n ORDER BY repeat('x', 1000) || n",
                             megabytes * 1000);
        };
        const auto count = [&](int megabytes) {
          return fmt::format("SELECT count(*) FROM ({}) s", sort(megabytes));
        };
        EXPECT_EQ(sql(count(20)), "53400");
        EXPECT_EQ(sql(count(4)), "4000");
      },
      options);
}

std::string a_megabyte_of_disk() {
  std::string bytes(MiB / io::ScratchFile::block_bytes * io::ScratchFile::content_bytes, 'x');
  return bytes;
}

TEST(TemporarySpace, AUserGetsHalfOfWhatOthersLeaveAndAllTogetherHalfOfTheDisk) {
  with_engine([](TestEngine& engine) {
    io::Disk& disk = engine.environment().disk();
    const auto megabytes_until_refused = [](TemporaryFile& file) {
      for (uint64_t count = 0;; ++count) {
        try {
          file.append(a_megabyte_of_disk());
        } catch (const SqlError& error) {
          EXPECT_EQ(error.state, sqlstate::configuration_limit_exceeded);
          return count;
        }
      }
    };
    TemporarySpace space(disk, "/tmp", 32 * MiB);
    const User analyst{"analyst", Access::read_only};
    TemporaryFile first(space, analyst), second(space, analyst),
        others(space, {"auditor", Access::read_only});
    EXPECT_EQ(megabytes_until_refused(first), 12);
    EXPECT_EQ(megabytes_until_refused(second), 3);
    EXPECT_EQ(megabytes_until_refused(others), 6);

    TemporarySpace unlimited(disk, "/tmp", UINT64_MAX);
    TemporaryFile file(unlimited, {"spillway", Access::administrator});
    dynamic_cast<io::SimulatedDisk&>(disk).set_capacity(dynamic_cast<io::SimulatedDisk&>(disk).used_bytes() +
                                                        8 * MiB);
    EXPECT_THROW(file.append(std::string(*disk.free_bytes("/tmp") / 2, 'x')), SqlError);
  });
}

TEST(TemporarySpace, ReadersTakeNothingFromAWriterOnASmallDisk) {
  with_engine([](TestEngine& engine) {
    auto& disk = dynamic_cast<io::SimulatedDisk&>(engine.environment().disk());
    uint64_t capacity = disk.used_bytes() + 100 * MiB;
    disk.set_capacity(capacity);
    TemporarySpace space(disk, "/tmp", UINT64_MAX);
    const auto megabytes_until_refused = [&](TemporaryFile& file) {
      uint64_t count = 0;
      try {
        for (;; ++count) {
          file.append(a_megabyte_of_disk());
          disk.set_capacity(capacity -= MiB);  // It does not count files without a name.
        }
      } catch (const SqlError& error) {
        EXPECT_EQ(error.state, sqlstate::configuration_limit_exceeded);
      }
      return count;
    };
    std::list<TemporaryFile> of_readers;
    uint64_t taken = 0;
    for (int count = 0; count < 12; ++count) {
      const User reader{fmt::format("analyst{}", count / 3), Access::read_only};
      taken += megabytes_until_refused(of_readers.emplace_back(space, reader));
    }
    EXPECT_LE(taken, 33);
    TemporaryFile index(space, {"ledger", Access::read_write});
    EXPECT_GE(megabytes_until_refused(index), 37);
  });
}

// Only a spill can run into the limit on files.
TEST(Workspace, AMaximumThatGrowsCountsTowardTheBound) {
  EngineOptions options = little_memory;
  options.temporary_file_bytes = 1;
  with_engine(
      [](TestEngine& engine) {
        const auto maxima = [&](int size) {
          return TestSession(engine)(fmt::format(
              "SELECT count(*) FROM (SELECT max(repeat('x', size)) FROM generate_series(1, {0} + 1, {0}) "
              "size, generate_series(1, 200) n GROUP BY n) groups",
              size));
        };
        EXPECT_EQ(maxima(10), "200");
        EXPECT_EQ(maxima(10'000), "53400");
      },
      options);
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

TEST(Workspace, ThePlanCacheGoesByTheRealSizeOfItsPlans) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    std::string columns = "c int";
    for (int number = 0; number < 1500; ++number) columns += fmt::format(", c{} int", number);
    sql.must(fmt::format("CREATE TABLE wide ({})", columns));
    const size_t before = MemoryAccount::bytes_of_process();
    for (int number = 0; number < 200; ++number) {
      sql.must(fmt::format("SELECT * FROM wide AS t{}", number));
      ASSERT_LT(MemoryAccount::bytes_of_process(), before + 20 * MiB);
    }
  });
}

TEST(Workspace, AnOperatorHasRoomToSpillThoughItsShareHasShrunkSinceItsGrant) {
  with_engine([](TestEngine& engine) {
    const auto reader = std::make_shared<UserMemory>(MemoryRank::reader);
    const MemoryAccount::Handle first = MemoryAccount::open(reader);
    const MemoryAccount::Handle latecomers = MemoryAccount::open(reader);
    MemoryReservation table;
    MemoryReservation of_latecomers;
    const ChargedTo charged(first.get());
    MemoryGrant grant((*engine).workspace());
    ASSERT_TRUE(grant.try_use(44 * MiB, SIZE_MAX));
    table.resize(44 * MiB);
    {
      const ChargedTo others(latecomers.get());
      of_latecomers.resize(70 * MiB);
    }
    EXPECT_TRUE(has_memory_for(2 * MiB, MemoryNeed::refusable));
    EXPECT_FALSE(has_memory_for(12 * MiB, MemoryNeed::refusable));  // MA2.
    EXPECT_FALSE(grant.try_use(1 * MiB, SIZE_MAX));
    grant.release();
    EXPECT_FALSE(has_memory_for(2 * MiB, MemoryNeed::refusable));
  });
}

TEST(Workspace, TheBuffersOfAJoinThatSpillsTakeAboutAMebibyte) {
  with_engine([](TestEngine& engine) {
    const MemoryAccount::Handle account =
        MemoryAccount::open(std::make_shared<UserMemory>(MemoryRank::reader));
    const ChargedTo charged(account.get());
    SpillFile file((*engine).workspace().temporary_space(), {"analyst"});
    std::optional<HashPartitions> partitions(std::in_place, file, 0);
    for (int n = 0; n < 10'000; ++n) partitions->add({fmt::format("{:400}", n), "row"});
    const size_t with_buffers = account->used_bytes();
    partitions.reset();
    EXPECT_LT(with_buffers - account->used_bytes(), 1200 * KiB);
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
