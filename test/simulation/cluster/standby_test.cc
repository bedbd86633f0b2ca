// R16: a standby follows the log, keeps the pool of its zone current, and takes over warm.
#include <gmock/gmock.h>

#include "base/readings.h"
#include "base/testing/status_matchers.h"
#include "base/units.h"
#include "cluster.h"
#include "operator.h"

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;
using cluster::NodeKind;
using testing::HasSubstr;

class Standbys : public testing::Test {
 protected:
  // The story begins with a bank at work, and with all standbys warm.
  void run(size_t database_nodes, size_t zones, const std::function<void()>& story) {
    simulation_.run([&] {
      io::Random random(1);
      simulation::Setup setup = simulation::Setup::draw(random);
      setup.keepers = 3;
      setup.database_nodes = database_nodes;
      setup.zones = zones;
      setup.memory_nodes = 2 * std::max<size_t>(zones, 1);
      setup.memory_node_bytes = 16 * MiB;
      setup.local_cache_bytes = 512 * KiB;
      setup.log_limit_bytes = 256 * MiB;
      setup.accounts = 600;
      setup.key_bytes = 8;
      setup.value_bytes = 2500;
      setup.wallets = 0;
      Bank bank(simulation_, setup, tally_);
      Cluster cluster(simulation_, setup, bank);
      Operator the_operator(simulation_, cluster, bank, tally_);
      bank_ = &bank;
      cluster_ = &cluster;
      operator_ = &the_operator;
      await([&] { return bank.is_open(); });
      await_warmth();
      story();
      bank.close();
      await([&] { return bank.has_passed_final_audit(); });
      EXPECT_EQ(bank.model().violation(), "");
    });
  }

  static void await(const std::function<bool()>& condition) {
    const io::Deadline deadline = io::after(60s);
    while (!condition() && io::now() < deadline) CHECK_OK(io::sleep_for(10ms));
    EXPECT_TRUE(condition());
  }
  void await_warmth() {
    await([&] {
      const auto are_warm = [&] { return std::ranges::all_of(standbys(), is_warm); };
      return are_warm() && operator_->check_status_is_healthy().ok() && are_warm();  // `status` takes time.
    });
  }
  static bool is_warm(NodeMachine* node) { return node->role() != nullptr && node->role()->status().is_warm; }
  static double metric(NodeMachine* node, std::string_view name) { return metric_of(*node->role(), name); }

  Cluster::Nodes standbys() const {
    Cluster::Nodes nodes = cluster_->nodes(NodeKind::database);
    std::erase(nodes, cluster_->primary());
    return nodes;
  }
  void work_hard() {
    bank_->rush_for(200ms);
    CHECK_OK(io::sleep_for(200ms));
  }
  // Returns the new primary.
  NodeMachine* lose_the_primarys_zone() {
    NodeMachine* const old = cluster_->primary();
    work_hard();
    for (NodeMachine* node : cluster_->zone_of(*old)) node->crash();
    await([&] { return cluster_->primary() != nullptr && cluster_->primary() != old; });
    return cluster_->primary();
  }
  void expect_misses_to_go_to_memory_nodes() {
    await([&] {
      work_hard();
      return bank_->leader()->statistics().remote_reads > 1000;
    });
    EXPECT_LT(bank_->leader()->statistics().storage_reads, 20);
    EXPECT_EQ(metric(cluster_->primary(), "started_warm"), 1);
  }
  double refilled_from_storage() const {
    double pages = 0;
    for (NodeMachine* store : cluster_->keepers()) pages += metric(store, "store_pages_transferred_total");
    return pages;
  }
  void restart_memory_nodes_in_turn() {
    // The pages of users and orders are never on a memory node, so their misses say nothing about a restart.
    const auto pages_from_storage = [&] {
      return refilled_from_storage() + static_cast<double>(bank_->leader()->statistics().storage_reads) -
             metric(cluster_->primary(), "withheld_reads_total");
    };
    const double before = pages_from_storage();
    for (NodeMachine* node : cluster_->nodes(NodeKind::memory)) {
      EXPECT_GT(metric(node, "memory_held_bytes"), 0);
      node->stop_cleanly();
      await([&] { return node->role() == nullptr; });
      node->restart();
      await([&] { return node->role() != nullptr && metric(node, "memory_held_bytes") > 0; });
      await_warmth();
    }
    EXPECT_EQ(pages_from_storage(), before);
  }
  void start_all() {
    for (NodeMachine* node : cluster_->nodes()) node->start_if_down();
  }

  io::Simulation simulation_{1};
  Tally tally_;
  Bank* bank_ = nullptr;
  Cluster* cluster_ = nullptr;
  Operator* operator_ = nullptr;
};

TEST_F(Standbys, OneZoneAfterAnotherIsLostAndStorageIsHardlyAsked) {
  run(2, 2, [&] {
    for (int loss = 0; loss < 3; ++loss) {
      lose_the_primarys_zone();
      expect_misses_to_go_to_memory_nodes();
      start_all();
      await_warmth();
    }
  });
}

