// CopyPace keeps a copy of pages out of the way of commits. After each write it rests, and far longer after
// one that was slower than usual. So a disk that struggles, which is when commits suffer, is left to them
// (journal/catching-up-beside-commits.md). It does no I/O, and assumes nothing about the speed of the disk.
//   W1. While the log moves, it rests for at least half as long again as it has written.
//   W2. The log comes first: while the peers' pages show that this node's log is far behind, the copy crawls.
//   W3. While the log stands still it does not rest, since commits may be waiting for this very copy.
//   W4. No rest is so long that the peer gives up.
#pragma once

#include "base/ids.h"
#include "base/units.h"
#include "io/tasks/clock.h"

namespace spillway::storage {

class CopyPace {
 public:
  static constexpr io::Duration longest_rest = std::chrono::milliseconds(50);

  void on_page(Lsn version);
  // The store has applied the log up to `applied`, and nothing more for `log_idle`.
  io::Duration rest_after(io::Duration write, Lsn applied, io::Duration log_idle);

 private:
  Lsn newest_version_{};
  double usual_write_seconds_ = 0;  // Follows the median.
};

}  // namespace spillway::storage
