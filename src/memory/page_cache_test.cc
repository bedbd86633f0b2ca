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

// Redo fills each page after it has been made.
void create_pages(PageCache& cache, uint64_t first, uint64_t end) {
  for (uint64_t id = first; id < end; ++id) {
    cache.find_or_create(PageId{id});
    cache.find(PageId{id});
    cache.find(PageId{id - 1});
  }
}

size_t use_pages(PageCache& cache, uint64_t first, uint64_t end) {
  size_t found = 0;
  for (uint64_t id = first; id < end; ++id) found += cache.find(PageId{id}) != nullptr ? 1 : 0;
  return found;
}

TEST(PageCache, ALoadOfManyTimesItsCapacityLeavesTheHotSetAlone) {
  PageCache cache(256);
  create_pages(cache, 1, 256);
  ASSERT_EQ(use_pages(cache, 1, 201), 200);
  create_pages(cache, 1000, 5000);
  EXPECT_EQ(use_pages(cache, 1, 201), 200);
  EXPECT_EQ(cache.size(), 256);
}

TEST(PageCache, NewPagesThatAreUsedAgainReplaceAFormerHotSet) {
  PageCache cache(256);
  for (uint64_t id = 0; id < 256; ++id) cache.find_or_insert(PageId{id});
  ASSERT_EQ(use_pages(cache, 0, 256), 256);
  for (uint64_t end = 1010; end <= 1200; end += 10) {
    create_pages(cache, end - 10, end);
    EXPECT_EQ(use_pages(cache, 1000, end), end - 1000);
  }
}

}  // namespace
}  // namespace spillway::memory