TEST_F(Standbys, WithASinglePoolTheSuccessorGoesOnWithItsPredecessorsCopies) {
  run(2, 0, [&] {
    lose_the_primarys_zone();
    EXPECT_EQ(metric(cluster_->primary(), "started_warm"), 1);
    await([&] {
      work_hard();
      return bank_->leader()->statistics().remote_reads > 1000;
    });
    EXPECT_LT(bank_->leader()->statistics().storage_reads, 100);
  });
}

TEST_F(Standbys, AZoneThatIsStillWarmingUpTakesOverAllTheSame) {
  run(2, 2, [&] {
    lose_the_primarys_zone();
    start_all();
    NodeMachine* const standby = standbys()[0];
    await([&] { return standby->role() != nullptr && metric(standby, "standby_starts_total") > 0; });
    EXPECT_FALSE(is_warm(standby));
    for (NodeMachine* node : cluster_->zone_of(*cluster_->primary())) node->crash();
    await([&] { return cluster_->primary() == standby; });
  });
}

TEST_F(Standbys, AStandbyThatRestartsReplaysWhatItsPoolHasMissed) {
  run(2, 2, [&] {
    NodeMachine* const standby = standbys()[0];
    ASSERT_OK(io::sleep_for(3s));  // For the first bookmark.
    standby->crash();
    work_hard();
    standby->start_if_down();
    await_warmth();
    EXPECT_EQ(metric(standby, "standby_starts_total"), 1);
    EXPECT_LT(metric(standby, "standby_refilled_pages_total"), 5);
    lose_the_primarys_zone();
    expect_misses_to_go_to_memory_nodes();
  });
}

TEST_F(Standbys, MemoryNodesOfBothPoolsRestartInTurnAndStorageSendsNoPage) {
  run(2, 2, [&] { restart_memory_nodes_in_turn(); });
}

TEST_F(Standbys, SoDoThoseOfASinglePool) {
  run(2, 0, [&] { restart_memory_nodes_in_turn(); });
}

TEST_F(Standbys, EachPoolIsRefilledFromTheOther) {
  run(2, 2, [&] {
    for (NodeMachine* owner : {standbys()[0], cluster_->primary()}) {
      const double before = refilled_from_storage();
      NodeMachine* const node = cluster_->zone_of(*owner).front();
      const double held = metric(node, "memory_held_bytes");
      EXPECT_GT(held, 20 * page::page_bytes);
      node->restart();
      await([&] { return node->role() != nullptr && metric(node, "memory_held_bytes") >= held * 0.8; });
      await_warmth();
      EXPECT_LT(refilled_from_storage() - before, 5);
    }
  });
}

// R16. The primary has half of its pool left, so it stays.
TEST_F(Standbys, TheirPoolServesTheMissesOfALostOrFrozenMemoryNode) {
  run(2, 2, [&] {
    NodeMachine* const primary = cluster_->primary();
    const Cluster::Nodes zone = cluster_->zone_of(*primary);
    NodeMachine* const node =
        *std::ranges::find(zone, NodeKind::memory, [](NodeMachine* each) { return each->record().kind; });
    // Scans never ask the other pool, and how many audits fall into the time is a matter of chance.
    const auto demands_on_storage = [&] {
      return metric(primary, "storage_reads_total") - metric(primary, "storage_scan_reads_total");
    };
    for (const bool is_frozen : {true, false}) {
      work_hard();
      const double from_other_pool = metric(primary, "other_pool_reads_total");
      const double from_storage = demands_on_storage();
      const double unproven_before = metric(primary, "remote_copies_unproven_total");
      bank_->rush_for(400ms);
      is_frozen ? node->machine().pause() : node->crash();
      ASSERT_OK(io::sleep_for(400ms));
      const double served = metric(primary, "other_pool_reads_total") - from_other_pool;
      const double not_served = demands_on_storage() - from_storage;
      EXPECT_GT(served, 2 * not_served);
      // No pool is believed about a root that has changed (S3 in pool/misses/screen.h).
      const double unproven = metric(primary, "remote_copies_unproven_total") - unproven_before;
      EXPECT_GT(served, 10 * (not_served - unproven));
      node->machine().resume();
      start_all();
      await_warmth();
    }
    EXPECT_EQ(cluster_->primary(), primary);
  });
}

