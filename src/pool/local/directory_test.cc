#include "pool/local/directory.h"

#include <gtest/gtest.h>

namespace spillway::pool {
namespace {

TEST(Directory, AHundredMillionPagesTakeSixteenBytesEach) {
  constexpr uint64_t pages = 100'000'000;
  Directory directory;
  // Every 2 MiB stretch is reached, without the time and memory of writing to all of it.
  for (uint64_t id = 0; id < pages; id += 1000) ASSERT_TRUE(directory[PageId{id}].residence.is_unknown());
  directory[PageId{pages - 1}].residence.set_absent(Lsn{uint64_t{1} << 56});
  EXPECT_EQ(directory[PageId{pages - 1}].residence.version(), Lsn{uint64_t{1} << 56});
  EXPECT_NEAR(static_cast<double>(directory.memory_bytes()) / pages, 16, 0.01);
}

TEST(Directory, ItTakesMemoryOnlyWherePagesAreAndKnowsNothingAtFirst) {
  Directory directory;
  const Entry& entry = directory[PageId{Directory::max_pages - 1}];
  EXPECT_TRUE(entry.residence.is_unknown());
  EXPECT_EQ(entry.holder.load(), memory::Holder::nobody());
  EXPECT_LT(directory.memory_bytes(), 3 << 20);
}

}  // namespace
}  // namespace spillway::pool
