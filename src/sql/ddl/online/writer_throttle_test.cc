#include "sql/ddl/online/writer_throttle.h"

#include <deque>

#include "io/tasks/preemption.h"
#include "io/tasks/priority.h"
#include "sql/ddl/online/patience.h"
#include "sql/testing/test_engine.h"
#include "txn/testing/story.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view create_table =
    "CREATE TABLE t (id int PRIMARY KEY, v int, memo text); "
    "INSERT INTO t SELECT n, 0, repeat('m', 100) FROM generate_series(0, 2000) n";
constexpr std::string_view payment = "UPDATE t SET v = v + 1 WHERE id = 2000";

std::string batch(int number) { return fmt::format("UPDATE t SET v = v + 1 WHERE id / 500 = {}", number); }

std::string check_that_takes(std::string_view seconds) {
  return fmt::format("ALTER TABLE t ADD CHECK (pg_sleep(least(v, 1) * {}) IS NOT NULL)", seconds);
}

// A session that runs one transaction again and again.
class Writer {
 public:
  Writer(TestEngine& engine, std::string statements, io::Duration rest) : tasks_(engine.environment()) {
    tasks_.spawn([=, this, &engine] { write(engine, statements, rest); }, io::StackSize::large);
  }
  ~Writer() {
    is_over_ = true;
    tasks_.join();
  }

  io::Duration longest_commit{};

 private:
  void write(TestEngine& engine, const std::string& statements, io::Duration rest) {
    TestSession sql(engine);
    while (!is_over_) {
      sql.must("BEGIN; " + statements);
      const io::Instant start = io::now();
      sql.must("COMMIT");
      longest_commit = std::max(longest_commit, io::now() - start);
      CHECK_OK(io::sleep_for(rest));
    }
  }

  bool is_over_ = false;
  io::TaskGroup tasks_;
};

TEST(WriterThrottle, ABuildEndsBesideBatchesThatOutrunItAndPaymentsAreNotSlowed) {
  for (const txn::Limits& limits : {txn::Limits(), txn::tiny_limits}) {
    const auto story = [](TestEngine& engine) {
      TestSession ddl(engine);
      ddl.must(create_table);
      const Writer first(engine, batch(0), 130ms);
      const Writer second(engine, batch(1) + "; SELECT pg_sleep(0.3)", 0ms);
      const Writer third(engine, batch(2) + "; SELECT pg_sleep(1.7)", 0ms);
      const Writer payer(engine, std::string(payment), 50ms);
      ddl.must("SET statement_timeout = '40s'");
      EXPECT_EQ(ddl(check_that_takes("0.001")), "ALTER TABLE");
      CHECK_OK(io::sleep_for(10ms));  // Those who were held return.
      EXPECT_GT(first.longest_commit, 100ms);
      EXPECT_LT(payer.longest_commit, 1ms);
    };
    with_engine(story, {}, {.limits = limits});
  }
}

TEST(WriterThrottle, ABuildEndsAlthoughSomeLargeCommitIsAlwaysBeingFolded) {
  for (const char* change : {"CREATE INDEX ON t (id, v)", "ALTER TABLE t ALTER v TYPE numeric"}) {
    const auto story = [&](TestEngine& engine) {
      TestSession ddl(engine);
      ddl.must(create_table);
      engine.database().storage().tail().bulk_pace().set_slowest(Lsn{});  // This slows the folds down.
      std::deque<Writer> writers;
      for (int number = 0; number < 16; ++number) {
        const std::string rewrite = fmt::format(
            "UPDATE t SET v = v + 1, memo = repeat(md5(v::text), 30) WHERE id >= {0} AND id < {0} + {1}",
            125 * number, 40 + 5 * number);
        writers.emplace_back(engine, rewrite, 0ms);
      }
      CHECK_OK(io::sleep_for(1s));
      ddl.must("SET statement_timeout = '10s'");
      EXPECT_THAT(ddl(change), testing::AnyOf("CREATE INDEX", "ALTER TABLE"));
    };
    with_engine(story, {}, {.limits = txn::tiny_limits});
  }
}

