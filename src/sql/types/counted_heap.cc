// Replaces operator new in every program that runs SQL, so that each block is charged to a MemoryAccount
// (base/memory_account.h). A header before the block remembers to which. Over-aligned blocks are left
// to the allocator; nothing that a client can multiply is one.
#include <cstdlib>
#include <new>

#include "base/memory_account.h"

namespace {

struct alignas(__STDCPP_DEFAULT_NEW_ALIGNMENT__) BlockHeader {
  spillway::MemoryAccount* account;
  size_t charged_bytes;
};

// The allocator rounds a block up to its class of size, by about this much on average.
size_t with_rounding(size_t bytes) { return bytes < 128 * spillway::KiB ? bytes + bytes / 8 : bytes; }

void* allocate_counted(size_t bytes) {
  if (bytes > PTRDIFF_MAX) throw std::bad_alloc();
  const size_t charged_bytes = with_rounding(bytes + sizeof(BlockHeader));
  spillway::MemoryAccount* account = spillway::charge_block(charged_bytes);
  void* start = std::malloc(bytes + sizeof(BlockHeader));
  if (start != nullptr) [[likely]] {
    return new (start) BlockHeader{account, charged_bytes} + 1;
  }
  if (account != nullptr) account->credit(charged_bytes);
  throw std::bad_alloc();
}

void* allocate_counted_or_null(size_t bytes) noexcept {
  try {
    return allocate_counted(bytes);
  } catch (const std::bad_alloc&) {
    return nullptr;
  }
}

void free_counted(void* block) noexcept {
  if (block == nullptr) return;
  BlockHeader* start = static_cast<BlockHeader*>(block) - 1;
  const BlockHeader header = *start;
  std::free(start);
  if (header.account != nullptr) header.account->credit(header.charged_bytes);
}

}  // namespace

// Never inlined, or the compiler would see a read before the start of whatever its caller deletes.
// clang-format off
[[gnu::noinline]] void* operator new(size_t bytes) { return allocate_counted(bytes); }
[[gnu::noinline]] void* operator new[](size_t bytes) { return allocate_counted(bytes); }
[[gnu::noinline]] void* operator new(size_t bytes, const std::nothrow_t&) noexcept { return allocate_counted_or_null(bytes); }
[[gnu::noinline]] void* operator new[](size_t bytes, const std::nothrow_t&) noexcept { return allocate_counted_or_null(bytes); }
[[gnu::noinline]] void operator delete(void* block) noexcept { free_counted(block); }
[[gnu::noinline]] void operator delete[](void* block) noexcept { free_counted(block); }
[[gnu::noinline]] void operator delete(void* block, size_t) noexcept { free_counted(block); }
[[gnu::noinline]] void operator delete[](void* block, size_t) noexcept { free_counted(block); }
[[gnu::noinline]] void operator delete(void* block, const std::nothrow_t&) noexcept { free_counted(block); }
[[gnu::noinline]] void operator delete[](void* block, const std::nothrow_t&) noexcept { free_counted(block); }
// clang-format on
