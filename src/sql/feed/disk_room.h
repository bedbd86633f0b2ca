// DiskRoom is the most room for data that the stores' disks have had lately. The change feed's limit follows
// that, since a slot is lost for good, while a disk may be full only for a moment. Any thread may call it.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <mutex>

namespace spillway::sql {

class DiskRoom {
 public:
  // Five minutes' worth. They are counted and not timed, so that no pause leaves the word to a single one.
  static constexpr size_t remembered_readings = 60;

  void note(uint64_t bytes) {
    const std::lock_guard held(mutex_);
    readings_[count_++ % remembered_readings] = std::max<uint64_t>(bytes, 1);
  }

  // Zero before the first reading.
  uint64_t bytes() const {
    const std::lock_guard held(mutex_);
    return std::ranges::max(readings_);
  }

 private:
  mutable std::mutex mutex_;
  std::array<uint64_t, remembered_readings> readings_{};
  uint64_t count_ = 0;
};

}  // namespace spillway::sql
