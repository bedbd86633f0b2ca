#include "storage/repair/peers.h"

#include "storage/testing/store_story.h"

namespace spillway::storage {
namespace {

TEST(Peers, APeerThatIsSlowGetsFewerOfTheRequests) {
  with_stores([](SimulatedStores& stores) {
    io::Environment& environment = stores.simulation().environment();
    stores.write(10, 10);
    pass(1s);
    stores.crash(2);
    stores.machine(1).pause();
    Peers peers(environment, SimulatedStores::cluster);
    size_t answered = 0;
    io::TaskGroup lanes(environment);
    for (int lane = 0; lane < 4; ++lane) {
      lanes.spawn([&] {
        while (peers
                   .ask_any({stores.address(0), stores.address(1), stores.address(2)},
                            [](PeerLink& link) { return link.list_extents(no_lsn).status(); })
                   .ok()) {
          ++answered;
        }
      });
    }
    pass(500ms);  // No request has timed out yet. Had the peers taken turns, all lanes would wait for one.
    EXPECT_GT(answered, 100);
    lanes.cancel_and_join();
    stores.machine(1).resume();
  });
}

}  // namespace
}  // namespace spillway::storage
