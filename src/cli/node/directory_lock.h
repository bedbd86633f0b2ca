// Keeps other processes out of a directory, without putting anything into it.
#pragma once

#include <string>

#include "base/status.h"
#include "io/real/descriptor.h"
#include "io/tasks/clock.h"

namespace spillway::cli {

class DirectoryLock {
 public:
  static Result<DirectoryLock> take(const std::string& directory, io::Deadline deadline);

 private:
  explicit DirectoryLock(io::Descriptor directory) : directory_(std::move(directory)) {}

  io::Descriptor directory_;
};

}  // namespace spillway::cli
