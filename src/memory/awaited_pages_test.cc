#include "memory/awaited_pages.h"

#include <gmock/gmock.h>

namespace spillway::memory {

// Stands in for bad RAM.
struct DamageToAwaitedPages {
  static void flip_last_bit(AwaitedPages& pages, PageId id) { pages.pages_.at(id).redo.back() ^= 1; }
};

namespace {

TEST(AwaitedPages, RedoThatWasDamagedWhileItWaitedIsNotGivenOut) {
  constexpr page::Ticket ticket{77};
  AwaitedPages pages;
  for (const PageId id : {PageId{1}, PageId{2}}) {
    ASSERT_TRUE(pages.add(id, {ticket}));
    ASSERT_TRUE(pages.keep_redo({Action::apply, id, Lsn{100}, "balance 4000"}));
    if (id == PageId{1}) DamageToAwaitedPages::flip_last_bit(pages, id);
    ASSERT_TRUE(pages.keep_redo({Action::apply, id, Lsn{200}, "a later record"}));
  }
  EXPECT_EQ(pages.take(PageId{1}, ticket), std::nullopt);
  EXPECT_NE(pages.take(PageId{2}, ticket), std::nullopt);
  EXPECT_EQ(pages.size(), 0);
}

}  // namespace
}  // namespace spillway::memory
