#include "storage/repair/refit.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/testing/status_matchers.h"
#include "page/apply.h"
#include "page/group_builder.h"

namespace spillway::storage {
namespace {

// Page 2 is the root. A node is described as "lower..upper: entries", where a child is "key>page".
class RefitTest : public testing::Test, public SavedPages {
 protected:
  RefitTest() { plant(); }

  void plant() {
    planted_by = end_ + 4096;
    inner(2, 2, {}, {{"", 3}, {"m", 4}});
    inner(3, 1, {"", "m"}, {{"", 5}, {"f", 6}});
    inner(4, 1, {"m", ""}, {{"m", 7}, {"t", 8}});
    leaf(5, {"", "f"}, "ab");
    leaf(6, {"f", "m"}, "gh");
    leaf(7, {"m", "t"}, "no");
    leaf(8, {"t", ""}, "uv");
  }

  void inner(uint64_t id, uint8_t level, page::KeySpan fences, const std::map<Bytes, uint64_t>& children) {
    redo_.begin_format(PageId{id}, {.level = level, .root = RootId{2}, .fences = fences});
    for (const auto& [key, child] : children) redo_.add_entry({key, bytes_of(child)});
    apply_redo();
  }

  void leaf(uint64_t id, page::KeySpan fences, Bytes keys, RootId root = RootId{2}) {
    redo_.begin_format(PageId{id}, {.root = root, .fences = fences});
    for (const char& key : keys) redo_.add_entry({{&key, 1}, ""});
    apply_redo();
  }

  void quarantine(uint64_t id) {
    redo_.begin_change(at(id));
    redo_.erase("no such key", "");
    apply_redo();
  }

  void spoil_format(uint64_t id) {
    redo_.begin_format(PageId{id}, at(id).shape());
    redo_.add_entry({"z", ""});
    redo_.add_entry({"y", ""});
    apply_redo();
  }

  Refitter new_refitter() {
    const auto look_up = [this](RootId root, SavedPages&) {
      return root == RootId{2} ? planted_by : root == RootId{20} ? max_lsn : no_lsn;
    };
    return Refitter({look_up, is_proof_waived});
  }

  // A leaf of an earlier tree with the same root. The present one is written anew.
  void leak(uint64_t id, page::KeySpan fences, Bytes keys) {
    leaf(id, fences, keys);
    plant();
  }

  std::string release(uint64_t id) {
    Refitter refitter = new_refitter();
    EXPECT_OK(refitter.study(at(id), *this));
    const Refit refit = must(refitter.finish(at(id), *this));
    std::string text = refit.fits ? "" : "misfit ";
    for (const page::Page& page : refit.pages) {
      text += fmt::format("[{}..{}:", page.fences().lower, page.fences().upper);
      for (size_t i = 0; i < page.size(); ++i) {
        text += fmt::format(" {}", page.key(i));
        if (page.level() > 0) text += fmt::format(">{}", load<PageId>(page.value(i).data()));
      }
      text += page.root() == no_root ? "] aside" : "]";
      redo_.begin_format(page.id(), page.shape());
      for (size_t i = 0; i < page.size(); ++i) redo_.add_entry(page.entry(i));
      apply_redo();
    }
    return text;
  }

  page::Page& at(uint64_t id) { return pages_.at(PageId{id}); }

  Status read(PageId id, page::Page& out) override {
    if (!pages_.contains(id)) return error(Code::not_found, "no such page");
    out = pages_.at(id);
    return {};
  }

  Status for_each(absl::FunctionRef<void(const page::Page&)> visit) override {
    ++searches;
    for (const auto& [id, page] : pages_) visit(page);
    return {};
  }

  int searches = 0;
  Lsn planted_by = no_lsn;
  bool is_proof_waived = false;

 private:
  void apply_redo() {
    end_ = end_ + 4096;
    const page::Record record = page::RecordReader(redo_.finish(), end_).next().value();
    std::ignore = page::apply_or_quarantine(record, pages_[record.page]);
    redo_.clear();
  }

