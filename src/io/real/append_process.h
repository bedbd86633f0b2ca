// AppendProcess is a child that appends to files for this process. The kernel keeps a process that waits for
// a disk, with its ports and its locks, even if it is killed. So what we can do without is left to another.
//   AP1. The child has none of our descriptors, so a successor can start while it waits.
//   AP2. It is killed when we end, and then begins nothing more. The call that it was in may still finish.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "io/real/blocking_calls.h"
#include "io/real/cores.h"
#include "io/real/descriptor.h"

namespace spillway::io {

class AppendProcess {
 public:
  // The main thread calls it, before any other has been started. Without `cores`, it may run on any.
  static Result<std::shared_ptr<AppendProcess>> start(const Cores& cores);
  explicit AppendProcess(Descriptor socket) : socket_(std::make_shared<Descriptor>(std::move(socket))) {}

  // As Disk::append_or_give_up(). Nothing if somebody has killed the child. Any task may call it.
  std::optional<Status> append(const std::string& path, uint64_t offset, Bytes bytes);

 private:
  const std::shared_ptr<Descriptor> socket_;
  BlockingCalls calls_{1};  // So each reply is that to the last request, even if another was given up.
};

}  // namespace spillway::io
