#include "storage/repair/past_releases.h"

#include <gmock/gmock.h>

#include "log/testing/keeper_story.h"
#include "storage/backup/common/log_end.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class PastReleasesTest : public log::KeeperStory {
 protected:
  // Returns its end.
  static Lsn write_an_epoch(log::SimulatedKeepers& keepers, int groups) {
    log::SimulatedPrimary& writer = keepers.elect();
    for (int group = 0; group < groups; ++group) EXPECT_OK(writer.commit("pages"));
    pass(1s);
    const Lsn end = writer.writer().tail().end();
    writer.stop();
    return end;
  }

  PastReleases find(log::SimulatedKeepers& keepers) {
    constexpr ClusterId cluster = log::SimulatedKeepers::cluster;
    const LogEnd end = must(find_end_of_log(environment(), cluster, keepers.survey(1).membership.voters));
    return find_past_releases(environment(), cluster, end.members, end.epochs, end.lineage);
  }
};

TEST_F(PastReleasesTest, OnlyAnEpochOfOneGroupMayHaveBeenOne) {
  run([&](log::SimulatedKeepers& keepers) {
    write_an_epoch(keepers, 2);
    write_an_epoch(keepers, 0);
    const Lsn end_of_release = write_an_epoch(keepers, 1);
    write_an_epoch(keepers, 2);
    keepers.crash(0);

    const PastReleases releases = find(keepers);
    EXPECT_THAT(releases.ends, ElementsAre(end_of_release));
    EXPECT_EQ(releases.keeps_its_root_until(Lsn{16}), end_of_release);
    EXPECT_EQ(releases.keeps_its_root_until(end_of_release + 16), max_lsn);
  });
}

TEST_F(PastReleasesTest, SoMayAShortOneWhoseLogHasBeenFreedUnlessItWasTheFirst) {
  run([&](log::SimulatedKeepers& keepers) {
    write_an_epoch(keepers, 2);
    const Lsn end = write_an_epoch(keepers, 2);
    keepers.set_checkpointing(true);
    ASSERT_OK(keepers.elect().commit_bytes(2 * MiB));
    EXPECT_THAT(find(keepers).ends, ElementsAre(end));
  });
}

TEST_F(PastReleasesTest, AForgottenEpochProvesNothing) {
  run([&](log::SimulatedKeepers& keepers) {
    for (int epoch = 0; epoch < 70; ++epoch) write_an_epoch(keepers, 2);
    EXPECT_EQ(find(keepers).keeps_its_root_until(Lsn{16}), Lsn{16});
  });
}

}  // namespace
}  // namespace spillway::storage
