// R14: `status` does not say Healthy although every process runs, and feels well.
#include <gmock/gmock.h>

#include "base/readings.h"
#include "base/testing/status_matchers.h"
#include "base/units.h"
#include "cluster.h"
#include "cluster/monitor/survey.h"
#include "cluster/node/control.h"
#include "io/tasks/wakeup.h"
#include "operator.h"

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;
using cluster::NodeKind;
using testing::HasSubstr;

class Health : public testing::Test {
 protected:
  // The story begins with a healthy cluster, whose bank is at work.
  void run(const std::function<void(Cluster&)>& story) {
    simulation_.run([&] {
      io::Random random(1);
      simulation::Setup setup = simulation::Setup::draw(random);
      setup.keepers = 3;
      setup.page_stores = 1;
      setup.memory_nodes = 2;
      setup.database_nodes = database_nodes_;
      if (when_sessions_end_) setup.when_sessions_end = when_sessions_end_;
      setup.log_limit_bytes = 256 * MiB;  // So that no commit is slowed, which `status` would report too.
      Tally tally;
      Bank bank(simulation_, setup, tally);
      Cluster cluster(simulation_, setup, bank);
      operator_ = std::make_unique<Operator>(simulation_, cluster, bank, tally);
      pass(10s);
      await_health();
      story(cluster);
      operator_.reset();
    });
  }

  static void pass(io::Duration time) { CHECK_OK(io::sleep_for(time)); }
  std::string complaint() { return std::string(operator_->check_status_is_healthy().message()); }

  void await_health() {
    for (int second = 0; second < 120 && !complaint().empty(); ++second) pass(1s);
    EXPECT_EQ(complaint(), "");
  }

  io::Simulation simulation_{1};
  size_t database_nodes_ = 1;
  std::function<void()> when_sessions_end_;
  std::unique_ptr<Operator> operator_;
};

TEST_F(Health, KeepersWhoseDisksHangAreNamed) {
  run([&](Cluster& cluster) {
    const Cluster::Nodes hanging{cluster.keepers()[0], cluster.keepers()[2]};
    for (NodeMachine* node : hanging) node->machine().disk().set_delay({20s, 20s});
    pass(5s);
    for (NodeMachine* node : hanging) {
      EXPECT_THAT(complaint(), HasSubstr(node->name() + " is up has not synced"));
      node->machine().disk().set_delay({20us, 300us});
    }
    await_health();
  });
}

TEST_F(Health, APrimaryWhoseLinksFlapIsNamed) {
  run([&](Cluster& cluster) {
    const std::string primary = cluster.primary()->name();
    for (int flap = 0; flap < 8; ++flap) {
      for (NodeMachine* node : cluster.keepers()) simulation_.network().cut(primary, node->name());
      pass(650ms);
      simulation_.network().heal();
      pass(200ms);
      if (flap >= 4) EXPECT_THAT(complaint(), HasSubstr(primary + " is up has kept statements waiting"));
    }
    await_health();
  });
}

TEST_F(Health, AStandbyThatTriesInVainToTakeOverIsNamed) {
  database_nodes_ = 2;
  run([&](Cluster& cluster) {
    const Cluster::Nodes nodes = cluster.nodes(NodeKind::database);
    const NodeMachine& standby = *nodes[nodes[0] == cluster.primary() ? 1 : 0];
    for (NodeMachine* node : cluster.keepers()) simulation_.network().cut(standby.name(), node->name());
    const auto channel =
        cluster::open_control(simulation_.environment(), cluster.access().cluster, standby.record().address);
    ASSERT_OK(channel.status());
    const cluster::ControlRequest request{.kind = cluster::ControlKind::take_over};
    cluster::send_request(**channel, request, io::after(0ms)).status().ignore();
    pass(4s);
    for (const io::Deadline end = io::after(12s); io::now() < end; pass(100ms))
      ASSERT_THAT(complaint(), HasSubstr(standby.name() + " is up"));
    simulation_.network().heal();
    await_health();
  });
}

