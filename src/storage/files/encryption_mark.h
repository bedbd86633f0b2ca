// EncryptionMark is how a storage node remembers that its cluster is encrypted (io/cluster_encryption.h): by an
// empty file. It also says what the node's own disk is like. Tasks of one worker may call it.
//   EM1. The node's disk counts as plain from before its first call or answer, unless all of it is encrypted.
//   EM2. The file is made when a node is created with a master key, and when a node learns that from others.
#pragma once

#include <string>
#include <vector>

#include "io/environment.h"

namespace spillway::storage {

class EncryptionMark {
 public:
  EncryptionMark(io::Environment& environment, const std::string& node_directory)
      : environment_(environment), path_(node_directory + "/cluster-is-encrypted"), saving_(environment) {}

  Status save();
  // Before the directories of data are opened.
  Status load(const std::vector<std::string>& directories);
  // Afterwards.
  void keep(bool is_disk_encrypted);

 private:
  io::Environment& environment_;
  const std::string path_;
  bool is_saved_ = false;
  io::TaskGroup saving_;
};

}  // namespace spillway::storage
