// What a storage node needs of backups, which are a layer above it. backup/node_hooks.h supplies it.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "io/channel/channel_server.h"
#include "io/environment.h"
#include "log/redo_feed.h"
#include "storage/common/store_options.h"

namespace spillway::storage {

// Copies a keeper's durable log to an archive for as long as it lives.
class LogArchive {
 public:
  virtual ~LogArchive() = default;

  // Passes the stores' progress on to the keeper's feed, as far as the archive has come.
  virtual void report(const log::StoreProgress& progress) = 0;

  // Has it write, soon, the record that a backup has sent. Any thread may call it.
  // One of the archive's tasks then calls `on_recorded`.
  virtual void add_backup(const std::string& record, std::function<void()> on_recorded) = 0;
  // Another program is about to go on with it, and clients wait for that. So its end will not wait for the archive.
  virtual void leave_the_rest() = 0;

  // Any thread may call these. The first says why the archive cannot be written, if it cannot.
  virtual std::string trouble() const = 0;
  virtual Lsn archived() const = 0;
};

// The progress that a keeper may be told of, if its archive ends at `archived`.
log::StoreProgress held_back(log::StoreProgress progress, Lsn archived, bool is_failing);

// A restore leaves this file in the directory of a node without a log.
inline constexpr std::string_view restore_mark_name = "restored";

class BackupHooks {
 public:
  // For a program without backups. It opens no archive and confirms no restore, so it breaks no promise of
  // either: the log is held back, and a restored store does not start.
  static const BackupHooks& refusing();

  virtual ~BackupHooks() = default;

  // See Location for the form of `archive`.
  virtual Result<std::unique_ptr<LogArchive>> open_archive(io::Environment& environment,
                                                           const StoreOptions& options,
                                                           const std::string& archive,
                                                           log::RedoFeed& feed) const = 0;
  // Offers what a backup may ask of the node.
  virtual void serve(io::Environment&, const StoreOptions&, io::ChannelServer&) const {}
  // If the directory has the mark of a restore, this fails unless the keepers come from the same one.
  virtual Status confirm_restore(io::Environment& environment, const std::string& node_directory,
                                 ClusterId cluster, const std::vector<io::Address>& keepers) const = 0;
};

}  // namespace spillway::storage
