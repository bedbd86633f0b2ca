#include "backup/node_hooks.h"

#include "backup/archiver.h"
#include "backup/keeper_upgrade.h"
#include "backup/restore_mark.h"

namespace spillway::backup {
namespace {

class NodeHooks final : public storage::BackupHooks {
 public:
  explicit NodeHooks(Lsn unrecorded_until) : unrecorded_until_(unrecorded_until) {}

  Result<std::unique_ptr<storage::LogArchive>> open_archive(io::Environment& environment,
                                                            const storage::StoreOptions& options,
                                                            const std::string& archive,
                                                            log::RedoFeed& feed) const override {
    ASSIGN_OR_RETURN(std::unique_ptr<storage::LogArchive> archiver,
                     Archiver::open(environment, options, archive, feed, unrecorded_until_));
    return archiver;
  }

  Status confirm_restore(io::Environment& environment, const std::string& node_directory, ClusterId cluster,
                         const std::vector<io::Address>& keepers) const override {
    return backup::confirm_restore(environment, node_directory, cluster, keepers);
  }

 private:
  const Lsn unrecorded_until_;
};

}  // namespace

const storage::BackupHooks& node_hooks() {
  static const NodeHooks hooks(no_lsn);
  return hooks;
}

std::unique_ptr<storage::BackupHooks> make_node_hooks(io::Environment& environment,
                                                      const std::string& node_directory, ClusterId cluster) {
  return std::make_unique<NodeHooks>(end_of_unrecorded_backups(environment, node_directory, cluster));
}

}  // namespace spillway::backup
