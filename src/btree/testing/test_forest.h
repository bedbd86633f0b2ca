// A Forest over a small pool and in-process storage. Make and use it inside a task.
#pragma once

#include <map>
#include <string>

#include "btree/forest.h"
#include "log/testing/in_process_storage.h"
#include "pool/buffer_pool.h"

namespace spillway::btree {

using Contents = std::map<std::string, std::string>;
using Writes = std::map<std::string, std::optional<std::string>>;

class TestForest {
 public:
  TestForest(io::Environment& environment, size_t frames, size_t tail_bytes = 16 * MiB);

  Forest* operator->() { return forest_.get(); }
  io::Environment& environment() { return environment_; }
  log::InProcessStorage& storage() { return storage_; }
  Forest& operator*() { return *forest_; }
  pool::BufferPool& pool() { return *pool_; }
  log::Tail& tail() { return storage_.tail(); }

  // Loses the pool and whatever is not durable, as a crash of the primary does.
  void crash_and_recover();

  Result<Lsn> apply(RootId root, const Writes& changes);
  Result<Contents> read(RootId root, Lsn position = max_lsn, page::KeySpan keys = {},
                        Order order = Order::ascending, size_t wanted = 1000);

 private:
  void open();

  io::Environment& environment_;
  const size_t frames_;
  log::InProcessStorage storage_;
  std::unique_ptr<pool::BufferPool> pool_;
  std::unique_ptr<TailHistory> history_;
  std::unique_ptr<Forest> forest_;
};

}  // namespace spillway::btree
