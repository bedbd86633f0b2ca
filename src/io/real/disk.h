#pragma once

#include <memory>

#include "io/disk.h"

namespace spillway::io {

// Fails if direct I/O in units of block_size cannot work there. The directory need not exist yet. It blocks its thread.
Status check_sectors(const std::string& directory);

// `random` tells this process's writes from those of others.
std::unique_ptr<Disk> make_file_system_disk(uint64_t random);

}  // namespace spillway::io
