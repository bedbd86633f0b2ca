#include "storage/repair/copy_pace.h"

#include <algorithm>

#include "log/protocol/timing.h"

namespace spillway::storage {
namespace {

constexpr uint64_t far_behind_bytes = 32 * MiB;
constexpr double rest_per_write = 1.5;
constexpr double rest_per_write_when_behind = 10;
constexpr double median_step = 1.05;

}  // namespace

void CopyPace::on_page(Lsn version) { newest_version_ = std::max(newest_version_, version); }

io::Duration CopyPace::rest_after(io::Duration write, Lsn applied, io::Duration log_idle) {
  if (write <= io::Duration::zero() || log_idle > log::standstill) return {};
  const double seconds = io::to_seconds(write);
  if (usual_write_seconds_ == 0) usual_write_seconds_ = seconds;
  const double slowness = std::max(1.0, seconds / usual_write_seconds_);
  usual_write_seconds_ *= slowness > 1 ? median_step : 1 / median_step;

  const bool is_far_behind = applied + far_behind_bytes < newest_version_;
  const double rest = seconds * slowness * (is_far_behind ? rest_per_write_when_behind : rest_per_write);
  return std::chrono::duration_cast<io::Duration>(
      std::chrono::duration<double>(std::min(rest, io::to_seconds(longest_rest))));
}

}  // namespace spillway::storage
