// Session is the inside of a Transaction object: one transaction after another, from beginning to end.
//   S1. Locks are released as soon as the commit has its place in the log. That is safe because
//       whoever sees its rows then depends on it, and their Gate waits for that (R5).
//       Whoever only finds the locks gone is looked after by G8 in engine/gate.h.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "txn/context/context.h"
#include "txn/reads/reader.h"
#include "txn/writes/committer.h"
#include "txn/writes/writer.h"

namespace spillway::txn {

class Session {
 public:
  Session(Engine& engine, Confirmation confirmation);
  ~Session() {
    rollback();
    context_.locks().advisory().release_all(context_.locker());
  }

  Context& context() { return context_; }
  Reader& reader() { return reader_; }
  Writer& writer() { return writer_; }
  Committer& committer() { return committer_; }

  void preload() const;

  Status begin(const TransactionOptions& options);
  Status set_options(const TransactionOptions& options);
  // `on_placed` gets the end of the commit, or no_lsn if it wrote nothing, while the locks are still held.
  Status commit(std::optional<absl::FunctionRef<void(Lsn)>> on_placed);
  // Makes the users of each tree that this transaction holds for a change of its definition depend on it
  // (G5).
  void publish_on_altered_trees(Lsn position);
  void rollback();

  Result<Savepoint> savepoint();
  Status rollback_to(Savepoint savepoint);
  Status release(Savepoint savepoint);

  Status lock(const ExternalLock& lock, LockMode mode, LockWait wait);
  void unlock_shared(const ExternalLock& lock) { TreeLocks::release_read(context_.locker(), *lock.lock_); }
  Status lock_tree(TreeId tree, LockMode mode, LockWait wait);
  Status lock_tree_before_dropping(TreeId tree, LockMode mode, std::span<const TreeId> dropped,
                                   std::span<const ExternalLock> with);

  // Call it before each write or lock of a row. It keeps the write sets and the locks within their bounds.
  Status make_room(TreeId tree, Bytes key, size_t value_bytes = 0);

 private:
  struct Mark {
    Savepoint name;
    Step step;
    LockMark locks;
    Context::FeedNumber last_feed;
  };

  bool is_any_being_folded(std::span<const TreeId> trees);
  Status await_folds(std::span<const TreeId> trees);
  Status lock_tree_after_folds(TreeId tree, LockMode mode, std::span<const TreeId> dropped);
  Status lock_all(std::span<const ExternalLock> locks, LockWait wait);
  Status grow_large();
  Status spill();
  Result<Lsn> place(Committer::Locks locks);
  Result<std::vector<Mark>::iterator> find(Savepoint savepoint);

  Context context_;
  Reader reader_;
  Writer writer_;
  Committer committer_;
  std::vector<Mark> savepoints_;
  uint32_t savepoints_made_ = 0;
  std::optional<LargeWriteSets::Place> large_place_;
};

}  // namespace spillway::txn
