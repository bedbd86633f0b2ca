// Keeps other processes out of a directory, without putting anything into it.
#pragma once

#include <string>

#include "base/status.h"
#include "io/real/descriptor.h"
#include "io/tasks/clock.h"

namespace spillway::io {

class DirectoryLock {
 public:
  static Result<DirectoryLock> take(const std::string& directory, Deadline deadline);

 private:
  explicit DirectoryLock(Descriptor directory) : directory_(std::move(directory)) {}

  Descriptor directory_;
};

}  // namespace spillway::io
