// Versions fills the directory after a takeover, from storage, a range of pages at a time (R8). Any
// task may call it.
//   V1. It changes only entries that are unknown. This primary has never changed such a page, so
//       its version at the settled end of the log is still its version.
#pragma once

#include <array>
#include <atomic>

#include "io/tasks/interruptible.h"
#include "page/page_source.h"
#include "pool/local/directory.h"

namespace spillway::pool {

class Versions {
 public:
  static constexpr uint64_t pages_per_range = 4096;

  Versions(Directory& directory, page::PageSource& storage, Lsn settled_end)
      : directory_(directory), storage_(storage), settled_end_(settled_end) {}

  // Learns the range around `id`, unless that page is known.
  Status learn(PageId id, io::Deadline deadline);
  // The same, unless all of the range is. A page may be known without its range, for having been freed.
  Status learn_range(PageId first, io::Deadline deadline);

  // Just past the last page that is known to have been in use.
  PageId end() const { return end_; }
  void note_in_use(PageId id);

 private:
  Status read_range_of(PageId id, io::Deadline deadline);

  bool is_known(PageId id);

  Directory& directory_;
  page::PageSource& storage_;
  const Lsn settled_end_;
  std::atomic<PageId> end_{};
  // So that the many misses in one range ask for it once.
  std::array<io::AttemptQueue, 64> learning_;
};

}  // namespace spillway::pool
