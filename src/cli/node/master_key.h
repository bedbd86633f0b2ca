// Where a process gets the master key from: a file, or a command such as a key service's client.
#pragma once

#include <memory>
#include <string>

#include "base/status.h"

namespace spillway::io {
class MasterKeySource;
}

namespace spillway::cli {

// Gains that no disk, backup or bucket shows a row. It is off because there is no key until the operator makes
// one, and data whose key is lost is lost. Turn it on wherever others could get at a disk or a bucket.
// journal/encryption-at-rest.md has what it costs.
struct MasterKeyFlags {
  std::string file;
  std::string command;  // For `sh -c`. It prints what the file would hold.

  bool is_given() const { return !file.empty() || !command.empty(); }
  bool operator==(const MasterKeyFlags&) const = default;
};

// Null if neither is given. It blocks the thread.
Result<std::shared_ptr<io::MasterKeySource>> load_master_key(const MasterKeyFlags& flags);

}  // namespace spillway::cli