TEST(WriterThrottle, ABuildEndsBesideSmallCommitsThatOutrunIt) {
  with_engine([](TestEngine& engine) {
    TestSession ddl(engine);
    ddl.must("CREATE TABLE t (id serial PRIMARY KEY, v int)");
    const Writer inserter(engine, "INSERT INTO t (v) VALUES (1); SELECT pg_sleep(0.02)", 0ms);
    CHECK_OK(io::sleep_for(100ms));
    ddl.must("SET statement_timeout = '300s'");
    EXPECT_EQ(ddl(check_that_takes("0.03")), "ALTER TABLE");
    EXPECT_GT(inserter.longest_commit, 1ms);
  });
}

// The check stands for misses. Every round has the one row, so none is short, and none is long enough to
// slow the writer.
TEST(WriterThrottle, ABuildWhoseRoundsGetNoShorterAsksForItsLockAfterAFewOfThem) {
  with_engine([](TestEngine& engine) {
    TestSession ddl(engine);
    ddl.must("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)");
    const Writer payer(engine, "UPDATE t SET v = v + 1", 10ms);
    ddl.must("SET statement_timeout = '60s'");
    const io::Instant start = io::now();
    EXPECT_EQ(ddl(check_that_takes("0.1")), "ALTER TABLE");
    const double seconds = io::to_seconds(io::now() - start);
    EXPECT_LT(seconds, 2);
  });
}

TEST(Patience, SettlesForSlowRoundsOnlyWhileTheyGetNoShorter) {
  Patience patience;
  for (io::Duration time = 2s; time > 30ms; time -= time / 20) {
    patience.note_round(time, /*is_folding=*/false);
    EXPECT_EQ(patience.for_a_round(), 30ms);
  }
  for (const io::Duration time : {100ms, 800ms, 120ms, 300ms, 140ms, 500ms})
    patience.note_round(time, /*is_folding=*/false);
  EXPECT_EQ(patience.for_a_round(), 125ms);
  patience.note_round(5ms, /*is_folding=*/false);
  EXPECT_EQ(patience.for_a_round(), 30ms);
}

class LongLap : public txn::Story {
 protected:
  // The lap does not end. It takes a step each second.
  io::Duration payment_after_half_a_minute(int64_t growth_of_lag_bytes, io::Duration time_for_others = {}) {
    txn::Client builder = client();
    ChangeFeed feed = must(builder.start().follow_tree(first_tree));
    WriterThrottle throttle(feed);
    throttle.begin_lap();
    for (int second = 0; second < 30; ++second) {
      throttle.note_time_for_others(time_for_others);
      throttle.note_step(1 * GiB + second * growth_of_lag_bytes);
      CHECK_OK(io::sleep_for(1s));
    }
    const io::Instant start = io::now();
    commit_rows({{"payment", std::to_string(growth_of_lag_bytes)}});
    return io::now() - start;
  }

  io::Duration batch_after_five_seconds(io::Duration time_for_others) {
    txn::Client builder = client();
    ChangeFeed feed = must(builder.start().follow_tree(first_tree));
    WriterThrottle throttle(feed);
    throttle.begin_lap();
    for (int second = 0; second < 5; ++second) {
      throttle.note_time_for_others(time_for_others);
      throttle.note_step(1 * GiB + second * 1000);
      CHECK_OK(io::sleep_for(1s));
    }
    return time_of_a_batch();
  }

  io::Duration time_of_a_payment() {
    const io::Instant start = io::now();
    commit_rows({{"payment", std::to_string(start.time_since_epoch().count())}});
    return io::now() - start;
  }

