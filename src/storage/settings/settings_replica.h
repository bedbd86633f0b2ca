// SettingsReplica is a keeper's copy of the cluster's settings, and says what the node goes by.
//   SR1. It never goes back to an older record.
//   SR2. A new --archive, or a new and higher --log-limit, counts from the start until a primary has sent the
//        record. Example: the archive was moved while all were down, so the saved place is the wrong one.
//   SR3. If the cluster has no archive, a keeper with a new --archive writes one alone, and says so.
//   SR4. The record is in two files, and either will do. An empty one beside the log says that there was a
//        record. If there are files but no record, it is lost, which is not the same as having none: the
//        cluster may have an archive.
// Any task may call it.
#pragma once

#include <array>
#include <functional>
#include <memory>

#include "io/environment.h"
#include "io/tasks/sync.h"
#include "storage/settings/log_settings.h"

namespace spillway::storage {

class SettingsReplica {
 public:
  SettingsReplica(io::Disk& disk, const std::string& node_directory, LogSettings flags,
                  uint64_t default_limit_bytes);
  Status load();
  // Writes again a file that is damaged or missing, and then fails.
  Status check_files();

  LogSettings in_effect() const;
  SettingsReport report() const;
  bool is_lost() const { return report().is_lost; }
  // Whether the node has an --archive that has not been the cluster's yet.
  bool has_new_archive_flag() const;
  // The rest of a sentence that begins with the node's name. It is empty if all is well.
  std::string trouble() const;

  // Takes a primary's record, and calls `apply` with what is then in effect.
  void accept(const SettingsRecord& record, const std::function<void(const LogSettings&)>& apply);

 private:
  bool is_archive_flag_unspent() const;
  Status save(const SettingsRecord& record);

  io::Disk& disk_;
  const std::array<std::string, 2> paths_;
  const std::string mark_path_;
  const LogSettings flags_;
  const uint64_t default_limit_bytes_;

  io::Mutex accepting_;
  mutable Latch latch_;
  SettingsRecord record_;
  SettingsRecord saved_;
  Status last_save_;
  bool is_told_ = false;
  bool is_lost_ = false;
  bool has_all_files_ = false;  // Under `accepting_`.
};

}  // namespace spillway::storage
