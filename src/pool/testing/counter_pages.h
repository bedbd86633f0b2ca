// CounterPages is a workload for a pool, and its model. Every page is a leaf whose rows count how
// often they were changed. A row is absent at every third count, so changes insert, patch and erase.
// Any task may call it.
#pragma once

#include <string>
#include <vector>

#include "io/random.h"
#include "log/tail.h"
#include "pool/buffer_pool.h"

namespace spillway::pool {

class CounterPages {
 public:
  static constexpr size_t rows_per_page = 32;

  explicit CounterPages(size_t pages) : counts_(pages * rows_per_page) {}

  void attach(BufferPool& pool, log::Tail& tail) {
    pool_ = &pool;
    tail_ = &tail;
  }
  size_t size() const { return counts_.size() / rows_per_page; }
  static std::string key_of(size_t row);

  Status format(PageId id);
  Status format_all();
  Status free(PageId id);
  Status change(PageId id, size_t row);

  // These fail as corrupt if the pool's answer is not the model's.
  Status check(PageId id, size_t row);
  Status check_whole(PageId id, const Need& need = Need::whole());
  Status check_all();

  // One change, check, prefetch or format, of one of the first `pages` pages.
  Status do_anything(io::Random& random, size_t pages);

 private:
  uint32_t& count_of(PageId id, size_t row) { return counts_[raw(id) * rows_per_page + row]; }
  Status compare(const page::Page& page, PageId id, size_t row);

  BufferPool* pool_ = nullptr;
  log::Tail* tail_ = nullptr;
  std::vector<uint32_t> counts_;  // Guarded by the pages' latches.
};

}  // namespace spillway::pool
