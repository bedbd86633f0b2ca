#include "sql/activity/statement_statistics.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "io/real/environment.h"
#include "io/tasks/task.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;

constexpr UserId user{1};

Fingerprint statement(int64_t number) { return {QueryId{number}, std::to_string(number)}; }
StatementCounts call(io::Duration time = 1ms) { return StatementCounts::of_one_call(time, 1, {}); }

TEST(StatementStatistics, SumsUpTheCallsOfOneStatement) {
  StatementStatistics statistics(1);
  statistics.record(user, "till", DatabaseOid{1}, statement(1), call(6ms));
  EXPECT_EQ(statistics.entries().size(), 1);
  statistics.record(user, "till", DatabaseOid{1}, statement(1), call(2ms));
  const StatementCounts counts = statistics.entries().at(0).counts;
  EXPECT_EQ(counts.calls, 2);
  EXPECT_EQ(counts.min_ms, 2);
  EXPECT_EQ(counts.max_ms, 6);
  EXPECT_EQ(counts.mean_ms(), 4);
  EXPECT_EQ(counts.standard_deviation_ms(), 2);
}

TEST(StatementStatistics, AFloodOfStatementsThatComeOnceLosesNoCallOfAFrequentOne) {
  constexpr int64_t workers = 4;
  constexpr int64_t rounds = StatementStatistics::max_entries;
  io::RealEnvironment environment({.workers = workers});
  StatementStatistics statistics(workers);
  environment.run([&] {
    io::TaskGroup sessions(environment);
    for (int64_t worker = 0; worker < workers; ++worker) {
      sessions.spawn_on(worker, [&, worker] {
        for (int64_t round = 0; round < rounds; ++round) {
          statistics.record(user, "till", DatabaseOid{1}, statement(1), call());
          statistics.record(user, "till", DatabaseOid{1}, statement(2 + worker * rounds + round), call());
          if (round % 1000 == 0) EXPECT_LE(statistics.entries().size(), StatementStatistics::max_entries);
        }
      });
    }
    sessions.join();
  });
  const auto entries = statistics.entries();
  const auto frequent = std::ranges::find(entries, QueryId{1}, &StatementStatistics::Entry::query);
  ASSERT_NE(frequent, entries.end());
  EXPECT_EQ(frequent->counts.calls, workers * rounds);
  EXPECT_GT(statistics.history().evictions, 0);
}

}  // namespace
}  // namespace spillway::sql
