#include "log/protocol/lineage.h"

#include <gtest/gtest.h>

namespace spillway::log {
namespace {

constexpr TimelineId origin{100};

Lineage restarted(const Lineage& lineage, uint64_t end, uint64_t timeline) {
  return lineage.continued(Lsn{end}, TimelineId{timeline}, /*is_vouched_for=*/false);
}

TEST(Lineage, TwoRestoresToOnePositionShareOnlyWhatWasRestored) {
  const Lineage restored = Lineage::from_origin(origin);
  const Lineage first = restarted(restored, 500, 1);
  const Lineage second = restarted(restored, 500, 2);
  EXPECT_TRUE(second.includes(restored.point_at(Lsn{500})));
  EXPECT_TRUE(second.includes(first.point_at(Lsn{500})));
  EXPECT_FALSE(second.includes(first.point_at(Lsn{501})));
  EXPECT_EQ(second.agreement_with(first), Lsn{500});
  EXPECT_FALSE(second.includes(Lineage::from_origin(TimelineId{101}).point_at(Lsn{400})));
  EXPECT_TRUE(second.includes({}));
}

TEST(Lineage, ACopyThatIsPutBackDoesNotIncludeWhatFollowedIt) {
  const Lineage original = restarted({}, 0, 1);
  const Lineage put_back = restarted(original, 700, 2);
  EXPECT_TRUE(put_back.includes(original.point_at(Lsn{700})));
  EXPECT_FALSE(put_back.includes(original.point_at(Lsn{701})));
  EXPECT_FALSE(original.includes(put_back.point_at(Lsn{701})));
}

TEST(Lineage, AFailoverStaysOnItsTimelineUnlessThereIsNoneToStayOn) {
  const Lineage first = Lineage().continued(Lsn{0}, TimelineId{1}, true);
  EXPECT_EQ(first.current(), TimelineId{1});
  EXPECT_EQ(first.continued(Lsn{8}, TimelineId{2}, true), first);
  // Not even the first writer's marker has survived.
  EXPECT_EQ(first.continued(Lsn{0}, TimelineId{2}, true), Lineage().continued(Lsn{0}, TimelineId{2}, true));
}

TEST(Lineage, StillKnowsItsOwnPastAfterManyStarts) {
  Lineage lineage = restarted({}, 0, 1);
  const TimelinePoint early = lineage.point_at(Lsn{8});
  for (uint64_t start = 1; start < 1000; ++start) lineage = restarted(lineage, 8 * start, start + 1);
  EXPECT_TRUE(lineage.includes(early));
  EXPECT_FALSE(lineage.includes(restarted({}, 0, 5000).point_at(Lsn{8})));
  EXPECT_EQ(lineage.recent().timelines.size(), Lineage::max_recent_timelines);
  EXPECT_EQ(restarted(lineage, 9000, 5000).agreement_with(lineage.recent()), Lsn{9000});
}

TEST(Lineage, DoesNotIncludeWhatFollowedACopyHoweverLongAgoThatWasPutBack) {
  const Lineage original = restarted({}, 0, 1);
  Lineage lineage = restarted(original, 700, 2);
  uint64_t starts = 2;
  const auto start_again = [&](size_t times) {
    for (; times > 0; --times, ++starts) lineage = restarted(lineage, 1000 + 8 * starts, starts + 1);
  };
  start_again(300);
  EXPECT_TRUE(lineage.includes(original.point_at(Lsn{700})));
  EXPECT_FALSE(lineage.includes(original.point_at(Lsn{800})));

  for (; lineage.timelines.size() < Lineage::max_timelines; ++starts)
    lineage.timelines.push_back({TimelineId{starts + 1}, Lsn{1000 + 8 * starts}});
  start_again(10);
  EXPECT_EQ(lineage.timelines.size(), Lineage::max_timelines);
  EXPECT_FALSE(lineage.includes(original.point_at(Lsn{800})));
}

TEST(Lineage, ALogHasLeftARecordOnceAWriterThatKeepsOneHasGotPastItsTakeover) {
  const Lineage of_library = Lineage::from_origin(TimelineId{7}).continued(Lsn{100}, TimelineId{1}, false);
  EXPECT_FALSE(of_library.has_been_recorded(Lsn{9000}));
  const Lineage first = of_library.continued(Lsn{9000}, new_recorded_timeline(1ULL << 40), false);
  const Lineage second = first.continued(Lsn{9064}, new_recorded_timeline(2ULL << 40), false);
  EXPECT_FALSE(second.has_been_recorded(Lsn{9128}));
  EXPECT_TRUE(second.has_been_recorded(Lsn{12000}));
}

TEST(Lineage, ItRemembersThatItsLogHasGoneBack) {
  const TimelineId back = new_timeline(1ULL << 40, /*has_gone_back=*/true);
  const Lineage lineage = Lineage()
                              .continued(Lsn{100}, TimelineId{1}, false)
                              .continued(Lsn{200}, back, false)
                              .continued(Lsn{300}, TimelineId{3}, false);
  EXPECT_TRUE(lineage.has_gone_back_since(TimelineId{1}));
  EXPECT_FALSE(lineage.has_gone_back_since(back));
}

}  // namespace
}  // namespace spillway::log
