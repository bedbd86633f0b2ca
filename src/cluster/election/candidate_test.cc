#include "cluster/election/candidate.h"

#include <gtest/gtest.h>

#include <set>

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;
using Decision = Candidate::Decision;

const Claim old_primary{.holder = "old", .epoch = Epoch{4}, .revision = Revision{10}};
const Claim rival{.holder = "rival", .revision = Revision{11}};

class Standby {
 public:
  explicit Standby(uint64_t seed = 1) : random_(seed), candidate_("us", random_) {}

  // Sees the same every 10 ms, until it acts or the time is up.
  Decision watch(io::Duration duration, bool log_is_vacant, const std::optional<Claim>& claim) {
    for (const io::Instant end = time_ + duration; time_ < end; time_ += 10ms) {
      const Decision decision = candidate_.decide({time_, log_is_vacant, claim});
      if (decision != Decision::wait) return decision;
    }
    return Decision::wait;
  }

  io::Instant time() const { return time_; }

 private:
  io::Random random_;
  Candidate candidate_;
  io::Instant time_{1h};
};

TEST(Candidate, LeavesAWorkingPrimaryAloneWhateverEtcdSays) {
  Standby standby;
  EXPECT_EQ(standby.watch(1min, false, std::nullopt), Decision::wait);
  EXPECT_EQ(standby.watch(1min, false, Claim{}), Decision::wait);
}

TEST(Candidate, ClaimsOnlyAfterAnUnbrokenVacancy) {
  Standby standby;
  EXPECT_EQ(standby.watch(Candidate::grace, true, old_primary), Decision::wait);
  EXPECT_EQ(standby.watch(10ms, false, old_primary), Decision::wait);
  EXPECT_EQ(standby.watch(Candidate::grace, true, old_primary), Decision::wait);
  EXPECT_EQ(standby.watch(10ms, true, old_primary), Decision::claim);
}

TEST(Candidate, GivesARivalOneTurnAndNoMore) {
  Standby standby;
  EXPECT_EQ(standby.watch(1min, true, old_primary), Decision::claim);
  EXPECT_EQ(standby.watch(Candidate::turn, true, rival), Decision::wait);
  EXPECT_EQ(standby.watch(10ms, true, rival), Decision::claim);
}

TEST(Candidate, WithoutEtcdStandbysGoAheadAtDifferentTimes) {
  std::set<io::Instant> times;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Standby standby(seed);
    EXPECT_EQ(standby.watch(Candidate::grace + Candidate::min_delay_without_etcd, true, std::nullopt),
              Decision::wait);
    EXPECT_EQ(standby.watch(Candidate::max_delay_without_etcd, true, std::nullopt),
              Decision::take_over_without_claim);
    times.insert(standby.time());
  }
  EXPECT_GT(times.size(), 10);
}

}  // namespace
}  // namespace spillway::cluster
