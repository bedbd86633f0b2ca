// The hash tables for code that runs within a statement. An exception from the heap would leave one of
// Abseil's tables broken, so the heap never refuses these; the statement fails at its next check instead.
// tools/check-layers sees to it that no other kind is used.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>

#include "base/memory_account.h"

namespace spillway::sql {

template <typename T>
struct UnrefusedAllocator {
  using value_type = T;

  UnrefusedAllocator() = default;
  template <typename Other>
  UnrefusedAllocator(const UnrefusedAllocator<Other>&) {}  // NOLINT(google-explicit-constructor)

  T* allocate(size_t count) {
    const auto refusal = MemoryRefusal::forbidden();
    return std::allocator<T>().allocate(count);
  }
  void deallocate(T* objects, size_t count) { std::allocator<T>().deallocate(objects, count); }

  template <typename Object, typename... Arguments>
  void construct(Object* place, Arguments&&... arguments) {
    const auto refusal = MemoryRefusal::forbidden();
    std::construct_at(place, std::forward<Arguments>(arguments)...);
  }

  friend bool operator==(UnrefusedAllocator, UnrefusedAllocator) { return true; }
};

template <typename Key, typename Mapped, typename Hash = typename absl::flat_hash_set<Key>::hasher,
          typename Equal = typename absl::flat_hash_set<Key>::key_equal>
using HashMap =
    absl::flat_hash_map<Key, Mapped, Hash, Equal, UnrefusedAllocator<std::pair<const Key, Mapped>>>;

template <typename Key, typename Hash = typename absl::flat_hash_set<Key>::hasher,
          typename Equal = typename absl::flat_hash_set<Key>::key_equal>
using HashSet = absl::flat_hash_set<Key, Hash, Equal, UnrefusedAllocator<Key>>;

}  // namespace spillway::sql
