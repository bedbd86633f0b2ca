#include "sql/executor/key_batch.h"

namespace spillway::sql {

void KeyBatch::add(TreeId tree, Bytes key, std::optional<TreeId> leads_to) {
  if (key.size() > max_key_bytes) return;
  if (keys_.size() == lookahead) start_fetches();
  bytes_.insert(bytes_.end(), key.begin(), key.end());
  keys_.push_back({tree, key, leads_to});
}

bool KeyBatch::pass_on(bool (Transaction::*fetch)(std::span<const TreeKey>)) {
  if (keys_.empty()) return false;
  const char* next = bytes_.data();
  for (TreeKey& each : keys_) {
    each.key = Bytes(next, each.key.size());
    next += each.key.size();
  }
  const bool was_missing = (transaction_.*fetch)({keys_.data(), keys_.size()});
  keys_.resize(0);  // Unlike clear(), this keeps the room.
  bytes_.resize(0);
  return was_missing;
}

}  // namespace spillway::sql
