// A node's process on this machine, which outlives the command that started it.
// It inherits a lock on its pid file, and the kernel drops that when it dies. So "running" is
// never fooled by a stale file, a zombie or a reused pid, and no node is started twice.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"

namespace spillway::cli {

class Process {
 public:
  Process(const std::string& cluster_directory, const std::string& name);

  // Frozen counts as running.
  std::optional<pid_t> pid() const;
  bool is_running() const { return pid().has_value(); }

  // False if it was running already.
  Result<bool> start(const std::vector<std::string>& command) const;
  // Thaws it too, so that it can act on the signal.
  void send(int signal) const;

  const std::string& log_path() const { return log_path_; }
  std::string last_log_line() const;

 private:
  const std::string pid_path_;
  const std::string log_path_;
};

// Runs a program to its end. Its output goes to the log.
Status run_program(const std::vector<std::string>& command, const std::string& log_path);

}  // namespace spillway::cli
