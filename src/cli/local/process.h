// A node's process on this machine, which outlives the command that started it.
// It inherits a lock on its pid file, and the kernel drops that when it dies. So "running" is
// never fooled by a stale file, a zombie or a reused pid, and no node is started twice.
//   P1. A pid means something only in the PID namespace in which it was given, so that is recorded beside it.
//       From elsewhere, as from outside the cluster's container, the process is running but has no pid.
//   P2. It also inherits a shared lock on the cluster's directory, which shows even if the pid file is
//       removed.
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
  bool is_running() const { return recorded_pid().has_value(); }
  bool is_in_this_namespace() const;
  std::optional<pid_t> pid() const;

  // False if it was running already.
  Result<bool> start(const std::vector<std::string>& command) const;
  // Thaws it too, so that it can act on the signal.
  void send(int signal) const;

  const std::string& log_path() const { return log_path_; }
  std::string last_log_line() const;

 private:
  std::optional<pid_t> recorded_pid() const;

  const std::string cluster_directory_;
  const std::string pid_path_;
  const std::string namespace_path_;
  const std::string log_path_;
};

// Whether any node of the cluster runs, with or without a pid file (P2).
bool has_running_process(const std::string& cluster_directory);

// Runs a program to its end. Its output goes to the log.
Status run_program(const std::vector<std::string>& command, const std::string& log_path);

}  // namespace spillway::cli
