// Decides which backup a name stands for, if the machines differ. It does no I/O.
// Example: a server dies, and an empty one stands in. `monday` expires and is taken anew. Then the first
// server comes back with last week's.
//   OP1. A part is outdated only if two of these show another backup to be later: the log, the clusters'
//        clocks, and the number of parts. Neither the log nor that number may show the opposite.
//   OP2. If parts of two backups remain, neither is used.
#pragma once

#include <span>

#include "backup/format/label.h"

namespace spillway::backup {

struct PartIdentity {
  BackupPlan plan;  // Empty unless it can be read.
  std::optional<log::TimelinePoint> point;
  std::optional<BackupLabel> label;

  static PartIdentity of(BackupLabel label) { return {label.plan, label.point(), std::move(label)}; }
  bool has_plan() const { return plan.id != BackupId{}; }
};

bool is_outdated(const PartIdentity& part, std::span<const PartIdentity> all);

}  // namespace spillway::backup
