#include "pool/local/directory.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "pool/local/guards.h"

namespace spillway::pool {
namespace {

constexpr PageId first{1024};
constexpr PageId id{1030};
constexpr Lsn forwarded{1000};

// The first call only begins to watch the block.
bool close(Directory& directory) {
  return directory.close_if_unused(first, forwarded) || directory.close_if_unused(first, forwarded);
}

TEST(Directory, APageTakesAnEntryAndAByte) {
  constexpr uint64_t pages = 20'000'000;
  Directory directory;
  for (uint64_t page = 0; page < pages; page += 500)
    ASSERT_TRUE(directory[PageId{page}].residence.is_unknown());
  directory[PageId{pages - 1}].residence.set_absent(Lsn{uint64_t{1} << 56});
  EXPECT_EQ(directory[PageId{pages - 1}].residence.version(), Lsn{uint64_t{1} << 56});
  EXPECT_NEAR(static_cast<double>(directory.memory_bytes()) / pages, 17.2, 0.1);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(directory.memory_bytes(), pages * 16 * KiB / 1024)
                              << "known bug: directory of data that is all hot",
                          "known bug");
}

TEST(Directory, ItTakesMemoryOnlyWherePagesAreAndKnowsNothingAtFirst) {
  Directory directory;
  const Entry& entry = directory[PageId{Directory::max_pages - 1}];
  EXPECT_TRUE(entry.residence.is_unknown());
  EXPECT_EQ(entry.holder.load(), memory::Holder::nobody());
  EXPECT_LT(directory.memory_bytes(), 3 << 20);
}

TEST(Directory, AForgottenBlockLeavesOnlyAFloorWhichNeverFalls) {
  Directory directory;
  directory[id].residence.set_absent(Lsn{300});
  directory[id + 1].residence.set_freed(Lsn{500});
  directory.leeway_code(id) = 7;
  for (int life = 0; life < 2; ++life) {
    ASSERT_TRUE(close(directory) && directory.forget(first, forwarded));
    EXPECT_EQ(directory.size_pages(), 0);
    EXPECT_EQ(directory.floor_of(id), Lsn{501});
    EXPECT_TRUE(directory[id].residence.is_unknown());
    EXPECT_EQ(directory.leeway_code(id), 0);
  }
}

TEST(Directory, ABlockStaysWhileAnybodyMayComeBackToIt) {
  Directory directory;
  {
    const PinnedPage pin(id, directory[id]);
    EXPECT_FALSE(close(directory));
  }
  {
    const Directory::Hold hold(directory, id);
    EXPECT_FALSE(close(directory));
  }
  directory[id].residence.begin_fetch(Purpose::scan);
  EXPECT_FALSE(close(directory));
  directory[id].residence.end_fetch();
  directory[id].residence.set_absent(forwarded);
  EXPECT_FALSE(close(directory));
}

TEST(Directory, AUseOrALatePinKeepsABlockThatIsClosed) {
  Directory directory;
  Entry& entry = directory[id];
  ASSERT_TRUE(close(directory));
  EXPECT_EQ(directory.find(id), nullptr);
  EXPECT_EQ(&directory[id], &entry);
  EXPECT_FALSE(directory.forget(first, forwarded));

  ASSERT_TRUE(close(directory));
  const PinnedPage pin(id, entry);
  EXPECT_FALSE(directory.forget(first, forwarded));
  EXPECT_EQ(directory.find(id), &entry);
}

}  // namespace
}  // namespace spillway::pool
