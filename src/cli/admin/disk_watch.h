// DiskWatch ends a command whose disk has stopped answering. It is for commands that may be killed at any
// moment. A process that waits for such a disk cannot exit, not even if it is killed. So the work is done by
// a child, and the process that the operator has started exits without it.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <string>

#include "base/status.h"

namespace spillway::cli {

class DiskWatch {
 public:
  // As for a backup server that makes no progress.
  static constexpr std::chrono::seconds usual_patience{120};

  // Call it before any thread has been started. It returns only in the child, and the parent exits as that
  // does. `advice` ends the message with which the command gives up.
  static Status run(const std::string& advice, const std::function<Status(DiskWatch&)>& command);

  // For how long calls may wait without any of them ending. Any thread may call it.
  void set_patience(std::chrono::seconds patience) { patience_ = patience; }

 private:
  DiskWatch() = default;

  std::atomic<std::chrono::seconds> patience_ = usual_patience;
};

}  // namespace spillway::cli
