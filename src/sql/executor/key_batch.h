// KeyBatch gathers the keys that statements are about to read or write, so that the engine finds their leaves
// in step and fetches them together. It is only a hint: what it has not passed on when it is destroyed costs
// time, and nothing else.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>

#include "spillway/transaction.h"

namespace spillway::sql {

// How many lookups are started before the first is waited for.
inline constexpr size_t lookahead = 128;

class KeyBatch {
 public:
  explicit KeyBatch(Transaction& transaction, size_t capacity = lookahead)
      : transaction_(transaction), capacity_(capacity) {}

  Transaction& transaction() const { return transaction_; }
  // Room in which to make a key.
  std::string& buffer() { return buffer_; }

  // It copies the key. A batch that is full starts its fetches.
  void add(TreeId tree, Bytes key, std::optional<TreeId> leads_to = {});
  // Both empty the batch, and tell whether a page was missing. The second waits for those pages.
  bool start_fetches() { return pass_on(&Transaction::prefetch); }
  bool fetch() { return pass_on(&Transaction::fetch); }
  // In place of fetch(), if the statement will write most of these keys, or read each of many once. They
  // may then come past the cache.
  bool fetch_to_change() { return pass_on(&Transaction::fetch_to_change); }
  // For a caller that has them fetched in another way. They last until the next call.
  std::span<const TreeKey> keys();

 private:
  bool pass_on(bool (Transaction::*fetch)(std::span<const TreeKey>));

  Transaction& transaction_;
  const size_t capacity_;
  std::string buffer_;
  absl::InlinedVector<TreeKey, 8> keys_;  // Until they are passed on, only their sizes count.
  absl::InlinedVector<char, 128> bytes_;
};

}  // namespace spillway::sql
