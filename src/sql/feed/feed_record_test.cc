#include "sql/feed/feed_record.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "sql/feed/disk_room.h"

namespace spillway::sql {
namespace {

TEST(FeedRecord, EverySlotOfTheFirstFormatIsLost) {
  std::string bytes;
  Encoder out(bytes);
  out.put(FeedPosition{100}).put(FeedPosition{300}).put_vector(std::vector{TreeId{7}});
  out.put_vector(std::vector{FeedLog::Segment{TreeId{7}}});
  out.put_sized("keen").put(ObjectId{5}).put(FeedPosition{300});

  const FeedRecord record = FeedRecord::decode(FeedRecord::decode(bytes).encode());
  EXPECT_EQ(record.end, FeedPosition{300});
  ASSERT_EQ(record.slots.size(), 1);
  EXPECT_EQ(record.slots.front().loss, ReplicationSlot::Loss::old_version);
}

TEST(FeedRecord, OfTheSecondFormatOnlyTheSlotsThatItTookOverAreLost) {
  std::string bytes;
  Encoder out(bytes);
  out.put(FeedPosition::endless).put(log::TimelineId{9}).put(log::TimelineId{9}).put_sized("").put(GiB);
  out.put(FeedPosition{100}).put(FeedPosition{300}).put_vector(std::vector{TreeId{7}});
  out.put_vector(std::vector{FeedLog::Segment{TreeId{7}}});
  out.put(FeedPosition{201}).put(uint32_t{1}).put(ObjectId{5}).put_sized("books");
  for (const auto& [name, start] : {std::pair("old", FeedPosition{}), {"new", FeedPosition{201}}}) {
    out.put_sized(name).put(ObjectId{5}).put(FeedPosition{300}).put(start);
    out.put(FeedPosition::endless).put(ReplicationSlot::Loss::none);
  }

  const FeedRecord record = FeedRecord::decode(FeedRecord::decode(bytes).encode());
  ASSERT_EQ(record.slots.size(), 2);
  EXPECT_EQ(record.slots.front().loss, ReplicationSlot::Loss::old_version);
  EXPECT_FALSE(record.slots.back().is_lost());
  EXPECT_EQ(record.slots.back().confirmed, FeedPosition{300});
}

TEST(DiskRoom, ShrinksOnlyOnceAllRememberedReadingsAgree) {
  DiskRoom room;
  room.note(100 * GiB);
  for (size_t reading = 1; reading < DiskRoom::remembered_readings; ++reading) room.note(0);
  EXPECT_EQ(room.bytes(), 100 * GiB);
  room.note(2 * GiB);
  EXPECT_EQ(room.bytes(), 2 * GiB);
  room.note(50 * GiB);
  EXPECT_EQ(room.bytes(), 50 * GiB);
}

}  // namespace
}  // namespace spillway::sql
