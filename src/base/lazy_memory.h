#pragma once

#include <cstddef>

namespace spillway {

// Huge pages make random access cheaper, but the first touch of each stops its thread: for 5 ms in a
// virtual machine whose host has to find the memory too (journal/first-touch.md).
enum class Growth : bool {
  early,    // It is soon all in use, so it has huge pages.
  gradual,  // It is still growing while transactions wait for it.
};

// Zeroed address space that takes memory only as it is touched.
class LazyMemory {
 public:
  explicit LazyMemory(size_t bytes, Growth growth = Growth::early);
  LazyMemory(const LazyMemory&) = delete;
  LazyMemory& operator=(const LazyMemory&) = delete;
  ~LazyMemory();

  char* data() const { return data_; }
  // Gives back the memory of those of the system's pages that lie wholly within the range. They read as
  // zeros afterwards.
  void release(size_t offset, size_t end);

  static size_t system_page_bytes();

 private:
  size_t bytes_;
  char* data_;
};

}  // namespace spillway
