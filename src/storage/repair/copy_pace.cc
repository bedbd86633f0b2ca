#include "storage/repair/copy_pace.h"

#include <algorithm>

#include "log/protocol/timing.h"
#include "page/page.h"

namespace spillway::storage {
namespace {

constexpr uint64_t far_behind_bytes = 32 * MiB;
constexpr double rest_per_write = 1.5;
constexpr double rest_per_write_when_behind = 10;
constexpr double median_step = 1.05;
constexpr double least_bytes_per_second_of_any_copy = 64 * MiB;
constexpr io::Duration longest_repair = std::chrono::minutes(45);
constexpr double most_seconds_in_hand = 30;

}  // namespace

void CopyPace::on_page(Lsn version) { newest_version_ = std::max(newest_version_, version); }

io::Duration CopyPace::rest_after(io::Duration write, Lsn applied, io::Duration log_idle) {
  if (write <= io::Duration::zero() || log_idle > log::standstill) return {};
  const double seconds = io::to_seconds(write);
  if (usual_write_seconds_ == 0) usual_write_seconds_ = seconds;
  const double slowness = std::max(1.0, seconds / usual_write_seconds_);
  usual_write_seconds_ *= slowness > 1 ? median_step : 1 / median_step;

  const bool is_far_behind = applied + far_behind_bytes < newest_version_;
  double rest = std::min(seconds * slowness * (is_far_behind ? rest_per_write_when_behind : rest_per_write),
                         io::to_seconds(longest_rest));
  seconds_in_hand_ =
      std::min(seconds_in_hand_ + layout_.block_bytes / least_bytes_per_second(), most_seconds_in_hand);
  if (!is_far_behind) {
    rest = std::min(rest, seconds_in_hand_);
    seconds_in_hand_ -= rest;
  }
  return std::chrono::duration_cast<io::Duration>(std::chrono::duration<double>(rest));
}

double CopyPace::least_bytes_per_second() const {
  const auto bytes = static_cast<double>(expected_extents_ * layout_.extent_pages * page::page_bytes);
  return std::max(least_bytes_per_second_of_any_copy, bytes / io::to_seconds(longest_repair));
}

}  // namespace spillway::storage
