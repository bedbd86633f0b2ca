// DataKeys looks after the keys of a running node's directories (io/data_key.h). It has them in memory, so it can
// write them again when they are damaged, or under a master key that has replaced the one that opened them.
// Any task may call it.
#pragma once

#include <string>
#include <vector>

#include "base/latch.h"
#include "io/data_key.h"
#include "io/tasks/sync.h"

namespace spillway::storage {

struct Encryption {
  bool covers_all = false;  // Of the node's directories.
  // The id of the key that the node was given, once it needs no other at its next start.
  std::string master_key;
};

class DataKeys {
 public:
  explicit DataKeys(io::Environment& environment) : environment_(environment) {}
  // Once the directories are in use.
  Status load(const std::vector<std::string>& directories);

  // Puts all under the current master key. It says whether it has found a file damaged or missing.
  Result<bool> save();
  Encryption encryption() const;

 private:
  io::Environment& environment_;
  io::Mutex saving_;
  std::vector<io::DataKey> keys_;
  mutable Latch latch_;
  Encryption encryption_;
};

}  // namespace spillway::storage
