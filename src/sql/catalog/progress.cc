#include "sql/catalog/progress.h"

namespace spillway::sql {

BuildRegistry::Progress::Progress(BuildRegistry& registry, BuildSubject subject)
    : registry_(registry), subject_(std::move(subject)) {
  const std::lock_guard held(registry_.mutex_);
  registry_.running_.push_back(this);
}

BuildRegistry::Progress::~Progress() {
  const std::lock_guard held(registry_.mutex_);
  registry_.running_.remove(this);
}

std::vector<BuildReport> BuildRegistry::reports() const {
  const std::lock_guard held(mutex_);
  std::vector<BuildReport> reports;
  reports.reserve(running_.size());
  for (const Progress* one : running_) {
    reports.push_back(
        {one->subject_,
         {one->phase, one->ranges_total, one->ranges_done, one->entries_total, one->entries_done}});
  }
  return reports;
}

}  // namespace spillway::sql
