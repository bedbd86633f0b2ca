// A Transaction object runs transactions one after another, and keeps its buffers between them:
// make one for each client. One task uses it; only cancel() and the reports may be called from elsewhere.
//   X1. Writes are private until commit, which applies all of them or none.
//   X2. A write locks its key until the transaction ends. Plain reads lock no key.
//   X3. A call that fails has no effect, and the transaction stays open (except for commit()).
//       After conflict or deadlock, roll back and try again.
//   X4. No call returns anything that a crash could take back, or that a deposed primary made
//       stale, unless Confirmation::deferred moves that wait to confirm().
//   X5. Whoever learns that a transaction has ended, from a lock that is granted or refused or from a report,
//       finds its commit in every snapshot that any Transaction takes afterwards. With
//       Confirmation::deferred, that holds for the other objects once confirm() has succeeded.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "spillway/cursor.h"
#include "spillway/keys.h"
#include "spillway/locks.h"
#include "spillway/online.h"
#include "spillway/status.h"

namespace spillway {

class Database;
namespace txn {
class ReadReplica;
class Session;
struct Housekeeping;
struct Outbox;
}  // namespace txn

enum class Isolation : uint8_t {
  read_committed,  // Each get, scan and view takes a new snapshot.
  snapshot,        // One snapshot, taken at the first read or write. The first writer of a key wins.
  serializable,    // As snapshot, and commit fails if anything that was read has changed since.
};

struct TransactionOptions {
  Isolation isolation = Isolation::serializable;
  bool read_only = false;
};

enum class Confirmation : uint8_t {
  automatic,
  // No call waits for the log, not even commit(). The caller shows nothing that it has learned,
  // be it a row, an error or a commit, until confirm() has succeeded.
  deferred,
};

// Zero means no limit.
struct StatementLimits {
  std::chrono::milliseconds timeout{0};       // For all calls together: timed_out.
  std::chrono::milliseconds lock_timeout{0};  // For each wait for a lock: lock_unavailable.
};

enum class LockWait : uint8_t {
  wait,
  no_wait,  // Fails with lock_unavailable. For a row, that is reported as a wait that was abandoned at once.
  skip,     // The same, but not reported: the caller is content with another row.
};

// Each allows all that the ones before it do.
enum class LockMode : uint8_t {
  shared,      // What every read takes.
  write,       // What every write takes.
  alter,       // Excludes only itself and the modes below, so that one transaction at a time rebuilds a tree.
  no_writers,  // Excludes all but readers and itself. With `write` or `alter`, it becomes the next one.
  sole_writer,  // Excludes all but readers.
  exclusive,
};

enum class InsertOutcome : uint8_t {
  inserted,
  exists,
  // The key is taken by a row that the snapshot does not show. A serializable transaction can then
  // no longer commit; if it had read that key before, it gets a conflict at once instead.
  exists_after_snapshot,
};

enum class ViewPurpose : uint8_t {
  reading,
  // To find rows that will then be locked. A new snapshot then includes the commits that are not durable
  // yet, since the locks would bring those to light anyway.
  locking,
  // The latest rows at any isolation level, for a constraint that the caller keeps true with locks of its
  // own. What is read through it does not make a serializable transaction fail, unless that rolls back to an
  // earlier savepoint.
  constraint,
};

struct TreeKey {
  TreeId tree{};
  Bytes key{};
  std::optional<TreeId> leads_to = {};  // Its value is a key of that tree, which fetch() then fetches too.
};

struct TreeSample {
  std::vector<std::pair<std::string, std::string>> rows;  // Keys and values. No long value is among them.
  double rows_per_leaf = 0;
};

enum class Savepoint : uint32_t {};

// A place in the write-ahead log. A later commit has a higher one.
enum class LogPosition : uint64_t {};

class Transaction {
 public:
  explicit Transaction(Database& database, Confirmation confirmation = Confirmation::automatic);
  Transaction(Transaction&&) noexcept;
  Transaction& operator=(Transaction&&) noexcept;
  ~Transaction();  // Rolls back.

  // ---- Beginning and ending

  Status begin(const TransactionOptions& options = {});
  // Changes the open transaction. The isolation level is fixed by the first read or write.
  Status set_options(const TransactionOptions& options);
  bool is_open() const;
  // Makes that the transaction's one snapshot. Only before its first read or write, and not under
  // read_committed.
  Status import_snapshot(Snapshot snapshot);

