#include "cluster/monitor/outlook.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace spillway::cluster {
namespace {

TEST(Outlook, ALedgerThatDropsADayEachNightDoesNotGrow) {
  GrowthMeter meter;
  for (uint64_t minute = 0; minute < 4000; ++minute) {
    meter.note(io::Instant() + std::chrono::minutes(minute), GiB + minute % 1440 * MiB);
    if (minute > 0) ASSERT_EQ(meter.bytes_a_day(), minute < 1440 ? 1440 * MiB : 0) << minute;
  }
}

TEST(Outlook, TheDiskThatFillsFirstNeedNotHaveTheLeastRoom) {
  NodeStatus primary{.state = NodeState::up, .epoch = Epoch{1}, .counters = {.data_bytes = 100 * GiB}};
  primary.capacity = {.remote_bytes = 130 * GiB, .growth_bytes_a_day = 10 * GiB, .growth_span_s = 7200};
  const auto store = [](const std::string& name, uint64_t held_bytes, int64_t free_bytes) {
    Finding node{.status = {.held_bytes = held_bytes, .free_disk_bytes = free_bytes}};
    node.record.name = name;
    node.record.kind = NodeKind::storage;
    return node;
  };
  const Survey survey{{{.status = primary, .is_primary = true},
                       store("small", 10 * GiB, 20 * GiB),
                       store("large", 50 * GiB, 40 * GiB),
                       store("unmeasured", 50 * GiB, -1)}};
  EXPECT_EQ(Outlook(survey).describe_growth(),
            "10.0 GiB a day, by the last 2 h; remote memory is full in 3 days; the disk of large is full in "
            "8 days");
}

TEST(Outlook, TheRoomForDataGoesByEachStoresShareOfThePages) {
  std::vector<Finding> nodes;
  std::vector<StoreLink> stores;
  const auto add = [&](int64_t free_bytes, uint32_t shards, uint32_t incoming_shards) {
    nodes.push_back({.status = {.free_disk_bytes = free_bytes}});
    nodes.back().record.address = *io::Address::parse(fmt::format("10.0.0.{}:1", nodes.size()));
    stores.push_back(
        {.address = nodes.back().record.address, .shards = shards, .incoming_shards = incoming_shards});
  };
  add(-1, 256, 0);
  add(0, 0, 0);
  EXPECT_EQ(room_for_data(nodes, stores), std::nullopt);
  add(20 * GiB, 32, 0);
  EXPECT_EQ(room_for_data(nodes, stores), 160 * GiB);
  add(40 * GiB, 64, 64);
  EXPECT_EQ(room_for_data(nodes, stores), 80 * GiB);
  EXPECT_EQ(room_for_data({nodes[2], nodes[3]}, {}), 20 * GiB);
}

}  // namespace
}  // namespace spillway::cluster
