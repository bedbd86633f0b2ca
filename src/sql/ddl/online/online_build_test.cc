#include "base/testing/status_matchers.h"
#include "io/random.h"
#include "io/real/environment.h"
#include "io/testing/temporary_directory.h"
#include "sql/repair/repairs.h"
#include "sql/testing/test_engine.h"
#include "txn/testing/story.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

constexpr std::string_view create_table =
    "CREATE TABLE t (id int PRIMARY KEY, v int, code int, memo text); "
    "INSERT INTO t SELECT n, n % 97, n, repeat('m', 200) FROM generate_series(1, 3000) n";

// By the table, and then by the index on that column.
void expect_index_agrees(TestSession& sql, std::string_view column) {
  const std::string by_index =
      fmt::format("SELECT id, {0}, memo FROM t WHERE {0} >= 0 ORDER BY {0}, id", column);
  sql.must("SET enable_seqscan = off");
  ASSERT_THAT(sql("EXPLAIN " + by_index), HasSubstr("Index Scan")) << column;
  EXPECT_TRUE(sql(by_index) == sql(fmt::format("SELECT id, {0}, memo FROM t ORDER BY {0} + 0, id", column)))
      << column;
}

uint64_t pages_in_use(TestEngine& engine) {
  CHECK_OK(io::sleep_for(1s));  // Trees are freed in the background.
  return must(engine.database()->verify()).pages;
}

// Sessions that change rows in every way, and keep count of what they have committed.
class Traffic {
 public:
  Traffic(TestEngine& engine, uint64_t seed) : tasks_(engine.environment()) {
    for (int writer = 0; writer < writers; ++writer) {
      tasks_.spawn_on(writer, [&, seed, writer] { write(engine, seed, writer); }, io::StackSize::large);
    }
  }

  void stop() {
    is_over_ = true;
    tasks_.join();
  }

  std::atomic<int64_t> rows_added = 0;
  std::atomic<int64_t> commits = 0;

 private:
  static constexpr int writers = 3;

