#include <gmock/gmock.h>

#include "base/testing/status_matchers.h"
#include "cashiers.h"
#include "operator.h"

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;
using cluster::NodeKind;
using cluster::Program;
using cluster::Switch;
using testing::HasSubstr;

const Program old_program = NodePrograms::first();
const Program new_program{"second", "next", ClusterVersion{raw(first_cluster_version) + 1}};

// A bank at work, with cashiers behind gateways, and the new program installed everywhere.
class Story {
 public:
  static void tell(uint64_t seed, const std::function<void(Story&)>& plot) {
    io::Simulation simulation(seed);
    simulation.run([&] {
      Story story(simulation);
      story.await([&] { return story.bank.is_open(); });
      ASSERT_OK(story.cashiers.open());
      story.await_health();
      for (NodeMachine* node : story.cluster.nodes()) node->programs().install(new_program);
      plot(story);
      story.await([&] { return story.cashiers.close_and_audit().ok(); });
      story.bank.close();
      story.await([&] { return story.bank.has_passed_final_audit(); });
      EXPECT_EQ(story.bank.model().violation(), "");
    });
  }

  void await(const std::function<bool()>& is_done) {
    for (const io::Deadline deadline = io::after(90s); !is_done(); io::sleep_for(20ms).ignore())
      ASSERT_LT(io::now(), deadline) << the_operator.check_status_is_healthy().message();
  }
  void await_health() {
    await([&] { return the_operator.check_is_idle().ok() && the_operator.check_status_is_healthy().ok(); });
  }
  Status order(const cli::UpgradeOptions& options) {
    the_operator.switch_version(options);
    await([&] { return the_operator.check_is_idle().ok(); });
    return the_operator.last_outcome();
  }
  bool do_all_run(const Program& program) const {
    return std::ranges::all_of(cluster.nodes(), [&](NodeMachine* node) {
      return node->role() != nullptr && node->programs().running() == program;
    });
  }
  size_t nodes_where_new_is_final() const {
    return std::ranges::count_if(cluster.nodes(), [](NodeMachine* node) {
      return node->machine().versions().final == new_program.version;
    });
  }
  NodeMachine& standby() const {
    const Cluster::Nodes nodes = cluster.nodes(NodeKind::database);
    return *nodes[nodes[0] == cluster.primary() ? 1 : 0];
  }

  io::Random random;
  const simulation::Setup setup;
  Tally tally;
  Bank bank;
  Cluster cluster;
  Operator the_operator;
  Gateways gateways;
  Cashiers cashiers;

 private:
  explicit Story(io::Simulation& simulation)
      : random(simulation.random().next()),
        setup(draw_setup(random)),
        bank(simulation, setup, tally),
        cluster(simulation, setup, bank),
        the_operator(simulation, cluster, bank, tally),
        gateways(simulation, setup, cluster),
        cashiers(simulation, gateways, bank, tally) {}

  static simulation::Setup draw_setup(io::Random& random) {
    simulation::Setup setup = simulation::Setup::draw(random);
    setup.keepers = 3;
    setup.database_nodes = 2;
    setup.memory_nodes = 2;
    setup.has_gateways = true;
    setup.has_backup_servers = false;
    // A story lasts many seconds, so its rows are few and small.
    setup.tellers = 2;
    setup.key_bytes = 8;
    setup.value_bytes = 24;
    setup.accounts = setup.rows_per_archive = 50;
    return setup;
  }
};

TEST(Upgrade, GoesForwardBackForwardAndBecomesFinal) {
  Story::tell(1, [](Story& story) {
    const NodeMachine* const primary = story.cluster.primary();
    const uint64_t terms = story.tally["terms of a primary"];
    for (const Switch kind : {Switch::forward, Switch::back, Switch::forward}) {
      EXPECT_OK(story.order({.kind = kind}));
      EXPECT_TRUE(story.do_all_run(kind == Switch::forward ? new_program : old_program));
    }
    EXPECT_EQ(story.cluster.primary(), primary);
    EXPECT_EQ(story.tally["terms of a primary"], terms + 3);
    EXPECT_EQ(story.nodes_where_new_is_final(), 0);

    EXPECT_OK(story.order({.kind = Switch::finalize}));
    EXPECT_EQ(story.nodes_where_new_is_final(), story.cluster.nodes().size());
    EXPECT_THAT(story.order({.kind = Switch::back}).message(), HasSubstr("no earlier program"));
    for (NodeMachine* node : story.cluster.nodes()) node->programs().install(old_program);
    EXPECT_THAT(story.order({}).message(), HasSubstr("has been finalized"));
    story.await_health();
  });
}

// Two restarted keepers would wait for the third.
TEST(Upgrade, KeepersKeepTheirVotesSoOneMayBeAway) {
  Story::tell(2, [](Story& story) {
    NodeMachine& absent = *story.cluster.keepers()[0];
    absent.crash();
    EXPECT_THAT(story.order({}).message(), HasSubstr(absent.name() + " is down"));
    EXPECT_OK(story.order({.excused = {absent.name()}}));
    EXPECT_OK(story.order({.kind = Switch::finalize, .excused = {absent.name()}}));

    absent.programs().install(old_program);
    absent.start_if_down();
    EXPECT_OK(io::sleep_for(10s));
    EXPECT_EQ(absent.programs().running(), old_program);
    EXPECT_FALSE(story.the_operator.check_status_is_healthy().ok());
    absent.programs().install(new_program);
    story.await_health();
    EXPECT_TRUE(story.do_all_run(new_program));
    EXPECT_EQ(story.nodes_where_new_is_final(), story.cluster.nodes().size());
  });
}

