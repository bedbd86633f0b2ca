#include "cluster/registry/etcd.h"

#include "base/testing/status_matchers.h"
#include "fake_etcd.h"
#include "io/sim/simulation.h"

namespace spillway::simulation {
namespace {

TEST(Etcd, TheFirstReadTriesEveryMember) {
  io::Simulation simulation(1);
  simulation.run([&] {
    simulation.add_machine("lost").crash();
    FakeEtcd member(simulation.add_machine("etcd"));
    member.start_if_down();
    io::sleep_for(std::chrono::milliseconds(100)).ignore();
    cluster::Etcd client(simulation.environment(), {{"lost", 2379}, member.address()});
    EXPECT_OK(client.get("key").status());
  });
}

}  // namespace
}  // namespace spillway::simulation
