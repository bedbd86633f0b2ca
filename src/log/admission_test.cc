#include "log/admission.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace spillway::log {
namespace {

// A request counts for a moment even if it fails, so another's may seem too large, and then fit after all.
TEST(Admission, RequestsThatRaceAreGrantedNothingBeyondTheFiles) {
  Admission admission(Lsn{1000});
  admission.set_buffer_limit(max_lsn);
  admission.set_space_limit({.refuse_from = Lsn{2000}, .prepared_until = Lsn{1100}});
  std::atomic<int> grants = 0;
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int turn = 0; turn < 50'000; ++turn) grants += admission.acquire(600, io::now()).ok() ? 1 : 0;
    });
  }
  threads.clear();
  EXPECT_EQ(grants, 0);
}

TEST(Admission, SpareRoomEndsWithTheFilesTooAndAsksForMore) {
  Admission admission(Lsn{1000});
  admission.set_buffer_limit(max_lsn);
  admission.set_space_limit(
      {.refuse_from = Lsn{1000}, .spare_until = Lsn{2000}, .prepared_until = Lsn{1100}});
  EXPECT_FALSE(admission.acquire_spare(600).ok());
  EXPECT_EQ(admission.wanted_end(), Lsn{1600});
  admission.set_space_limit(
      {.refuse_from = Lsn{1000}, .spare_until = Lsn{2000}, .prepared_until = Lsn{1600}});
  EXPECT_TRUE(admission.acquire_spare(600).ok());
}

}  // namespace
}  // namespace spillway::log
