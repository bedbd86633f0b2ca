#include "txn/trees/key_filter.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <bit>

#include "base/check.h"
#include "base/memory_account.h"
#include "base/units.h"
#include "io/tasks/preemption.h"

namespace spillway::txn {
namespace {

// A key sets a few bits of one word, so a question costs one cache miss for each segment. A full segment
// admits one stranger in 200.
constexpr int bits_per_key = 5;
constexpr size_t keys_per_word = 4;
constexpr size_t growth = 4;
constexpr size_t fewest_words = 128;
constexpr size_t most_words = 16 * MiB / sizeof(uint64_t);

// The seed is no secret. Keys that are chosen to collide only cost a look into the layers.
uint64_t hash_of(Bytes key) { return XXH3_64bits(key.data(), key.size()); }

uint64_t bits_of(uint64_t hash) {
  uint64_t bits = 0;
  for (int count = 0; count < bits_per_key; ++count, hash <<= 6) bits |= uint64_t{1} << (hash >> 58);
  return bits;
}

}  // namespace

void KeyFilter::reserve(size_t keys, Bytes lowest, Bytes highest) {
  if (segments_.empty() || lowest < lowest_) lowest_ = lowest;
  if (segments_.empty() || highest > highest_) highest_ = highest;
  const size_t last_words = segments_.empty() ? 0 : segments_.back().size;
  if (keys_in_last_segment_ + keys <= last_words * keys_per_word || last_words == most_words) return;

  const size_t wanted = std::max(std::bit_ceil(keys / keys_per_word), last_words * growth);
  const size_t words = std::clamp(wanted, fewest_words, most_words);
  // Most of the room must stay for the writes themselves.
  if (segments_.empty() || has_memory_for(growth * words * sizeof(uint64_t), MemoryNeed::spillable)) {
    add_segment(words);
  }
}

void KeyFilter::add_segment(size_t words) {
  Segment segment{std::make_unique_for_overwrite<uint64_t[]>(words), words};
  // The first touch of 16 MiB takes longer than a payment should wait.
  constexpr int32_t steps_to_clear = 4;
  for (size_t first = 0; first < words; first += fewest_words) {
    std::fill_n(segment.words.get() + first, fewest_words, 0);
    io::preemption_point(steps_to_clear).ignore();
  }
  segments_.push_back(std::move(segment));
  keys_in_last_segment_ = 0;
}

void KeyFilter::add(Bytes key) {
  CHECK(!segments_.empty() && lowest_ <= key && key <= highest_);  // KF1.
  const uint64_t hash = hash_of(key);
  const Segment& segment = segments_.back();
  const std::atomic_ref word(segment.words.get()[hash & (segment.size - 1)]);
  word.store(word.load(std::memory_order_relaxed) | bits_of(hash), std::memory_order_relaxed);
  ++keys_in_last_segment_;
}

bool KeyFilter::may_contain(Bytes key) const {
  if (key < lowest_ || key > highest_) return false;
  const uint64_t hash = hash_of(key);
  const uint64_t bits = bits_of(hash);
  return std::ranges::any_of(segments_, [&](const Segment& segment) {
    const std::atomic_ref word(segment.words.get()[hash & (segment.size - 1)]);
    return (word.load(std::memory_order_relaxed) & bits) == bits;
  });
}

}  // namespace spillway::txn