TEST(Upgrade, AKeeperWhoseDiskIsSwappedForAnOldCopyMeanwhileLosesItsVote) {
  Story::tell(2, [](Story& story) {
    NodeMachine& absent = *story.cluster.keepers()[0];
    NodeMachine& swapped = *story.cluster.keepers()[1];
    const auto old_copy = swapped.machine().disk().snapshot();
    absent.crash();
    EXPECT_OK(io::sleep_for(1s));
    swapped.programs().do_in_next_switch([&] { swapped.machine().disk().restore(old_copy); });
    EXPECT_THAT(story.order({.excused = {absent.name()}, .time_limit_s = 2}).message(),
                HasSubstr("has gone back"));
    EXPECT_EQ(story.cluster.primary(), nullptr);
    absent.start_if_down();
    story.await_health();
  });
}

TEST(Upgrade, ANodeThatMissedTheWayBackFollowsIt) {
  Story::tell(3, [](Story& story) {
    EXPECT_OK(story.order({}));
    NodeMachine& absent = story.standby();
    absent.crash();
    EXPECT_OK(story.order({.kind = Switch::back, .excused = {absent.name()}}));
    absent.start_if_down();
    story.await_health();
    EXPECT_TRUE(story.do_all_run(old_program));
  });
}

TEST(Upgrade, NothingHappensUnlessAllHaveTheSameProgram) {
  Story::tell(4, [](Story& story) {
    const uint64_t terms = story.tally["terms of a primary"];
    story.cluster.nodes(NodeKind::memory)[1]->programs().install(old_program);
    EXPECT_THAT(story.order({}).message(), HasSubstr("memory-1 has version"));
    for (NodeMachine* node : story.cluster.nodes())
      node->programs().install({"third", "later", ClusterVersion{9}});
    EXPECT_THAT(story.order({}).message(), HasSubstr("can follow only the one before it"));
    EXPECT_EQ(story.tally["terms of a primary"], terms);
    EXPECT_TRUE(story.do_all_run(old_program));
  });
}

TEST(Upgrade, AllGoBackIfTheNewProgramCrashesOnAnyKindOfNode) {
  for (const NodeKind kind : {NodeKind::memory, NodeKind::storage, NodeKind::database}) {
    Story::tell(5, [&](Story& story) {
      for (NodeMachine* node : story.cluster.nodes(kind)) node->programs().make_crash_at_start(new_program);
      EXPECT_THAT(story.order({}).message(), HasSubstr("has gone back"));
      story.await_health();
      EXPECT_TRUE(story.do_all_run(old_program));
    });
  }
}

// The steps of an order take from a millisecond to seconds, so the times of the kills are spread accordingly.
void kill_during(Story& story, Switch kind) {
  story.the_operator.switch_version({.kind = kind, .time_limit_s = 3});
  const Cluster::Nodes nodes = story.cluster.nodes();
  if (story.random.chance(0.7)) {
    const NodeMachine* const primary = story.cluster.primary();
    const io::Deadline deadline = io::after(2s);
    while (story.cluster.primary() == primary && kind != Switch::finalize && io::now() < deadline)
      io::sleep_for(1ms).ignore();
  }
  io::sleep_for(story.random.between(0ms, std::array{10ms, 60ms, 300ms, 3000ms}[story.random.below(4)]))
      .ignore();
  const size_t victim = story.random.below(nodes.size() + 2);
  if (victim >= nodes.size() || story.random.chance(0.3)) story.the_operator.interrupt();
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (index == victim || victim > nodes.size()) nodes[index]->crash();
  }
  io::sleep_for(story.random.between(0ms, story.random.chance(0.7) ? 300ms : 10s)).ignore();
  for (NodeMachine* node : nodes) node->start_if_down();
  io::sleep_for(5s).ignore();
  story.await_health();
}

class Seeds : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, Seeds, testing::Range(1, 17));

TEST_P(Seeds, WhoeverIsKilledAllNodesEndWithOneVersion) {
  Story::tell(GetParam(), [](Story& story) {
    for (const Switch kind : {Switch::forward, Switch::back, Switch::forward}) {
      kill_during(story, kind);
      ASSERT_TRUE(story.do_all_run(old_program) || story.do_all_run(new_program));
      const bool has_failed = story.do_all_run(kind == Switch::forward ? old_program : new_program);
      if (has_failed) ASSERT_OK(story.order({.kind = kind}));
      ASSERT_EQ(story.nodes_where_new_is_final(), 0);
    }
    kill_during(story, Switch::finalize);
    ASSERT_TRUE(story.do_all_run(new_program));
    EXPECT_THAT(story.nodes_where_new_is_final(), testing::AnyOf(0, story.cluster.nodes().size()));
  });
}

}  // namespace
}  // namespace spillway::simulation
