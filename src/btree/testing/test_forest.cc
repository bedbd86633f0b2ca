#include "btree/testing/test_forest.h"

#include "base/testing/status_matchers.h"

namespace spillway::btree {

TestForest::TestForest(io::Environment& environment, size_t frames, size_t tail_bytes)
    : environment_(environment), frames_(frames), storage_(environment, tail_bytes) {
  open();
}

void TestForest::open() {
  const pool::PoolOptions options{.cache_bytes = frames_ * page::page_bytes};
  pool_ = std::make_unique<pool::BufferPool>(environment_, tail(), storage_, options);
  history_ = std::make_unique<TailHistory>(tail());
  forest_ = must(Forest::open(environment_, *pool_, tail(), *history_, io::no_deadline));
}

void TestForest::crash_and_recover() {
  forest_.reset();
  pool_.reset();
  storage_.restart();
  open();
}

Result<Lsn> TestForest::apply(RootId root, const Writes& changes) {
  std::vector<Mutation> mutations;
  for (const auto& [key, value] : changes) mutations.push_back({root, key, value});
  return forest_->apply(mutations, io::no_deadline);
}

Result<Contents> TestForest::read(RootId root, Lsn position, page::KeySpan keys, Order order, size_t wanted) {
  Contents contents;
  RangeReader reader = forest_->range_reader();
  reader.start(root, keys, order, position);
  while (!reader.is_finished()) {
    ASSIGN_OR_RETURN(const std::span<const page::Entry> entries, reader.next(wanted, io::no_deadline));
    for (const auto& [key, value] : entries) {
      const bool in_order = contents.empty() || (order == Order::ascending ? contents.rbegin()->first < key
                                                                           : key < contents.begin()->first);
      if (!in_order) return error(Code::corrupt, "key {} came out of order", to_hex(key));
      contents.emplace(key, value);
    }
  }
  return contents;
}

}  // namespace spillway::btree