  // Ends the transaction, whatever it returns. With outcome_unknown the writes may or may not
  // survive; with any other error they certainly do not.
  //
  // `on_placed` runs once the commit has its place in the log, before its locks are released, and
  // must not wait. It is for publishing state kept outside the engine, such as a cached schema:
  // from then on every new snapshot includes this commit, and every confirm() waits for it.
  Status commit(const std::function<void()>& on_placed = {});
  // The same for state of which the caller keeps a version for each such commit. Only transactions that use a
  // tree which this one has locked in mode `alter` or a stronger one then wait for it. Each transaction takes
  // the last version up to its visible_position(), asked after it has its locks, and calls depend_on() for
  // it.
  Status commit_version(const std::function<void(LogPosition)>& on_placed);
  // Where a new snapshot would be. That need not be durable yet.
  LogPosition visible_position() const;
  LogPosition durable_position() const;
  // For an open transaction that learns of others from state which the caller keeps, such as a list of
  // sessions. X5 then holds for that too. It never waits.
  void observe_others();
  // Counts the log up to there as seen.
  void depend_on(LogPosition position);
  void rollback();  // Does nothing if no transaction is open.

  // Waits until all that this object has seen or committed is durable, and makes sure that this
  // process was still the primary afterwards. It is cheap when there is nothing to wait for.
  // Fails with outcome_unknown if a commit was among the things that it could not confirm, however
  // often it is called.
  Status confirm();
  // The same, but once it has waited for half a second, cancel() and the statement's timeout end it, unless
  // it waits for a commit of this object.
  Status confirm_interruptibly();
  // Whether this object has committed writes since confirm() last succeeded.
  bool has_unconfirmed_commit() const;
  // Rolls back. The caller promises never to show what it has learned since confirm() last succeeded, so the
  // next one does not wait for that. It still waits for this object's own commits.
  void disown_unconfirmed();

  // For a statement that has read and written one row, and whose only answer is that it succeeded.
  // If the version that it read is not durable yet, `would_succeed` is given the durable one. If
  // that gives the same answer, the answer depends on nothing that a crash could take back, and
  // confirm() does not wait for the row until the next read or write. `outcome` is where `would_succeed`
  // leaves the value that it would have written, if it does.
  void excuse_statement(TreeId tree, Bytes key, const std::function<bool(Bytes value)>& would_succeed,
                        const std::string* outcome = nullptr);
  // Until the next begin_statement(), for a statement that is confirmed before its transaction commits. If a
  // row that it reads by key lies beside a change that is not durable yet, the durable version is read too.
  // confirm() then waits only if the two differ.
  void answer_early();

  // A savepoint can be rolled back to many times. That undoes later writes, releases later locks
  // and discards later savepoints. release() discards this one too, and undoes nothing.
  Result<Savepoint> savepoint();
  Status rollback_to(Savepoint savepoint);
  Status release(Savepoint savepoint);

  // ---- Statements

  // Sets the limits for the calls that follow, and forgets an earlier cancel().
  void begin_statement(const StatementLimits& limits = {});
  // Says that nothing will happen before the next begin_statement(), as while a server waits for its client.
  // A schema change that waits for this transaction then keeps nobody else waiting for long.
  void note_idle();
  // Frees the buffers that it keeps between transactions. It does nothing while one is open.
  void release_buffers();
  // Makes the current statement's calls fail with cancelled, waiting or not. From any thread.
  void cancel();
  // Whether the statement was cancelled or has timed out, for loops that make no other calls.
  Status check_interrupt() const;

  // ---- Reading

  // What the transaction sees now, frozen (cursor.h). A SQL statement reads through one view.
  // A tree that was created after the view's snapshot cannot be read through it (conflict).
  Result<View> view(ViewPurpose purpose = ViewPurpose::reading);
  // The same as view() followed by get() or scan().
  Result<bool> get(TreeId tree, Bytes key, std::string& value);
  Result<Cursor> scan(TreeId tree, const KeyRange& range = {}, Direction direction = Direction::forward);

