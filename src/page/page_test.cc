#include <functional>
#include <map>

#include "base/checksum.h"
#include "base/testing/status_matchers.h"
#include "io/random.h"
#include "page/testing/redo_story.h"

namespace spillway::page {
namespace {

using Model = std::map<std::string, std::string>;

Model contents(const Page& page) {
  Model model;
  for (size_t i = 0; i < page.size(); ++i) model.emplace(page.key(i), page.value(i));
  return model;
}

class PageTest : public testing::Test {
 protected:
  PageTest() {
    redo.begin_format(id, {.root = RootId{2}, .fences = {"key", "kez"}});
    for (char c = 'a'; c <= 'z'; ++c) redo.add_entry({std::string("key") + c, std::string(400, c)});
    story.apply_to(page);
  }

  static constexpr PageId id{7};
  RedoStory story;
  GroupBuilder& redo = story.redo();
  Page page{};
};

TEST_F(PageTest, ASealedPageHoldsNothingOfWhatWasInItsMemoryBefore) {
  std::string image;
  page.write_image(image);
  const auto sealed_over = [&](char filling, Bytes content) {
    Page copy;
    std::memset(copy.data(), filling, page_bytes);
    copy.read_image(content).ignore();
    copy.seal();
    return std::string(copy.bytes());
  };
  EXPECT_TRUE(sealed_over('\x11', image) == sealed_over('\xee', image));
  EXPECT_TRUE(sealed_over('\x11', "no image") == sealed_over('\xee', "no image"));
}

TEST_F(PageTest, APageKeepsItsGenerationAndASliceIsNoLargerForIt) {
  std::string slice_without;
  ASSERT_TRUE(page.write_slice_image({"keya", "keyb"}, slice_without));
  Shape shape = page.shape();
  shape.generation = Generation{UINT64_MAX};
  redo.begin_format(id, shape);
  for (size_t i = 0; i < page.size(); ++i) redo.add_entry(page.entry(i));
  story.apply_to(page);
  redo.truncate(page, "keym");
  story.apply_to(page);

  std::string image;
  page.write_image(image);
  ASSERT_OK(page.read_image(image));
  EXPECT_EQ(page.generation(), Generation{UINT64_MAX});
  std::string slice;
  ASSERT_TRUE(page.write_slice_image({"keya", "keyb"}, slice));
  EXPECT_EQ(slice.size(), slice_without.size());
}

TEST_F(PageTest, AnImageOfALaterFormatIsRefusedAsSuch) {
  constexpr size_t offset_of_format = sizeof(ImageHeader) + 10;
  std::string image;
  page.write_image(image);
  image[offset_of_format] = 3;
  store(image.data(), crc32c(Bytes(image).substr(sizeof(uint32_t))));
  EXPECT_NE(page.read_image(image).message().find("a later version"), Bytes::npos);
}

TEST_F(PageTest, AFreedPageKeepsNothingButItsVersion) {
  const Lsn before = page.lsn();
  redo.free(id);
  EXPECT_EQ(redo.size(), sizeof(GroupHeader) + RecordHeader::least_bytes);
  story.apply_to(page);
  EXPECT_EQ(page.kind(), Kind::free);
  EXPECT_EQ(page.size(), 0);
  EXPECT_GT(page.lsn(), before);
}

TEST(KeyOrder, KeysOfAnyLengthCompareAsTheirBytesDo) {
  io::Random random(1);
  for (int round = 0; round < 100'000; ++round) {
    std::string left(random.below(40), 'a');
    std::string right(random.below(2) == 0 ? left.size() : random.below(40), 'a');
    for (std::string* key : {&left, &right}) {
      if (!key->empty()) (*key)[random.below(key->size())] = "\0a\xff"[random.below(3)];
    }
    ASSERT_EQ(compare_keys(left, right) <=> 0, left <=> right) << to_hex(left) << " " << to_hex(right);
  }
}

TEST_F(PageTest, ASearchIsRightHoweverUnevenlyTheKeysLie) {
  const auto key_of = [](uint32_t number) { return std::string(bytes_of(big_endian(number))); };
  const std::vector<std::function<uint32_t(uint32_t)>> spreads{
      [](uint32_t n) { return n << 22; }, [](uint32_t n) { return n * n * n * 16; },
      [](uint32_t n) { return UINT32_MAX - 1 - (499 - n) * (499 - n) * (499 - n) * 16; },
      [](uint32_t n) { return (n / 100 << 28) + 2 * n; }};
  for (const auto& spread : spreads) {
    for (const std::string& upper : {std::string(), key_of(UINT32_MAX) + "z"}) {
      redo.begin_format(id, {.root = RootId{2}, .fences = {"", upper}});
      for (uint32_t n = 0; n < 500; ++n) redo.add_entry({key_of(spread(n)), ""});
      story.apply_to(page);
      for (uint32_t n = 0; n < 500; ++n) {
        ASSERT_EQ(page.search(key_of(spread(n))).index, n);
        ASSERT_EQ(page.search(key_of(spread(n) + 1)).index, n + 1);
      }
    }
  }
}

TEST_F(PageTest, RandomEditsAgreeWithAMap) {
  io::Random random(1);
  Model model = contents(page);
  for (int step = 0; step < 20000; ++step) {
    std::string key = "key";
    for (uint64_t size = random.below(4); size > 0; --size) key += "\0a\xff"[random.below(3)];
    const std::string value(random.below(600), static_cast<char>('a' + random.below(2)));
    const auto old = model.find(key);
    redo.begin_change(page);
    if (old != model.end() && (random.chance(0.3) || value.size() > page.free_bytes())) {
      redo.erase(key, old->second);
      model.erase(old);
    } else if (old != model.end()) {
      redo.update(key, old->second, value);
      old->second = value;
    } else if (Page::footprint({key, value}) <= page.free_bytes()) {
      redo.insert(key, value);
      model[key] = value;
    }
    story.apply_to(page);
    ASSERT_EQ(contents(page), model);
    ASSERT_EQ(page.find(key).has_value(), model.contains(key));
  }
  page.seal();
  EXPECT_OK(page.verify(id, page.lsn()));
}

TEST_F(PageTest, ChangingABalanceDoesNotLogTheRow) {
  std::string row(400, 'c');
  row[8] = 'x';
  redo.begin_change(page);
  redo.update("keyc", *page.find("keyc"), row);
  EXPECT_LT(redo.size(), 50);
  story.apply_to(page);
  EXPECT_EQ(page.find("keyc"), row);
}

TEST_F(PageTest, ChangingBothEndsOfARowDoesNotLogItsMiddle) {
  std::string row(400, 'c');
  for (size_t middle = 0; middle < row.size(); ++middle) {
    for (const size_t at : {size_t{2}, middle, size_t{395}}) ++row[at];
    redo.begin_change(page);
    redo.update("keyc", *page.find("keyc"), row);
    EXPECT_LT(redo.size(), 170);
    story.apply_to(page);
    ASSERT_EQ(page.find("keyc"), row);
  }
}

TEST_F(PageTest, AGapOrARepeatInTheRedoIsRefusedAndChangesNothing) {
  redo.begin_change(page);
  redo.insert("key0", "value");
  Record record = story.next_record();
  ASSERT_OK(apply(record, page));
  const Model before = contents(page);
  EXPECT_CODE(apply(record, page), Code::corrupt);
  record.previous = page.lsn() + 1;
  EXPECT_CODE(apply(record, page), Code::corrupt);
  EXPECT_EQ(contents(page), before);
}

TEST_F(PageTest, HalfOfARecordIsNeverVisible) {
  redo.begin_change(page);
  redo.insert("key0", "fine");
  redo.erase("keyb", "not what it holds");
  EXPECT_CODE(apply(story.next_record(), page), Code::corrupt);
  EXPECT_EQ(page.kind(), Kind::blank);
}

TEST_F(PageTest, VerifyRefusesAnyFlippedByteAnotherPageAndAnotherVersion) {
  page.seal();
  EXPECT_CODE(page.verify(id + 1, page.lsn()), Code::corrupt);
  EXPECT_CODE(page.verify(id, page.lsn() + 1), Code::corrupt);
  for (size_t at = 0; at < page_bytes; ++at) {
    page.data()[at] ^= 4;
    ASSERT_FALSE(page.verify().ok()) << at;
    page.data()[at] ^= 4;
  }
  EXPECT_OK(page.verify(id, page.lsn()));
}

TEST_F(PageTest, ASliceTakesTheSameRedoAndHasTheSameRoomAsItsLeaf) {
  std::string image;
  ASSERT_TRUE(page.write_slice_image({"keyc", "keyd"}, image));
  EXPECT_LT(image.size(), 500);
  Page slice{};
  ASSERT_OK(slice.read_image(image));

  redo.begin_change(page);
  redo.update("keyc", *page.find("keyc"), "short");
  redo.insert("keycc", "new");
  const Record record = story.next_record();
  ASSERT_OK(apply(record, page));
  ASSERT_OK(apply(record, slice));
  EXPECT_OK(slice.expect(id, page.lsn()));
  EXPECT_EQ(slice.free_bytes(), page.free_bytes());
  EXPECT_EQ(contents(slice), (Model{{"keyc", "short"}, {"keycc", "new"}}));

  redo.begin_change(page);
  redo.insert("keydd", "outside");
  const Record outside = story.next_record();
  ASSERT_OK(apply(outside, page));
  ASSERT_OK(apply(outside, slice));
  EXPECT_EQ(slice.free_bytes(), page.free_bytes());
  EXPECT_EQ(contents(slice), (Model{{"keyc", "short"}, {"keycc", "new"}}));

  // Three of these four presume wrongly.
  Model expected = contents(page);
  redo.begin_change(page);
  redo.ensure_absent("keyb", "something else");
  redo.ensure_present("keyc", "again");
  redo.ensure_absent("keydc", "never there");
  redo.ensure_present("keyde", "new");
  const Record presumed = story.next_record();
  ASSERT_OK(apply(presumed, page));
  ASSERT_OK(apply(presumed, slice));
  ASSERT_EQ(expected.erase("keyb"), 1);
  expected["keyc"] = "again";
  expected["keyde"] = "new";
  EXPECT_EQ(contents(page), expected);
  EXPECT_EQ(contents(slice), (Model{{"keyc", "again"}, {"keycc", "new"}}));
  EXPECT_LE(slice.free_bytes(), page.free_bytes());
}

TEST_F(PageTest, ADamagedOrShortImageIsRefused) {
  std::string image;
  page.write_image(image);
  Page copy{};
  ASSERT_OK(copy.read_image(image));
  EXPECT_EQ(contents(copy), contents(page));
  EXPECT_CODE(copy.read_image(Bytes(image).substr(0, image.size() - 408)), Code::corrupt);
  image[100] ^= 1;
  EXPECT_CODE(copy.read_image(image), Code::corrupt);
  EXPECT_CODE(copy.read_image(""), Code::corrupt);
}

TEST_F(PageTest, TruncatingDropsWhatIsBeyondTheNewFence) {
  redo.truncate(page, "keyc");
  story.apply_to(page);
  EXPECT_EQ(page.size(), 2);
  EXPECT_EQ(page.fences(), (KeySpan{"key", "keyc"}));
  EXPECT_TRUE(page.find("keyb"));
}

TEST(Group, IsIncompleteUntilItsLastByteAndCorruptIfOneChanges) {
  GroupBuilder redo;
  redo.begin_format(PageId{1}, {});
  std::string group(redo.finish());
  EXPECT_EQ(must(check_group(group + "more")), group.size());
  EXPECT_EQ(must(check_group(Bytes(group).substr(0, group.size() - 1))), 0);
  group.back() ^= 1;
  EXPECT_CODE(check_group(group), Code::corrupt);
  EXPECT_CODE(check_group(std::string(64, '\0')), Code::corrupt);
}

}  // namespace
}  // namespace spillway::page
