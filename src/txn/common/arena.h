// Memory that is handed out piece by piece and taken back all at once. It keeps its first block, so
// a small transaction allocates nothing.
#pragma once

#include <cstddef>
#include <memory>
#include <memory_resource>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace spillway::txn {

class Arena final : public std::pmr::memory_resource {
 public:
  char* take(size_t bytes) {
    bytes = (bytes + alignment - 1) & ~(alignment - 1);
    if (bytes > free_bytes_) [[unlikely]]
      add_block(bytes);
    free_bytes_ -= bytes;
    return std::exchange(next_, next_ + bytes);
  }

  Bytes copy(Bytes bytes) {
    char* copy = take(bytes.size());
    copy_bytes(copy, bytes);
    return {copy, bytes.size()};
  }

  void clear();
  size_t used_bytes() const { return block_bytes_ - free_bytes_; }

 private:
  static constexpr size_t alignment = alignof(void*);

  struct Free {
    size_t bytes;
    void operator()(char* block) const;
  };
  using Block = std::unique_ptr<char, Free>;

  void add_block(size_t least_bytes);

  void* do_allocate(size_t bytes, size_t /*alignment*/) override { return take(bytes); }
  void do_deallocate(void* /*memory*/, size_t /*bytes*/, size_t /*alignment*/) override {}
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  std::vector<Block> blocks_;
  size_t block_bytes_ = 0;
  char* next_ = nullptr;
  size_t free_bytes_ = 0;
};

}  // namespace spillway::txn
