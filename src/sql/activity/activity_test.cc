#include "base/page_reads.h"
#include "io/real/environment.h"
#include "io/testing/temporary_directory.h"
#include "sql/activity/monitor.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

TEST(Activity, PagesCountForTheTaskThatUsedThem) {
  with_engine([](TestEngine& engine) {
    TestSession holder(engine);
    TestSession waiter(engine);
    holder.must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 1000)");
    holder.must("SET enable_seqscan = off");
    holder.must("BEGIN; DELETE FROM t WHERE id = 1");
    waiter.start_blocked("SELECT FROM t WHERE id = 1 FOR UPDATE");
    const PageReads before = PageReads::current();
    holder.must("SELECT (SELECT id FROM t WHERE id = n) FROM generate_series(2, 1001) n; ROLLBACK");
    EXPECT_GE(PageReads::current().since(before).local_hits, 1000);
    waiter.finish();
    EXPECT_EQ(
        holder(
            "SELECT shared_blks_hit BETWEEN 1 AND 20 FROM pg_stat_statements WHERE query LIKE '%FOR UPDATE'"),
        "t");
  });
}

TEST(Activity, AWaitForAnAdvisoryLockIsShownAsOne) {
  with_engine([](TestEngine& engine) {
    TestSession holder(engine);
    TestSession waiter(engine);
    holder.must("BEGIN; SELECT pg_advisory_xact_lock(1)");
    waiter.start_blocked("SELECT pg_advisory_xact_lock(1)");
    EXPECT_EQ(holder("SELECT wait_event FROM pg_stat_activity WHERE wait_event_type = 'Lock'"), "advisory");
    holder.must("COMMIT");
    waiter.finish();
  });
}

TEST(Activity, AStatementThatIsNotUtf8DoesNotSpoilTheViewForOthers) {
  with_engine([](TestEngine& engine) {
    TestSession sender(engine);
    TestSession watcher(engine);
    EXPECT_EQ(sender("SELECT 'gr\xfc\xdf €'"), "22021");
    EXPECT_EQ(watcher("SELECT query FROM pg_stat_activity WHERE pid != pg_backend_pid()"), "SELECT 'gr?? €'");
  });
}

TEST(Activity, ABlockerIsFoundThoughNobodyIsEverSeenWaitingForIt) {
  with_engine([](TestEngine& engine) {
    TestSession holder(engine);
    holder.must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    holder.must("BEGIN; DELETE FROM t");
    for (int attempt = 0; attempt < 5; ++attempt) {
      TestSession payment(engine);
      payment.must("SET lock_timeout = 2");
      EXPECT_EQ(payment("DELETE FROM t"), "55P03");
      ASSERT_TRUE(io::sleep_for(std::chrono::milliseconds(500)).ok());
    }
    const std::vector<Blocker> blockers = (*engine).monitor().findings().blockers;
    ASSERT_EQ(blockers.size(), 1);
    EXPECT_EQ(std::to_string(blockers[0].pid), holder("SELECT pg_backend_pid()"));
    EXPECT_EQ(blockers[0].lock, R"(a row of "t")");

    holder.must("ROLLBACK");
    holder->become_idle();
    ASSERT_TRUE(io::sleep_for(2 * ActivityMonitor::interval).ok());
    EXPECT_TRUE((*engine).monitor().findings().blockers.empty());
  });
}

TEST(Activity, WhoeverTurnsNowaitAwayIsABlockerButWhoeverIsSkippedIsNot) {
  for (const std::string_view policy : {"NOWAIT", "SKIP LOCKED"}) {
    with_engine([&](TestEngine& engine) {
      TestSession holder(engine);
      TestSession payment(engine);
      holder.must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
      holder.must("BEGIN; DELETE FROM t");
      for (int attempt = 0; attempt < 5; ++attempt) {
        EXPECT_EQ(payment(fmt::format("SELECT * FROM t FOR UPDATE {}", policy)),
                  policy == "NOWAIT" ? "55P03" : "");
        ASSERT_TRUE(io::sleep_for(std::chrono::milliseconds(500)).ok());
      }
      const std::vector<Blocker> blockers = (*engine).monitor().findings().blockers;
      ASSERT_EQ(blockers.size(), policy == "NOWAIT" ? 1 : 0);
      for (const Blocker& blocker : blockers) {
        EXPECT_EQ(std::to_string(blocker.pid), holder("SELECT pg_backend_pid()"));
      }
    });
  }
}

// Real threads, for the thread sanitizer's sake.
TEST(Activity, SessionsCanBeWatchedAndStoppedWhileTheyComeWaitAndGo) {
  constexpr int writers = 3;
  const io::TemporaryDirectory directory;
  io::RealEnvironment environment({.workers = writers + 1});
  environment.run([&] {
    TestEngine engine(environment, {.temporary_directory = directory.path()});
    TestSession watcher(engine);
    watcher.must("CREATE TABLE total (id int PRIMARY KEY, n int); INSERT INTO total VALUES (1, 0)");
    std::atomic<int> commits = 0;
    std::atomic<bool> is_over = false;
    io::TaskGroup tasks(environment);
    const auto write = [&] {
      while (!is_over) {
        TestSession sql(engine);
        const auto update = sql.prepare("UPDATE total SET n = n + 1 WHERE id = 1 RETURNING pg_sleep(0.007)");
        for (int round = 0; round < 3; ++round) commits += sql.call(update).empty() ? 1 : 0;
      }
    };
    for (int worker = 1; worker <= writers; ++worker) tasks.spawn_on(worker, write, io::StackSize::large);
    for (int stopped = 0; stopped < 20 || commits < 20;) {
      watcher.must(
          "SELECT count(query), count(pg_blocking_pids(pid)) FROM pg_stat_activity JOIN pg_locks USING "
          "(pid)");
      watcher.must("SELECT sum(calls) FROM pg_stat_statements");
      if (stopped >= 20) continue;
      stopped +=
          watcher("SELECT pg_terminate_backend(min(pid)) FROM pg_locks WHERE NOT granted") == "t" ? 1 : 0;
    }
    is_over = true;
    tasks.join();
    EXPECT_EQ(watcher("SELECT n FROM total"), std::to_string(commits));
  });
}

}  // namespace
}  // namespace spillway::sql
