// Restores a backup into the page stores of a new cluster, or only checks that it could be. Only tasks may
// call these.
//   RS1. Every byte is checked before it is used. A store is finished only after all pages of all stores
//        have been built, so an error leaves no directory that a node would take for a store.
#pragma once

#include <string>
#include <vector>

#include "backup/rebuild/rebuild.h"
#include "storage/placement/placement.h"

namespace spillway::backup {

// See Location for the form of both places.
struct RestoreSource {
  std::string backup;
  // If not empty, the log in this archive is applied as well, up to `target`.
  std::string archive;
  RecoveryTarget target;
};

struct RestoreOptions {
  struct Store {
    storage::StoreIdentity identity;
    std::string directory;  // Empty for a store that is restored on another machine.
  };

  RestoreSource source;
  ClusterId new_cluster{};
  // All stores of the new cluster, in any order. Each gets only the shards that it is to hold.
  std::vector<Store> stores;
  uint64_t redo_memory_bytes = RebuildOptions().redo_memory_bytes;
};

// After a failure, the directories hold nothing of use.
Result<RestorePoint> restore_pages(io::Environment& environment, const RestoreOptions& options,
                                   const ShowProgress& show);

struct BackupCheck {
  RestorePoint end_of_backup;
  uint64_t page_bytes = 0;
  uint64_t quarantined_pages = 0;  // The log had redo that does not apply to them.
  size_t bases = 0;
  std::optional<RestorePoint> end_of_archive;
  std::vector<std::string> archive_damage;  // Other copies cover it.
  Status loss;                              // If a part is lost, though the others have all its shards.
};

// Builds every copy of every page where the backup lies, and throws it away. Of the archive it checks only
// that every copy is intact, and that it has no gap.
Result<BackupCheck> check_backup(io::Environment& environment, const RestoreSource& source,
                                 const ShowProgress& show);

enum class Soundness : uint8_t { sound, has_quarantined_page, damaged };

// Builds one good copy of every page, if there is one. It fails only if it cannot tell.
Result<Soundness> find_soundness(io::Environment& environment, const Destination& where,
                                 const std::string& name, const ShowProgress& show);

}  // namespace spillway::backup
