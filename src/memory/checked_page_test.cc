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

TEST(CheckedPage, ALeafWhoseEntriesAreAllWantedGoesWithoutItsFreeSpaceAndNeverDamaged) {
  page::GroupBuilder group;
  group.begin_format(PageId{9}, {.fences = {"b", "c"}, .generation = page::Generation{5}});
  for (const char* key : {"b chunk 0", "b chunk 1"}) group.add_entry({key, std::string(3000, key[8])});
  const auto copy = std::make_unique<CheckedPage>();
  ASSERT_TRUE(copy->format(*page::RecordReader(group.finish(), Lsn{100}).next()));
  const page::KeySpan chunks{"b chunk 0", "b chunk 2"};
  std::string expected, answer;
  ASSERT_TRUE(copy->write_image(expected) && copy->write_slice(chunks, answer));
  EXPECT_LT(answer.size(), 6100);
  EXPECT_EQ(answer, expected);

  const auto damaged = std::make_unique<CheckedPage>();
  for (size_t offset = 0; offset < sizeof(CheckedPage); ++offset) {
    *damaged = *copy;
    reinterpret_cast<char*>(damaged.get())[offset] ^= 1;
    answer.clear();
    ASSERT_TRUE(!damaged->write_slice(chunks, answer) || answer == expected) << offset;
  }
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

// A sound leaf, and every kind of request that a node may get for it.
class LeafAndRequests {
 public:
  using KeyOf = std::string (*)(int);

  // Its keys have the even numbers from 100 to 198.
  explicit LeafAndRequests(KeyOf key_of) {
    page::GroupBuilder group;
    const std::string lower = key_of(100);
    const std::string upper = key_of(200);
    group.begin_format(PageId{9}, {.fences = {lower, upper}});
    for (int number = 100; number < 200; number += 2) group.add_entry({key_of(number), value_of(number)});
    format_ = group.finish();
    CHECK_OK(page::apply(record_in(format_, Lsn{8}), *page_));
    CHECK(sound_->format(record_in(format_, Lsn{8})));

    for (const int number : {100, 131, 160, 198}) spans_.emplace_back(key_of(number), key_of(number) + '\0');
    spans_.emplace_back(key_of(120), key_of(141));
    spans_.emplace_back(key_of(50), key_of(131));  // As for a descending scan, it begins before the leaf.
    spans_.emplace_back("", key_of(111));
    spans_.emplace_back(key_of(185), "");
    spans_.emplace_back(key_of(50), key_of(250));

    const auto add_change = [&](auto edit) {
      group.clear();
      group.begin_change(*page_);
      edit();
      changes_.emplace_back(group.finish());
    };
    add_change([&] { group.insert(key_of(131), "new"); });
    add_change([&] { group.insert(key_of(199), "last"); });
    add_change([&] { group.erase(key_of(160), value_of(160)); });
    add_change([&] { group.update(key_of(130), value_of(130), value_of(999)); });
    add_change([&] { group.update(key_of(130), value_of(130), "shorter"); });
  }

  const CheckedPage& sound() const { return *sound_; }
  Bytes gap() const { return page_->gap(); }

  // For each request its answer, or nothing if the copy was rejected. Changes are judged by the slices after
  // them.
  std::vector<std::optional<std::string>> answers_of(const CheckedPage& copy) {
    std::vector<std::optional<std::string>> answers;
    const auto ask = [&](bool is_usable, size_t span_count) {
      for (const auto& [lower, upper] : std::span(spans_).first(span_count)) {
        std::string answer;
        const bool is_given = is_usable && scratch_->write_slice({lower, upper}, answer);
        answers.push_back(is_given ? std::optional(std::move(answer)) : std::nullopt);
      }
    };
    *scratch_ = copy;
    ask(true, spans_.size());
    for (const std::string& change : changes_) {
      *scratch_ = copy;
      ask(scratch_->apply(record_in(change, page_->lsn())), spans_.size() - 1);
    }
    return answers;
  }

 private:
  static std::string value_of(int number) { return fmt::format("the value of row {}", number); }
  static page::Record record_in(Bytes group, Lsn start) { return *page::RecordReader(group, start).next(); }

  std::string format_;
  std::vector<std::pair<std::string, std::string>> spans_;
  std::vector<std::string> changes_;
  std::unique_ptr<page::Page> page_ = std::make_unique<page::Page>();
  std::unique_ptr<CheckedPage> sound_ = std::make_unique<CheckedPage>();
  std::unique_ptr<CheckedPage> scratch_ = std::make_unique<CheckedPage>();
};

TEST(CheckedPage, WhicheverByteIsDamagedEachRequestGetsTheRightAnswerOrNone) {
  const LeafAndRequests::KeyOf kinds_of_key[] = {
      // The slots alone tell these apart.
      [](int number) { return std::string{'k', static_cast<char>(number)}; },
      // All have the same head, as the keys of one merchant do, so every search reads them.
      [](int number) { return fmt::format("merchant {} reference {:03}", number / 100, number); },
      [](int number) { return fmt::format("{:03}{}", number, std::string(number % 7 * 10, '\0')); },
  };
  const auto damaged = std::make_unique<CheckedPage>();
  for (const LeafAndRequests::KeyOf key_of : kinds_of_key) {
    LeafAndRequests leaf(key_of);
    const std::vector<std::optional<std::string>> right = leaf.answers_of(leaf.sound());
    ASSERT_TRUE(std::ranges::all_of(right, &std::optional<std::string>::has_value));
    // The middle of the gap is all alike, so a sample of it will do.
    const size_t dull_from = 2 * KiB;
    const size_t dull_until = leaf.gap().size() - 2 * KiB;
    for (size_t byte = 0; byte < sizeof(CheckedPage);
         byte += byte >= dull_from && byte < dull_until ? 61 : 1) {
      *damaged = leaf.sound();
      char& victim = reinterpret_cast<char*>(damaged.get())[byte];
      // Mostly smaller, which sends a search too far, and else larger.
      victim = static_cast<char>(victim != 0 && byte % 4 != 0 ? 0 : ~victim);
      const std::vector<std::optional<std::string>> answers = leaf.answers_of(*damaged);
      for (size_t request = 0; request < right.size(); ++request) {
        ASSERT_TRUE(!answers[request] || answers[request] == right[request])
            << "byte " << byte << ", request " << request << ", keys like " << key_of(100);
      }
    }
  }
}

}  // namespace
}  // namespace spillway::memory
