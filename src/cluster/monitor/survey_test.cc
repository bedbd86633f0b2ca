// What `status` says about the repair of storage nodes, from what the nodes have answered.
#include "cluster/monitor/survey.h"

#include <gmock/gmock.h>

namespace spillway::cluster {
namespace {

using testing::ElementsAre;

class RepairInStatus : public testing::Test {
 protected:
  // A primary, three keepers and a store without a log. All of them feel well.
  RepairInStatus() {
    NodeStatus primary{.state = NodeState::up, .epoch = Epoch{1}, .counters = {.is_balanced = true}};
    for (size_t index = 0; index < 4; ++index) {
      const NodeRecord record{.name = fmt::format("storage-{}", index),
                              .kind = NodeKind::storage,
                              .address = {fmt::format("host-{}", index), 7100},
                              .keeps_log = index < 3};
      answers_.push_back({record, {.state = NodeState::up}});
      if (record.keeps_log) primary.log_links.push_back({.address = record.address, .votes = true});
      primary.store_links.push_back({.address = record.address, .shards = 192});
    }
    answers_.push_back({{.name = "database-0", .kind = NodeKind::database}, primary});
  }

  NodeStatus& primary() { return answers_.back().status; }
  NodeStatus& keeper() { return answers_.front().status; }
  void list_former_name_of(size_t index) {
    NodeRecord record = answers_[index].record;
    record.name = "former " + record.name;
    answers_.insert(answers_.begin(), {.record = record});
  }
  Survey survey() const { return survey_of(answers_); }

 private:
  std::vector<Finding> answers_;
};

TEST_F(RepairInStatus, TheLagOfAnOrdinaryLoadIsNoTrouble) {
  primary().log_links[1].lag_bytes = 32 * MiB;
  primary().store_links[3].lag_bytes = 100 * MiB;
  EXPECT_EQ(survey().health(), ClusterHealth::healthy);
}

TEST_F(RepairInStatus, AStorageNodeThatClaimsAnEpochIsNotTakenForThePrimary) {
  keeper().epoch = Epoch{2};
  EXPECT_EQ(survey().primary()->record.name, "database-0");
}

TEST_F(RepairInStatus, KeepersWhoseFormerNamesAreStillListedCountAsAtWork) {
  list_former_name_of(0);
  list_former_name_of(2);
  EXPECT_EQ(survey().health(), ClusterHealth::degraded);
}

// After etcd and the primary have both lost their data, only the log and the placement name such a node.
TEST_F(RepairInStatus, AStorageNodeThatEtcdDoesNotListIsNotTakenForWellOnThePrimarysWord) {
  for (const std::string name : {"storage-1", "storage-3"}) {
    Survey partial = survey();
    partial.is_listed_by_etcd = true;
    EXPECT_EQ(partial.health(), ClusterHealth::healthy);
    std::erase_if(partial.nodes, [&](const Finding& node) { return node.record.name == name; });
    EXPECT_EQ(partial.health(), ClusterHealth::degraded) << name;
  }
}

TEST_F(RepairInStatus, AKeeperThatLagsIsNamed) {
  primary().log_links[1].lag_bytes = 812 * MiB;
  EXPECT_EQ(survey().health(), ClusterHealth::degraded);
  EXPECT_EQ(survey().find("storage-1")->status.trouble,
            "lags the log by 812.0 MiB, so the latest commits are on one disk fewer");
  EXPECT_TRUE(survey().find("storage-2")->is_well());
}

TEST_F(RepairInStatus, AStoreThatLagsIsNamed) {
  primary().store_links[3].lag_bytes = 2 * GiB;
  EXPECT_EQ(survey().health(), ClusterHealth::degraded);
  EXPECT_EQ(survey().find("storage-3")->status.trouble,
            "has 2.0 GiB of log to apply before its pages are up to date");
}

TEST_F(RepairInStatus, AStoreThatTheKeepersDoNotHearIsNamedAlthoughItFeelsWell) {
  primary().store_links[3].answers = false;
  EXPECT_EQ(survey().health(), ClusterHealth::degraded);
  EXPECT_EQ(survey().find("storage-3")->status.trouble, "is not in touch with the keepers");
}

TEST_F(RepairInStatus, AStoreThatThePrimaryCannotReachIsNamed) {
  primary().store_links[3].is_reached = false;
  EXPECT_EQ(survey().find("storage-3")->status.trouble, "is not in touch with the primary");
}

TEST_F(RepairInStatus, AStoreThatStandsShortOfTheEndOfTheLogIsNamed) {
  primary().store_links[3].lag_bytes = 2 * MiB;
  primary().store_links[3].is_overdue = true;
  EXPECT_EQ(survey().health(), ClusterHealth::degraded);
}

TEST_F(RepairInStatus, AHolderThatDoesNotReportItsShardsAsSoundIsNamed) {
  primary().store_links[3].unsound_shards = 7;
  EXPECT_EQ(survey().find("storage-3")->status.trouble, "has not yet reported 7 of its shards as whole");
}

TEST_F(RepairInStatus, AnOrderAloneKeepsTheClusterFromBeingHealthy) {
  ASSERT_EQ(survey().health(), ClusterHealth::healthy);
  primary().orders.emplace_back();
  EXPECT_EQ(survey().health(), ClusterHealth::degraded);
}

TEST_F(RepairInStatus, CopiesThatAreBeingMadeAreOutstandingWork) {
  primary().store_links[0].incoming_shards = 20;
  primary().store_links[2].incoming_shards = 22;
  EXPECT_EQ(survey().health(), ClusterHealth::degraded);
  EXPECT_THAT(survey().outstanding_work(), ElementsAre("42 copies of shards are being made"));
}

}  // namespace
}  // namespace spillway::cluster