  void write(TestEngine& engine, uint64_t seed, int writer) {
    io::Random random(seed * writers + writer);
    TestSession sql(engine);
    for (int next_id = 10'000 + writer; !is_over_; next_id += writers) {
      const std::array levels{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"};
      sql.must(fmt::format("BEGIN ISOLATION LEVEL {}", levels[random.below(levels.size())]));
      const std::string answer = sql(any_write(random, next_id));
      EXPECT_THAT(answer, Not(testing::ContainsRegex("^(2|42|5|XX)")));
      if (random.chance(0.02)) CHECK_OK(io::sleep_for(20ms));
      if (sql("COMMIT") == "COMMIT") {
        rows_added += static_cast<int>(answer == "INSERT 0 1") - static_cast<int>(answer == "DELETE 1");
        ++commits;
      }
      CHECK_OK(io::sleep_for(random.between(0us, 300us)));
    }
  }

  static std::string any_write(io::Random& random, int new_id) {
    const uint64_t id = 10 + random.below(3000);
    switch (random.below(12)) {
      case 0:
        return fmt::format("UPDATE t SET v = v + 1 WHERE id BETWEEN {} AND {}", id, id + 150);
      case 1:
        return fmt::format("UPDATE t SET id = {} WHERE id = {}", new_id, id);
      case 2:
        return fmt::format("UPDATE t SET memo = repeat('{}', 9000) WHERE id = {}", id % 10, id);
      case 3:
      case 4:
        return fmt::format("DELETE FROM t WHERE id = {}", id);
      case 5:
      case 6:
        return fmt::format("INSERT INTO t (id, v, code) VALUES ({0}, {1}, {0})", new_id, id % 97);
      case 7:
        return fmt::format(
            "SAVEPOINT s; DELETE FROM t WHERE id = {0}; ROLLBACK TO s; "
            "UPDATE t SET code = {1} WHERE id = {0}",
            id, new_id);
      default:
        return fmt::format("UPDATE t SET v = {} WHERE id = {}", random.below(97), 10 + id % 40);
    }
  }

  std::atomic<bool> is_over_ = false;
  io::TaskGroup tasks_;
};

// Returns how many of the changes had commits of others beside them.
int change_beside_traffic(TestEngine& engine, uint64_t seed) {
  const std::pair<std::string_view, std::string_view> changes[] = {
      {"CREATE INDEX ON t (v)", "v"},
      {"BEGIN; UPDATE t SET code = code + 5000000 WHERE id < 5; CREATE UNIQUE INDEX ON t (code); "
       "DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 1, 1); COMMIT",
       "code"},
      {"ALTER TABLE t ADD number serial UNIQUE", "number"},
      {"ALTER TABLE t ALTER v TYPE numeric, ADD CHECK (v >= 0)", "v"},
      {"ALTER TABLE t DROP CONSTRAINT t_pkey, ADD UNIQUE (id)", "number"},
      {"ALTER TABLE t ADD PRIMARY KEY (number)", "code"},
  };
  TestSession sql(engine);
  sql.must(create_table);
  sql.must("SET work_mem = '64kB'");
  Traffic traffic(engine, seed);
  int overlaps = 0;
  for (const auto& [change, column] : changes) {
    const int64_t commits_before = traffic.commits;
    sql.must(change);
    overlaps += traffic.commits > commits_before ? 1 : 0;
    sql.must("BEGIN ISOLATION LEVEL REPEATABLE READ");
    expect_index_agrees(sql, column);
    sql.must("COMMIT");
  }
  traffic.stop();
  EXPECT_EQ(sql("SELECT count(*) FROM t"), std::to_string(3000 + traffic.rows_added));
  for (const char* column : {"v", "code", "number", "id"}) expect_index_agrees(sql, column);
  return overlaps;
}

TEST(OnlineBuild, IndexesAndRewritesAgreeWithTheTableWhateverIsWrittenMeanwhile) {
  for (uint64_t seed = 0; seed < txn::seed_count(3); ++seed) {
    with_engine([&](TestEngine& engine) { EXPECT_EQ(change_beside_traffic(engine, seed), 6); }, {},
                {.limits = txn::tiny_limits});
  }
}

// For the thread sanitizer's sake.
TEST(OnlineBuild, TheyAgreeOnRealThreadsToo) {
  const io::TemporaryDirectory directory;
  io::RealEnvironment environment({.workers = 4});
  environment.run([&] {
    TestEngine engine(environment, {.temporary_directory = directory.path()}, {.limits = txn::tiny_limits});
    change_beside_traffic(engine, 0);
  });
}

// An open transaction that has written to the table keeps a change from ending, so it can do things
// meanwhile.
class HeldBuild : public testing::Test {
 protected:
  using Story = std::function<void(TestEngine&, TestSession& ddl, TestSession& holder, TestSession& other)>;

