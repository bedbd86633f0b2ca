// Makes a keeper's copy of the archive again from the other keepers', as after a server has lost its disk.
//   AP1. It only adds files, each on a server that lacks that log if there is one.
//   AP2. Log that the node has passed over is the others' to look after, unless it is down to one node or
//        server. Example: it is from before this keeper came, and those that archived it have been replaced.
//   AP3. It reads where the names suggest a gap, and besides a few files in each round, to find damage.
//   AP4. Each former keeper's files are looked after by one of the present keepers, like its own.
//   AP5. Of three servers or more, it keeps its log on its own and another, or else on any three. Example: it
//        has lost a file, and has a second copy of that on the same server as the other keepers.
#pragma once

#include <functional>

#include "backup/repository/repository.h"

namespace spillway::backup {

struct ArchiveRepair {
  ClusterId cluster{};
  std::string node;
  std::vector<std::string> peers;
  log::Lineage lineage;
  Lsn written{};   // The end of the node's last file.
  Lsn archived{};  // It has passed over the log between the two, and has yet to write the rest.
  Lsn settled{};   // The others have had time to archive the log up to here.
  std::function<std::vector<size_t>(Lsn)> servers_for;  // The best first.
  uint64_t scrub_bytes = 0;                             // AP3.
};

// Returns how many files it has made. It does nothing unless all servers answer. The search for damage goes
// back from `scrubbed_from`, and begins again at the newest file once it has come to the oldest.
Result<size_t> repair_archive(const Destination& archive, const ArchiveRepair& repair, Lsn& scrubbed_from);

}  // namespace spillway::backup
