#include "backup/node_hooks.h"

#include "backup/archiver.h"
#include "backup/restore_mark.h"

namespace spillway::backup {
namespace {

class NodeHooks final : public storage::BackupHooks {
 public:
  Result<std::unique_ptr<storage::LogArchive>> open_archive(io::Environment& environment,
                                                            const storage::StoreOptions& options,
                                                            const std::string& archive,
                                                            log::RedoFeed& feed) const override {
    ASSIGN_OR_RETURN(std::unique_ptr<storage::LogArchive> archiver,
                     Archiver::open(environment, options, archive, feed));
    return archiver;
  }

  Status confirm_restore(io::Environment& environment, const std::string& node_directory, ClusterId cluster,
                         const std::vector<io::Address>& keepers) const override {
    return backup::confirm_restore(environment, node_directory, cluster, keepers);
  }
};

}  // namespace

const storage::BackupHooks& node_hooks() {
  static const NodeHooks hooks;
  return hooks;
}

}  // namespace spillway::backup
