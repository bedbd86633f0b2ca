#pragma once

#include <cstddef>

namespace spillway {

// Zeroed address space that takes memory only as it is touched, in huge pages where the kernel has
// them. Random access to gigabytes of pages would otherwise miss the TLB every time.
class LazyMemory {
 public:
  explicit LazyMemory(size_t bytes);
  LazyMemory(const LazyMemory&) = delete;
  LazyMemory& operator=(const LazyMemory&) = delete;
  ~LazyMemory();

  char* data() const { return data_; }

 private:
  size_t bytes_;
  char* data_;
};

}  // namespace spillway
