// The little that the log needs to know about groups: where they end, and whether they are intact.
#pragma once

#include "base/bytes.h"
#include "base/status.h"

namespace spillway::log {

// The empty group with which every epoch begins.
Bytes epoch_marker();

// The size of the group that `bytes` begins with, by its header alone. Zero if there is no header.
size_t first_group_size(Bytes bytes);

// How many of `bytes`, from the start, are whole groups by their headers.
size_t whole_groups_size(Bytes bytes);

// The same, but each of those groups must also pass its checksum and consist of whole records.
Result<size_t> checked_groups_size(Bytes bytes);

}  // namespace spillway::log
