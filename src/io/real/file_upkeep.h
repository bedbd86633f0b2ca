// FileUpkeep does for temporary files, in small steps with rests between, what the kernel would do all at
// once. Example: half a minute into an index build the kernel writes its whole file back, and a log on the
// same disk cannot sync for 100 ms. Any thread may call it.
//   FU1. What has been written goes to the disk after a delay that is shorter than the kernel's. So a file
//        that is gone by then never reaches the disk.
//   FU2. A file that is done with is cut down piece by piece. Closing it whole would take the core of some
//        worker for as long as the kernel needs to drop its pages.
//   FU3. Nobody waits for it. If its disk hangs, it holds only a bounded number of files.
#pragma once

#include <cstdint>
#include <memory>

#include "io/real/blocking_calls.h"
#include "io/real/descriptor.h"

namespace spillway::io {

class FileUpkeep {
 public:
  using SharedFile = std::shared_ptr<Descriptor>;

  explicit FileUpkeep(Duration write_back_delay = std::chrono::seconds(10));
  ~FileUpkeep();

  void note_write(const SharedFile& file, uint64_t offset, uint64_t bytes);
  // Nobody will read it again. It is ignored if it is small, or if too many are waiting.
  void dispose_of(SharedFile file, uint64_t size);

 private:
  struct Chores;

  void start_if_idle();

  const std::shared_ptr<Chores> chores_;
  BlockingCalls thread_{1};
};

}  // namespace spillway::io
