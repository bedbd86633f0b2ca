#include "backup/common/progress_meter.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <mutex>

#include "base/units.h"

namespace spillway::backup {
namespace {

using namespace std::chrono_literals;

std::string format_time_left(double seconds) {
  if (seconds < 100) return fmt::format("{:.0f} s", std::max(seconds, 1.0));
  return seconds < 100 * 60 ? fmt::format("{:.0f} min", seconds / 60)
                            : fmt::format("{:.1f} h", seconds / 3600);
}

}  // namespace

ProgressMeter::ProgressMeter(ShowProgress show, std::string stage, uint64_t total, uint64_t done)
    : show_(std::move(show)),
      stage_(std::move(stage)),
      total_(total),
      done_before_(done),
      done_(done),
      next_line_at_(io::after(1s)) {}

ProgressMeter::~ProgressMeter() {
  if (has_spoken_) show_(fmt::format("{}: took {:.1f} s", stage_, io::to_seconds(moved_at_ - began_at_)));
}

void ProgressMeter::add(uint64_t done, uint64_t bytes) {
  std::unique_lock lock(latch_);
  done_ += done;
  bytes_ += bytes;
  moved_at_ = io::now();
  if (moved_at_ < next_line_at_) return;
  has_spoken_ = true;
  next_line_at_ = io::after(io::now() - began_at_ < 10s ? 1s : 5s);
  const std::string line = describe();
  lock.unlock();
  show_(line);
}

void ProgressMeter::set(uint64_t done, uint64_t bytes) {
  std::unique_lock lock(latch_);
  done_ = done;
  bytes_ = bytes;
  lock.unlock();
  add(0);
}

std::string ProgressMeter::describe() const {
  const double seconds = io::to_seconds(io::now() - began_at_);
  std::string line = fmt::format("{}: {}%", stage_, done_ >= total_ ? 100 : 100 * done_ / total_);
  if (bytes_ != 0) {
    const auto rate = static_cast<uint64_t>(static_cast<double>(bytes_) / seconds);
    line += fmt::format(", {} at {}/s", format_size(bytes_), format_size(rate));
  }
  if (done_before_ < done_ && done_ < total_) {
    const double rate = static_cast<double>(done_ - done_before_) / seconds;
    line += fmt::format(", about {} left", format_time_left(static_cast<double>(total_ - done_) / rate));
  }
  return line;
}

std::string format_time(io::WallTime time) {
  const auto milliseconds = std::chrono::floor<std::chrono::milliseconds>(time.time_since_epoch()).count();
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z", fmt::gmtime(milliseconds / 1000), milliseconds % 1000);
}

}  // namespace spillway::backup
