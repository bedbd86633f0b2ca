// The part of the real disk that nobody has to wait for (D5 in io/disk.h). Any task may call it.
//   TF1. A call that is given up goes on with a buffer and a descriptor of its own.
//   TF2. Once a change has been given up, the file refuses others. A late write could land on a newer one.
#pragma once

#include "io/disk.h"
#include "io/real/blocking_calls.h"
#include "io/real/file_upkeep.h"

namespace spillway::io {

class TemporaryFiles {
 public:
  TemporaryFiles();

  // The file must be gone before this is.
  Result<std::unique_ptr<File>> open(const std::string& directory);
  Result<uint64_t> free_bytes(const std::string& directory);

 private:
  BlockingCalls calls_;
  FileUpkeep upkeep_;
};

}  // namespace spillway::io
