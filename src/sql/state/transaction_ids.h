// TransactionIds gives an id to each transaction that asks for one, and knows what has become of it
// (journal/transaction-ids.md). Only the primary has any. Any task may call it, and its methods throw SqlError.
//   TI1. No id is given twice, since each block of them is reserved durably before its first use.
//   TI2. A commit stores its id as one of its writes. So an id that is not running, and is not stored, has been
//        rolled back for good, whichever primary gave it out.
//   TI3. The snapshot of ids for a view shows a committed transaction if and only if the view does.
//   TI4. Ids are stored in segments, a tree for each, of which only the latest are kept (R7).
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <optional>

#include "io/tasks/interruptible.h"
#include "spillway/database.h"
#include "spillway/transaction.h"
#include "sql/types/id_snapshot.h"
#include "sql/types/transaction_end.h"

namespace spillway::sql {

enum class Fate : uint8_t { running, committed, rolled_back, forgotten };

class TransactionIds {
 public:
  static constexpr int64_t first_id = 3;  // As in PostgreSQL.

  explicit TransactionIds(int64_t segment_ids = 1 << 24, size_t most_recent_commits = 1 << 18)
      : segment_ids_(segment_ids), most_recent_commits_(most_recent_commits) {}

  // Before any other call. It writes nothing.
  void open(Database& database);

  // The asker's answer then depends on what this has read (N8). Fails with 22023 for an id that is yet to be given.
  Fate fate_of(int64_t id, Transaction& asker);
  // `own` is the id of the view's transaction, or zero. Fails with 72000 if the view is too old.
  IdSnapshot snapshot_for(const View& view, int64_t own);

  // For a tree with a damaged page. Its ids and all earlier ones are forgotten. False if it is none of ours.
  bool give_up_tree(TreeId tree);

 private:
  friend class OwnTransactionId;

  struct Record {
    int64_t reserved_end = first_id;
    int64_t first_kept = 0;
    std::map<int64_t, TreeId> trees;  // By the first id of their segments.
  };

  struct RecentCommit {
    int64_t id;
    LogPosition position;
    LogPosition highest_so_far;  // They do not arrive quite in order.
  };

  int64_t begin();
  void store(int64_t id, Transaction& transaction);
  void note_placed(int64_t id, LogPosition position);
  void end(int64_t id);

  Status reserve_block();
  Status replace_record(Record next, Transaction& transaction);
  int64_t segment_of(int64_t id) const { return id - id % segment_ids_; }
  bool is_stored(int64_t id, Transaction& reader);

  const int64_t segment_ids_;
  const size_t most_recent_commits_;
  Database* database_ = nullptr;
  io::AttemptQueue changing_;  // Of the record.

  std::mutex mutex_;
  Record record_;
  int64_t next_ = first_id;
  std::map<int64_t, bool> running_;  // True once it has begun to commit.
  std::deque<RecentCommit> recent_;
  LogPosition oldest_view_{};  // For which `recent_` has all later commits.
};

// The id of a session's transaction, as one of its parts (transaction_parts.h). No savepoint takes it back.
class OwnTransactionId {
 public:
  struct Mark {};

  explicit OwnTransactionId(TransactionIds& ids) : ids_(ids) {}
  OwnTransactionId(const OwnTransactionId&) = delete;
  OwnTransactionId& operator=(const OwnTransactionId&) = delete;
  ~OwnTransactionId() { end(TransactionEnd::rolled_back); }

  int64_t get() const { return id_; }  // Zero if it has none.
  int64_t assign() { return id_ != 0 ? id_ : id_ = ids_.begin(); }

  // TI2. The last step before the commit, whose position the second is then given. Effects are what
  // it has apart from writes, such as a NOTIFY.
  void store(Transaction& transaction, bool has_effects = false);
  void note_placed(LogPosition position) { ids_.note_placed(id_, position); }

  static Mark mark() { return {}; }
  static void roll_back_to(Mark /*mark*/) {}
  void end(TransactionEnd /*how*/) {
    if (id_ != 0) ids_.end(std::exchange(id_, 0));
  }

 private:
  TransactionIds& ids_;
  int64_t id_ = 0;
};

}  // namespace spillway::sql
