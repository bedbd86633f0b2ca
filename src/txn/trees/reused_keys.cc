#include "txn/trees/reused_keys.h"

#include <algorithm>
#include <mutex>
#include <shared_mutex>

namespace spillway::txn {

void ReusedKeys::add(Tree& tree, Bytes stored_key, Lsn position) {
  Generation forgotten;  // It is freed after the latch has been released.
  const std::lock_guard guard(latch_);
  if (newer_.bytes >= generation_bytes) {
    forgotten = std::exchange(older_, std::exchange(newer_, {}));
    forgotten_until_ = std::max(forgotten_until_, forgotten.last);
  }
  const bool is_new =
      newer_.positions.insert_or_assign({tree.id(), std::string(stored_key)}, position).second;
  if (is_new) newer_.bytes += bytes_for(stored_key);
  newer_.last = std::max(newer_.last, position);
  tree.reuses().last = std::max(tree.reuses().last, position);
}

void ReusedKeys::add_unnamed(Tree& tree, Lsn position) {
  const std::lock_guard guard(latch_);
  tree.reuses().last_unnamed = std::max(tree.reuses().last_unnamed, position);
}

Erased ReusedKeys::since(const Tree& tree, Bytes stored_key, Lsn position) const {
  const std::pair key(tree.id(), std::string(stored_key));
  const std::shared_lock guard(latch_);
  for (const Generation* generation : {&newer_, &older_}) {
    const auto found = generation->positions.find(key);
    if (found != generation->positions.end() && found->second > position) return Erased::yes;
  }
  const Lsn unknown_until =
      std::max(tree.reuses().last_unnamed, std::min(tree.reuses().last, forgotten_until_));
  return position < unknown_until ? Erased::unknown : Erased::no;  // RU2.
}

}  // namespace spillway::txn