  std::map<PageId, page::Page> pages_;
  page::GroupBuilder redo_;
  Lsn end_ = no_lsn;
};

TEST_F(RefitTest, ANodeThatFitsStaysAsItIsWithoutASearch) {
  quarantine(3);
  EXPECT_EQ(release(3), "[..m: >5 f>6]");
  quarantine(6);
  EXPECT_EQ(release(6), "[f..m: g h]");
  EXPECT_EQ(searches, 0);
}

TEST_F(RefitTest, AParentThatMissedASplitGetsTheNewChildAndNoneOfAnotherTree) {
  leaf(6, {"f", "h"}, "g");
  leaf(9, {"h", "m"}, "h");
  leaf(10, {"i", "m"}, "i", RootId{20});
  quarantine(3);
  EXPECT_EQ(release(3), "[..m: >5 f>6 h>9]");
}

TEST_F(RefitTest, AParentThatMissedAMergeDropsTheChildWhosePageIsUsedAnew) {
  leaf(5, {"", "m"}, "abgh");
  leaf(6, {"f", "m"}, "i", RootId{20});
  quarantine(3);
  EXPECT_EQ(release(3), "[..m: >5]");
}

TEST_F(RefitTest, KeysWithoutALeafGoToItsNeighbour) {
  leaf(6, {"f", "h"}, "g");
  quarantine(3);
  EXPECT_EQ(release(3), "[..m: >5 f>6][f..m: g]");
}

TEST_F(RefitTest, KeysWithoutAnInnerNodeAreReported) {
  inner(4, 1, {"m", "t"}, {{"m", 7}});
  quarantine(2);
  EXPECT_EQ(release(2), "misfit [..: >3 m>4]");
}

TEST_F(RefitTest, ANodeThatMissedItsOwnSplitGivesUpWhatItsSiblingHas) {
  leaf(5, {"", "m"}, "abgh");
  quarantine(5);
  EXPECT_EQ(release(5), "[..f: a b]");
  inner(3, 1, {}, {{"", 5}, {"f", 6}, {"m", 7}, {"t", 8}});
  quarantine(3);
  EXPECT_EQ(release(3), "[..m: >5 f>6]");
}

TEST_F(RefitTest, AlsoIfThatSiblingHasLostItsShape) {
  leaf(5, {"", "m"}, "abgh");
  quarantine(5);
  inner(6, 1, {}, {});
  spoil_format(6);
  EXPECT_EQ(release(5), "[..f: a b]");
}

TEST_F(RefitTest, ALeafKeepsTheKeysThatNoOtherHas) {
  leaf(5, {"", "m"}, "abgh");
  leaf(6, {}, "", RootId{20});
  quarantine(5);
  EXPECT_EQ(release(5), "[..m: a b g h]");
}

TEST_F(RefitTest, ASplitThatBothParentAndLeafMissedIsCompletedFromTheTop) {
  leaf(9, {"h", "m"}, "hi");
  quarantine(3);
  quarantine(6);
  EXPECT_CODE(new_refitter().study(at(6), *this), Code::conflict);
  EXPECT_EQ(release(3), "[..m: >5 f>6 h>9]");
  EXPECT_EQ(release(6), "[f..h: g]");
}

TEST_F(RefitTest, AnInnerNodeWhoseFormatDidNotApplyIsBuiltAnew) {
  spoil_format(4);
  quarantine(2);
  EXPECT_CODE(new_refitter().study(at(4), *this), Code::conflict);
  EXPECT_EQ(release(2), "[..: >3 m>4]");
  EXPECT_EQ(release(4), "[m..: m>7 t>8]");
  spoil_format(2);
  EXPECT_EQ(release(2), "[..: >3 m>4]");
}

TEST_F(RefitTest, AlsoIfItsParentsFormatDidNotApplyEither) {
  spoil_format(2);
  spoil_format(4);
  EXPECT_CODE(new_refitter().study(at(4), *this), Code::conflict);
  EXPECT_EQ(release(2), "[..: >3 m>4]");
  EXPECT_EQ(release(4), "[m..: m>7 t>8]");
}

TEST_F(RefitTest, OrIfItsParentMissedTheSplitThatMadeIt) {
  inner(2, 2, {}, {{"", 3}});
  quarantine(2);
  spoil_format(4);
  EXPECT_CODE(new_refitter().study(at(4), *this), Code::conflict);
  EXPECT_EQ(release(2), "[..: >3 m>4]");
  EXPECT_EQ(release(4), "[m..: m>7 t>8]");
}

TEST_F(RefitTest, NoPageThatHasAPlaceElsewhereStandsInForAnInnerNodeThatIsNowhere) {
  leaf(4, {}, "", RootId{4});
  inner(20, 1, {}, {});
  inner(6, 1, {}, {});
  for (const uint64_t id : {2, 6, 20}) spoil_format(id);
  EXPECT_EQ(release(2), "misfit [..: >3]");
}

TEST_F(RefitTest, ALeafOfADroppedTreeDoesNotStandInForOneThatIsNowhereEvenIfItFitsExactly) {
  leak(9, {"h", "m"}, "i");
  leaf(6, {"f", "h"}, "g");
  quarantine(3);
  EXPECT_CODE(new_refitter().study(at(3), *this), Code::conflict);
  spoil_format(3);
  EXPECT_CODE(new_refitter().study(at(3), *this), Code::conflict);
  quarantine(9);  // Which makes it no younger.
  EXPECT_CODE(new_refitter().study(at(3), *this), Code::conflict);

  planted_by = no_lsn;  // This tree has been dropped too.
  EXPECT_EQ(release(3), "[..m: >5 f>6 h>9]");
}

TEST_F(RefitTest, NorOneThatAnEarlierVersionHasReleasedSince) {
  leak(9, {"h", "m"}, "i");
  leaf(9, {"h", "m"}, "i");
  leaf(6, {"f", "h"}, "g");
  quarantine(3);
  const Status studied = new_refitter().study(at(3), *this);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(studied.ok()) << "known bug: leaked leaf made young", "known bug");
}

TEST_F(RefitTest, AnyOlderPageOfTheTreeIsAProofForAChild) {
  planted_by = max_lsn;
  spoil_format(4);
  EXPECT_EQ(release(4), "[m..: m>7 t>8]");
}

TEST_F(RefitTest, ButNotAnEmptyLeafThatWasTakenWithoutOne) {
  leaf(9, {"h", "m"}, "");
  quarantine(9);
  leak(10, {"w", ""}, "x");
  leaf(6, {"f", "h"}, "g");
  quarantine(3);
  EXPECT_EQ(release(3), "[..m: >5 f>6 h>9]");

  leaf(8, {"t", "w"}, "u");
  quarantine(4);
  EXPECT_CODE(new_refitter().study(at(4), *this), Code::conflict);
}

TEST_F(RefitTest, OnlyTheOperatorCanWaiveTheProof) {
  leaf(9, {"h", "m"}, "i");
  plant();
  leaf(6, {"f", "h"}, "g");
  spoil_format(3);
  EXPECT_THAT(new_refitter().study(at(3), *this).message(), testing::HasSubstr("--without-proof"));
  is_proof_waived = true;
  EXPECT_EQ(release(3), "[..m: >5 f>6 h>9]");
}

TEST_F(RefitTest, ALeafWhoseKeysAnotherHasIsSetAside) {
  leak(9, {"h", "m"}, "i");
  leaf(10, {"f", "m"}, "j");  // A named child comes before a newer one.
  spoil_format(5);
  quarantine(3);
  EXPECT_EQ(release(3), "[..m: >5 f>6][h..m:] aside[f..m:] aside");
}

TEST_F(RefitTest, AlsoIfTheOtherGetsThemWithItsPlace) {
  leaf(6, {"f", "h"}, "g");
  leaf(9, {"h", "m"}, "h");
  inner(6, 1, {}, {});
  spoil_format(6);
  EXPECT_EQ(release(6), "[f..m:][h..m:] aside");
}

TEST_F(RefitTest, ALeafThatNothingLeadsToIsSetAsideAndNotMadeYoung) {
  leak(9, {"h", "m"}, "i");
  quarantine(9);
  EXPECT_EQ(release(9), "[h..m: i] aside");
}

TEST_F(RefitTest, AChildIsNotTakenForTheRootThatItsPageOnceWas) {
  leaf(9, {"h", "m"}, "i", RootId{4});
  spoil_format(4);
  EXPECT_EQ(release(4), "[m..: m>7 t>8]");
}

TEST_F(RefitTest, NoLeafTakesTheKeysOfOneThatIsYoungerThanTheSearch) {
  quarantine(3);
  Refitter refitter = new_refitter();
  ASSERT_OK(refitter.study(at(3), *this));
  leaf(6, {"f", "h"}, "g");
  leaf(9, {"h", "m"}, "h");
  quarantine(3);
  EXPECT_CODE(refitter.finish(at(3), *this), Code::conflict);
}

}  // namespace
}  // namespace spillway::storage
