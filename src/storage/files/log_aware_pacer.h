// LogAwarePacer paces bulk work on a disk that also carries the log. Such work makes each sync of the log
// wait, and the more commits there are, the less they can afford that: at 110,000 a second, 512 clients fall
// behind for good once a payment takes 4.6 ms. So the busier the log, the slower the work.
#pragma once

#include <algorithm>

#include "base/ids.h"
#include "base/units.h"
#include "storage/files/pacer.h"

namespace spillway::storage {

class LogAwarePacer {
 public:
  // In bytes a second. Between the two rates of the log, the pace falls evenly from `most` to `least`.
  static constexpr double quiet_log = 8 * MiB;  // Some 40,000 payments a second.
  static constexpr double busy_log = 20 * MiB;

  LogAwarePacer(double most, double least) : most_(most), least_(least), pacer_(least) {}

  // The tasks of one worker call it, several times a second.
  void note_end_of_log(Lsn end) {
    const io::Duration elapsed = io::now() - noted_at_;
    if (elapsed < std::chrono::milliseconds(200)) return;
    if (end_ <= end) {
      const double log = static_cast<double>(end - end_) / io::to_seconds(elapsed);
      pacer_.set_rate(most_ -
                      (most_ - least_) * std::clamp((log - quiet_log) / (busy_log - quiet_log), 0.0, 1.0));
    }
    end_ = end;
    noted_at_ = io::now();
  }

  Pacer& pacer() { return pacer_; }

 private:
  const double most_;
  const double least_;
  Pacer pacer_;
  Lsn end_ = max_lsn;
  io::Instant noted_at_;
};

}  // namespace spillway::storage
