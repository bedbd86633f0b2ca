#include "cli/admin/verify.h"

#include "backup/verify.h"
#include "cli/admin/bulk_work.h"
#include "page/page.h"

namespace spillway::cli {
namespace {

// One stage of the primary's check. Its counter of pages also has those of earlier runs.
class StageMeter {
 public:
  explicit StageMeter(std::string stage) : stage_(std::move(stage)) {}

  void note(uint64_t counter, uint64_t total_bytes) {
    const uint64_t pages = counter - std::min(counter, earlier_pages_.value_or(counter));
    if (!earlier_pages_) earlier_pages_ = counter;
    const uint64_t bytes = pages * page::page_bytes;
    // Until the stage begins, its clock is started anew each time.
    if (pages == 0) meter_.emplace(show_progress, stage_, total_bytes);
    if (std::exchange(bytes_, bytes) != bytes) meter_.value().set(bytes, bytes);
  }

 private:
  const std::string stage_;
  std::optional<uint64_t> earlier_pages_;
  std::optional<backup::ProgressMeter> meter_;
  uint64_t bytes_ = 0;
};

void show_progress_of_walk(Target& target) {
  StageMeter leaves("checking the leaves");
  StageMeter trees("walking the trees");
  do {
    const Result<cluster::Survey> survey = target.survey();
    if (!survey.ok() || survey->primary() == nullptr) continue;
    const cluster::NodeStatus& primary = survey->primary()->status;
    leaves.note(primary.outlined_pages, primary.counters.data_bytes);
    trees.note(primary.verified_pages, primary.counters.data_bytes);
  } while (io::sleep_for(std::chrono::seconds(1)).ok());
}

Result<std::string> walk_trees(Target& target) {
  io::TaskGroup display(target.environment());
  display.spawn([&] { show_progress_of_walk(target); }, io::StackSize::large);
  // Unbounded: the walk takes as long as the database is large. A primary that falls silent is given up.
  return target.ask_primary({.kind = cluster::ControlKind::verify}, io::no_deadline);
}

}  // namespace

Status verify(Target& target) {
  ASSIGN_OR_RETURN(const std::vector<io::Address> keepers, target.keepers());
  Result<std::string> trees = std::string();
  io::TaskGroup walk(target.environment());
  walk.spawn([&] { trees = walk_trees(target); }, io::StackSize::large);
  ASSIGN_OR_RETURN(
      const backup::ReplicaReport replicas,
      backup::verify_replicas(target.environment(), target.cluster_id(), keepers, {}, show_progress));
  for (const std::string& problem : replicas.problems) fmt::print("{}\n", problem);
  walk.join();
  RETURN_IF_ERROR(trees.status());
  fmt::print("{}.\n", *trees);
  if (!replicas.problems.empty()) {
    return error(Code::corrupt,
                 "not all copies are sound. Unless a line above names a remedy, a running node repairs its "
                 "damage by itself: verify again");
  }
  fmt::print("{} copies of {} pages agree, and so do the copies of {} of log.\n", replicas.copies,
             replicas.pages, format_size(replicas.log_bytes));
  if (replicas.uncompared_copies > 0) {
    fmt::print(
        "{} more copies are undamaged, but could not be compared, since their pages changed meanwhile.\n",
        replicas.uncompared_copies);
  }
  return {};
}

Status verify_rows(Target& target) {
  const cluster::ControlRequest request{.kind = cluster::ControlKind::verify_rows};
  // Unbounded: it takes as long as the database is large. A primary that falls silent is given up.
  ASSIGN_OR_RETURN(const std::string verdict, target.ask_primary(request, io::no_deadline));
  fmt::print("{}.\n", verdict);
  return {};
}

}  // namespace spillway::cli
