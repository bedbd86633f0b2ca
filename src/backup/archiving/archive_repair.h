// Makes a keeper's copy of the archive again from the other keepers', as after a server has lost its disk.
//   AP1. It only adds files, in its own directory and on the server that its own would be on.
//   AP2. Log that the node has passed over is the others' to look after, unless some of it is down to one
//        server. Example: it is from before this keeper came, and those that archived it have been replaced.
//   AP3. It reads only where the names suggest a gap, so it finds missing files but not damaged ones.
#pragma once

#include <functional>

#include "backup/repository/repository.h"

namespace spillway::backup {

struct ArchiveRepair {
  ClusterId cluster{};
  std::string node;
  log::Lineage lineage;
  Lsn archived{};  // The node has yet to write the log from here on.
  // A node keeps each stretch of the log on one server.
  uint64_t stretch_bytes = 0;
  std::function<size_t(Lsn)> server_for;
};

// Returns how many files it has made. It does nothing unless all servers answer.
Result<size_t> repair_archive(const Destination& archive, const ArchiveRepair& repair);

}  // namespace spillway::backup
