#include "sql/feed/feed_record.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "sql/feed/disk_room.h"

namespace spillway::sql {
namespace {

TEST(FeedRecord, ThatOfTheFirstFormatKeepsItsSlotsAndTheirLosses) {
  std::string bytes;
  Encoder out(bytes);
  out.put(FeedPosition{100}).put(FeedPosition{300}).put_vector(std::vector{TreeId{7}});
  out.put_vector(std::vector{FeedLog::Segment{TreeId{7}}});
  out.put_sized("keen").put(ObjectId{5}).put(FeedPosition{100});
  out.put_sized("late").put(ObjectId{5}).put(FeedPosition{99});

  FeedRecord record = FeedRecord::decode(bytes);
  EXPECT_FALSE(record.history);
  record.history = log::TimelineId{9};
  record.slots.back().confirmed = FeedPosition{300};
  record = FeedRecord::decode(record.encode());
  EXPECT_EQ(record.end, FeedPosition{300});
  ASSERT_EQ(record.slots.size(), 2);
  EXPECT_FALSE(record.slots.front().is_lost());
  EXPECT_TRUE(record.slots.back().is_lost());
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