  static void during(std::string_view change, const Story& story) {
    with_engine([&](TestEngine& engine) {
      TestSession ddl(engine);
      TestSession holder(engine);
      TestSession other(engine);
      ddl.must(create_table);
      other.must("SET lock_timeout = '1ms'");
      holder.must("BEGIN; UPDATE t SET memo = '' WHERE id = 1");
      ddl.start_blocked(change);
      CHECK_OK(io::sleep_for(2s));
      story(engine, ddl, holder, other);
    });
  }
};

TEST_F(HeldBuild, OthersReadAndWriteWhileAChangeWaitsForAnIdleTransaction) {
  for (const char* change :
       {"CREATE INDEX ON t (v)", "ALTER TABLE t ADD n int", "ALTER TABLE t ADD n serial"}) {
    during(change, [](TestEngine&, TestSession& ddl, TestSession& holder, TestSession& other) {
      EXPECT_EQ(other("UPDATE t SET v = 500 WHERE id = 2"), "UPDATE 1");
      EXPECT_EQ(other("SELECT count(*) FROM t"), "3000");
      holder.must("UPDATE t SET v = 500 WHERE id = 3; COMMIT");
      EXPECT_THAT(ddl.finish(), testing::AnyOf("CREATE INDEX", "ALTER TABLE"));
      EXPECT_EQ(other("SELECT id FROM t WHERE v = 500 ORDER BY id"), "2;3");
    });
  }
}

TEST_F(HeldBuild, AVolatileConversionIsComputedAgainOnlyIfItsColumnsChange) {
  during("CREATE SEQUENCE s; ALTER TABLE t ALTER v TYPE text USING concat(v, '/', nextval('s'))",
         [](TestEngine&, TestSession& ddl, TestSession& holder, TestSession& other) {
           other.must("UPDATE t SET v = 500 WHERE id = 2; UPDATE t SET code = 0 WHERE id = 3");
           CHECK_OK(io::sleep_for(1s));
           holder.must("UPDATE t SET v = NULL WHERE id = 4; COMMIT");
           EXPECT_EQ(ddl.finish(), "ALTER TABLE");
           EXPECT_EQ(other("SELECT v, code FROM t WHERE id < 5 ORDER BY id"),
                     "1/1|1;500/3001|2;3/3|0;/3002|4");
         });
}

TEST(OnlineBuild, AVolatileConversionBlocksNoWriterAndLosesNoUpdate) {
  with_engine([](TestEngine& engine) {
    TestSession ddl(engine);
    TestSession payer(engine);
    ddl.must(create_table);
    ddl.must("CREATE UNIQUE INDEX ON t (code); UPDATE t SET v = code");
    payer.must("SET lock_timeout = '1s'");
    ddl.start_blocked(
        "ALTER TABLE t ALTER code TYPE float8 USING code + random() / 2 + length(pg_sleep(0.001)::text)");
    for (int payment = 0; payment < 500; ++payment) {
      ASSERT_EQ(payer(fmt::format("UPDATE t SET v = v + {0}, code = code + {0} WHERE id = {1}",
                                  payment % 3 == 0 ? -3000 : 3000, 1 + payment * 60 % 3000)),
                "UPDATE 1");
      CHECK_OK(io::sleep_for(10ms));
    }
    EXPECT_EQ(ddl.finish(), "ALTER TABLE");
    EXPECT_EQ(ddl("SELECT count(*) FROM t WHERE floor(code) = v"), "3000");
    expect_index_agrees(ddl, "code");
  });
}

TEST(OnlineBuild, AConversionThatSetsASequenceKeepsItsWritersOut) {
  with_engine([](TestEngine& engine) {
    TestSession ddl(engine);
    TestSession other(engine);
    ddl.must("CREATE TABLE t (id serial, v int); INSERT INTO t (v) SELECT generate_series(1, 100)");
    ddl.start_blocked(
        "ALTER TABLE t ALTER id TYPE bigint USING setval('t_id_seq', id) + length(pg_sleep(0.1)::text)");
    EXPECT_EQ(other("INSERT INTO t (v) VALUES (0) RETURNING id::text"), "101");
    EXPECT_EQ(ddl.finish(), "ALTER TABLE");
  });
}

TEST_F(HeldBuild, ARowThatIsWrittenMeanwhileMustKeepTheNewConstraintToo) {
  const std::array<const char*, 3> cases[] = {
      {"CREATE UNIQUE INDEX ON t (code)", "code = 7", "23505"},
      {"ALTER TABLE t ADD UNIQUE (code)", "code = 7", "23505"},
      {"ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (code)", "code = 7", "23505"},
      {"ALTER TABLE t ADD CHECK (v >= 0)", "v = -1", "23514"},
      {"ALTER TABLE t ALTER v SET NOT NULL", "v = NULL", "23502"},
      {"ALTER TABLE t ALTER v TYPE smallint", "v = 100000", "22003"},
  };
  for (const auto& [change, assignment, state] : cases) {
    for (const bool is_last_moment : {false, true}) {
      during(change, [&](TestEngine&, TestSession& ddl, TestSession& holder, TestSession& other) {
        (is_last_moment ? holder : other).must(fmt::format("UPDATE t SET {} WHERE id = 2", assignment));
        if (is_last_moment) holder.must("COMMIT");
        EXPECT_EQ(ddl.finish(), state) << change;
        EXPECT_EQ(ddl("SELECT count(*) FROM t"), "3000");
      });
    }
  }
}

TEST_F(HeldBuild, ItShowsHowFarItHasCome) {
  during("CREATE INDEX ON t (v)", [](TestEngine&, TestSession& ddl, TestSession& holder, TestSession& other) {
    EXPECT_EQ(other("SELECT pid, relid::regclass, command, phase, blocks_done = blocks_total, tuples_done, "
                    "tuples_total FROM pg_stat_progress_create_index"),
              "1|t|CREATE INDEX|waiting for writers before validation|t|3000|3000");
    holder.must("COMMIT");
    ddl.finish();
    EXPECT_EQ(other("SELECT pid FROM pg_stat_progress_create_index"), "");
  });
}

TEST(OnlineBuild, ItSkipsUpdatesOfOtherColumnsButNoneOfItsOwnHoweverLongTheRow) {
  for (const char* memo : {"'short'", "repeat('m', 9000)",
                           "(SELECT string_agg(md5(g::text), '') FROM generate_series(1, 282) g)"}) {
    with_engine([&](TestEngine& engine) {
      TestSession ddl(engine);
      TestSession holder(engine);
      TestSession other(engine);
      ddl.must(fmt::format(
          "CREATE TABLE t (id int PRIMARY KEY, balance bigint NOT NULL, v int NOT NULL, memo text); "
          "INSERT INTO t SELECT n, 0, n, {} FROM generate_series(1, 20) n",
          memo));
      holder.must("BEGIN; UPDATE t SET balance = 1 WHERE id = 1");
      ddl.start_blocked("CREATE INDEX ON t (v)");
      for (const char* change :
           {"balance = 5", "v = v + 1", "balance = -1, v = v + 1", "memo = upper(memo)"}) {
        other.must(fmt::format("UPDATE t SET {} WHERE id > 1", change));
        CHECK_OK(io::sleep_for(50ms));
      }
      holder.must("COMMIT");
      EXPECT_EQ(ddl.finish(), "CREATE INDEX");
      expect_index_agrees(ddl, "v");
    });
  }
}

TEST_F(HeldBuild, RowsThatSwapTheirKeysAreNoDuplicates) {
  during("CREATE UNIQUE INDEX ON t (code)",
         [](TestEngine&, TestSession& ddl, TestSession& holder, TestSession& other) {
           other.must("UPDATE t SET code = 13 - code WHERE id IN (6, 7)");
           holder.must("UPDATE t SET code = code + 1 WHERE id > 100; COMMIT");
           EXPECT_EQ(ddl.finish(), "CREATE INDEX");
           expect_index_agrees(ddl, "code");
         });
}

TEST_F(HeldBuild, ACancelledBuildLeavesNoPagesAndNoLock) {
  during("CREATE INDEX ON t (memo)",
         [](TestEngine& engine, TestSession& ddl, TestSession& holder, TestSession& other) {
           const uint64_t with_index = pages_in_use(engine);
           ddl->cancel();
           EXPECT_EQ(ddl.finish(), "57014");
           holder.must("ROLLBACK");
           const uint64_t without = pages_in_use(engine);
           EXPECT_GT(with_index, without + 30);
           other.must("DROP TABLE t");
           EXPECT_LT(pages_in_use(engine), 10);
         });
}

// The rounds are short while the writer's transaction is open. The lock comes just after its commit, whose
// row then takes far longer to check than the first hold lasts.
// The index is larger than the cache, so the first batch makes a slow round, and many tasks write the others.
TEST(OnlineBuild, AnIndexWhoseRoundsMissOnEveryKeyAgreesWithItsTable) {
  const auto story = [](TestEngine& engine) {
    TestSession sql(engine);
    sql.must("CREATE TABLE t (id serial PRIMARY KEY, code text DEFAULT repeat(md5(random()::text), 4))");
    sql.must("INSERT INTO t SELECT FROM generate_series(1, 30000)");
    TestSession idle(engine);
    idle.must("BEGIN; INSERT INTO t DEFAULT VALUES");
    io::TaskGroup build(engine.environment());
    build.spawn([&] { EXPECT_EQ(TestSession(engine)("CREATE UNIQUE INDEX ON t (code)"), "CREATE INDEX"); },
                io::StackSize::large);
    CHECK_OK(io::sleep_for(2s));
    engine.database().storage().delay_answers(10ms);
    for (int batch = 0; batch < 3; ++batch) {
      sql.must(fmt::format(
          "INSERT INTO t SELECT FROM generate_series(1, 3000); DELETE FROM t WHERE id / 1000 = {}", batch));
      CHECK_OK(io::sleep_for(2s));
    }
    idle.must("COMMIT");
    build.join();
    EXPECT_OK((*engine).repairs().check_rows());
  };
  with_engine(story, {}, {.frames = 256});
}

TEST(OnlineBuild, ItEndsAfterAFewAttemptsAlthoughEveryLastRoundIsSlow) {
  with_engine([](TestEngine& engine) {
    TestSession ddl(engine);
    ddl.must("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)");
    bool is_over = false;
    const auto write = [&] {
      TestSession writer(engine);
      while (!is_over) writer.must("UPDATE t SET v = v + 1; SELECT pg_sleep(0.9)");
    };
    io::TaskGroup tasks(engine.environment());
    tasks.spawn(write, io::StackSize::large);
    ddl.must("SET statement_timeout = '12s'");
    EXPECT_EQ(ddl("ALTER TABLE t ADD CHECK (pg_sleep(v * 0 + 0.2) IS NOT NULL)"), "ALTER TABLE");
    is_over = true;
    tasks.join();
  });
}

TEST(OnlineBuild, AReportThatBeganEarlierNeitherHoldsUpAnIndexNorUsesIt) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    TestSession report(engine);
    sql.must(create_table);
    report.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t");
    sql.must("UPDATE t SET code = -1 WHERE id = 5");
    sql.must("SET lock_timeout = '1s'");
    sql.must("CREATE INDEX CONCURRENTLY ON t (code)");
    EXPECT_EQ(report("SELECT id FROM t WHERE code = 5"), "5");
    report.must("COMMIT");
    EXPECT_THAT(report("EXPLAIN SELECT id FROM t WHERE code = 5"), HasSubstr("t_code_idx"));
    EXPECT_EQ(report("SELECT id FROM t WHERE code = 5"), "");
  });
}

