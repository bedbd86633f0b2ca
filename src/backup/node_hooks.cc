#include "backup/node_hooks.h"

#include "backup/archiver.h"
#include "backup/copy/piece_upload.h"
#include "backup/keeper_upgrade.h"
#include "backup/restore_mark.h"

namespace spillway::backup {
namespace {

class NodeHooks final : public storage::BackupHooks {
 public:
  explicit NodeHooks(ArchivingNodeFacts facts) : facts_(std::move(facts)) {}

  Result<std::unique_ptr<storage::LogArchive>> open_archive(io::Environment& environment,
                                                            const storage::StoreOptions& options,
                                                            const std::string& archive,
                                                            log::RedoFeed& feed) const override {
    ASSIGN_OR_RETURN(std::unique_ptr<storage::LogArchive> archiver,
                     Archiver::open(environment, options, archive, feed, facts_));
    return archiver;
  }

  void serve(io::Environment& environment, const storage::StoreOptions& options,
             io::ChannelServer& server) const override {
    serve_uploads(environment, server, options.first_worker + 2, options.cluster, options.self.address);
  }

  Status confirm_restore(io::Environment& environment, const std::string& node_directory, ClusterId cluster,
                         const std::vector<io::Address>& keepers) const override {
    return backup::confirm_restore(environment, node_directory, cluster, keepers);
  }

 private:
  const ArchivingNodeFacts facts_;
};

}  // namespace

const storage::BackupHooks& node_hooks() {
  static const NodeHooks hooks(ArchivingNodeFacts{});
  return hooks;
}

std::unique_ptr<storage::BackupHooks> make_node_hooks(io::Environment& environment,
                                                      const std::string& node_directory, ClusterId cluster,
                                                      std::function<std::string()> signed_head) {
  return std::make_unique<NodeHooks>(ArchivingNodeFacts{
      end_of_unrecorded_backups(environment, node_directory, cluster), std::move(signed_head)});
}

}  // namespace spillway::backup
