// Cutting a tree into ranges of similar size, so that several tasks can share a scan.
#pragma once

#include <string>
#include <vector>

#include "btree/access/navigator.h"

namespace spillway::btree {

// The keys are separators from the highest level that has enough of them.
Result<std::vector<std::string>> find_split_keys(Navigator& navigator, RootId root, page::KeySpan keys,
                                                 size_t ranges, io::Deadline deadline);

}  // namespace spillway::btree