TEST_F(Health, AFormerPrimaryThatHasNotFinishedSteppingDownIsNamed) {
  database_nodes_ = 2;
  io::Wakeup session_may_end;
  bool has_stuck_session = false;
  when_sessions_end_ = [&] {
    if (!std::exchange(has_stuck_session, true)) session_may_end.wait_ignoring_cancellation();
  };
  run([&](Cluster& cluster) {
    const std::string former = cluster.primary()->name();
    operator_->switch_over();
    pass(4s);
    EXPECT_THAT(complaint(), HasSubstr(former + " is up is still stepping down"));
    session_may_end.wake();
    await_health();
  });
}

TEST_F(Health, APageStoreThatTheOthersCannotReachIsNamed) {
  run([&](Cluster& cluster) {
    const NodeMachine& store = *cluster.nodes(NodeKind::storage).back();
    for (NodeMachine* node : cluster.nodes()) simulation_.network().cut(store.name(), node->name());
    pass(10s);
    EXPECT_THAT(complaint(), HasSubstr(store.name() + " is catching-up reaches too few of the keepers"));
  });
}

TEST_F(Health, APageStoreThatOnlyThePrimaryCannotReachIsNamed) {
  run([&](Cluster& cluster) {
    const NodeMachine& store = *cluster.nodes(NodeKind::storage).back();
    for (NodeMachine* node : cluster.nodes(NodeKind::database))
      simulation_.network().cut(store.name(), node->name());
    pass(5s);
    EXPECT_THAT(complaint(), HasSubstr(store.name() + " is up is not in touch with the primary"));
  });
}

TEST_F(Health, ANodeThatHasJustStartedOnAnEmptyDiskIsNamedUntilItHasItsPages) {
  run([&](Cluster& cluster) {
    for (NodeMachine* node : cluster.nodes(NodeKind::storage)) {
      const double pages = metric_of(*node->role(), "store_pages");
      ASSERT_GT(pages, 0);
      node->crash();
      node->machine().disk().wipe();
      node->start_if_down();
      std::string said = complaint();
      for (int look = 0; look < 20'000 && !said.empty(); ++look) {
        pass(1ms);
        said = complaint();
      }
      ASSERT_EQ(said, "");
      EXPECT_GT(metric_of(*node->role(), "store_run_bytes"), 0) << node->name();
      // The primary reviews its throttling once a second, so that alone may be told afterwards.
      for (int look = 0; look < 20; ++look, pass(100ms))
        EXPECT_THAT(complaint(), testing::MatchesRegex("([^;]* slows commits: [^;]*)?"));
    }
  });
}

TEST_F(Health, NodesThatAWipedEtcdHasForgottenAreMissed) {
  run([&](Cluster& cluster) {
    NodeMachine& primary = *cluster.primary();
    for (NodeMachine* node : cluster.nodes()) simulation_.network().cut(node->name(), "etcd");
    cluster.etcd().wipe();
    cluster::Registry registry(simulation_.environment(), cluster.access().etcd, cluster.access().cluster);
    ASSERT_OK(registry.remember(primary.record()));
    cluster.keepers().front()->machine().pause();
    EXPECT_THAT(complaint(), HasSubstr("etcd lists only 1 of the"));
    cluster.keepers().front()->machine().resume();
    simulation_.network().heal();
    await_health();
  });
}

TEST_F(Health, ADeadNodeCountsEvenIfEtcdDoesNotListIt) {
  run([&](Cluster& cluster) {
    const Cluster::Nodes storage = cluster.nodes(NodeKind::storage);
    for (NodeMachine* dead : {storage.front(), storage.back(), cluster.nodes(NodeKind::memory).front()}) {
      dead->crash();
      pass(20s);
      std::vector<cluster::NodeRecord> listed;
      for (NodeMachine* node : cluster.nodes()) {
        if (node != dead) listed.push_back(node->record());
      }
      const cluster::Survey survey = cluster::take_survey(simulation_.environment(), listed, io::after(1s));
      EXPECT_THAT(survey.outstanding_work(), testing::Contains(HasSubstr(dead->name())));
      dead->start_if_down();
      await_health();
    }
  });
}

}  // namespace
}  // namespace spillway::simulation
