#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace spillway::page {

// As Bytes::compare(). Most keys are a word or two long, and calling memcmp would cost more than comparing.
inline int compare_keys(Bytes left, Bytes right) {
  constexpr size_t word = sizeof(uint64_t);
  const size_t common = std::min(left.size(), right.size());
  if (common > 4 * word) return left.compare(right);
  if (common < word) {
    for (size_t at = 0; at < common; ++at) {
      if (left[at] != right[at]) return static_cast<uint8_t>(left[at]) - static_cast<uint8_t>(right[at]);
    }
  } else {
    // The last word may overlap the one before it.
    for (size_t at = 0; at < common; at += word) {
      const auto one = load<uint64_t>(left.data() + std::min(at, common - word));
      const auto other = load<uint64_t>(right.data() + std::min(at, common - word));
      if (one != other) return big_endian(one) < big_endian(other) ? -1 : 1;
    }
  }
  return left.size() < right.size() ? -1 : static_cast<int>(left.size() > right.size());
}

// The keys from `lower` up to, but not including, `upper`. No key sorts before the empty one, so an
// empty `upper` is free to mean "no upper bound". The default is every key. It owns no bytes.
struct KeySpan {
  Bytes lower;
  Bytes upper;

  bool is_below_upper(Bytes key) const { return upper.empty() || compare_keys(key, upper) < 0; }
  bool contains(Bytes key) const { return compare_keys(lower, key) <= 0 && is_below_upper(key); }
  bool is_empty() const { return !is_below_upper(lower); }

  // Whether the keys just before `end` are inside. An empty `end` is the end of all keys.
  bool contains_keys_before(Bytes end) const {
    return end.empty() ? upper.empty() : lower < end && (upper.empty() || end <= upper);
  }

  KeySpan intersection(const KeySpan& other) const {
    const bool other_ends_first = !other.upper.empty() && is_below_upper(other.upper);
    return {compare_keys(lower, other.lower) < 0 ? other.lower : lower,
            other_ends_first ? other.upper : upper};
  }

  bool operator==(const KeySpan&) const = default;
};

}  // namespace spillway::page
