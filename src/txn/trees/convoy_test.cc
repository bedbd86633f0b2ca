#include "txn/trees/convoy.h"

#include <gtest/gtest.h>

#include "base/check.h"
#include "io/sim/simulation.h"

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;

constexpr size_t lead = 2;

class TwoScans : public testing::Test {
 protected:
  // The leader is at "f", and the follower at "a".
  void run(const std::string& followers_end,
           const std::function<void(Convoy::Member&, Convoy::Member&)>& story) {
    io::Simulation(1).run([&] {
      Convoy convoy;
      Convoy::Member leader(convoy, "z");
      Convoy::Member follower(convoy, followers_end);
      for (const char* key : {"a", "b", "c", "d", "e", "f"}) leader.advance(key, lead);
      follower.advance("a", lead);
      story(leader, follower);
    });
  }
};

TEST_F(TwoScans, TheLeaderWaitsUntilTheFollowerIsNear) {
  run("z", [](Convoy::Member& leader, Convoy::Member& follower) {
    follower.advance("c", lead);
    EXPECT_TRUE(leader.should_wait());
    follower.advance("d", lead);
    EXPECT_FALSE(leader.should_wait());
    EXPECT_FALSE(follower.should_wait());
  });
}

TEST_F(TwoScans, NobodyWaitsForOneThatEndsSooner) {
  run("e", [](Convoy::Member& leader, Convoy::Member&) { EXPECT_FALSE(leader.should_wait()); });
}

TEST_F(TwoScans, NobodyWaitsForOneThatStandsStill) {
  run("z", [](Convoy::Member& leader, Convoy::Member&) {
    CHECK_OK(io::sleep_for(60ms));
    EXPECT_FALSE(leader.should_wait());
  });
}

TEST_F(TwoScans, OneThatCrawlsHoldsUpTheLeaderOnlyForAMoment) {
  run("z", [](Convoy::Member& leader, Convoy::Member& follower) {
    const io::Instant start = io::now();
    while (leader.should_wait()) {
      ASSERT_LT(io::now(), start + 200ms);
      CHECK_OK(io::sleep_for(10ms));
      follower.advance("a", lead);
    }
  });
}

}  // namespace
}  // namespace spillway::txn
