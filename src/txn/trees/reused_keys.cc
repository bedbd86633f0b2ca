#include "txn/trees/reused_keys.h"

#include <mutex>
#include <shared_mutex>

namespace spillway::txn {

void ReusedKeys::add(TreeStore& store, RootId keys, Lsn commit, Lsn horizon) {
  store.discard(keys, commit);  // RU2.
  const std::lock_guard guard(latch_);
  std::erase_if(commits_, [&](const Commit& old) { return old.position <= horizon; });
  commits_.push_back({commit, keys});
}

Result<bool> ReusedKeys::contains(btree::Forest& forest, Bytes stored_key, Lsn snapshot,
                                  io::Deadline deadline) const {
  std::vector<RootId> later;
  {
    const std::shared_lock guard(latch_);
    for (const Commit& commit : commits_) {
      if (commit.position > snapshot) later.push_back(commit.keys);
    }
  }
  std::string value;
  for (const RootId keys : later) {
    ASSIGN_OR_RETURN(const btree::Lookup lookup, forest.get(keys, stored_key, max_lsn, value, deadline));
    if (lookup.found) return true;
  }
  return false;
}

}  // namespace spillway::txn