// N14.
TEST_F(Standbys, OneReplacesAPrimaryWhosePoolHasFallenSilentAndTheLeadStaysThere) {
  run(2, 2, [&] {
    NodeMachine* const old = cluster_->primary();
    NodeMachine* const standby = standbys()[0];
    work_hard();
    for (NodeMachine* node : cluster_->zone_of(*old)) {
      if (node->record().kind == NodeKind::memory) node->machine().pause();
    }
    ASSERT_OK(io::sleep_for(4s));
    EXPECT_EQ(cluster_->primary(), standby);
    EXPECT_THAT(standby->role()->status().handover, HasSubstr("on its memory nodes"));
    ASSERT_OK(io::sleep_for(10s));
    for (NodeMachine* node : cluster_->nodes()) node->machine().resume();
    await_warmth();
    EXPECT_EQ(metric(old, "takeovers_total") + metric(standby, "takeovers_total"), 2);
  });
}

// N2. The primary's role runs on its last worker, which here gets no time at all.
TEST_F(Standbys, OneReplacesAPrimaryThatCrawlsWithoutWaitingForItsWorkersOrForAFrozenStandby) {
  run(3, 3, [&] {
    while (cluster_->primary()->machine().worker_count() == 1) {
      lose_the_primarys_zone();
      start_all();
      await_warmth();
    }
    NodeMachine* const slow = cluster_->primary();
    const Cluster::Nodes nodes = standbys();
    nodes[0]->machine().pause();
    cluster_->set_crawling(*slow, true);
    for (size_t worker = 1; worker < slow->machine().worker_count(); ++worker)
      slow->machine().hold_worker(worker, 9s);
    EXPECT_OK(io::sleep_for(9s));
    EXPECT_EQ(cluster_->primary(), nodes[1]);
    EXPECT_EQ(metric(cluster_->primary(), "started_warm"), 1);
    nodes[0]->machine().resume();
    cluster_->set_crawling(*slow, false);
    await_warmth();
    EXPECT_EQ(cluster_->primary(), nodes[1]);
  });
}

// HG3. Trials that follow each other would sooner or later find the primary in two bad seconds, and the standby in two
// good ones.
TEST_F(Standbys, NoneReplacesAPrimaryWithWhichItSharesEverySlowSecond) {
  run(2, 2, [&] {
    NodeMachine* const primary = cluster_->primary();
    NodeMachine* const standby = standbys()[0];
    for (int round = 0; round < 6; ++round) {
      for (const bool is_slow : {true, true, false, true, false, false}) {
        cluster_->set_crawling(*primary, is_slow);
        cluster_->set_crawling(*standby, is_slow);
        ASSERT_OK(io::sleep_for(1050ms));
      }
    }
    EXPECT_EQ(metric(primary, "takeovers_total") + metric(standby, "takeovers_total"), 1);
  });
}

// FO4, W4. The primary goes silent, which takes longest to find out.
TEST_F(Standbys, OneThatIsBehindLeadsWithinFiveSecondsAndIsWarmIfThatIsEnoughToCatchUp) {
  run(2, 2, [&] {
    for (const auto [bytes_per_second, starts_warm] : {std::pair{8 * MiB, true}, {2 * MiB, false}}) {
      NodeMachine* const old = cluster_->primary();
      NodeMachine* const standby = standbys()[0];
      standby->machine().pause();
      old->machine().run([&] {
        Transaction writer(*bank_->leader());
        for (int round = 0; round < 24; ++round) {
          ASSERT_OK(writer.begin());
          const TreeId tree = *writer.create_tree();
          for (int row = 0; row < 512; ++row)
            ASSERT_OK(writer.put(tree, fmt::format("{:04}", row), std::string(2000, 'x')));
          ASSERT_OK(writer.commit());
          ASSERT_OK(writer.begin());
          ASSERT_OK(writer.drop_tree(tree));
          ASSERT_OK(writer.commit());
        }
      });
      simulation_.network().limit_bandwidth(standby->name(), bytes_per_second);
      old->machine().pause();
      standby->machine().resume();
      const io::Instant began = io::now();
      await([&] { return cluster_->primary() == standby; });
      EXPECT_GT(io::now() - began, 2s);
      EXPECT_LT(io::now() - began, 5s);
      EXPECT_EQ(metric(standby, "started_warm"), starts_warm);
      simulation_.network().limit_bandwidth(standby->name(), 0);
      old->machine().resume();
      await_warmth();
    }
  });
}

TEST_F(Standbys, AColdOneIsNamedAndLeavesTheTakeoverToAWarmOne) {
  run(3, 3, [&] {
    for (size_t cold : {0, 1, 0}) {
      const Cluster::Nodes nodes = standbys();
      for (NodeMachine* node : cluster_->zone_of(*nodes[cold])) {
        if (node != nodes[cold]) node->crash();
      }
      await([&] { return !nodes[cold]->role()->status().trouble.empty(); });
      EXPECT_THAT(operator_->check_status_is_healthy().message(),
                  HasSubstr(nodes[cold]->name() + " is up is not warm: none of its memory nodes answers"));
      EXPECT_EQ(lose_the_primarys_zone(), nodes[1 - cold]);
      start_all();
      await_warmth();
    }
  });
}

}  // namespace
}  // namespace spillway::simulation
