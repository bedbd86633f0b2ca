#include "txn/trees/tree_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "base/check.h"
#include "io/tasks/interruptible.h"

namespace spillway::txn {
namespace {

constexpr auto reclaim_interval = std::chrono::milliseconds(50);
constexpr auto retry_interval = std::chrono::milliseconds(200);

}  // namespace

Status retry_until_done(std::string_view what, absl::FunctionRef<Status()> work) {
  for (bool first = true;; first = false) {
    const Status status = work();
    if (status.ok()) return {};
    RETURN_IF_ERROR(io::sleep_for(retry_interval));
    if (first) spdlog::warn("cannot {} now, and will keep trying: {}", what, status);
  }
}

TreeStore::Pin::Pin(TreeStore& store, RootId root) : store_(&store), root_(root) {
  const std::lock_guard guard(store.latch_);
  store.pinned_.insert(root);
}

TreeStore::Pin::~Pin() {
  if (store_ == nullptr) return;
  const std::lock_guard guard(store_->latch_);
  store_->pinned_.erase(store_->pinned_.find(root_));
}

void TreeStore::start_reclaiming(std::vector<RootId> in_use) {
  std::ranges::sort(in_use);
  tasks_.spawn([this, in_use = std::move(in_use)] {
    const auto list = [&] {
      Status listed = discard_orphans(in_use);
      const std::lock_guard guard(latch_);
      listing_failure_ = listed;
      ++listings_;
      return listed;
    };
    if (!retry_until_done("list the trees", list).ok()) return;
    orphans_known_.set();
    while (io::sleep_for(reclaim_interval).ok()) {
      retry_until_done("free the pages of a tree", [this] { return destroy_unused(); }).ignore();
    }
  });
}

Result<RootId> TreeStore::create(io::Deadline deadline, page::Confidential confidential) {
  if (!orphans_known_.is_set()) [[unlikely]] {
    RETURN_IF_ERROR(await_listing(deadline));
  }
  return forest_.create_tree(deadline, confidential);
}

// The listing is repeated for ever, and a commit that waits for it holds its locks and cannot be cancelled.
Status TreeStore::await_listing(io::Deadline deadline) {
  std::unique_lock guard(latch_);
  const uint64_t listings_before = listings_;
  guard.unlock();
  return io::wait_interruptibly(deadline, [&](io::Deadline until) {
    Status waited = orphans_known_.wait(until);
    const std::lock_guard again(latch_);
    if (waited.ok() || listings_ == listings_before || listing_failure_.ok()) return waited;
    return error(listing_failure_.is(Code::timed_out) ? Code::unavailable : listing_failure_.code(),
                 "listing the trees: {}", listing_failure_.message());
  });
}

void TreeStore::discard(RootId root, Lsn unused_from) {
  CHECK(root != no_root && root != btree::first_root);
  if (root == btree::lost_root) return;
  const std::lock_guard guard(latch_);
  discarded_.push_back({root, unused_from});
}

size_t TreeStore::discarded_count() const {
  const std::lock_guard guard(latch_);
  return discarded_.size();
}

Status TreeStore::discard_orphans(std::span<const RootId> in_use) {
  // Unbounded: it fails by itself if storage is away.
  ASSIGN_OR_RETURN(const std::vector<RootId> all, forest_.list_trees(io::no_deadline));
  for (const RootId root : all) {
    if (!std::ranges::binary_search(in_use, root)) discard(root);
  }
  return {};
}

void TreeStore::keep_for_standby(uint64_t standby, Lsn horizon, io::Deadline until) {
  const std::lock_guard guard(latch_);
  std::erase_if(standbys_, [](const auto& each) { return each.second.second < io::recent_time(); });
  standbys_[standby] = {horizon, until};
}

// In this order. A standby that has yet to name its horizon is then told to read beyond the one that we use.
Lsn TreeStore::horizon_with_standbys() {
  Lsn horizon = snapshots_.horizon();
  const std::lock_guard guard(latch_);
  for (const auto& [standby, hold] : standbys_) {
    if (io::now() < hold.second) horizon = std::min(horizon, hold.first);
  }
  return horizon;
}

Status TreeStore::destroy_unused() {
  if (discarded_count() == 0) return {};
  const Lsn horizon = horizon_with_standbys();
  Status damage;
  // Others only append, so an index stays valid while the latch is released.
  std::unique_lock guard(latch_);
  for (size_t index = 0; index < discarded_.size();) {
    const Discarded tree = discarded_[index];
    if (tree.unused_from > horizon || pinned_.contains(tree.root)) {
      ++index;
      continue;
    }
    guard.unlock();
    // Unbounded: it fails by itself if storage is away or full.
    const Status destroyed = forest_.destroy_tree(tree.root, io::no_deadline);
    guard.lock();
    // A quarantined map of the allocator waits for an operator, and must not hold up the other trees.
    if (destroyed.is(Code::corrupt)) {
      damage = destroyed;
      ++index;
      continue;
    }
    RETURN_IF_ERROR(destroyed);
    discarded_[index] = discarded_.back();
    discarded_.pop_back();
  }
  return damage;
}

}  // namespace spillway::txn
