#include "cluster/election/candidate.h"

#include <gtest/gtest.h>

#include <set>

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;
using Decision = Candidate::Decision;
using enum log::Tenancy;

const Claim old_primary{.holder = "old", .epoch = Epoch{4}, .revision = Revision{10}};
const Claim rival{.holder = "rival", .revision = Revision{11}};

class Standby {
 public:
  explicit Standby(uint64_t seed = 1, Candidate::Rank rank = Candidate::Rank::equal)
      : rank_(rank), random_(seed), candidate_("us", random_) {}

  // Sees the same every 10 ms, until it acts or the time is up.
  Decision watch(io::Duration duration, log::Tenancy tenancy, const std::optional<Claim>& claim) {
    for (const io::Instant end = time_ + duration; time_ < end; time_ += 10ms) {
      const Decision decision = candidate_.decide({time_, tenancy, claim, rank_});
      if (decision != Decision::wait) return decision;
    }
    return Decision::wait;
  }

  io::Instant time() const { return time_; }

 private:
  const Candidate::Rank rank_;
  io::Random random_;
  Candidate candidate_;
  io::Instant time_{1h};
};

TEST(Candidate, LeavesAWorkingPrimaryAloneWhateverEtcdSays) {
  Standby standby;
  EXPECT_EQ(standby.watch(1min, led, std::nullopt), Decision::wait);
  EXPECT_EQ(standby.watch(1min, led, Claim{}), Decision::wait);
}

TEST(Candidate, OneThatIsUnfitLetsEvenAColdOneGoFirst) {
  Standby cold(1, Candidate::Rank::behind_a_rival), unfit(1, Candidate::Rank::unfit);
  EXPECT_EQ(cold.watch(1min, vacant, std::nullopt), Decision::take_over_without_claim);
  EXPECT_EQ(unfit.watch(1min, vacant, old_primary), Decision::claim);
  EXPECT_LT(cold.time(), unfit.time());
}

TEST(Candidate, ClaimsOnlyAfterAnUnbrokenVacancy) {
  Standby standby;
  EXPECT_EQ(standby.watch(Candidate::grace, vacant, old_primary), Decision::wait);
  EXPECT_EQ(standby.watch(10ms, doubtful, old_primary), Decision::wait);
  EXPECT_EQ(standby.watch(Candidate::grace, vacant, old_primary), Decision::wait);
  EXPECT_EQ(standby.watch(10ms, vacant, old_primary), Decision::claim);
}

TEST(Candidate, NeedsOnlyASecondLookWhenTheWriterVanishes) {
  Standby standby;
  EXPECT_EQ(standby.watch(1s, led, old_primary), Decision::wait);
  EXPECT_EQ(standby.watch(Candidate::second_look, vacant, old_primary), Decision::wait);
  EXPECT_EQ(standby.watch(10ms, vacant, old_primary), Decision::claim);
}

TEST(Candidate, TheOnlyStandbyOfAWriterThatVanishesDoesNotWaitForEtcd) {
  Standby standby(1, Candidate::Rank::only_standby);
  EXPECT_EQ(standby.watch(1s, led, std::nullopt), Decision::wait);
  EXPECT_EQ(standby.watch(Candidate::second_look, vacant, std::nullopt), Decision::wait);
  EXPECT_EQ(standby.watch(10ms, vacant, std::nullopt), Decision::take_over_without_claim);
}

TEST(Candidate, ItDoesAfterAnOutageInWhichTheWriterMayHaveBecomeARival) {
  Standby standby(1, Candidate::Rank::only_standby);
  EXPECT_EQ(standby.watch(1s, led, std::nullopt), Decision::wait);
  EXPECT_EQ(standby.watch(2s, doubtful, std::nullopt), Decision::wait);
  EXPECT_EQ(standby.watch(Candidate::grace + Candidate::min_delay_without_etcd, vacant, std::nullopt),
            Decision::wait);
}

TEST(Candidate, GivesTheWriterTimeToFindStorageNodesThatWereAway) {
  Standby standby;
  EXPECT_EQ(standby.watch(1s, led, old_primary), Decision::wait);
  EXPECT_EQ(standby.watch(10s, doubtful, old_primary), Decision::wait);
  EXPECT_EQ(standby.watch(Candidate::grace, vacant, old_primary), Decision::wait);
}

TEST(Candidate, GivesARivalOneTurnAndNoMore) {
  Standby standby;
  EXPECT_EQ(standby.watch(1min, vacant, old_primary), Decision::claim);
  EXPECT_EQ(standby.watch(Candidate::turn, vacant, rival), Decision::wait);
  EXPECT_EQ(standby.watch(10ms, vacant, rival), Decision::claim);
}

TEST(Candidate, AnEndlessStreamOfRivalsHoldsItBackForAFewSecondsOnly) {
  Standby standby;
  Decision decision = Decision::wait;
  for (int64_t second = 1; second <= 10 && decision == Decision::wait; ++second) {
    decision = standby.watch(1s, vacant, Claim{.holder = "rival", .revision = Revision{second}});
  }
  EXPECT_EQ(decision, Decision::take_over_without_claim);
}

TEST(Candidate, WithoutEtcdStandbysGoAheadAtDifferentTimes) {
  std::set<io::Instant> times;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Standby standby(seed);
    EXPECT_EQ(standby.watch(Candidate::grace + Candidate::min_delay_without_etcd, vacant, std::nullopt),
              Decision::wait);
    EXPECT_EQ(standby.watch(Candidate::max_delay_without_etcd, vacant, std::nullopt),
              Decision::take_over_without_claim);
    times.insert(standby.time());
  }
  EXPECT_GT(times.size(), 10);
}

}  // namespace
}  // namespace spillway::cluster
