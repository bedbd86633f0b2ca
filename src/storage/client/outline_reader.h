// Fetches the outlines of many leaves, from all stores at once. A store needs a good part of a second for one
// request, so these get connections of their own, and are not hedged as the reads of pages are.
//   OR1. A store has two requests at a time, and the next range goes to whichever holder is free first. So
//        the rate grows with the number of stores, and a slow one does less.
//   OR2. What one holder fails to answer is asked of the others. A store that hangs costs one timeout.
#pragma once

#include "io/environment.h"
#include "page/page_source.h"

namespace spillway::storage {

// See PageSource::read_outlines(). `source` says which stores hold which pages.
void read_outlines_from_stores(io::Environment& environment, ClusterId cluster, page::PageSource& source,
                               const page::OutlineQuery& query);

}  // namespace spillway::storage
