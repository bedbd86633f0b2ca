#include "backup/common/log_end.h"

#include "log/testing/keeper_story.h"
#include "log/wire.h"

namespace spillway::backup {
namespace {

using namespace std::chrono_literals;

using EndOfLog = log::KeeperStory;

TEST_F(EndOfLog, AKeeperThatHasAdoptedANewEpochButLacksTheOldLogHidesNoCommit) {
  run([&](log::SimulatedKeepers& keepers) {
    log::SimulatedPrimary& primary = keepers.elect();
    pass(100ms);
    keepers.cut(primary, {0});
    for (const size_t peer : {1, 2}) {
      network().cut(keepers.node(0).address.host, keepers.node(peer).address.host);
    }
    ASSERT_OK(primary.commit("paid"));
    const Lsn acknowledged = primary.writer().tail().durable();
    primary.crash();

    // A successor that inherits the commit gets as far as telling the keeper that lacks it.
    const log::Ballot best = keepers.survey(1);
    const Epoch epoch = next(best.report.promised);
    const log::WriterId successor{99};
    const auto channel = keepers.connect(0);
    ASSERT_OK(log::send(*channel, log::Vote{epoch, successor}, io::after(1s)));
    ASSERT_OK(log::receive<log::Ballot>(*channel, io::after(1s)));
    log::Elected elected{successor, best.history.continued(epoch, best.report.synced, best.report.durable),
                         best.membership, keepers.node(0).address, best.lineage};
    elected.membership.epoch = epoch;
    ASSERT_OK(log::send(*channel, elected, io::after(1s)));
    const log::Report lagging = must(log::receive<log::Report>(*channel, io::after(1s)));
    ASSERT_EQ(lagging.adopted, epoch);
    ASSERT_LT(lagging.synced, acknowledged);

    const LogEnd end =
        must(find_end_of_log(environment(), log::SimulatedKeepers::cluster, best.membership.voters));
    EXPECT_GE(end.synced, acknowledged);
  });
}

}  // namespace
}  // namespace spillway::backup
