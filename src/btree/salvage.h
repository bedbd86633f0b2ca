// Getting the entries out of a damaged tree.
//   SV1. A gap is a range of keys for which a search fails as corrupt. Nobody can change those keys.
//   SV2. The entries of a gap come only from leaves that bear the tree's name. Trees of generation zero have
//        shared their names, so there a node of the tree must point to the leaf too, until the strays of
//        older versions have been freed. Example: table A is dropped and leaves a leaf behind; B gets A's
//        root; B's inner node is quarantined. By its root and its keys, A's leaf would pass for one of B's.
//   SV3. A sound leaf has had all its redo, so its keys lose nothing. All other keys of a gap are reported.
#pragma once

#include <string>
#include <vector>

#include "btree/structure/workshop.h"

namespace spillway::btree {

struct KeyInterval {
  std::string lower;
  std::string upper;  // Empty if there is no bound.

  page::KeySpan span() const { return {lower, upper}; }
  // So that it has those keys too, and all in between.
  void widen_to(page::KeySpan keys) {
    if (keys.lower < lower) lower = keys.lower;
    if (!upper.empty() && keys.is_below_upper(upper)) upper = keys.upper;
  }
};

using TakeEntries = absl::FunctionRef<Status(std::span<const page::Entry>)>;

// Reads all leaves that can be reached, and passes on their entries. Returns the gaps, in order.
Result<std::vector<KeyInterval>> read_around_gaps(Workshop& workshop, RootId root, TakeEntries take,
                                                  io::Deadline deadline);

struct SalvageRules {
  bool adopts_strays = true;           // SV2: only if no other tree has had the name.
  bool keeps_doubtful_entries = true;  // Those of quarantined leaves, which may lack changes.
};

// Passes on what can be found of the gaps' entries, in order. Returns the keys that have no sound leaf (SV3).
Result<std::vector<KeyInterval>> salvage_gaps(Workshop& workshop, TreeName tree,
                                              std::span<const KeyInterval> gaps, SalvageRules rules,
                                              TakeEntries take, io::Deadline deadline);

}  // namespace spillway::btree
