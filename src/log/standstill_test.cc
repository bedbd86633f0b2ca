// What a writer may take for granted after it has been frozen (CT6).
#include <gmock/gmock.h>

#include "log/testing/keeper_story.h"

namespace spillway::log {
namespace {

class Standstill : public KeeperStory {
 protected:
  static void freeze(SimulatedKeepers& keepers, SimulatedPrimary& primary, io::Duration time,
                     std::initializer_list<size_t> restarted) {
    primary.machine().pause();
    for (const size_t node : restarted) keepers.restart(node);
    pass(time);
    primary.machine().resume();
    pass(3s);
  }
};

// They may have been replaced meanwhile, and have come back with disks that know nothing of that.
TEST_F(Standstill, AfterALongOneKeepersThatHaveAllRestartedAreLeftToAnElection) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    ASSERT_OK(first.commit("paid"));
    freeze(keepers, first, 6s, {0, 1, 2});
    for (const size_t node : {0, 1, 2}) EXPECT_FALSE(keepers.is_admitted(node));
    EXPECT_CODE(first.commit("lost"), Code::fenced);

    keepers.elect();
    EXPECT_THAT(keepers.durable_log(0), testing::ElementsAre("paid"));
  });
}

TEST_F(Standstill, TheWriterGoesOnIfAMajorityRemembersItOrThePauseWasShort) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    freeze(keepers, primary, 6s, {0});
    EXPECT_OK(primary.commit("paid"));
    freeze(keepers, primary, 2s, {0, 1, 2});
    EXPECT_OK(primary.commit("paid too"));
  });
}

}  // namespace
}  // namespace spillway::log
