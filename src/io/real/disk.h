#pragma once

#include <functional>
#include <memory>

#include "io/disk.h"

namespace spillway::io {

// `random` tells this process's writes from those of others.
std::unique_ptr<Disk> make_file_system_disk(uint64_t random,
                                            std::function<bool()> encrypts_next_temporary_file);

}  // namespace spillway::io
