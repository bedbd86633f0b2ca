#include "backup/repository/outdated_parts.h"

#include <algorithm>

namespace spillway::backup {
namespace {

// A higher position alone shows nothing: after a restore, the same positions are used again (LI3).
bool follows_in_log(const PartIdentity& later, const PartIdentity& earlier) {
  if (later.plan.cluster != earlier.plan.cluster || later.plan.began_at <= earlier.plan.began_at)
    return false;
  if (!later.point || !earlier.point) return false;
  if (!later.label) return later.point->timeline == earlier.point->timeline;
  return earlier.point->position <= later.label->lineage.end_of(earlier.point->timeline);
}

}  // namespace

bool is_outdated(const PartIdentity& part, std::span<const PartIdentity> all) {
  const auto count = [&](const PartIdentity& one) {
    return std::ranges::count(all, one.plan.id, [](const PartIdentity& other) { return other.plan.id; });
  };
  return part.has_plan() && std::ranges::any_of(all, [&](const PartIdentity& other) {
           if (!other.has_plan() || count(other) < count(part) || follows_in_log(part, other)) return false;
           const bool by_log = follows_in_log(other, part);
           const bool by_number = count(other) > count(part);
           // A part without a label has no time to object with, and no restore asks about it.
           const bool by_clocks = !part.label || !other.label || other.label->taken_at > part.label->taken_at;
           return by_clocks ? by_log || by_number : by_log && by_number;  // OP1.
         });
}

}  // namespace spillway::backup
