#pragma once

#include <string>

#include "io/disk.h"

namespace spillway::storage {

// For a file that is read only at a start, and whose content the running node knows. If it is missing or
// differs, this writes it again, and fails as corrupt all the same.
Status check_and_repair_file(io::Disk& disk, const std::string& path, Bytes content);

}  // namespace spillway::storage
