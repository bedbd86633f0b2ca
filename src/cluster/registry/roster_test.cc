#include "cluster/registry/roster.h"

#include <gtest/gtest.h>

namespace spillway::cluster {
namespace {

Roster one_memory_node(Intent intent) {
  return {.records = {{"memory-0", {.name = "memory-0", .kind = NodeKind::memory}}},
          .intents = {{"memory-0", intent}}};
}

TEST(Roster, AnEmptyEtcdTakesNoNodeAway) {
  Roster roster = one_memory_node(Intent::serve);
  roster.merge({});
  EXPECT_EQ(roster.memory_members().size(), 1U);
}

TEST(Roster, NewsRemovesNoNode) {
  Roster roster = one_memory_node(Intent::serve);
  roster.merge(one_memory_node(Intent::remove));
  EXPECT_EQ(roster.memory_members().size(), 1U);
}

TEST(Roster, OldNewsRevivesNoNodeThatHasLeft) {
  Roster roster = one_memory_node(Intent::remove);
  roster.merge(one_memory_node(Intent::serve));
  EXPECT_TRUE(roster.memory_members().empty());
}

TEST(Roster, AMemoryNodeCannotTakeTheNameOfAStorageNode) {
  const Roster honest{.records = {{"a", {.name = "a", .kind = NodeKind::storage}}}};
  const Roster usurping{.records = {{"a", {.name = "a", .kind = NodeKind::memory}}}};
  Roster roster = usurping;
  roster.merge(honest);
  roster.merge(usurping);
  EXPECT_EQ(roster, honest);
}

}  // namespace
}  // namespace spillway::cluster