  // Locks the row and reads its latest version, this transaction's writes included. An absent key
  // gives false and is not locked. Except under read_committed, a row that has changed since the
  // snapshot is a conflict.
  Result<bool> get_for_update(TreeId tree, Bytes key, std::string& value, LockWait wait = LockWait::wait,
                              PartSet unwanted = 0);
  // The same, but only for the row that has the key when the call begins. If that row is erased during the
  // wait for its lock and another takes the key, get_for_update() gives the newcomer, and this a conflict.
  Result<bool> get_same_for_update(TreeId tree, Bytes key, std::string& value, PartSet unwanted = 0);

  // Between these two, the caller locks that row only to see whether it wants it, and waits for no other
  // lock. Those who do not wait for locks let it decide first.
  void begin_passing(TreeId tree, Bytes key);
  void end_passing();

  // A mark on a row that this transaction has locked. It lasts as long as the lock, and means nothing to the
  // engine. For one row, these two calls take turns as if under a mutex.
  void mark_lock(TreeId tree, Bytes key);
  // Whether the row's holder has marked it. That is not known if the holder has made millions of marks, or
  // more than memory has room for. A caller that would wait for a marked row then gets true, and any other a
  // conflict.
  Result<bool> is_lock_marked(TreeId tree, Bytes key, LockWait wait = LockWait::wait);

  // Locks the whole tree exclusively and reads its latest rows, whatever the isolation level. It is
  // for work that must miss no committed row, such as building an index.
  Result<Cursor> scan_for_update(TreeId tree);

  // The bytes of the tree's pages, as last committed. It waits for no lock and reads about a thousand pages
  // at most, so beyond some gigabytes it is an estimate.
  Result<uint64_t> tree_bytes(TreeId tree);

  // These two are for choosing a plan. They glance at the latest pages, which lack this transaction's writes,
  // and are exempt from X4: show nobody what they return. They soon give up on a page that does not come.
  Result<RangeSize> estimate_size(TreeId tree, const KeyRange& range = {});
  // About so many rows, from so many leaves that are spread evenly over the tree.
  Result<TreeSample> sample_rows(TreeId tree, size_t leaves, size_t rows);

  // Starts to fetch what a read or write of `key` will need, and returns at once: true if that call
  // would have to wait now. Only a hint; it needs no open transaction.
  bool prefetch(TreeId tree, Bytes key);
  // The same for many keys, at much less cost for each. It may let other tasks run, but waits for no page.
  bool prefetch(std::span<const TreeKey> keys);
  // The same, and then it may wait once for all that is missing, but not for long.
  bool fetch(std::span<const TreeKey> keys);
  // The same for keys that the open or next transaction is about to write. If they are many, it keeps most of
  // their rows to itself, and they take no room in the cache.
  bool fetch_to_change(std::span<const TreeKey> keys);
  // The same for the first rows of a scan.
  bool prefetch_scan(TreeId tree, const KeyRange& range, Direction direction = Direction::forward);

  // Starts to load this object's own state into the processor's cache. A server that takes turns among many
  // of them calls it when a request arrives.
  void preload() const;

  // ---- Writing. Except under read_committed, a key changed since the snapshot is a conflict.

  // Writes only if the key is absent, after waiting for any transaction that is writing it. It does not wait
  // for one that has merely locked the row. A key that exists is left unlocked, and `existing` gets its
  // latest value.
  Result<InsertOutcome> insert(TreeId tree, Bytes key, Bytes value, std::string* existing = nullptr,
                               const ValueLayout* layout = nullptr);
  // Only that wait. It reads nothing, so it is never a conflict.
  Status await_writer(TreeId tree, Bytes key);
  Status put(TreeId tree, Bytes key, Bytes value, const ValueLayout* layout = nullptr, PartSet unchanged = 0);
  // As put(), for a key that no other transaction writes, so that it needs no lock. It is quickest if the key
  // follows the one that the same worker appended last.
  Status append(TreeId tree, Bytes key, Bytes value);
  Status erase(TreeId tree, Bytes key);  // Erasing an absent key is not an error.
  // These two are for an entry that follows from a row which the transaction has locked, as an index's does.
  // They read nothing, and the commit need not either. Nobody may write the key that is added without that
  // row's lock, since it gets none of its own. `value` is what the entry that is erased should hold. If the
  // tree turns out to differ, they still work as put() and erase() do, but earlier snapshots may see what it
  // should have held.
  Status add_derived(TreeId tree, Bytes key, Bytes value);
  Status erase_derived(TreeId tree, Bytes key, Bytes value);
  // As put(), for a key that cannot exist, since it has just been drawn at random from a vast space and
  // nobody has been told it. It takes the lock, but reads nothing.
  Status add_fresh(TreeId tree, Bytes key, Bytes value, const ValueLayout* layout = nullptr);

