// A keeper's list of the directories that its cluster has been backed up to. It is kept in a file, so that an
// archive that fails, or is set only later, learns of them after a restart too. Any task may call it.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "io/disk.h"
#include "io/tasks/sync.h"

namespace spillway::storage {

class BackupDirectoryList {
 public:
  BackupDirectoryList(io::Disk& disk, const std::string& node_directory)
      : disk_(disk), path_(node_directory + "/backup-directories") {}

  void load();
  // `archive` is the one that has recorded it, or empty.
  void note(const std::string& location, const std::string& archive);
  std::vector<std::string> unrecorded_in(const std::string& archive);

 private:
  Status read();

  io::Disk& disk_;
  const std::string path_;
  io::Mutex mutex_;
  std::map<std::string, std::string> archive_by_location_;
};

}  // namespace spillway::storage
