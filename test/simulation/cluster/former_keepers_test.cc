// R23: the keepers that have been replaced start on old disks, and so do the database nodes, whose rosters then
// lack the newcomers. Everybody who knows better is silent.
#include <gmock/gmock.h>

#include "base/testing/status_matchers.h"
#include "cluster.h"
#include "operator.h"

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;
using cluster::NodeKind;

enum class Etcd : uint8_t { down, wiped };

class FormerKeepers : public testing::TestWithParam<Etcd> {
 protected:
  static bool comes_true(const std::function<bool()>& condition) {
    for (const io::Deadline deadline = io::after(2min); io::now() < deadline; io::sleep_for(100ms).ignore()) {
      if (condition()) return true;
    }
    return false;
  }

  static void restart_on(NodeMachine& node, const io::SimulatedDisk::Snapshot& disk) {
    node.crash();
    node.machine().disk().restore(disk);
    node.start_if_down();
  }

  io::Simulation simulation_{1};
};

TEST_P(FormerKeepers, ElectNobodyAndSayWhy) {
  simulation_.run([&] {
    io::Random random(1);
    simulation::Setup setup = simulation::Setup::draw(random);
    setup.keepers = 3;
    setup.page_stores = setup.memory_nodes = 0;
    setup.database_nodes = 2;
    Tally tally;
    Bank bank(simulation_, setup, tally);
    Cluster cluster(simulation_, setup, bank);
    Operator admin(simulation_, cluster, bank, tally);
    const auto is_healthy = [&] { return admin.check_status_is_healthy().ok(); };
    ASSERT_TRUE(comes_true([&] { return bank.is_open() && is_healthy(); }));

    const Cluster::Nodes former = cluster.keepers();
    const Cluster::Nodes first_nodes = cluster.nodes();
    std::map<std::string, io::SimulatedDisk::Snapshot> old_disks;
    for (NodeMachine* node : first_nodes) old_disks[node->name()] = node->machine().disk().snapshot();
    for (NodeMachine* leaving : {former[1], former[2]}) {
      admin.remove_dead_node(*leaving);
      ASSERT_TRUE(comes_true([&] {
        admin.tidy_up();
        return std::ranges::count(cluster.removed_nodes(), leaving) > 0 && is_healthy();
      }));
    }

    for (NodeMachine* node : cluster.nodes()) node->crash();
    cluster.etcd().machine().crash();
    if (GetParam() == Etcd::wiped) {
      cluster.etcd().wipe();
      cluster.etcd().start_if_down();
    }
    for (NodeMachine* node : first_nodes) restart_on(*node, old_disks[node->name()]);

    const auto says_why = [&](NodeMachine* node) {
      const char* const words = GetParam() == Etcd::wiped ? "etcd has no record" : "etcd does not answer";
      return node->role() != nullptr && node->role()->status().trouble.find(words) != std::string::npos;
    };
    EXPECT_TRUE(comes_true([&] {
      return bank.leader() != nullptr || std::ranges::any_of(cluster.nodes(NodeKind::database), says_why);
    }));
    EXPECT_EQ(bank.leader(), nullptr);
    EXPECT_EQ(bank.model().violation(), "");
  });
}

INSTANTIATE_TEST_SUITE_P(Etcd, FormerKeepers, testing::Values(Etcd::down, Etcd::wiped));

}  // namespace
}  // namespace spillway::simulation
