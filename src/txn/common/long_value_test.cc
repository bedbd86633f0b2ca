#include "txn/common/long_value.h"

#include <gtest/gtest.h>

#include <map>

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"

namespace spillway::txn {
namespace {

// Each line is a part.
struct Lines final : ValueLayout {
  std::vector<ValuePart> parts_of(Bytes value) const override {
    std::vector<ValuePart> parts;
    for (size_t end = value.find('\n'); end != Bytes::npos; end = value.find('\n')) {
      parts.push_back({parts.size(), value.substr(0, end)});
      value.remove_prefix(end + 1);
    }
    return parts;
  }
};

void store_chunks(const PackedValue& packed, std::map<std::string, std::string, std::less<>>& tree) {
  ChunkKeys chunks("key");
  for (auto [index, bytes, tag] : packed.new_pieces) {
    for (size_t at = 0; at < bytes.size(); at += chunks.chunk_bytes())
      tree[std::string(chunks.key(index++))] = std::string(bytes.substr(at, chunks.chunk_bytes())) + raw(tag);
  }
}

TEST(LongValue, ComesBackWholeOrWithoutSomePartsAndNoForgeryLeadsBeyondItsBounds) {
  io::Random random(1);
  std::string noise(6000, 'a');
  for (char& letter : noise) letter = static_cast<char>(letter + random.below(26));
  const std::string dull(9000, 'd');
  // They lie in the body, compressed in the row, in chunks, and compressed in chunks.
  const std::string value = "short\n" + dull + "\n" + noise + "\n" + noise + dull + "\nend";
  const Lines layout;
  const PackedValue packed = must(pack_value("key", value, &layout, {}, 0)).value();
  ASSERT_EQ(packed.new_pieces.size(), 2);

  std::map<std::string, std::string, std::less<>> tree;
  store_chunks(packed, tree);
  const auto unpack = [&](std::string stored, PartSet unwanted) {
    const auto read_chunk = [&](Bytes key, std::string& chunk) -> Result<bool> {
      const auto found = tree.find(key);
      if (found != tree.end()) chunk = found->second;
      return found != tree.end();
    };
    return must(unpack_long_value("key", stored, unwanted, read_chunk)) ? std::optional(stored)
                                                                        : std::nullopt;
  };
  EXPECT_TRUE(unpack(packed.stored_value, 0) == value);
  EXPECT_TRUE(unpack(packed.stored_value, 0b1101) == "short\n" + dull + std::string("\n\0\n\0\nend", 8));

  int refusals = 0;
  for (int round = 0; round < 3000; ++round) {
    std::string forged = packed.stored_value;
    forged[random.below(forged.size())] = static_cast<char>(random.below(round % 2 == 0 ? 256 : 4));
    if (round % 5 == 0) forged.erase(random.below(forged.size()), random.below(20));
    const std::optional<std::string> outcome = unpack(forged, random.below(16));
    refusals += outcome ? 0 : 1;
    EXPECT_LE(outcome.value_or("").size(), max_value_bytes);
  }
  EXPECT_GT(refusals, 1000);
}

TEST(LongValue, OnlyAChecksumThatDiffersCountsAgainstARow) {
  io::Random random(1);
  const auto line = [&] {
    std::string noise(6000, 'a');
    for (char& letter : noise) letter = static_cast<char>(letter + random.below(26));
    return noise + "\n";
  };
  const Lines layout;
  std::map<std::string, std::string, std::less<>> tree;
  const auto write = [&](const std::string& value, Bytes old, PartSet unchanged) {
    const PackedValue packed = must(pack_value("key", value, &layout, old, unchanged)).value();
    store_chunks(packed, tree);
    return packed.stored_value;
  };
  const auto is_kept = [&](Bytes stored) {
    return must(are_chunks_of_one_version("key", stored, [&](Bytes key, std::string& chunk) -> Result<bool> {
      chunk = tree.at(std::string(key));
      return true;
    }));
  };
  const std::string inserted = write(line() + line(), {}, 0);
  std::string without_checksums = inserted;  // As 0.3.0 writes it.
  without_checksums.erase(inserted.size() - sizeof(Tag) - 2 * sizeof(uint32_t), 2 * sizeof(uint32_t));
  EXPECT_TRUE(is_kept(inserted));
  const auto forget_tags = [&] {
    for (auto& [key, chunk] : tree) chunk.back() = raw(Tag::whole);
  };
  forget_tags();
  EXPECT_TRUE(is_kept(without_checksums));

  const std::string updated = write(line() + "?\n", inserted, 0b10);
  EXPECT_TRUE(is_kept(updated));
  EXPECT_FALSE(is_kept(inserted));
  EXPECT_FALSE(is_kept(without_checksums));
  EXPECT_TRUE(lacks_a_checksum(without_checksums));
  EXPECT_FALSE(lacks_a_checksum(updated));
  EXPECT_TRUE(is_kept(write("\n?\n", updated, 0b10)));
  EXPECT_TRUE(is_kept(write(line() + "?\n", without_checksums, 0b10)));
  EXPECT_FALSE(is_kept(updated));
}

}  // namespace
}  // namespace spillway::txn
