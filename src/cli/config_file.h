// Settings in a TOML file are flags by another spelling, so both are checked by the same code.
// Keys at the top apply to every command, and those in a table to the command of that name:
//   etcd = ["10.0.0.1:2379"]      is --etcd=10.0.0.1:2379
//   [memory]
//   capacity = "128GiB"           is --capacity=128GiB, for `spillway memory`
#pragma once

#include <string>
#include <vector>

#include "base/status.h"

namespace spillway::cli {

// If the arguments name a --config file, puts its settings between the command and its flags.
Result<std::vector<std::string>> expand_config_file(std::vector<std::string> arguments);

}  // namespace spillway::cli
