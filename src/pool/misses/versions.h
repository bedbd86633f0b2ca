// Versions learns from storage what the directory does not know: after a takeover (R8), and after it has
// forgotten a block. Any task may call it.
//   V1. It changes only entries that are unknown. Such a page has not changed since the later of the settled
//       end of the log and its block's floor (D4). So a store that has applied that much has its version.
//   V2. It holds a block from before it reads the floor until it has filled it. Otherwise, while the store's
//       answer is under way, a page could be changed and forgotten again, and would get its old version.
#pragma once

#include <array>
#include <atomic>
#include <span>

#include "io/environment.h"
#include "io/tasks/interruptible.h"
#include "page/page_source.h"
#include "pool/local/counters.h"
#include "pool/local/directory.h"

namespace spillway::pool {

class Versions {
 public:
  static constexpr uint64_t pages_per_range = 4096;

  Versions(Directory& directory, page::PageSource& storage, Lsn settled_end, Counters& counters)
      : directory_(directory), storage_(storage), settled_end_(settled_end), counters_(counters) {}

  // Learns the block of `id`, unless that page is known.
  Status learn(PageId id, io::Deadline deadline) { return learn_around(id, 1, deadline); }
  // The same with some neighbouring blocks, for a page that is being allocated. The next ones will be too.
  Status learn_ahead(PageId id, io::Deadline deadline) { return learn_around(id, blocks_per_read, deadline); }
  // Learns the whole blocks of these pages, many at a time. A page may be known without the rest of its
  // block, for having been freed or replayed.
  Status learn_blocks_of(std::vector<PageId> ids, io::Environment& environment);

  // Just past the last page that is known to have been in use.
  PageId end() const { return end_; }
  void note_in_use(PageId id);
  // Afterwards no page in use lies beyond end(). It adds nothing to the directory.
  Status find_end();

 private:
  static constexpr uint64_t blocks_per_read = 8;

  Status learn_around(PageId id, uint64_t blocks, io::Deadline deadline);
  io::AttemptQueue& learners_of(PageId block);
  Status read_blocks(PageId first, uint64_t blocks, io::Deadline deadline);
  Result<bool> is_any_in_use(PageId first, uint64_t count);
  bool note_last_in_use(PageId first, std::span<const Lsn> versions);

  bool is_known(PageId id);

  Directory& directory_;
  page::PageSource& storage_;
  const Lsn settled_end_;
  Counters& counters_;
  std::atomic<PageId> end_{};
  // So that the many misses in one block ask for it once.
  std::array<io::AttemptQueue, 251> learning_;
};

}  // namespace spillway::pool
