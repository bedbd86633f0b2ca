#include "io/tasks/stack.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <mutex>

#include "base/bytes.h"
#include "base/check.h"
#include "base/latch.h"
#include "base/units.h"

namespace spillway::io {
namespace {

// Wider than a frame that holds a few pages, which could otherwise step over it.
constexpr size_t guard_bytes = 64 * KiB;
// AddressSanitizer pads every local variable.
constexpr size_t size_factor = __has_feature(address_sanitizer) ? 4 : 1;

class SpareStacks {
 public:
  char* take() {
    const std::lock_guard lock(latch_);
    return count_ == 0 ? nullptr : bottoms_[--count_];
  }

  bool keep(char* bottom) {
    const std::lock_guard lock(latch_);
    if (count_ == bottoms_.size()) return false;
    bottoms_[count_++] = bottom;
    return true;
  }

 private:
  Latch latch_;
  size_t count_ = 0;
  std::array<char*, 256> bottoms_{};
};

SpareStacks& spare_stacks(StackSize size) {
  static constinit SpareStacks small;
  static constinit SpareStacks large;
  return size == StackSize::small ? small : large;
}

// MADV_GUARD_INSTALL, of Linux 6.13. Such a guard lies in the page table, and is no mapping of its own.
constexpr int install_guard = 102;

bool has_guards_within_mappings() {
  static const bool has = madvise(nullptr, 0, install_guard) == 0;  // It looks at the advice first.
  return has;
}

char* map_stack(size_t bytes) {
  void* mapping = mmap(nullptr, guard_bytes + bytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
  CHECK(mapping != MAP_FAILED);  // See most_clients_with_stacks().
  madvise(mapping, guard_bytes + bytes,
          MADV_NOHUGEPAGE);  // Or the first touch could take 2 MiB. Only advice.
  const bool is_guarded = has_guards_within_mappings() && madvise(mapping, guard_bytes, install_guard) == 0;
  CHECK(is_guarded || mprotect(mapping, guard_bytes, PROT_NONE) == 0);
  return static_cast<char*>(mapping) + guard_bytes;
}

}  // namespace

size_t most_clients_with_stacks() {
  constexpr size_t stacks_of_a_client = 2;
  // For the heap, threads, libraries and all other tasks.
  constexpr size_t mappings_for_the_rest = 16'384;
  size_t mappings = 0;
  if (!(std::ifstream("/proc/sys/vm/max_map_count") >> mappings)) mappings = 65'530;
  mappings -= std::min(mappings / 2, mappings_for_the_rest);
  return mappings / stacks_of_a_client / (has_guards_within_mappings() ? 1 : 2);
}

Stack::Stack(StackSize size) : size_(size), bottom_(spare_stacks(size).take()) {
  if (bottom_ == nullptr) bottom_ = map_stack(bytes());
}

Stack::~Stack() {
  // A task's outermost frames never return, so their padding is still marked.
  ASAN_UNPOISON_MEMORY_REGION(bottom_, bytes());
  if (!spare_stacks(size_).keep(bottom_)) munmap(bottom_ - guard_bytes, guard_bytes + bytes());
}

bool Stack::is_touched_below(size_t offset) const {
  constexpr size_t window_bytes = 512;
  uint64_t bits = 0;
  for (size_t at = offset - window_bytes; at < offset; at += sizeof bits)
    bits |= load<uint64_t>(bottom_ + at);
  return bits != 0;
}

void Stack::release_below(size_t offset) { CHECK(madvise(bottom_, offset, MADV_DONTNEED) == 0); }

size_t Stack::bytes() const { return static_cast<size_t>(size_) * size_factor; }

}  // namespace spillway::io
