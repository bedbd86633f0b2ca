// KeyFilter sums up the keys that a transaction has spilled, so that others seldom need to look into its
// layers: by their bounds, and by Bloom filters. One task adds keys. It may hand out copies, which share the
// filters' bits, and which any thread may ask meanwhile.
//   KF1. A copy never denies a key that was added before the copy was made.
//   KF2. Memory is bounded. Beyond some 17 million keys, or without room, it only admits more keys that were
//        never added.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace spillway::txn {

class KeyFilter {
 public:
  // Call it before adding so many keys, which lie within these bounds. It may suspend.
  void reserve(size_t keys, Bytes lowest, Bytes highest);
  void add(Bytes key);

  bool may_contain(Bytes key) const;

 private:
  // A filter cannot be made larger, so each has four times the room of the one before.
  struct Segment {
    std::shared_ptr<uint64_t[]> words;
    size_t size;  // A power of two.
  };

  void add_segment(size_t words);

  std::vector<Segment> segments_;
  size_t keys_in_last_segment_ = 0;
  std::string lowest_;
  std::string highest_;
};

}  // namespace spillway::txn
