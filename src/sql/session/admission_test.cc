// Crowds of batches (txn/engine/contention_limiter.h). Time is simulated, so only waits take any.
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "io/random.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;

class BatchCrowd {
 public:
  static constexpr uint64_t rows = 4000;
  static constexpr uint64_t rows_of_a_batch = 30;
  static constexpr uint64_t rows_of_a_statement = 5;

  explicit BatchCrowd(TestEngine& engine) : engine_(engine), clients_(engine.environment()) {
    TestSession sql(engine);
    sql.must("CREATE TABLE account (id int PRIMARY KEY, balance int NOT NULL)");
    sql.must(fmt::format("INSERT INTO account SELECT n, 0 FROM generate_series(0, {}) n", rows - 1));
    for (int lesson = 0; lesson < 3; ++lesson) pay(sql, neighbours(0));
  }

  static std::vector<uint64_t> neighbours(uint64_t first) {
    std::vector<uint64_t> ids(rows_of_a_batch);
    std::iota(ids.begin(), ids.end(), first);
    return ids;
  }

  static std::string update_of(std::span<const uint64_t> ids) {
    return fmt::format("UPDATE account SET balance = balance + 1 WHERE id = ANY ('{{{}}}')",
                       fmt::join(ids, ","));
  }

  void pay(TestSession& sql, const std::vector<uint64_t>& ids, io::Duration pause = {}) {
    sql.must("BEGIN");
    for (size_t first = 0; first < ids.size(); first += rows_of_a_statement) {
      sql.must(update_of(std::span(ids).subspan(first, rows_of_a_statement)));
      if (first == 0) most_holders_ = std::max(most_holders_, ++holders_);
      CHECK_OK(io::sleep_for(pause));
    }
    sql.must("COMMIT");
    --holders_;
    ++paid_;
  }

  void spawn(std::function<void(TestSession&)> client) {
    clients_.spawn([this, client = std::move(client)] {
      TestSession sql(engine_);
      client(sql);
    });
  }

  void join() { clients_.join(); }
  int paid() const { return paid_; }
  int most_holders() const { return most_holders_; }  // Of locks, at one time.

 private:
  TestEngine& engine_;
  io::TaskGroup clients_;
  int paid_ = 0;
  int holders_ = 0;
  int most_holders_ = 0;
};

struct CrowdsWork {
  int paid = 0;
  int most_holders = 0;
};

CrowdsWork work_of_two_seconds(int clients) {
  CrowdsWork work;
  with_engine([&](TestEngine& engine) {
    BatchCrowd crowd(engine);
    const io::Instant end = io::after(2s);
    for (int client = 0; client < clients; ++client) {
      crowd.spawn([&, client](TestSession& sql) {
        io::Random random(client);
        while (io::now() < end) {
          std::vector<uint64_t> ids(BatchCrowd::rows_of_a_batch);
          for (uint64_t& id : ids) id = random.below(BatchCrowd::rows);
          std::ranges::sort(ids);
          crowd.pay(sql, ids, 3ms);
        }
      });
    }
    CHECK_OK(io::sleep_for(2s));
    work = {crowd.paid(), crowd.most_holders()};
    crowd.join();
  });
  return work;
}

TEST(BatchAdmission, OfACrowdOnlyAFewHoldLocksAndTheRateStays) {
  const CrowdsWork of_crowd = work_of_two_seconds(300);
  EXPECT_LT(of_crowd.most_holders, 40);
  EXPECT_GT(of_crowd.paid, work_of_two_seconds(32).paid * 9 / 10);
}

TEST(BatchAdmission, SlowBatchesThatDoNotMeetAllGetAPlace) {
  with_engine([](TestEngine& engine) {
    BatchCrowd crowd(engine);
    const io::Instant start = io::now();
    for (uint64_t client = 0; client < 120; ++client) {
      crowd.spawn([&, client](TestSession& sql) {
        crowd.pay(sql, BatchCrowd::neighbours(client * BatchCrowd::rows_of_a_batch), 200ms);
      });
    }
    crowd.join();
    EXPECT_LT(io::now() - start, 1400ms);
  });
}

// They all want row 0, which an idle client has locked.
void block_crowd(BatchCrowd& crowd, TestSession& idle) {
  idle.must("BEGIN; SELECT FROM account WHERE id = 0 FOR UPDATE");
  for (int client = 0; client < 200; ++client)
    crowd.spawn([&](TestSession& sql) { crowd.pay(sql, BatchCrowd::neighbours(0)); });
  CHECK_OK(io::sleep_for(1ms));
}

TEST(BatchAdmission, BatchesThatAreStuckHoldUpNoPaymentAndOtherBatchesOnlyBriefly) {
  with_engine([](TestEngine& engine) {
    BatchCrowd crowd(engine);
    TestSession idle(engine);
    TestSession sql(engine);
    block_crowd(crowd, idle);

    const io::Instant start = io::now();
    sql.must("UPDATE account SET balance = balance + 1 WHERE id = 1000");
    EXPECT_LT(io::now() - start, 20ms);
    crowd.pay(sql, BatchCrowd::neighbours(1000));
    EXPECT_GT(io::now() - start, 100ms);
    EXPECT_LT(io::now() - start, 1s);

    idle.must("ROLLBACK");
    crowd.join();
    EXPECT_EQ(sql("SELECT balance FROM account WHERE id IN (0, 1000) ORDER BY id"), "203;2");
  });
}

TEST(BatchAdmission, ATimeoutOrACancelRequestEndsTheWait) {
  with_engine([](TestEngine& engine) {
    BatchCrowd crowd(engine);
    TestSession idle(engine);
    TestSession sql(engine);
    block_crowd(crowd, idle);
    const std::string batch = BatchCrowd::update_of(BatchCrowd::neighbours(1000));

    const io::Instant start = io::now();
    sql.must("SET statement_timeout = 30");
    EXPECT_EQ(sql(batch), "57014");
    sql.must("RESET statement_timeout");
    io::TaskGroup canceller(engine.environment());
    canceller.spawn([&] {
      if (io::sleep_for(10ms).ok()) sql->cancel();
    });
    EXPECT_EQ(sql(batch), "57014");
    EXPECT_LT(io::now() - start, 60ms);

    idle.must("ROLLBACK");
    crowd.join();
    EXPECT_EQ(sql("SELECT balance FROM account WHERE id = 1000"), "0");
  });
}

TEST(BatchAdmission, OneWhoseLockIsWantedPassesTheLine) {
  with_engine([](TestEngine& engine) {
    BatchCrowd crowd(engine);
    TestSession idle(engine);
    TestSession sql(engine);
    TestSession rival(engine);
    sql.must("SELECT pg_advisory_lock(1)");
    rival.start_blocked("SELECT pg_advisory_lock(1)");
    block_crowd(crowd, idle);

    const io::Instant start = io::now();
    crowd.pay(sql, BatchCrowd::neighbours(1000));
    EXPECT_LT(io::now() - start, 150ms);

    sql.must("SELECT pg_advisory_unlock(1)");
    rival.finish();
    idle.must("ROLLBACK");
    crowd.join();
  });
}

}  // namespace
}  // namespace spillway::sql