  // ---- Trees. These take the tree's exclusive lock, and are undone like any other write.

  Result<TreeId> create_tree();
  Status drop_tree(TreeId tree);
  Status truncate_tree(TreeId tree);

  // ---- Building a tree beside the traffic (online.h)

  // Locks the tree in mode `alter`. The feed shows the latest rows, whatever the isolation level.
  Result<ChangeFeed> follow_tree(TreeId tree);
  // The same for a damaged tree: its scans skip what cannot be read, and `salvage` says what that was. It
  // must outlive the feed. The call reads the whole tree, and the inner nodes of all others.
  Result<ChangeFeed> salvage_tree(TreeId tree, Salvage& salvage);
  Result<TreeLoader> load_tree();
  // As create_tree(), with the loader's rows. It and the commit take no longer if they are many.
  // invalid_argument if one of its writers has rows that it has not flushed, or has failed to write any.
  Result<TreeId> adopt_tree(TreeLoader loader);
  // Whether the tree was created or adopted after the transaction took its one snapshot. Then it cannot be
  // read, or shows rows that the snapshot does not.
  bool is_newer_than_snapshot(TreeId tree) const;
  // Whether the rows that a read would show are those of that snapshot, and another transaction has truncated
  // them away since. The transaction has locked the tree, in any mode.
  bool was_truncated_since_snapshot(TreeId tree) const;
  // Whether others may have changed the tree's rows since that snapshot. It reads all the log since then. The
  // transaction has locked the tree against writers, and may have dropped it.
  Result<bool> has_changed_since_snapshot(TreeId tree);

  // ---- Explicit locks, held until the transaction ends. Neither takes a snapshot. One that is taken
  // afterwards includes every commit that has held the lock in a conflicting mode.

  // The modes shared and write touch no shared cache line. A request for a stronger one holds newcomers up
  // only for moments while it waits. not_found if the tree is gone.
  Status lock_tree(TreeId tree, LockMode mode, LockWait wait = LockWait::wait);
  // The same, for a tree whose writers also write those that are about to be dropped or truncated. That has
  // to wait until any large commit to them has been finished, and this call waits for it without the lock.
  // Only if new ones keep coming does it keep the lock in the end.
  // It takes the locks `with` too, exclusively, and holds none for more than moments while it waits for
  // another. Their users may go on to use the tree, but not the other way round.
  Status lock_tree_before_dropping(TreeId tree, LockMode mode, std::span<const TreeId> dropped,
                                   std::span<const ExternalLock> with = {});
  // Locks a key whether or not it exists, so it also serves as a lock on a name.
  Status lock_key(TreeId tree, Bytes key, LockWait wait = LockWait::wait);
  Status lock(const ExternalLock& lock, LockMode mode, LockWait wait = LockWait::wait);
  // Gives up a hold in mode `shared` before the transaction ends.
  void unlock_shared(const ExternalLock& lock);
  // In whichever mode.
  bool has_locked_tree(TreeId tree) const;
  // If it has, the lock will outlast rollback_to(), in mode `shared`.
  void keep_tree_locked(TreeId tree);

  // ---- Advisory locks. They belong to this object, and outlast its transactions until they are unlocked.

  // Requests are served in order, and take part in the search for deadlocks. The open transaction's later
  // snapshots show all that earlier holders have committed. Taking one that is held already does nothing.
  Status lock_advisory(const AdvisoryLock& lock, LockWait wait = LockWait::wait);
  void unlock_advisory(const AdvisoryLock& lock);

  // ---- Reports, for finding out who waits for whom. From any thread.

  void set_tag(TransactionTag tag);
  LockReport locks() const;
  // Those that hold the awaited lock, or are ahead in its queue. It costs as much as that queue is long.
  std::vector<TransactionTag> blockers() const;

 private:
  friend class txn::ReadReplica;
  friend struct txn::Housekeeping;
  friend struct txn::Outbox;

  std::unique_ptr<txn::Session> session_;
};

}  // namespace spillway
