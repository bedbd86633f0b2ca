#pragma once

#include <compare>
#include <cstdint>

#include "memory/placement.h"

namespace spillway::memory {

// Where a page's remote copy is: a node, and which of that node's lives. An empty restart thus disowns
// all of a node's copies without a visit to any of them. It is only a hint, for no copy is used
// unverified (R2), and that is why a few bits are enough to count the lives.
class Holder {
 public:
  static constexpr size_t max_nodes = 1023;

  static constexpr Holder nobody() { return {}; }
  // After a takeover: if there is a copy, it is at the page's home.
  static constexpr Holder presumed() { return {no_node, 1}; }

  constexpr Holder() = default;
  constexpr Holder(NodeSlot slot, unsigned life)
      : bits_(static_cast<uint16_t>(life << slot_bits | raw(slot))) {}

  NodeSlot slot() const { return NodeSlot{static_cast<uint16_t>(bits_ & max_nodes)}; }
  Holder next_life() const { return {slot(), (bits_ >> slot_bits) + 1U}; }

  auto operator<=>(const Holder&) const = default;

 private:
  static constexpr int slot_bits = 10;

  uint16_t bits_ = 0;
};

}  // namespace spillway::memory