  io::Duration time_of_a_batch() {
    txn::Client batch = client();
    batch.start().begin_statement({.timeout = 10s});
    CHECK_OK(batch.put_all(txn::numbered_rows(0, 300, 10)));
    const io::Instant start = io::now();
    CHECK_OK(batch.commit());
    return io::now() - start;
  }
};

TEST_F(LongLap, PaymentsPauseBeforeItEndsButOnlyIfTheFeedFallsFurtherBehind) {
  tell([&] {
    EXPECT_GT(payment_after_half_a_minute(1000), 100ms);
    EXPECT_LT(payment_after_half_a_minute(-1000), 1ms);
  });
}

TEST_F(LongLap, BulkWritersAreHeldTheSoonerTheMoreTheyOutrunIt) {
  tell([&] {
    // The first lap takes in 10 ms of the writers, and the batch comes 60 ms into the second.
    const auto batch_after_a_lap_of = [&](io::Duration time, bool is_bulk_work) {
      txn::Client builder = client();
      ChangeFeed feed = must(builder.start().follow_tree(first_tree));
      WriterThrottle throttle(feed);
      CHECK_OK(io::sleep_for(10ms));
      throttle.begin_lap();
      throttle.note_step(1 * MiB);
      CHECK_OK(io::sleep_for(time));
      if (is_bulk_work) throttle.note_step_of_bulk_work();
      throttle.end_lap(time);

      throttle.begin_lap();
      throttle.note_step(1 * MiB);
      CHECK_OK(io::sleep_for(60ms));
      return time_of_a_batch();
    };
    EXPECT_GT(batch_after_a_lap_of(200ms, /*is_bulk_work=*/true), 1s);
    EXPECT_LT(batch_after_a_lap_of(100ms, /*is_bulk_work=*/true), 10ms);
    EXPECT_LT(batch_after_a_lap_of(200ms, /*is_bulk_work=*/false), 10ms);
  });
}

TEST_F(LongLap, PaymentsDoNotPauseForABatchThatItTakesInUnlessThatGoesOnAndOn) {
  tell([&] {
    txn::Client builder = client();
    ChangeFeed feed = must(builder.start().follow_tree(first_tree));
    WriterThrottle throttle(feed);
    throttle.begin_lap();
    time_of_a_batch();
    throttle.end_lap(1ms);

    throttle.begin_lap();
    uint64_t bytes_behind = 1 * GiB;
    const auto payment_after = [&](int seconds) {
      for (int second = 0; second < seconds; ++second) {
        throttle.note_step(bytes_behind += 1000);
        CHECK_OK(io::sleep_for(1s));
      }
      const io::Instant start = io::now();
      commit_rows({{"payment", std::to_string(bytes_behind)}});
      return io::now() - start;
    };
    EXPECT_LT(payment_after(25), 1ms);
    EXPECT_GT(payment_after(25), 100ms);
  });
}

TEST_F(LongLap, PaymentsDoNotPauseWhileItsStepsAreOfBulkWorkHoweverManyThoseAre) {
  tell([&] {
    txn::Client builder = client();
    ChangeFeed feed = must(builder.start().follow_tree(first_tree));
    WriterThrottle throttle(feed);
    throttle.begin_lap();
    for (int second = 0; second < 350; ++second) {
      throttle.note_step(1 * GiB + second);
      CHECK_OK(io::sleep_for(1s));
      if (second >= 300) continue;
      throttle.note_step_of_bulk_work();
      ASSERT_LT(time_of_a_payment(), 1ms);
    }
    EXPECT_GT(time_of_a_payment(), 100ms);
  });
}

