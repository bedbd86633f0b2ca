// Replaces operator new in every program that runs SQL, so that each block is charged to a MemoryAccount
// (base/memory_account.h). A header before the block remembers to which. Over-aligned blocks are left
// to the allocator; nothing that a client can multiply is one.
#include "sql/types/counted_heap.h"

#include <mimalloc.h>

#include <cstdlib>
#include <new>

#include "base/large_blocks.h"
#include "base/memory_account.h"
#include "base/pinned_pages.h"
#include "base/recent_blocks.h"

// PinnedPages describes only this allocator. Unit tests and sanitizers have others.
#pragma weak mi_heap_new
#pragma weak mi_heap_malloc
#pragma weak mi_heap_collect
#pragma weak mi_collect

namespace {

constexpr size_t most_block_bytes = SIZE_MAX >> 2;

struct alignas(__STDCPP_DEFAULT_NEW_ALIGNMENT__) BlockHeader {
  spillway::MemoryAccount* account;
  size_t bytes : 62;  // With the header.
  size_t is_watched : 1;
  size_t is_large : 1;
};

// Clients' blocks have pages to themselves. Otherwise a client could lay its blocks around those that nobody
// pays for, such as the statistics of its statements, and leave each of those alone in a page.
constinit thread_local mi_heap_t* heap_of_clients = nullptr;  // The allocator deletes it with the thread.

void* allocate_among_clients(size_t bytes) {
  if (heap_of_clients == nullptr) heap_of_clients = mi_heap_new();
  return heap_of_clients != nullptr ? mi_heap_malloc(heap_of_clients, bytes) : nullptr;
}

constinit thread_local spillway::RecentBlocks recent_client_blocks;

void* allocate_counted(size_t bytes) {
  if (bytes > most_block_bytes - sizeof(BlockHeader)) throw std::bad_alloc();
  bytes += sizeof(BlockHeader);
  const size_t charged_bytes = spillway::with_rounding(bytes);
  spillway::MemoryAccount* account = spillway::charge_block(charged_bytes);
  if (spillway::is_large_block(bytes)) [[unlikely]] {
    if (void* const start = spillway::allocate_large_block(bytes))
      return new (start) BlockHeader{.account = account, .bytes = bytes & most_block_bytes, .is_large = 1} +
             1;
  }
  const bool is_watched =
      account != nullptr && bytes <= spillway::PinnedPages::largest_block_bytes && &mi_heap_new != nullptr;
  void* start =
      is_watched ? recent_client_blocks.allocate(bytes, allocate_among_clients) : std::malloc(bytes);
  if (start != nullptr) [[likely]] {
    if (is_watched) account->watch_block(reinterpret_cast<uintptr_t>(start), bytes);
    return new (start) BlockHeader{account, bytes & most_block_bytes, is_watched} + 1;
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
  if (header.is_watched) header.account->unwatch_block(reinterpret_cast<uintptr_t>(start), header.bytes);
  if (header.is_large) [[unlikely]] {
    spillway::free_large_block(start, header.bytes);
  } else if (!header.is_watched || !recent_client_blocks.keep(start, header.bytes)) {
    std::free(start);
  }
  if (header.account != nullptr) header.account->credit(spillway::with_rounding(header.bytes));
}

}  // namespace

void spillway::sql::trim_heaps_of_this_thread() {
  if (heap_of_clients == nullptr) return;
  mi_heap_collect(heap_of_clients, /*force=*/false);
  mi_collect(/*force=*/false);
}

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
