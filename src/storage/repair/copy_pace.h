// CopyPace keeps a copy of pages out of the way of commits, on a node whose disk also has the log. After each
// write it rests, and far longer after one that was slower than usual. So a disk that struggles, which is
// when commits suffer, is left to them (journal/catching-up-beside-commits.md). It does no I/O, and assumes
// nothing about the speed of the disk.
//   W1. While the log moves, it rests for at least half as long again as it has written, unless W5 forbids.
//   W2. The log comes first: while the peers' pages show that this node's log is far behind, the copy crawls.
//   W3. While the log stands still it does not rest, since commits may be waiting for this very copy.
//   W4. No rest is so long that the peer gives up.
//   W5. Apart from W2, rests leave the copy 64 MiB a second, or the more that ends it within 45 minutes. On a
//       machine whose writes always vary, a repair of 750 GB would otherwise take seven hours. What a copy
//       has gained on that pace, up to half a minute, it may spend on a bad spell of the disk.
#pragma once

#include "base/ids.h"
#include "base/units.h"
#include "io/tasks/clock.h"
#include "storage/placement/layout.h"

namespace spillway::storage {

class CopyPace {
 public:
  static constexpr io::Duration longest_rest = std::chrono::milliseconds(50);

  explicit CopyPace(const Layout& layout) : layout_(layout) {}

  // The whole of the present repair, with what is done.
  void expect_extents(size_t count) { expected_extents_ = count; }
  void on_page(Lsn version);
  // The write was of one block. The store has applied the log up to `applied`, and nothing more for
  // `log_idle`.
  io::Duration rest_after(io::Duration write, Lsn applied, io::Duration log_idle);

 private:
  double least_bytes_per_second() const;

  Layout layout_;
  size_t expected_extents_ = 0;
  Lsn newest_version_{};
  double seconds_in_hand_ = 0;      // W5.
  double usual_write_seconds_ = 0;  // Follows the median.
};

}  // namespace spillway::storage
