#pragma once

#include "btree/forest.h"
#include "btree/structure/workshop.h"

namespace spillway::btree {

// See Forest::verify(). The error names the first page that is wrong.
Result<TreeSummary> verify_all_trees(Workshop& workshop, io::Deadline deadline);

}  // namespace spillway::btree
