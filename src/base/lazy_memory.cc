#include "base/lazy_memory.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/check.h"

namespace spillway {

LazyMemory::LazyMemory(size_t bytes, Growth growth) : bytes_(std::max<size_t>(bytes, 1)) {
  void* mapping =
      mmap(nullptr, bytes_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  CHECK(mapping != MAP_FAILED);
  madvise(mapping, bytes_, growth == Growth::early ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);  // Only advice.
  data_ = static_cast<char*>(mapping);
}

LazyMemory::~LazyMemory() { munmap(data_, bytes_); }

}  // namespace spillway
