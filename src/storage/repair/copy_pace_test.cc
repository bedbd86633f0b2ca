#include "storage/repair/copy_pace.h"

#include <gtest/gtest.h>

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

constexpr Lsn applied{1 * GiB};
constexpr Layout layout;

// The part of its time that a copy spends writing, if its writes take these times over and over.
double share_of_disk(CopyPace pace, std::initializer_list<io::Duration> writes, io::Duration log_idle = {}) {
  io::Duration writing{};
  io::Duration resting{};
  for (int round = 0; round < 1000; ++round) {
    for (const io::Duration write : writes) {
      writing += write;
      resting += pace.rest_after(write, applied, log_idle);
    }
  }
  return io::to_seconds(writing) / io::to_seconds(writing + resting);
}

TEST(CopyPace, ACopyTakesTheSameShareOfAFastDiskAsOfASlowOne) {
  EXPECT_NEAR(share_of_disk(CopyPace(layout), {100us}), 0.39, 0.02);
  EXPECT_NEAR(share_of_disk(CopyPace(layout), {2ms}), 0.39, 0.02);
}

TEST(CopyPace, ADiskThatBeginsToStumbleIsLeftToTheCommits) {
  CopyPace pace(layout);
  for (int write = 0; write < 10'000; ++write) pace.rest_after(300us, applied, 0ms);
  EXPECT_LT(share_of_disk(pace, {300us, 300us, 300us, 3ms}), 0.1);
}

TEST(CopyPace, NoRestIsLongEnoughForThePeerToGiveUp) {
  CopyPace pace(layout);
  pace.on_page(applied + 500 * MiB);
  EXPECT_LE(pace.rest_after(10s, applied, 0ms), CopyPace::longest_rest);
}

TEST(CopyPace, ARepairOfAnySizeEndsWithinTheHourOnADiskThatAlwaysStumbles) {
  for (const size_t extents : {100, 5'000, 23'000}) {
    CopyPace pace(layout);
    pace.expect_extents(extents);
    io::Duration resting{};
    for (size_t block = 0; block < extents * 32 * MiB / layout.block_bytes; ++block) {
      resting += pace.rest_after(block % 4 == 0 ? 8ms : 2ms, applied, 0ms);
    }
    EXPECT_LT(resting, std::min<io::Duration>(46min, extents * 510ms));
  }
}

TEST(CopyPace, ACopyCrawlsWhileItsPagesAreFarAheadOfTheLog) {
  CopyPace pace(layout);
  pace.on_page(applied + 1 * MiB);
  EXPECT_GT(share_of_disk(pace, {1ms}), 0.3);
  pace.on_page(applied + 500 * MiB);
  pace.on_page(Lsn{8});
  EXPECT_LT(share_of_disk(pace, {1ms}), 0.1);
}

TEST(CopyPace, ACopyHurriesOnceTheLogStandsStill) {
  CopyPace pace(layout);
  pace.on_page(applied + 500 * MiB);
  EXPECT_EQ(share_of_disk(pace, {1ms}, /*log_idle=*/1s), 1);
}

}  // namespace
}  // namespace spillway::storage
