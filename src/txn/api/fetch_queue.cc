#include "txn/api/fetch_queue.h"

#include <absl/cleanup/cleanup.h>

#include "base/memory_account.h"
#include "base/page_reads.h"
#include "io/tasks/task.h"
#include "txn/api/housekeeping.h"
#include "txn/session.h"

namespace spillway::txn {

bool FetchRequest::submit(std::span<const TreeKey> keys) {
  CHECK(!is_submitted());
  size_t bytes = 0;
  for (const TreeKey& each : keys) {
    if (each.leads_to) return false;
    bytes += row_prefix.size() + each.key.size();
  }
  if (keys.empty() || keys.size() > max_keys || bytes > stored_keys_.size() || queue_.transaction_ == nullptr)
    return false;
  char* next = stored_keys_.data();
  for (const TreeKey& each : keys) {
    rows_.push_back({each.tree});
    fetches_.push_back({no_root, Bytes(next, row_prefix.size() + each.key.size())});
    next = copy_bytes(copy_bytes(next, row_prefix), each.key);
  }
  arrivals_.expect();  // For the queue, until it has asked for the pages.
  queue_.add(*this);
  return true;
}

void FetchRequest::wait() {
  const io::ExpectedInBatch about_to_commit;
  arrivals_.wait(io::recent_time() + longest_wait_for_hints).ignore();  // FQ1.
  withdraw();
}

bool FetchRequest::has_contended_row() const {
  if (queue_.transaction_ == nullptr) return false;
  LockManager& locks = Housekeeping::session_of(*queue_.transaction_).context().locks();
  return std::ranges::any_of(rows_, [&](const Row& row) { return locks.is_contended(row.name); });
}

void FetchRequest::withdraw() {
  if (!std::exchange(is_queued_, false)) return;
  queue_.requests_.erase(*this);
  --queue_.count_;
}

void FetchRequest::pass_on_to(Transaction& transaction) {
  const auto refusal = MemoryRefusal::forbidden();
  PageReads::current().local_hits += descents_.inner_nodes_read;
  const auto has_leaf = [](const btree::KeyFetch& fetch) { return fetch.leaf != btree::no_hint; };
  if (!std::ranges::all_of(fetches_, has_leaf)) [[unlikely]] {
    absl::InlinedVector<TreeKey, max_keys> keys;
    for (size_t i = 0; i < rows_.size(); ++i)
      keys.push_back({rows_[i].tree, fetches_[i].key.substr(row_prefix.size())});
    transaction.fetch(keys);
    return;
  }
  Context& context = Housekeeping::session_of(transaction).context();
  for (size_t i = 0; i < rows_.size(); ++i) {
    context.locks().preload(rows_[i].name);
    context.pool().preload_state_of(fetches_[i].leaf);
    context.leaf_hints().add(rows_[i].name, fetches_[i].leaf);
  }
  for (const btree::KeyFetch& fetch : fetches_) context.pool().preload_page(fetch.leaf);
}

void FetchQueue::run(Database& database) {
  Transaction transaction(database, Confirmation::deferred);
  transaction_ = &transaction;
  const absl::Cleanup leave = [this] { transaction_ = nullptr; };
  // Unbounded: it waits for work.
  while (has_requests_.wait(io::no_deadline).ok() && !io::is_cancelled()) {
    turn_.join(*this, [this](std::span<FetchQueue* const>) {  // FQ2.
      has_requests_.reset();
      serve();
    });
  }
}

size_t FetchQueue::room_in_cache_of(Database& database) {
  Transaction transaction(database, Confirmation::deferred);
  return Housekeeping::session_of(transaction).context().pool().reservable_frames();
}

void FetchQueue::add(FetchRequest& request) {
  request.is_queued_ = true;
  requests_.push_back(request);
  if (++count_ == 1) has_requests_.wake(io::Urgency::urgent);
  if (count_ == io::max_turn_batch) serve();
}

// It never suspends, so no request can go meanwhile.
void FetchQueue::serve() {
  const ChargedTo nobody(nullptr);
  const auto refusal = MemoryRefusal::forbidden();
  Session& session = Housekeeping::session_of(*transaction_);
  Context& context = session.context();
  CHECK(session.begin({}).ok());  // Its end lets go of the trees.
  const absl::Cleanup end = [&] { session.rollback(); };
  const Reader::HistoryPin pin(session.reader());  // It keeps the bases from being destroyed.
  absl::InlinedVector<btree::Prefetcher::Request*, io::max_turn_batch> descents;
  for (FetchRequest* request = requests_.first(); request != nullptr; request = request->next) {
    bool has_all_roots = true;
    for (size_t i = 0; i < request->rows_.size(); ++i) {
      auto& [tree_id, name] = request->rows_[i];
      btree::KeyFetch& fetch = request->fetches_[i];
      if (const Tree* const tree = context.find_tree(tree_id))
        fetch.root = tree->lasting_base_at(pin.position()).value_or(no_root);
      name = context.locks().name_of(tree_id, fetch.key.substr(row_prefix.size()));
      has_all_roots &= fetch.root != no_root;
    }
    request->descents_ = {.keys = {request->fetches_.data(), request->fetches_.size()},
                          .arrivals = &request->arrivals_};
    if (has_all_roots) descents.push_back(&request->descents_);
  }
  context.prefetcher().serve(descents);
  while (FetchRequest* const request = requests_.first()) {
    request->withdraw();
    request->arrivals_.arrive();
  }
}

}  // namespace spillway::txn
