#pragma once

#include "storage/extents/page_reader.h"

namespace spillway::storage {

// Builds every page and reads every index about once a day, so that damage to a cold one is repaired before a
// second copy is lost. It also sees to it that what a freed page held does not stay on disk for longer.
// It runs on the store's worker, until the task is cancelled.
void scrub_continually(ExtentTable& table, PageReader& reader, uint64_t seed);

}  // namespace spillway::storage
