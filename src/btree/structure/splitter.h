// Splitter makes room in leaves, before a batch is applied. Any task may call it.
// Each call takes one step: it splits the leaf, or an ancestor that must be split first, or finds
// that somebody else has changed things. The caller looks again, and repeats until there is room.
#pragma once

#include <array>
#include <atomic>
#include <span>

#include "btree/structure/workshop.h"

namespace spillway::btree {

class Splitter {
 public:
  explicit Splitter(Workshop& workshop) : workshop_(workshop) {}

  // For the leaf of the first of `pending`, which are sorted and belong to one tree.
  Status make_room(std::span<const Mutation> pending, size_t spare_bytes, io::Deadline deadline);

  uint64_t splits() const { return splits_.value(); }

 private:
  // Says where a node is to be split, or that it need not be.
  using Chooser = absl::FunctionRef<std::optional<std::string>(const page::Page&)>;
  // A separator for which the parent had no room.
  using Overflow = std::optional<std::string>;

  Result<Overflow> split(const Destination& node, Chooser choose, io::Deadline deadline);
  Result<Overflow> split_below_parent(const Destination& node, PageId id, Chooser choose,
                                      io::Deadline deadline);
  Status push_root_down(const Destination& node, Chooser choose, io::Deadline deadline);

  Workshop& workshop_;
  Counter splits_;
  std::array<std::atomic<PageId>, 64> being_split_{};  // Some of the leaves, by a hash. It is only a hint.
};

}  // namespace spillway::btree
