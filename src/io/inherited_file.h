#pragma once

#include "io/disk.h"

namespace spillway::io {

// Syncs what a process that was killed may have left in the file. If the disk is full, it waits for room, and then
// writes again all that it reads there, since a second sync alone would prove nothing (D3). Nobody else may use the
// file meanwhile. A direct one must consist of whole blocks.
Status sync_inherited_file(File& file);

}  // namespace spillway::io
