#include "base/large_blocks.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/ids.h"
#include "base/memory_account.h"
#include "base/units.h"

namespace spillway {
namespace {

class LargeBlocks : public ::testing::Test {
 protected:
  LargeBlocks() { configure_large_blocks({.most_spare_bytes = 4 * MiB}); }
  ~LargeBlocks() override {
    configure_large_blocks({});
    trim_spare_blocks(0);
  }
};

TEST_F(LargeBlocks, TheLatestThatWereFreedAreUsedAgainForSimilarSizes) {
  std::vector<char*> blocks(6);
  for (char*& block : blocks) block = allocate_large_block(MiB);
  for (char* block : blocks) free_large_block(block, MiB);
  EXPECT_EQ(spare_block_bytes(), 4 * MiB);

  char* const again = allocate_large_block(MiB - 1000);
  EXPECT_EQ(again, blocks.back());
  EXPECT_EQ(spare_block_bytes(), 3 * MiB);
  free_large_block(again, MiB - 1000);
}

TEST_F(LargeBlocks, SpareOnesMakeWayForClients) {
  free_large_block(allocate_large_block(MiB), MiB);
  const MemoryAccount::Handle account = MemoryAccount::open(std::make_shared<UserMemory>(MemoryRank::writer));
  account->charge(raw(MemoryNeed::spillable));
  EXPECT_EQ(spare_block_bytes(), 0);
  account->credit(raw(MemoryNeed::spillable));
}

}  // namespace
}  // namespace spillway
