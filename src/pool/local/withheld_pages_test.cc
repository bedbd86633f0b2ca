#include "pool/local/withheld_pages.h"

#include <gtest/gtest.h>

namespace spillway::pool {
namespace {

constexpr PageId id{7};

TEST(WithheldPages, OnlyTheVersionsAfterAPageWasFreedMayBeSent) {
  WithheldPages pages;
  pages.add(id, Lsn{100});
  pages.note_freed(id, Lsn{200});
  EXPECT_TRUE(pages.contains(id, Lsn{150}));
  EXPECT_FALSE(pages.contains(id, Lsn{250}));
}

TEST(WithheldPages, LateNewsOfAnEarlierFreeingReleasesNothing) {
  WithheldPages pages;
  pages.add(id, Lsn{200});
  pages.note_freed(id, Lsn{200});
  EXPECT_TRUE(pages.contains(id, Lsn{250}));
}

}  // namespace
}  // namespace spillway::pool
