// Cutting a tree into ranges of similar size, so that several tasks can share a scan.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "btree/access/navigator.h"

namespace spillway::btree {

// The keys are separators from the highest level that has enough of them.
Result<std::vector<std::string>> find_split_keys(Navigator& navigator, RootId root, page::KeySpan keys,
                                                 size_t ranges, io::Deadline deadline);

// Visits the leaf that holds the lowest of `keys`, and its later siblings as far as `keys` reach, each with
// the lowest of those keys that it holds. It reads only their parent, whose latch `visit` runs under. Gives
// the key at which the last of them ends. `keys` must have an upper bound.
Result<std::string> for_each_sibling_leaf(Navigator& navigator, RootId root, page::KeySpan keys,
                                          io::Deadline deadline,
                                          absl::FunctionRef<void(Bytes, PageId)> visit);

}  // namespace spillway::btree
