// Keeps other processes out of a directory, without putting anything into it.
#pragma once

#include <optional>
#include <string>

#include "base/status.h"
#include "io/real/descriptor.h"
#include "io/tasks/clock.h"

namespace spillway::io {

class DirectoryLock {
 public:
  static Result<DirectoryLock> take(const std::string& directory, Deadline deadline);
  // From the last program of this process. Nothing if that is no lock on what has that name now.
  static std::optional<DirectoryLock> inherit(Descriptor locked, const std::string& directory);

  int descriptor() const { return directory_.number(); }

 private:
  explicit DirectoryLock(Descriptor directory) : directory_(std::move(directory)) {}

  Descriptor directory_;
};

}  // namespace spillway::io
