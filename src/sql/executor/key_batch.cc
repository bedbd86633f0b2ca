#include "sql/executor/key_batch.h"

namespace spillway::sql {

void KeyBatch::add(TreeId tree, Bytes key, std::optional<TreeId> leads_to) {
  if (key.size() > max_key_bytes) return;
  // A payment's foreign keys name the very rows that it goes on to update.
  constexpr size_t most_keys_compared = 8;
  for (size_t i = 0, offset = 0; keys_.size() < most_keys_compared && i < keys_.size(); ++i) {
    const Bytes earlier(bytes_.data() + offset, keys_[i].key.size());
    if (keys_[i].tree == tree && keys_[i].leads_to == leads_to && earlier == key) return;
    offset += earlier.size();
  }
  if (keys_.size() == capacity_) start_fetches();
  bytes_.insert(bytes_.end(), key.begin(), key.end());
  keys_.push_back({tree, key, leads_to});
}

std::span<const TreeKey> KeyBatch::keys() {
  const char* next = bytes_.data();
  for (TreeKey& each : keys_) {
    each.key = Bytes(next, each.key.size());
    next += each.key.size();
  }
  return {keys_.data(), keys_.size()};
}

bool KeyBatch::pass_on(bool (Transaction::*fetch)(std::span<const TreeKey>)) {
  if (keys_.empty()) return false;
  const bool was_missing = (transaction_.*fetch)(keys());
  keys_.resize(0);  // Unlike clear(), this keeps the room.
  bytes_.resize(0);
  return was_missing;
}

}  // namespace spillway::sql
