#include "base/lazy_memory.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "base/check.h"
#include "base/units.h"

namespace spillway {

LazyMemory::LazyMemory(size_t bytes, Growth growth) : bytes_(std::max<size_t>(bytes, 1)) {
  void* mapping =
      mmap(nullptr, bytes_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  CHECK(mapping != MAP_FAILED);
  madvise(mapping, bytes_, growth == Growth::early ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);  // Only advice.
  data_ = static_cast<char*>(mapping);
}

LazyMemory::~LazyMemory() { munmap(data_, bytes_); }

size_t LazyMemory::system_page_bytes() { return static_cast<size_t>(sysconf(_SC_PAGESIZE)); }

void LazyMemory::release(size_t offset, size_t end) {
  offset = round_up(offset, system_page_bytes());
  end = round_down(std::min(end, bytes_), system_page_bytes());
  if (offset < end) madvise(data_ + offset, end - offset, MADV_DONTNEED);
}

}  // namespace spillway
