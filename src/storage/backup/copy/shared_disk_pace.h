// The pace of a backup that is written to the disk that also carries the log. Its writes make each sync of
// the log wait, and the more commits there are, the less they can afford that: at 110,000 a second, 512
// clients fall behind for good once a payment takes 4.6 ms. So the busier the log, the slower the backup.
#pragma once

#include <algorithm>

#include "base/ids.h"
#include "base/units.h"
#include "storage/files/pacer.h"

namespace spillway::storage {

class SharedDiskPace {
 public:
  // Beside 50,000 payments a second that leaves over 400 MiB. The least is over a third of what three stores
  // send.
  static double bytes_per_second_beside(double log_bytes_per_second) {
    return std::max(180.0 * MiB, 660.0 * MiB - 23 * log_bytes_per_second);
  }

  // One task calls it, several times a second.
  void note_end_of_log(Lsn end) {
    const io::Duration elapsed = io::now() - noted_at_;
    if (elapsed < std::chrono::milliseconds(200)) return;
    if (end_ != no_lsn)
      pacer_.set_rate(bytes_per_second_beside(static_cast<double>(end - end_) / io::to_seconds(elapsed)));
    end_ = end;
    noted_at_ = io::now();
  }

  Pacer& pacer() { return pacer_; }

 private:
  Pacer pacer_{bytes_per_second_beside(1.0 * GiB)};  // Until the log has been measured.
  Lsn end_ = no_lsn;
  io::Instant noted_at_;
};

}  // namespace spillway::storage
