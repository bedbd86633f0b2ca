#include "log/ring.h"

#include <algorithm>
#include <bit>
#include <mutex>
#include <shared_mutex>

#include "base/check.h"

namespace spillway::log {

Ring::Ring(size_t capacity_bytes, Lsn start)
    : capacity_bytes_(capacity_bytes),
      segment_bytes_(capacity_bytes / segment_count),
      bytes_(capacity_bytes, Growth::gradual),
      oldest_(start) {
  CHECK(std::has_single_bit(capacity_bytes) && segment_bytes_ > 0);
}

void Ring::write(Lsn at, Bytes bytes) {
  while (!bytes.empty()) {
    const size_t room = rest_of_segment(at);
    if (room == segment_bytes_ && at - oldest() > retained_bytes()) {
      const std::lock_guard guard(latch_of(at));
      oldest_.store(Lsn{raw(at) - retained_bytes()}, std::memory_order_release);
    }
    const Bytes piece = bytes.substr(0, room);
    copy_bytes(bytes_.data() + offset_of(at), piece);
    bytes.remove_prefix(piece.size());
    at += piece.size();
  }
}

bool Ring::read(Lsn from, std::span<char> out) const {
  while (!out.empty()) {
    const size_t size = std::min(out.size(), rest_of_segment(from));
    const std::shared_lock guard(latch_of(from));
    if (from < oldest()) return false;
    std::memcpy(out.data(), bytes_.data() + offset_of(from), size);
    out = out.subspan(size);
    from += size;
  }
  return true;
}

}  // namespace spillway::log
