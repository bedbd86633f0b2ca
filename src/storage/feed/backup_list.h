// A keeper's list of its cluster's latest backups. It is kept in a file, so that an archive that fails, or is
// set only later, gets their records after a restart too. Any task may call it.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "io/disk.h"
#include "io/tasks/sync.h"

namespace spillway::storage {

class BackupList {
 public:
  BackupList(io::Disk& disk, const std::string& node_directory)
      : disk_(disk), path_(node_directory + "/backup-records") {}

  void load();
  // One that `is_owed` to an archive stays until some archive has it.
  void add(const std::string& record, Lsn end, bool is_owed);
  void note_recorded(const std::string& record, const std::string& archive);
  // A new archive begins with the oldest log, and is of no use to a backup that ended before that.
  void forget_before(Lsn oldest);
  std::vector<std::string> unrecorded_in(const std::string& archive);

 private:
  struct Backup {
    Lsn end{};
    bool is_owed = false;
    std::string archive;  // The last that has recorded it.
  };

  Status read();
  void save();

  io::Disk& disk_;
  const std::string path_;
  io::Mutex mutex_;
  std::map<std::string, Backup> backups_;  // By their records.
};

}  // namespace spillway::storage
