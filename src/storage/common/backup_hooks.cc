#include "storage/common/backup_hooks.h"

#include <algorithm>

namespace spillway::storage {
namespace {

class RefusingHooks final : public BackupHooks {
 public:
  Result<std::unique_ptr<LogArchive>> open_archive(io::Environment&, const StoreOptions&, const std::string&,
                                                   log::RedoFeed&) const override {
    return error(Code::invalid_argument, "this program cannot archive the log");
  }

  Status confirm_restore(io::Environment& environment, const std::string& node_directory, ClusterId,
                         const std::vector<io::Address>&) const override {
    const Result<std::string> mark =
        environment.disk().read_file(fmt::format("{}/{}", node_directory, restore_mark_name));
    if (mark.status().is(Code::not_found)) return {};
    RETURN_IF_ERROR(mark.status());
    return error(Code::invalid_argument, "{} was restored, so start it once with `spillway storage`",
                 node_directory);
  }
};

}  // namespace

log::StoreProgress held_back(log::StoreProgress progress, Lsn archived, bool is_failing) {
  progress.replay_from = std::min(progress.replay_from, archived);
  progress.checkpoint = std::min(progress.checkpoint, archived);
  progress.is_held_by_archive = is_failing;
  return progress;
}

const BackupHooks& BackupHooks::refusing() {
  static const RefusingHooks hooks;
  return hooks;
}

}  // namespace spillway::storage
