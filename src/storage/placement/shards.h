// Extents are dealt out to a fixed number of shards in turn, and it is shards that are placed on
// stores. So nothing that describes or changes the placement grows with the data.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <vector>

#include "storage/placement/layout.h"

namespace spillway::storage {

inline constexpr size_t shard_count = 256;
using Shard = size_t;

constexpr Shard shard_of(ExtentId extent) { return raw(extent) % shard_count; }

// A set of the numbers below `Size`. Unlike std::bitset, it has a layout that can be stored.
template <size_t Size>
class BitSet {
 public:
  static constexpr BitSet all() { return ~BitSet(); }

  constexpr bool contains(size_t member) const { return (words_[member / 64] >> member % 64 & 1) != 0; }
  constexpr void insert(size_t member) { words_[member / 64] |= uint64_t{1} << member % 64; }
  constexpr void erase(size_t member) { words_[member / 64] &= ~(uint64_t{1} << member % 64); }
  constexpr bool empty() const { return *this == BitSet(); }
  constexpr size_t size() const {
    size_t count = 0;
    for (const uint64_t word : words_) count += std::popcount(word);
    return count;
  }

  template <typename Visit>
  constexpr void for_each(Visit visit) const {
    for (size_t i = 0; i < words_.size(); ++i) {
      for (uint64_t word = words_[i]; word != 0; word &= word - 1) visit(i * 64 + std::countr_zero(word));
    }
  }

  constexpr BitSet operator~() const {
    BitSet others = *this;
    for (uint64_t& word : others.words_) word = ~word;
    return others;
  }
  constexpr BitSet operator&(BitSet other) const {
    for (size_t i = 0; i < words_.size(); ++i) other.words_[i] &= words_[i];
    return other;
  }
  constexpr BitSet operator|(const BitSet& other) const { return ~(~*this & ~other); }
  constexpr BitSet operator-(const BitSet& other) const { return *this & ~other; }
  bool operator==(const BitSet&) const = default;

 private:
  static_assert(Size % 64 == 0);
  std::array<uint64_t, Size / 64> words_{};
};

using ShardSet = BitSet<shard_count>;

// All the extents that are in some shards.
struct ExtentList {
  ShardSet shards;
  std::vector<ExtentId> extents;
};

}  // namespace spillway::storage
