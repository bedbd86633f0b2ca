// Ring holds the most recent bytes of the log, addressed by LSN.
//   N1. One thread at a time writes, in order. Any number read bytes that were written earlier.
//   N2. A read returns the bytes that were written at that LSN, or says that they are gone.
#pragma once

#include <array>
#include <atomic>
#include <span>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/latch.h"
#include "base/lazy_memory.h"

namespace spillway::log {

class Ring {
 public:
  // `capacity_bytes` is a power of two. Memory is touched only as it fills.
  Ring(size_t capacity_bytes, Lsn start);

  // How far back from the last written byte reads are sure to succeed.
  size_t retained_bytes() const { return capacity_bytes_ - segment_bytes_; }
  Lsn oldest() const { return oldest_.load(std::memory_order_acquire); }

  void write(Lsn at, Bytes bytes);
  [[nodiscard]] bool read(Lsn from, std::span<char> out) const;

 private:
  static constexpr size_t segment_count = 64;

  // Readers share it while they copy. The writer takes it once, when it begins to reuse the segment.
  struct alignas(cache_line_bytes) Segment {
    mutable Latch latch;
  };

  size_t offset_of(Lsn lsn) const { return raw(lsn) & (capacity_bytes_ - 1); }
  size_t rest_of_segment(Lsn lsn) const { return segment_bytes_ - (raw(lsn) & (segment_bytes_ - 1)); }
  Latch& latch_of(Lsn lsn) const { return segments_[offset_of(lsn) / segment_bytes_].latch; }

  const size_t capacity_bytes_;
  const size_t segment_bytes_;
  const LazyMemory bytes_;
  std::atomic<Lsn> oldest_;
  std::array<Segment, segment_count> segments_;
};

}  // namespace spillway::log
