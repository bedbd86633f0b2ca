#include "base/testing/status_matchers.h"
#include "io/random.h"
#include "page/doubt.h"
#include "page/testing/redo_story.h"

namespace spillway::page {
namespace {

std::string with(std::string value, size_t offset, Bytes bytes) {
  return value.replace(offset, bytes.size(), bytes);
}

// The page is a store's. Each test writes the redo of a primary whose own copy is damaged.
class Quarantine : public testing::Test {
 protected:
  Quarantine() {
    story.redo().begin_format(PageId{7}, {.root = RootId{2}});
    story.redo().add_entry({"a", row});
    story.redo().add_entry({"b", row});
    story.apply_to(page);
  }

  GroupBuilder& change() {
    story.redo().begin_change(page);
    return story.redo();
  }

  void expect_quarantine() {
    const Record record = story.next_record();
    EXPECT_CODE(apply_or_quarantine(record, page), Code::corrupt);
    EXPECT_TRUE(page.is_quarantined());
    EXPECT_EQ(page.lsn(), record.lsn);
  }

  const std::string row = std::string(400, 'r');
  RedoStory story;
  Page page{};
};

TEST_F(Quarantine, AnUpdateThatOverwritesAllTheDamageIsTaken) {
  const std::string committed = with(with(row, 9, "new"), 300, "too");
  change().update("a", with(row, 9, "???"), committed);
  expect_quarantine();
  EXPECT_EQ(page.find("a"), committed);
  EXPECT_FALSE(page.lacks_an_update());
}

TEST_F(Quarantine, AnUpdateThatMovesTheDamageRaisesADoubtThatTravelsWithTheImage) {
  const std::string damaged = with(row, 200, "?");
  change().update("a", damaged, "longer " + with(damaged, 399, "!"));
  expect_quarantine();
  std::string image;
  page.write_image(image);
  Page copy{};
  ASSERT_OK(copy.read_image(image));
  EXPECT_TRUE(Doubt::of(copy));
}

// As a flag between a balance and a time, or in the last column.
TEST_F(Quarantine, SoDoesOneThatKeepsADamagedByteCloseToThoseThatItChanges) {
  const Page sound = page;
  const std::string flag = with(row, 200, "?");
  const std::string last = with(row, 399, "?");
  for (const auto& [damaged, committed] : {std::pair{flag, with(with(flag, 198, "ab"), 201, "cd")},
                                           {flag, with(flag, 198, "ab").insert(201, "longer")},
                                           {last, with(last, 397, "ab").insert(397, "longer")},
                                           {flag, with(flag, 201, "cd").insert(200, "longer")}}) {
    page = sound;
    change().update("a", damaged, committed);
    expect_quarantine();
    EXPECT_TRUE(Doubt::of(page)) << committed;
  }
}

TEST_F(Quarantine, DamageThatLooksLikeOneBitButGoesOnBeyondThePatchIsNotForced) {
  const std::string damaged = with(row, 9, "s??");
  change().update("a", damaged, with(damaged, 9, "7"));
  expect_quarantine();
  EXPECT_EQ(page.find("a"), row);
}

TEST_F(Quarantine, AnUpdateThatWasSkippedIsMarkedAndTakenOnceItIsRestated) {
  const std::string damaged = with(row, 9, "s??");
  change().update("a", damaged, with(damaged, 9, "7"));
  expect_quarantine();
  std::string image;
  page.write_image(image);
  ASSERT_OK(page.read_image(image));
  EXPECT_TRUE(page.lacks_an_update());

  change().restate("a", with(damaged, 9, "7"));
  expect_quarantine();
  EXPECT_EQ(page.find("a"), with(damaged, 9, "7"));
}

TEST_F(Quarantine, TheDoubtCoversTheKeysThatASplitHasTakenAway) {
  change().update("b", with(row, 9, "?"), with(row, 9, "!"));
  expect_quarantine();
  story.redo().truncate(page, "b");
  story.apply_to(page);
  EXPECT_EQ(page.size(), 1);
  EXPECT_EQ(Doubt::of(page).value().upper, "");
}

TEST_F(Quarantine, APatchThatFitsButLeavesAnotherValueThanThePrimarysIsNoticedByAStoreAndNotByACache) {
  const std::string damaged = with(row, 200, "?");
  Page cached = page;
  change().update("a", damaged, with(damaged, 9, "7"));
  const Record record = story.next_record();
  EXPECT_OK(apply_to_cache(record, cached));
  EXPECT_CODE(apply_or_quarantine(record, page), Code::corrupt);
  EXPECT_TRUE(page.is_quarantined());
  EXPECT_EQ(page.find("a"), with(row, 9, "7"));
  EXPECT_TRUE(Doubt::of(page));
  EXPECT_FALSE(page.lacks_an_update());
}

TEST_F(Quarantine, AnUpdateThatCannotBeProvenCostsNoOtherKeyItsChange) {
  GroupBuilder& redo = change();
  redo.update("a", std::string(400, '?'), with(with(std::string(400, '?'), 9, "7"), 300, "8"));
  redo.insert("aa", "new");
  redo.update("b", row, "short");
  expect_quarantine();
  EXPECT_EQ(page.find("a"), row);
  EXPECT_EQ(page.find("aa"), "new");
  EXPECT_EQ(page.find("b"), "short");
}

TEST_F(Quarantine, WholeValuesAndErasuresAreTakenWhateverThePageHoldsOrHasMissed) {
  change().erase("no such row", "");
  expect_quarantine();
  GroupBuilder& redo = story.redo();
  redo.begin_change(page.id(), Lsn{1}, page.root());
  redo.mark_reuse("a");
  redo.replace("a", "of another size", "of a");
  redo.erase("b", "another's");
  redo.replace("c", "never stored", "of c");
  expect_quarantine();
  change().insert("c", "again");
  expect_quarantine();
  EXPECT_EQ(page.find("a"), "of a");
  EXPECT_EQ(page.find("b"), std::nullopt);
  EXPECT_EQ(page.find("c"), "again");
}

TEST_F(Quarantine, AValueThatLacksRoomLeavesTheOldOne) {
  change().replace("a", "?", std::string(max_entry_bytes, 'x'));
  expect_quarantine();
  EXPECT_EQ(page.find("a"), row);
}

TEST_F(Quarantine, NoDamageMakesAStoreServeAValueThatWasNotCommitted) {
  io::Random random(1);
  const auto scribble_on = [&](std::string value) {
    for (uint64_t places = 1 + random.below(2); places > 0; --places) {
      const size_t at = random.below(4) * 100 + random.below(3);
      value.replace(at, 1 + random.below(3), 1 + random.below(3), "\0sx"[random.below(3)]);
    }
    return value;
  };
  const Page sound = page;
  int proven = 0;
  for (int round = 0; round < 20'000; ++round) {
    page = sound;
    std::string damaged = scribble_on(row);
    damaged.resize(row.size(), 'r');
    const std::string committed = scribble_on(random.chance(0.5) ? row : damaged);
    change().update("a", damaged, committed);
    const Record record = story.next_record();
    Page cached = page;
    const bool fits = apply_to_cache(record, cached).ok();
    const bool is_served = apply_or_quarantine(record, page).ok();
    const bool is_right = page.find("a") == committed;
    ASSERT_TRUE(is_served ? is_right : is_right || fits || page.find("a") == row) << round;
    proven += !fits && is_right ? 1 : 0;
  }
  EXPECT_GT(proven, 1000);
}

}  // namespace
}  // namespace spillway::page
