// Fetches the doubts that stores have found (storage/extents/doubt_list.h). That is rare, so each store gets a
// connection of its own.
#pragma once

#include "io/environment.h"
#include "page/page_source.h"

namespace spillway::storage {

// See PageSource::read_doubts().
Status read_doubts_from_stores(io::Environment& environment, ClusterId cluster,
                               std::span<const io::Address> stores, page::RecordDoubts record);

}  // namespace spillway::storage
