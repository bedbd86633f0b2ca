// Seal guards the rows of the first tree that grant rights: roles, grants and orders. Storage nodes hold them
// like all others, so every commit that changes one also writes a new signed head (head.h). Witnesses outside
// the pages remember the newest head. docs/internals/signed-head.md explains the design.
//   SE1. The rows are read once, and checked against the newest head. From then on the copy in memory is the
//        truth, so nothing that a storage node says later grants a right, or gets into a head.
//   SE2. Until settle(), no row counts and none can be changed.
//   SE3. A row that does not count is never erased unasked, since it may be true. Before a head is signed
//        that leaves it out of its bucket, it is marked as ignored.
//   SE4. The rows and the head change together, while the committer holds the lock on heads.
//   SE5. A revocation is acknowledged only when enough witnesses hold its head, or a later one.
// In a cluster without a secret every row counts, and nobody waits for witnesses. Any thread may call it.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/latch.h"
#include "base/units.h"
#include "io/credentials.h"
#include "io/tasks/wait_queue.h"
#include "spillway/transaction.h"
#include "sql/catalog/head.h"
#include "sql/catalog/sealed_changes.h"

namespace spillway::sql {

inline constexpr KeyRange acl_keys{"g", "h"};
// Each head has a key of its own. With one key for all, two changes of different users would conflict under
// REPEATABLE READ, and a user who keeps changing its password could keep the administrator from dropping
// others.
inline constexpr KeyRange head_keys{"h", "i"};
inline constexpr KeyRange order_keys{"orders", "orders!"};
inline constexpr KeyRange account_keys{"u", "v"};
// All that the head covers. A new kind of row that grants rights only has to be listed here.
inline constexpr std::array sealed_keys{acl_keys, order_keys, account_keys};

// What a new primary has learned outside the pages.
struct Testimony {
  std::optional<Head> newest;  // That the witnesses prove for this log.
  HeadCounter highest;         // Also of the heads that the log has abandoned.
  // Without that, after a restore: the backup's head, of the former log. No earlier one counts.
  std::optional<Head> restored;
  // A head in the pages counts if one of these has signed it, or the present key.
  std::set<std::string> former_signers;
  // For a log that nobody remembers, as that of a backup without a head: a head counts whoever has signed it.
  bool trusts_any_signer = false;
  // Decides on each row if there is no head at all. If it is empty, all count.
  std::function<Result<bool>(Bytes key, Bytes value)> counts_without_head;
  bool trusts_all_rows = false;  // The operator's word.
};

class Seal {
 public:
  static constexpr size_t max_bytes = 32 * MiB;  // Of the rows in memory: about 100,000 users.

  Seal(Database& database, const io::Credentials& credentials);

  // Reads the rows, and decides which count. It writes nothing, so it works while the log is full.
  Status settle(const Testimony& testimony);
  bool is_settled() const;

  // ---- Standbys

  // On the primary: a durable head, which covers every revocation that has been acknowledged. Until it is
  // settled, no head will do.
  HeadCounter least_head() const;
  struct RowChange {
    std::string key;
    std::string before;
    std::optional<std::string> after;
  };
  // On a standby, in place of settle(), and again whenever the head has changed. Unless the pages have that
  // head or a later one, it is unsettled afterwards. It gives the rows that counted, and that have changed or
  // count no more.
  Result<std::vector<RowChange>> follow(Transaction& transaction, HeadCounter least_head);

  // ---- Reading

  // Rises with each change of the rows in memory, before that is acknowledged.
  uint64_t version() const { return version_.load(std::memory_order_acquire); }
  // These two do not wait. Their answers stand once the log is durable up to the position.
  using Rows = std::map<std::string, std::string>;
  std::pair<std::optional<std::string>, LogPosition> peek(Bytes key) const;
  std::pair<Rows, LogPosition> rows_containing(const KeyRange& range, Bytes part_of_value) const;
  bool is_durable(LogPosition position) const;

  // It includes every commit that has its place in the log. The answer is confirmed (R5, R6).
  Result<std::optional<std::string>> get_latest(Transaction& transaction, Bytes key) const;
  // Locks the key, whether or not there is such a row.
  Result<std::optional<std::string>> get_for_update(Transaction& transaction, const SealedChanges& changes,
                                                    Bytes key) const;
  // Whether to list a row that a scan has found. Its view may be old, so no right may depend on this.
  bool is_listed(const SealedChanges& changes, Bytes key, Bytes value) const;
  // The keys of the rows that are there, and do not count.
  std::vector<std::string> ignored_keys() const;
  // Whether the head covers rows that the pages lack, or have in another form.
  bool lacks_rows() const;
  // Whether such a row may exist although it is reported absent.
  bool is_in_doubt(Bytes key) const;

  // ---- Writing

  // Without a value it erases the row.
  Status write(Transaction& transaction, SealedChanges& changes, Bytes key, std::optional<std::string> value,
               Revokes revokes) const;
  // The transaction's last step before commit_version(), to which it passes the result.
  Result<std::function<void(LogPosition)>> sign(Transaction& transaction, const SealedChanges& changes);
  // SE5, for all commits so far. Fails as outcome_unknown, within seconds.
  Status await_witnesses();

  // ---- For the one task that brings heads to the witnesses

  // Whether the log lacks a head that the present key has signed over the rows that count.
  bool is_unsigned() const;
  // The latest head, once it is durable, with a point of the log that lies after its commit. If the rows are
  // unsigned, it commits a head first.
  Result<Head> durable_head();
  Status wait_for_head_after(HeadCounter counter);
  void note_witnessed(HeadCounter counter);
  // Erases the rows of the heads before this one.
  Status erase_heads_before(HeadCounter counter);

 private:
  struct Row {
    std::string value;
    bool counts = false;
    bool is_marked = false;  // SE3.
  };
  using Bucket = std::map<std::string, Row, std::less<>>;
  using Buckets = std::map<BucketId, Bucket>;

  Status settle_on(const View& view, const Testimony& testimony);
  static Result<Buckets> read_rows(const View& view);
  static bool matches(const Head& head, BucketId id, const Bucket& bucket);
  static void set_digest(Head& head, BucketId id, const Bucket& bucket);
  static size_t bytes_in(const Bucket& bucket);
  Result<std::optional<Head>> choose_head(const View& view, const Testimony& testimony) const;
  Result<Buckets> apply(Transaction& transaction, const SealedChanges& changes) const;
  Status check_settled() const;
  const Row* find(Bytes key) const;
  log::TimelinePoint durable_point() const;

  Database& database_;
  const std::optional<io::Keyring> keyring_;
  const std::string signer_;
  const log::Lineage lineage_;

  // Whoever holds the lock on heads may read these without the mutex (SE4).
  mutable std::mutex mutex_;
  bool is_settled_ = false;
  bool is_unsigned_ = false;
  bool has_adopted_ = false;  // The digests are not those of a stored head, so the marks may not fit them.
  Buckets buckets_;           // All 256, once settled.
  std::map<BucketId, LogPosition> changed_at_;  // By this primary.
  std::set<BucketId> mismatched_;
  size_t bytes_ = 0;
  Head head_;
  LogPosition signed_at_{};
  HeadCounter next_counter_;

  HeadCounter witnessed_;
  HeadCounter inherited_;
  io::WaitQueue waiters_;
  alignas(cache_line_bytes) std::atomic<uint64_t> version_ = 0;  // Every statement reads it.
};

// In a transaction of its own. It is for ranges that nobody else writes.
Status erase_range(Database& database, const KeyRange& range);

}  // namespace spillway::sql
