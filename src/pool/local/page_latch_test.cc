#include "pool/local/page_latch.h"

#include <gtest/gtest.h>

#include <mutex>
#include <shared_mutex>
#include <thread>
#include <vector>

namespace spillway::pool {
namespace {

void favour_readers(PageLatch& latch) {
  const std::shared_lock lock(latch);
  latch.favour_readers();
}

TEST(PageLatch, AnAnnouncedReaderKeepsWritersOutAndAWriteEndsTheFavour) {
  PageLatch latch;
  EXPECT_EQ(latch.try_announce_reader(), nullptr);
  favour_readers(latch);
  PageLatch::Announcement* const reader = latch.try_announce_reader();
  ASSERT_NE(reader, nullptr);
  EXPECT_FALSE(latch.try_lock());
  EXPECT_FALSE(latch.try_lock());
  *reader = nullptr;
  ASSERT_TRUE(latch.try_lock());
  latch.unlock();
  EXPECT_EQ(latch.try_announce_reader(), nullptr);
}

TEST(PageLatch, NoReaderOfEitherKindSeesHalfAWrite) {
  PageLatch latch;
  volatile int first = 0;
  volatile int second = 0;
  const auto work = [&] {
    for (int step = 1; step <= 100'000; ++step) {
      if (step % 50 == 0) {
        const std::lock_guard lock(latch);
        first = first + 1;
        second = second + 1;
      } else if (PageLatch::Announcement* reader = latch.try_announce_reader()) {
        EXPECT_TRUE(first == second);
        *reader = nullptr;
      } else {
        const std::shared_lock lock(latch);
        latch.favour_readers();
        EXPECT_TRUE(first == second);
      }
    }
  };
  std::vector<std::jthread> threads;
  for (int thread = 0; thread < 4; ++thread) threads.emplace_back(work);
  threads.clear();
  EXPECT_TRUE(first == 4 * 2000);
}

}  // namespace
}  // namespace spillway::pool
