#include "backup/rebuild/archived_lineage.h"

#include <gmock/gmock.h>

#include "base/testing/status_matchers.h"

namespace spillway::backup {
namespace {

using namespace storage;
using log::TimelineId;

constexpr TimelineId history{1};
constexpr log::TimelinePoint backup{history, TimelineId{1}, Lsn{500}};

ArchivedTimeline timeline(uint64_t parent, uint64_t id, uint64_t start) {
  return {history, TimelineId{parent}, TimelineId{id}, Lsn{start}};
}

TEST(ArchivedLineage, FollowsRestartsAndPassesOverOtherHistoriesAndEarlierForks) {
  const ArchivedTimeline other_restore{TimelineId{9}, TimelineId{100}, TimelineId{9}, Lsn{600}};
  const ArchivedLineage found = must(ArchivedLineage::find(
      backup, {timeline(2, 3, 900), timeline(1, 2, 700), timeline(1, 2, 700), timeline(1, 4, 400),
               timeline(4, 5, 950), timeline(100, 1, 300), other_restore}));
  EXPECT_EQ(found.lineage.end_of(TimelineId{1}), Lsn{700});
  EXPECT_EQ(found.lineage.current(), TimelineId{3});
  EXPECT_EQ(found.lineage.timelines.size(), 3);
  EXPECT_LE(found.goes_on_at, backup.position);
}

TEST(ArchivedLineage, DoesNotChooseBetweenTwoContinuations) {
  const auto found = ArchivedLineage::find(backup, {timeline(1, 2, 700), timeline(1, 3, 700)});
  EXPECT_THAT(found.status().to_string(), testing::HasSubstr("continued twice"));
}

// One that was left in the archive without its parent would look like log beyond a gap.
TEST(ArchivedLineage, NamesEveryTimelineThatHasToBeMovedAway) {
  const auto found = ArchivedLineage::find(
      backup, {timeline(1, 2, 700), timeline(1, 3, 700), timeline(2, 4, 800), timeline(4, 5, 900)});
  EXPECT_THAT(found.status().to_string(),
              testing::HasSubstr("0000000000000002, 0000000000000004, 0000000000000005"));
}

TEST(ArchivedLineage, ATimelineThatIsMissingAltogetherIsAGap) {
  EXPECT_EQ(must(ArchivedLineage::find(backup, {timeline(100, 1, 300), timeline(2, 3, 900)})).goes_on_at,
            Lsn{900});
}

TEST(ArchivedLineage, IsInTheNamesOfFiles) {
  for (const ArchiveFileName& name : {ArchiveFileName{Lsn{8}}, ArchiveFileName{Lsn{8}, 2, timeline(0, 1, 0)}})
    EXPECT_EQ(ArchiveFileName::parse(name.to_string()), name);
  EXPECT_FALSE(ArchiveFileName::parse("0000000000000008-"));
}

}  // namespace
}  // namespace spillway::backup
