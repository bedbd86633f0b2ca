#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace spillway::page {

// The keys from `lower` up to, but not including, `upper`. No key sorts before the empty one, so an
// empty `upper` is free to mean "no upper bound". The default is every key. It owns no bytes.
struct KeySpan {
  Bytes lower;
  Bytes upper;

  bool is_below_upper(Bytes key) const { return upper.empty() || key < upper; }
  bool contains(Bytes key) const { return lower <= key && is_below_upper(key); }
  bool is_empty() const { return !is_below_upper(lower); }

  // Whether the keys just before `end` are inside. An empty `end` is the end of all keys.
  bool contains_keys_before(Bytes end) const {
    return end.empty() ? upper.empty() : lower < end && (upper.empty() || end <= upper);
  }

  KeySpan intersection(const KeySpan& other) const {
    const bool other_ends_first = !other.upper.empty() && is_below_upper(other.upper);
    return {std::max(lower, other.lower), other_ends_first ? other.upper : upper};
  }

  bool operator==(const KeySpan&) const = default;
};

}  // namespace spillway::page
