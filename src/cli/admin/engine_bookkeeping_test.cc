#include "cli/admin/engine_bookkeeping.h"

#include <gmock/gmock.h>

#include "base/testing/status_matchers.h"
#include "btree/structure/allocator.h"
#include "page/apply.h"
#include "txn/trees/catalog.h"

namespace spillway::cli {
namespace {

using btree::Allocator;
using btree::Use;

class EngineBookkeepingTest : public testing::Test, public storage::SavedPages {
 protected:
  void apply_redo() {
    end_ = end_ + 65536;
    const page::Record record = page::RecordReader(redo.finish(), end_).next().value();
    std::ignore = page::apply_or_quarantine(record, pages[record.page]);
    redo.clear();
  }

  void add_map(uint64_t region) {
    btree::format_region_map(Allocator::map_of(region), {{Allocator::map_of(region), Use::part}}, redo);
    apply_redo();
  }

  void node(uint64_t id, uint32_t root, uint8_t level = 0, const std::map<std::string, Bytes>& entries = {}) {
    redo.begin_format(PageId{id}, {.level = level, .root = RootId{root}});
    for (const auto& [key, value] : entries) redo.add_entry({key, value});
    apply_redo();
  }

  void spoil_format(uint64_t id) {
    redo.begin_format(PageId{id}, {.level = 1, .root = txn::catalog_root});
    redo.add_entry({"z", ""});
    redo.add_entry({"y", ""});
    apply_redo();
  }

  Result<bool> rebuild(PageId id) { return bookkeeping.rebuild(pages.at(id), *this, rebuilt); }

  Status read(PageId id, page::Page& out) override {
    if (!pages.contains(id)) return error(Code::not_found, "no such page");
    out = pages.at(id);
    return {};
  }

  Status for_each(absl::FunctionRef<void(const page::Page&)> visit) override {
    ++searches;
    return for_each_around(PageId{0}, PageId{UINT64_MAX}, visit);
  }

  Status for_each_around(PageId first, PageId end,
                         absl::FunctionRef<void(const page::Page&)> visit) override {
    for (const auto& [id, page] : pages) {
      if (id >= first && id < end) visit(page);
    }
    return {};
  }

  const EngineBookkeeping bookkeeping{/*is_proof_waived=*/false};
  std::map<PageId, page::Page> pages;
  page::GroupBuilder redo;
  storage::Rebuilt rebuilt;
  int searches = 0;

 private:
  Lsn end_ = no_lsn;
};

TEST_F(EngineBookkeepingTest, TotalsThatMissedARegionGetItOnceNoMapIsQuarantined) {
  Allocator::format_totals({.regions = 1, .used_pages = 1}, redo);
  apply_redo();
  add_map(0);
  spoil_format(raw(Allocator::map_of(1)));
  EXPECT_TRUE(rebuild(Allocator::totals_page).status().is(Code::conflict));

  add_map(1);
  ASSERT_TRUE(must(rebuild(Allocator::totals_page)));
  EXPECT_EQ(must(Allocator::totals_in(rebuilt.page)).regions, 2);
  EXPECT_EQ(must(Allocator::totals_in(rebuilt.page)).used_pages, 2);
}

TEST_F(EngineBookkeepingTest, AMapKeepsThePagesThatAreMissingButNamed) {
  add_map(0);
  node(2, 2, 0, {{txn::base_key(first_tree), bytes_of(RootId{3})}});
  node(4, 4, 1, {{"", bytes_of(PageId{5})}});
  spoil_format(6);

  ASSERT_TRUE(must(rebuild(Allocator::map_of(0))));
  std::vector<Use> uses;
  for (uint64_t id = 0; id < 8; ++id) uses.push_back(btree::use_in(rebuilt.page, PageId{id}));
  using enum Use;
  EXPECT_THAT(uses, testing::ElementsAre(part, part, root, root, root, part, part, free));
}

TEST_F(EngineBookkeepingTest, TotalsThatThePrimaryChangesDuringTheReleaseAreCountedAgain) {
  add_map(0);
  spoil_format(raw(Allocator::totals_page));
  storage::Refitter refitter({.planted_by = nullptr, .bookkeeping = &bookkeeping});
  ASSERT_OK(refitter.study(pages.at(Allocator::totals_page), *this));

  add_map(1);
  spoil_format(raw(Allocator::totals_page));
  const storage::Refit refit = must(refitter.finish(pages.at(Allocator::totals_page), *this));
  EXPECT_EQ(must(Allocator::totals_in(refit.pages.front())).regions, 2);
}

TEST_F(EngineBookkeepingTest, AMapThatThePrimaryChangesDuringTheReleaseNeedsNoSecondSearch) {
  constexpr uint32_t far = btree::pages_per_region + 10;
  const PageId map = Allocator::map_of(0);
  spoil_format(raw(map));
  node(far, far, 1, {{"", bytes_of(PageId{3})}});  // Its child is missing.
  node(far + 1, far + 1, 1, {{"", bytes_of(PageId{4})}});
  node(5, 5);
  storage::Refitter refitter({.planted_by = nullptr, .bookkeeping = &bookkeeping});
  ASSERT_OK(refitter.study(pages.at(map), *this));

  pages.erase(PageId{far + 1});
  pages.erase(PageId{5});
  node(6, 6);
  node(7, far);
  spoil_format(raw(map));
  const storage::Refit refit = must(refitter.finish(pages.at(map), *this));
  std::vector<Use> uses;
  for (uint64_t id = 3; id < 9; ++id) uses.push_back(btree::use_in(refit.pages.front(), PageId{id}));
  using enum Use;
  EXPECT_THAT(uses, testing::ElementsAre(part, free, free, root, part, free));
  EXPECT_EQ(searches, 1);
}

TEST_F(EngineBookkeepingTest, ALeafOfAnOverlayIsRefusedAndOneOfItsBaseIsNot) {
  node(2, 2, 0,
       {{txn::base_key(first_tree), bytes_of(RootId{3})},
        {txn::base_key(TreeId{7}), bytes_of(RootId{4})},
        {txn::overlay_key(TreeId{7}, RootId{5}), ""}});
  EXPECT_OK(bookkeeping.check_leaf(PageId{4}, RootId{4}, *this));
  EXPECT_TRUE(bookkeeping.check_leaf(PageId{5}, RootId{5}, *this).is(Code::conflict));
}

TEST_F(EngineBookkeepingTest, NeitherAMapNorTheListFillsAGapInATable) {
  node(10, 10, 2);
  for (const uint64_t id : {0U, 1U, 2U, 3U}) spoil_format(id);
  storage::Refitter refitter(
      {.planted_by = [](RootId, storage::SavedPages&) { return no_lsn; }, .bookkeeping = &bookkeeping});

  ASSERT_OK(refitter.study(pages.at(PageId{10}), *this));
  EXPECT_EQ(must(refitter.finish(pages.at(PageId{10}), *this)).pages.front().size(), 0);
}

}  // namespace
}  // namespace spillway::cli
