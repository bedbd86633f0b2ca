#include "log/protocol/recollection.h"

#include <gtest/gtest.h>

namespace spillway::log {
namespace {

constexpr TimelineId first_timeline{7};

NodeId id_of(char keeper) { return NodeId{uint64_t{static_cast<uint8_t>(keeper)} << 32 | 1}; }

Membership keepers(std::string_view voters, std::string_view retired = "") {
  Membership membership{.epoch = Epoch{1}};
  for (const char voter : voters) {
    membership.voters.push_back({std::string(1, voter), 1});
    membership.ids[membership.voters.back()] = id_of(voter);
  }
  for (const char former : retired) membership.retired.push_back(id_of(former));
  return membership;
}

// Its timelines begin at 100, 200 and so on.
Lineage log_with(std::initializer_list<TimelineId> later_timelines) {
  Lineage lineage{first_timeline, {{}, {first_timeline, Lsn{100}}}};
  for (const TimelineId id : later_timelines)
    lineage.timelines.push_back({id, lineage.timelines.back().start + 100});
  return lineage;
}

Recollection recollection_of(Membership members, const Lineage& lineage, uint64_t durable) {
  return {.keepers = std::move(members),
          .durable = lineage.point_at(Lsn{durable}),
          .overrides = lineage.overrides()};
}

bool is_fork(const Membership& members, const Lineage& lineage, const Recollection& known) {
  return !known.find_fork(members, lineage).empty();
}

TEST(Fork, ARetirementProvesOneOnceItCannotBeUndone) {
  EXPECT_TRUE(is_fork(keepers("abc"), log_with({}), {.keepers = keepers("ade", "cb")}));
  Membership once = keepers("abd", "c");
  EXPECT_FALSE(is_fork(keepers("abc"), log_with({}), {.keepers = once}));
  once.proposed = keepers("ade").voters;
  EXPECT_TRUE(is_fork(keepers("abc"), log_with({}), {.keepers = once}));
}

TEST(Fork, SoDoesADurablePointThatTheLogLacks) {
  const Lineage restarted = log_with({TimelineId{8}});
  EXPECT_FALSE(is_fork(keepers("abc"), restarted, recollection_of(keepers("abc"), log_with({}), 200)));
  EXPECT_TRUE(is_fork(keepers("abc"), restarted, recollection_of(keepers("abc"), log_with({}), 201)));
  const Recollection elsewhere = recollection_of(keepers("abc"), log_with({TimelineId{9}}), 201);
  EXPECT_TRUE(is_fork(keepers("abc"), restarted, elsewhere));
  EXPECT_TRUE(is_fork(keepers("xyz", "fgh"), restarted, elsewhere));
}

TEST(Fork, ALogThatWasCreatedAnewIsNone) {
  const Lineage created{TimelineId{9}, {{}, {TimelineId{9}, Lsn{8}}}};
  EXPECT_FALSE(is_fork(keepers("xyz"), created, recollection_of(keepers("ade", "cb"), log_with({}), 500)));
}

TEST(Fork, WhatFormerKeepersHaveWrittenDoesNotStopThePresentOnes) {
  EXPECT_FALSE(is_fork(keepers("ade", "cb"), log_with({}),
                       recollection_of(keepers("abc"), log_with({TimelineId{8}}), 500)));
}

TEST(Fork, AnOverrideExcusesOnlyWhatCameBeforeIt) {
  for (const TimelineId word : {new_timeline(1ULL << 40, true), new_trusted_timeline(1ULL << 40)}) {
    const Lineage lineage = log_with({word, TimelineId{8}});
    const Membership moved = keepers("ade", "cb");
    EXPECT_FALSE(is_fork(keepers("abc"), lineage, recollection_of(moved, log_with({TimelineId{9}}), 500)));
    EXPECT_TRUE(
        is_fork(keepers("abc"), lineage, recollection_of(moved, log_with({word, TimelineId{9}}), 500)));
  }
}

}  // namespace
}  // namespace spillway::log
