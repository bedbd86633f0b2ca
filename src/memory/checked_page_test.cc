#include "memory/checked_page.h"

#include "base/testing/status_matchers.h"
#include "io/random.h"
#include "page/apply.h"
#include "page/group_builder.h"

namespace spillway::memory {
namespace {

// Changes a plain page at random, and yields the records that did it.
class RandomLeaf {
 public:
  explicit RandomLeaf(uint64_t seed) : random_(seed) {}

  const page::Page& page() const { return *page_; }
  std::string any_key() { return fmt::format("key{:04}", random_.below(300)); }

  page::Record format() {
    group_.begin_format(PageId{9}, {.fences = {"key", "kez"}});
    return apply();
  }

  page::Record change() {
    const std::string key = any_key();
    const std::optional<Bytes> old_value = page_->find(key);
    std::string value(random_.chance(0.5) && old_value ? old_value->size() : random_.below(300), 'x');
    for (char& byte : value) byte = static_cast<char>(random_.next());
    const bool fits = page::Page::footprint({key, value}) <= page_->free_bytes();
    if (!old_value && !fits) return change();
    group_.clear();
    group_.begin_change(*page_);
    if (!old_value) {
      group_.insert(key, value);
    } else if (!fits || random_.chance(0.4)) {
      group_.erase(key, *old_value);
    } else {
      group_.update(key, *old_value, value);
    }
    return apply();
  }

  // What a node should give for one key.
  std::string slice_of(const std::string& key) const {
    std::string image;
    CHECK(page_->write_slice_image({key, key + '\0'}, image));
    return image;
  }

 private:
  page::Record apply() {
    const page::Record record = *page::RecordReader(group_.finish(), page_->lsn() + 100).next();
    CHECK_OK(page::apply(record, *page_));
    return record;
  }

  io::Random random_;
  page::GroupBuilder group_;
  std::unique_ptr<page::Page> page_ = std::make_unique<page::Page>();
};

TEST(CheckedPage, InsertsPatchesErasesAndCompactionsAreNeverTakenForDamage) {
  RandomLeaf leaf(1);
  const auto copy = std::make_unique<CheckedPage>();
  ASSERT_TRUE(copy->format(leaf.format()));
  for (int step = 0; step < 5000; ++step) {
    ASSERT_TRUE(copy->apply(leaf.change()));
    std::string whole;
    ASSERT_TRUE(copy->write_whole(whole)) << "step " << step;
  }
  EXPECT_EQ(copy->version(), leaf.page().lsn());
}

TEST(CheckedPage, ARecordAfterAGapIsRefused) {
  RandomLeaf leaf(1);
  const auto copy = std::make_unique<CheckedPage>();
  ASSERT_TRUE(copy->format(leaf.format()));
  leaf.change();
  EXPECT_FALSE(copy->apply(leaf.change()));
}

TEST(CheckedPage, AFlippedBitIsFoundOrHarmlessHoweverThePageIsChangedAfterwards) {
  RandomLeaf leaf(2);
  io::Random random(3);
  const auto sound = std::make_unique<CheckedPage>();
  const auto damaged = std::make_unique<CheckedPage>();
  ASSERT_TRUE(sound->format(leaf.format()));
  int slices_from_damaged_pages = 0;
  for (int trial = 0; trial < 4000; ++trial) {
    *damaged = *sound;
    reinterpret_cast<char*>(damaged.get())[random.below(sizeof(CheckedPage))] ^=
        static_cast<char>(1 << random.below(8));
    for (int step = 0; step < 4; ++step) {
      const page::Record record = leaf.change();
      ASSERT_TRUE(sound->apply(record));
      if (!damaged->apply(record)) break;
      const std::string key = leaf.any_key();
      std::string image;
      if (!damaged->write_slice({key, key + '\0'}, image)) break;
      ASSERT_EQ(image, leaf.slice_of(key)) << "trial " << trial;
      ++slices_from_damaged_pages;
    }
    std::string whole;
    ASSERT_FALSE(damaged->write_whole(whole)) << "trial " << trial;
  }
  EXPECT_GT(slices_from_damaged_pages, 4000);
}

}  // namespace
}  // namespace spillway::memory
