#include "cli/admin/verify.h"

#include "cli/admin/bulk_work.h"
#include "page/page.h"
#include "storage/backup/verify.h"

namespace spillway::cli {
namespace {

void show_progress_of_walk(Target& target) {
  std::optional<storage::ProgressMeter> meter;
  uint64_t earlier_pages = 0;  // Checked by other runs.
  do {
    const Result<cluster::Survey> survey = target.survey();
    if (!survey.ok() || survey->primary() == nullptr) continue;
    const cluster::NodeStatus& primary = survey->primary()->status;
    if (!meter) {
      meter.emplace(show_progress, "walking the trees", primary.counters.data_bytes);
      earlier_pages = primary.verified_pages;
    }
    const uint64_t bytes =
        (std::max(primary.verified_pages, earlier_pages) - earlier_pages) * page::page_bytes;
    meter->set(bytes, bytes);
  } while (io::sleep_for(std::chrono::seconds(1)).ok());
}

Result<std::string> walk_trees(Target& target) {
  io::TaskGroup display(target.environment());
  display.spawn([&] { show_progress_of_walk(target); }, io::StackSize::large);
  return target.ask_primary({.kind = cluster::ControlKind::verify}, io::no_deadline);
}

}  // namespace

Status verify(Target& target) {
  ASSIGN_OR_RETURN(const std::vector<io::Address> keepers, target.keepers());
  Result<std::string> trees = std::string();
  io::TaskGroup walk(target.environment());
  walk.spawn([&] { trees = walk_trees(target); }, io::StackSize::large);
  ASSIGN_OR_RETURN(
      const storage::ReplicaReport replicas,
      storage::verify_replicas(target.environment(), target.cluster_id(), keepers, {}, show_progress));
  for (const std::string& problem : replicas.problems) fmt::print("{}\n", problem);
  walk.join();
  RETURN_IF_ERROR(trees.status());
  fmt::print("{}.\n", *trees);
  if (!replicas.problems.empty()) {
    return error(Code::corrupt,
                 "not all copies are sound. A running node repairs its damage by itself: verify again");
  }
  fmt::print("{} copies of {} pages agree, and so do the copies of {} of log.\n", replicas.copies,
             replicas.pages, format_size(replicas.log_bytes));
  return {};
}

}  // namespace spillway::cli
