// What a node's process passes on to the program that it runs next: by exec, or in the guard of a trial. The next
// release reads it, so a field may be added but never changed. It goes by an inherited descriptor, and so neither
// outlives the process nor can come from elsewhere.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/upgrade/version_record.h"

namespace spillway::cli {

// Descriptors are -1 if there are none.
struct Inheritance {
  std::string path;  // From which the node was started.
  cluster::VersionRecord record;
  std::map<std::string, int> programs;  // By their ids.
  int memory = -1;

  bool follows_a_switch = false;
  std::string role_state;  // In Base64.
  int directory_lock = -1;
  std::vector<pid_t> helpers;  // They are to be ended and reaped once the trial is over.
  int line_to_guard = -1;

  pid_t guarded = 0;  // Not zero in the guard, which then has the other end of that line.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Inheritance, path, record, programs, memory, follows_a_switch,
                                                role_state, directory_lock, helpers, line_to_guard, guarded)

// Before any thread starts. Nothing if the process has started afresh.
Result<std::optional<Inheritance>> take_inheritance();

// These run the program in that file with this process's arguments and environment.
// It returns only if it fails.
Status become(int program, const Inheritance& inheritance);
Result<pid_t> spawn_heir(int program, const Inheritance& inheritance);
// With --check. It blocks, and gives what the program has printed.
Result<std::string> run_check(int program);

// The path by which this program was started, with its symbolic links, so that it leads to what is installed later.
std::string path_of_this_program();
cluster::Program this_program();

}  // namespace spillway::cli
