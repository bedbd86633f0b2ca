// What all calls to the real disk have in common. Any thread may call these.
#pragma once

#include <atomic>
#include <cstdint>
#include <cstring>
#include <string>

#include "base/status.h"

namespace spillway::io {

// While it lives, somebody in this process waits for a disk. The counts show when none answers any more.
class DiskCall {
 public:
  DiskCall() { ++begun_; }
  DiskCall(const DiskCall&) = delete;
  DiskCall& operator=(const DiskCall&) = delete;
  ~DiskCall() { ++ended_; }

  static uint64_t begun() { return begun_; }
  static uint64_t ended() { return ended_; }

 private:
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
