#pragma once

#include <memory>

#include "io/disk.h"

namespace spillway::io {

// `random` tells this process's writes from those of others.
std::unique_ptr<Disk> make_file_system_disk(uint64_t random);

}  // namespace spillway::io
