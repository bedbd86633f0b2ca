#include "pool/misses/versions.h"

#include <mutex>
#include <shared_mutex>
#include <vector>

#include "base/units.h"

namespace spillway::pool {

bool Versions::is_known(PageId id) {
  Entry& entry = directory_[id];
  const std::shared_lock lock(entry.latch);
  return !entry.residence.is_unknown();
}

Status Versions::learn(PageId id, io::Deadline deadline) {
  if (is_known(id)) return {};
  io::AttemptQueue& learners = learning_[raw(id) / pages_per_range % learning_.size()];
  return learners.run(deadline, [&] { return is_known(id) ? Status() : read_range_of(id, deadline); });
}

Status Versions::read_range_of(PageId id, io::Deadline deadline) {
  const PageId first{round_down(raw(id), pages_per_range)};
  std::vector<Lsn> versions(pages_per_range);
  RETURN_IF_ERROR(storage_.read_versions(first, settled_end_, versions, deadline));
  for (size_t i = 0; i < versions.size(); ++i) {
    if (versions[i] != no_lsn) note_in_use(first + i);
    Entry& entry = directory_[first + i];
    const std::lock_guard lock(entry.latch);
    if (!entry.residence.is_unknown()) continue;
    // We have not changed this page (V1), so a successor has, or the store lies.
    if (versions[i] >= settled_end_) {
      return error(Code::fenced, "a store has page {} at {}, which is not of this primary's log", first + i,
                   versions[i]);
    }
    entry.residence.set_absent(versions[i]);
    entry.holder = versions[i] == no_lsn ? memory::Holder::nobody() : memory::Holder::presumed();
  }
  return {};
}

Status Versions::learn_range(PageId first, io::Deadline deadline) {
  for (PageId id = first; id < first + pages_per_range; id = id + 1) {
    if (!is_known(id)) return learn(id, deadline);
  }
  return {};
}

void Versions::note_in_use(PageId id) {
  PageId end = end_;
  while (end <= id && !end_.compare_exchange_weak(end, id + 1)) {
  }
}

}  // namespace spillway::pool
