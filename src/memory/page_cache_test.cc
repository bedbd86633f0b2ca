#include "memory/page_cache.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>

#include "io/real/environment.h"

namespace spillway::memory {
namespace {

bool is_resident(std::span<char> memory) {
  std::vector<unsigned char> pages(memory.size() / LazyMemory::system_page_bytes());
  CHECK(mincore(memory.data(), memory.size(), pages.data()) == 0);
  return std::ranges::all_of(pages, [](unsigned char flags) { return (flags & 1) != 0; });
}

TEST(PageCache, TheMemoryJustAheadOfItsLastPageCanBeTouchedByAnotherThread) {
  io::RealEnvironment environment;
  PageCache cache(4096);
  for (uint64_t round = 0; round < 2; ++round) {
    const char* last_page = nullptr;
    for (uint64_t id = round * 1000; id < (round + 1) * 1000; ++id) {
      last_page = reinterpret_cast<const char*>(&cache.find_or_insert(PageId{id}));
    }
    size_t populated_bytes = 0;
    for (std::span<char> piece; !(piece = cache.take_memory_to_populate()).empty();) {
      EXPECT_NEAR(piece.data() - last_page, sizeof(CheckedPage) + populated_bytes,
                  LazyMemory::system_page_bytes());
      EXPECT_FALSE(is_resident(piece));
      environment.run([&] { environment.populate(piece); });
      EXPECT_TRUE(is_resident(piece));
      populated_bytes += piece.size();
    }
    EXPECT_NEAR(populated_bytes, 8 * MiB, 1 * MiB);
  }
}

TEST(PageCache, NoMemoryBeyondItsCapacityIsPopulated) {
  PageCache cache(100);
  size_t populated_bytes = 0;
  while (const size_t size = cache.take_memory_to_populate().size()) populated_bytes += size;
  EXPECT_LE(populated_bytes, 100 * sizeof(CheckedPage));
}

}  // namespace
}  // namespace spillway::memory