TEST(OnlineBuild, AChangeThatDropsAnIndexDoesNotHoldTheTableWhileALargeCommitIsFolded) {
  for (const char* change : {"DROP INDEX by_memo", "ALTER TABLE t DROP memo", "TRUNCATE t"}) {
    const auto story = [&](TestEngine& engine) {
      TestSession ddl(engine);
      TestSession loader(engine);
      TestSession payer(engine);
      const auto is_folding = [&] { return engine.database().metric("overlay_folds_in_background") > 0; };
      ddl.must(create_table);
      ddl.must("CREATE INDEX by_memo ON t (memo)");
      loader.must("BEGIN; UPDATE t SET memo = repeat(md5(id::text), 30) WHERE id > 1");
      ddl.start_blocked(change);
      io::TaskGroup commit(engine.environment());
      commit.spawn([&] { loader.must("COMMIT"); }, io::StackSize::large);
      while (!is_folding()) CHECK_OK(io::sleep_for(100us));
      engine.database().storage().tail().bulk_pace().set_slowest(Lsn{});  // This slows the fold down.
      CHECK_OK(io::sleep_for(10ms));  // The change has seen the loader leave.

      EXPECT_EQ(payer("SELECT v FROM t WHERE id = 1 FOR UPDATE"), "1") << change;
      EXPECT_TRUE(is_folding()) << change;
      commit.join();
      EXPECT_THAT(ddl.finish(), testing::AnyOf("DROP INDEX", "ALTER TABLE", "TRUNCATE TABLE"));
    };
    with_engine(story, {}, {.frames = 96, .limits = txn::tiny_limits});
  }
}

TEST(OnlineBuild, AWriteThatWaitedForTheEndOfABuildChangesTheNewIndexToo) {
  with_engine([](TestEngine& engine) {
    TestSession ddl(engine);
    TestSession writer(engine);
    ddl.must(create_table);
    ddl.must("BEGIN; CREATE INDEX ON t (code)");
    EXPECT_EQ(writer("SELECT count(*) FROM t"), "3000");
    writer.start_blocked("UPDATE t SET code = 0 WHERE id = 9");
    ddl.must("COMMIT");
    EXPECT_EQ(writer.finish(), "UPDATE 1");
    expect_index_agrees(ddl, "code");
  });
}

}  // namespace
}  // namespace spillway::sql