TEST_F(LongLap, TheBuildStopsGivingWayBeforePaymentsPauseAndUntilItHasCaughtUp) {
  tell([&] {
    txn::Client builder = client();
    ChangeFeed feed = must(builder.start().follow_tree(first_tree));
    WriterThrottle throttle(feed);
    const auto gives_way = [&] {
      throttle.set_priority_of_this_task();
      CHECK_OK(io::preemption_point_before_long_step());
      return io::is_long_work();
    };
    throttle.begin_lap();
    EXPECT_TRUE(gives_way());
    for (int second = 0; gives_way(); ++second) {
      throttle.note_step(1 * GiB + second);
      CHECK_OK(io::sleep_for(1s));
      ASSERT_LT(time_of_a_payment(), 1ms);
    }
    throttle.end_lap(1ms);
    EXPECT_TRUE(gives_way());
  });
}

TEST_F(LongLap, PaymentsDoNotPauseForTheLogOfOtherTables) {
  tell([&] {
    EXPECT_LT(payment_after_half_a_minute(1000, 900ms), 1ms);
    EXPECT_GT(payment_after_half_a_minute(2000, 500ms), 100ms);
  });
}

TEST_F(LongLap, NorAreBulkWritersHeldForIt) {
  tell([&] {
    EXPECT_LT(batch_after_five_seconds(1s), 1ms);
    EXPECT_GT(batch_after_five_seconds(900ms), 9s);  // What is left of their own may be what tips the scales.
  });
}

TEST_F(LongLap, NotWhileItIsReadNorAfterwards) {
  tell([&] {
    txn::Client builder = client();
    ChangeFeed feed = must(builder.start().follow_tree(first_tree));
    WriterThrottle throttle(feed);
    for (const io::Duration time : {2s, 3s, 4s, 5s}) {
      throttle.begin_lap();
      CHECK_OK(io::sleep_for(time));
      EXPECT_LT(time_of_a_batch(), 1ms);
      throttle.note_time_for_others(time);
      throttle.note_step(1 * GiB);
      throttle.end_lap(time);
      EXPECT_LT(time_of_a_batch(), 1ms);
    }
    throttle.begin_lap();
    throttle.note_step(1 * GiB);
    CHECK_OK(io::sleep_for(1s));  // On the table's own changes.
    EXPECT_GT(time_of_a_batch(), 9s);
  });
}

TEST(WriterThrottle, NobodyIsSlowedForABuildThatKeepsUpAndWaitsForAnIdleTransaction) {
  with_engine([](TestEngine& engine) {
    TestSession ddl(engine);
    TestSession holder(engine);
    ddl.must(create_table);
    holder.must("BEGIN; UPDATE t SET v = 1 WHERE id = 1999");
    const Writer bulk(engine, batch(0), 200ms);
    const Writer payer(engine, std::string(payment), 20ms);
    ddl.start_blocked("CREATE INDEX ON t (v)");
    CHECK_OK(io::sleep_for(5s));
    EXPECT_LT(bulk.longest_commit, 1ms);
    EXPECT_LT(payer.longest_commit, 1ms);
    holder.must("COMMIT");
    EXPECT_EQ(ddl.finish(), "CREATE INDEX");
  });
}

// One client may have both connections, and be unable to end the transaction before the batch returns.
TEST(WriterThrottle, AHeldWriterIsLetGoIfTheBuildWaitsForAnIdleTransaction) {
  with_engine([](TestEngine& engine) {
    TestSession ddl(engine);
    TestSession holder(engine);
    TestSession bulk(engine);
    ddl.must(create_table);
    holder.must("BEGIN; UPDATE t SET v = 0 WHERE id = 1999");
    ddl.start_blocked(check_that_takes("0.01"));
    bulk.must("SET statement_timeout = '60s'");
    io::Duration longest{};
    for (int number = 0; number < 30; ++number) {
      const io::Instant start = io::now();
      bulk.must(batch(0));
      longest = std::max(longest, io::now() - start);
      CHECK_OK(io::sleep_for(1s));
    }
    EXPECT_GT(longest, 1s);
    EXPECT_LT(longest, 30s);
    holder.must("COMMIT");
    EXPECT_EQ(ddl.finish(), "ALTER TABLE");
  });
}

}  // namespace
}  // namespace spillway::sql
