#include "base/testing/status_matchers.h"
#include "io/random.h"
#include "page/page_editor.h"
#include "page/testing/redo_story.h"

namespace spillway::page {
namespace {

using namespace std::string_literals;

// The numbers on both sides of each power of two.
std::vector<uint64_t> edges_below(unsigned bits) {
  std::vector<uint64_t> numbers;
  for (unsigned bit = 0; bit < bits; ++bit) numbers.insert(numbers.end(), {(1ULL << bit) - 1, 1ULL << bit});
  return numbers;
}

TEST(Redo, AHeaderOfAnyPageVersionAndRootIsReadBackAlsoInSteps) {
  for (const uint64_t page : {0ULL, 0xffff'ffffULL, 1ULL << 32, 1ULL << 48, ~0ULL}) {
    for (const uint64_t previous : edges_below(64)) {
      for (const uint64_t root : edges_below(32)) {
        GroupBuilder redo;
        redo.begin_change(PageId{page}, Lsn{previous}, static_cast<RootId>(root));
        redo.insert("k", "v");
        const Bytes bytes = redo.finish().substr(sizeof(GroupHeader));
        const Record record = RecordReader(redo.finish(), Lsn{100}).next().value();
        ASSERT_EQ(std::tuple(raw(record.page), raw(record.previous), raw(record.root), record.encoded()),
                  std::tuple(page, previous, root, bytes));
        ASSERT_EQ(size_of_header(bytes.substr(0, RecordHeader::least_bytes)), record.header_size);
        const size_t second_step = least_size_of_record(bytes.substr(0, RecordHeader::least_bytes));
        ASSERT_EQ(least_size_of_record(bytes.substr(0, second_step)), bytes.size());
      }
    }
  }
}

TEST(Redo, ARecordCanBeMadeToFollowAVersionThatNeedsMoreBytesThanItsFirst) {
  for (const PageId page : {PageId{1}, PageId{1ULL << 48}}) {
    const Lsn start{1ULL << 50};
    GroupBuilder redo;
    redo.begin_change(page, Lsn{9}, RootId{70'000});
    redo.insert("k", "v");
    redo.set_previous(sizeof(GroupHeader), start, back_from(start, GiB));
    const Record record = RecordReader(redo.finish(), start).next().value();
    EXPECT_EQ(record.previous, back_from(start, GiB));
    EXPECT_EQ(record.root, RootId{70'000});
  }
}

TEST(Redo, EditsWithKeysAndValuesOfAnySizeAreReadBackAndNoPartOfOneIs) {
  for (const size_t key_size : {0, 29, 30, 31, 127, 128, 2112}) {
    for (const size_t size : {0, 1, 127, 128, 4096}) {
      const std::string key(key_size, 'k'), before(size, 'b'), after(size, 'a');
      for (const Edit& edit : std::initializer_list<Edit>{{EditKind::insert, key, 0, {}, after},
                                                          {EditKind::ensure_present, key, 0, {}, after},
                                                          {EditKind::erase, key, 0, before},
                                                          {EditKind::ensure_absent, key, 0, before},
                                                          {EditKind::patch, key, size, before, after},
                                                          {EditKind::patch, key, size, before, after, 0},
                                                          {EditKind::patch, key, size, before, key, 7}}) {
        std::string bytes;
        write_edit(edit, bytes);
        Decoder in(bytes);
        const auto fields = [](const Edit& e) {
          return std::tuple(raw(e.kind), e.key, e.offset, e.before, e.after, e.proof);
        };
        ASSERT_EQ(fields(read_edit(in).value()), fields(edit));
        ASSERT_TRUE(in.at_end());
        Decoder cut_short(Bytes(bytes).substr(0, bytes.size() - 1));
        ASSERT_FALSE(read_edit(cut_short).has_value());
      }
    }
  }
}

TEST(Redo, AnUpdateHasTheStoredLayout) {
  GroupBuilder redo;
  redo.begin_change(PageId{0x01020304}, Lsn{0x1000000000}, RootId{0x0506});
  redo.update("k", "12x456789", "123456789");
  EXPECT_EQ(to_hex(redo.finish().substr(sizeof(GroupHeader))),
            to_hex("\x04\x03\x02\x01\x18\x00\x06\x55\x00\x00\x00\x00\x20\x05"  // The header.
                   "\x16k\x02\x01x3\x83\x92\x06\xe3"s));
}

TEST(Redo, ARecordOfAnEarlierReleaseAppliesButIsNeverForced) {
  RedoStory story;
  Page page{};
  story.redo().begin_format(PageId{7}, {});
  story.redo().add_entry({"b", "old"});
  story.redo().add_entry({"c", "gone"});
  story.apply_to(page);
  const auto record_of = [&page](const std::string& edits) {
    const auto size = static_cast<uint16_t>(edits.size());
    return std::string(bytes_of(LongHeader{page.id(), page.lsn(), RootId{2}, size, RecordKind::change, 0})) +
           edits;
  };

  const std::string bytes = record_of("\1\1\0a\3\0new"s + "\3\1\0b\1\0\2\0ld\3\0dds"s + "\2\1\0c\4\0gone"s);
  Decoder in(bytes);
  ASSERT_OK(apply(read_record(in, Lsn{500}).value(), page));
  EXPECT_EQ(page.size(), 2);
  EXPECT_EQ(page.find("a"), "new");
  EXPECT_EQ(page.find("b"), "odds");

  const std::string off_by_a_bit = record_of("\3\1\0b\0\0\1\0n\1\0x"s);
  in = Decoder(off_by_a_bit);
  EXPECT_CODE(apply_or_quarantine(read_record(in, Lsn{600}).value(), page), Code::corrupt);
  EXPECT_EQ(page.find("b"), "odds");
}

// Its record is valid until the story goes on.
Record format_of_rows(RedoStory& story, absl::FunctionRef<std::string()> make_value, bool compresses) {
  story.redo().begin_format(PageId{7},
                            {.root = RootId{3}, .fences = {"key", "kez"}, .generation = Generation{9}},
                            {.below = Lsn{1}, .above = Lsn{2}, .boundary = "key 5"});
  for (int row = 100; row < 240; ++row) story.redo().add_entry({fmt::format("key {}", row), make_value()});
  if (compresses) story.redo().compress_format();
  return story.next_record();
}

std::string memo() { return std::string(100, 'm'); }

TEST(Redo, ACompressedFormatGivesTheSamePageAndAncestry) {
  RedoStory plain_story, story;
  const Record plain = format_of_rows(plain_story, memo, /*compresses=*/false);
  const Record compressed = format_of_rows(story, memo, /*compresses=*/true);
  EXPECT_LT(compressed.payload.size(), plain.payload.size() / 4);
  Decoder payload(compressed.payload);
  EXPECT_EQ(read_ancestry(payload).boundary, "key 5");

  Page expected{}, page{};
  ASSERT_OK(apply(plain, expected));
  ASSERT_OK(apply(compressed, page));
  EXPECT_EQ(page.size(), 140);
  EXPECT_EQ(page.bytes(), expected.bytes());
}

TEST(Redo, AFormatOfNoiseStaysAsItIs) {
  const auto payload_of = [](bool compresses) {
    io::Random random(1);
    const auto noise = [&] {
      std::string value = memo();
      std::ranges::generate(value, [&] { return static_cast<char>(random.next()); });
      return value;
    };
    RedoStory story;
    return std::string(format_of_rows(story, noise, compresses).payload);
  };
  EXPECT_EQ(payload_of(true), payload_of(false));
}

TEST(Redo, ACompressedFormatHasTheStoredLayoutAndNoImageMayHaveIt) {
  const std::string content = "\3\0\0\0\0\0\0\0"s + std::string(1, raw(Kind::node)) + "\0\0\0\1\0\1\0kv"s;
  const std::string compressed = std::string(11, '\0') + "\1\xf0\x03" + content;  // LZ4: 18 literals.
  const std::string no_ancestry(18, '\0');
  Page page{};
  ASSERT_OK(
      apply({.page = PageId{7}, .kind = RecordKind::format, .payload = no_ancestry + compressed}, page));
  EXPECT_EQ(page.find("k"), "v");
  EXPECT_FALSE(PageEditor(page).load_content(PageId{7}, compressed));
}

TEST(Redo, ACompressedFormatThatIsCutOrGarbledLeavesNoHalfOfAPage) {
  RedoStory story;
  const Record sound = format_of_rows(story, memo, /*compresses=*/true);
  for (size_t at = 0; at < sound.payload.size(); ++at) {
    std::string garbled(sound.payload);
    garbled[at] ^= '\x84';
    for (const Bytes payload : {sound.payload.substr(0, at), Bytes(garbled)}) {
      Record record = sound;
      record.payload = payload;
      Page page{};
      const bool has_applied = apply_or_quarantine(record, page).ok();
      ASSERT_TRUE(page.is_orderly()) << at;
      ASSERT_TRUE(has_applied || (page.is_quarantined() && page.size() == 0)) << at;
    }
  }
}

}  // namespace
}  // namespace spillway::page
