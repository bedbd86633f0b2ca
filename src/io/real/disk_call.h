// What all calls to the real disk have in common. Any thread may call these.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstring>
#include <mutex>
#include <string>

#include "base/status.h"

namespace spillway::io {

// While it lives, somebody in this process waits for a disk. The counts show when none answers any more.
class DiskCall {
 public:
  DiskCall() {
    ++begun_;
    ++under_way_[generation_];
  }
  DiskCall(const DiskCall&) = delete;
  DiskCall& operator=(const DiskCall&) = delete;
  ~DiskCall() {
    ++ended_;
    --under_way_[generation_];
  }

  static uint64_t begun() { return begun_; }
  static uint64_t ended() { return ended_; }

  // Some call has been under way for at least this long. It counts from an earlier call of this.
  static std::chrono::steady_clock::duration longest_wait() {
    static std::mutex mutex;
    static std::chrono::steady_clock::time_point generation_began_at;
    const std::lock_guard lock(mutex);
    const auto now = std::chrono::steady_clock::now();
    if (const size_t older = 1 - newest_generation_; under_way_[older] == 0) {
      newest_generation_ = older;
      generation_began_at = now;
    }
    return now - generation_began_at;
  }

 private:
  const size_t generation_ = newest_generation_;

  static inline constinit std::atomic<size_t> newest_generation_ = 0;
  static inline constinit std::array<std::atomic<uint64_t>, 2> under_way_{};
  static inline constinit std::atomic<uint64_t> begun_ = 0;
  static inline constinit std::atomic<uint64_t> ended_ = 0;
};

// `result` is a count, or an errno negated.
inline Status check_disk_call(int64_t result, std::string_view action, const std::string& path) {
  if (result >= 0) return {};
  Code code = Code::io_error;
  if (result == -ENOSPC || result == -EDQUOT || result == -EFBIG) code = Code::disk_full;
  if (result == -EMFILE || result == -ENFILE) code = Code::overloaded;
  if (result == -ENOENT) code = Code::not_found;
  return error(code, "{} {}: {}", action, path, std::strerror(static_cast<int>(-result)));
}

}  // namespace spillway::io
