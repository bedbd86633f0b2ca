// Building one tree from another while that is being written, as for an index: ChangeFeed and TreeLoader.
// Both come from a Transaction, and must be destroyed by its task before it ends. Unlike the Transaction,
// they serve several tasks at once. While other tasks use them, it may take and release locks, and nothing
// else. Their calls fail when its statement is cancelled or times out.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "spillway/cursor.h"
#include "spillway/keys.h"
#include "spillway/status.h"

namespace spillway {

namespace txn {
class FeedScan;
class LoadWriter;
class LoadedTree;
class LogFollower;
class StepReader;
}  // namespace txn

// What becomes of the damaged parts of a tree (Transaction::salvage_tree()).
struct Salvage {
  struct Range {
    std::string begin;
    std::optional<std::string> end;
  };

  // Whether the feed shows the rows that quarantined leaves have kept. They may lack any change.
  bool keeps_doubtful_rows = true;
  // Whether those include long rows whose parts have no checksums, as 0.3.0 wrote them. Such a row can mix two
  // versions, unless the whole tree has been read once since the upgrade from that version.
  bool keeps_rows_without_checksums = false;

  // The feed fills these in. The first two are known when it is made, the last once it has been scanned.
  std::vector<Range> doubtful_ranges;     // Keys whose rows may be missing, stale or back from erasure.
  bool may_have_unreadable_rows = false;  // The damage reaches the chunks of long values.
  std::set<std::string> unreadable_rows;  // The keys of long rows that it has left out.
};

// The rows of a tree and all that others commit to it afterwards, read from the log. Writers do no work for
// it, and it needs no snapshot that grows old. It advances in steps. Each ends at a committed state of the
// tree, with the transaction's own writes on top.
//   CF1. A step gives exactly the rows that differ between its two ends, each of them once.
//   CF2. A scan shows each row as it was at the end of some completed step, or at the feed's beginning.
//        So a scan, together with all steps up to one that ends after it, gives that step's state.
//   CF3. The transaction's own writes to the tree stand still while the feed lives. Another one is refused
//        with invalid_argument, and so is a rollback to a savepoint that is older than the feed.
// What it shows may not be durable yet. The transaction depends on all of it once the feed is destroyed.
class ChangeFeed {
 public:
  struct Change {
    Bytes key;
    std::optional<Bytes> before;
    std::optional<Bytes> after;
  };

  class Scan {
   public:
    Scan(Scan&&) noexcept;
    ~Scan();

    // Empty only at the end of the range. The rows are valid until the next call.
    Result<std::span<const Cursor::Row>> next_batch();

   private:
    friend class ChangeFeed;
    explicit Scan(std::unique_ptr<txn::FeedScan> scan);

    std::unique_ptr<txn::FeedScan> scan_;
  };

  // The changes of one part of a step.
  class Changes {
   public:
    Changes(Changes&&) noexcept;
    ~Changes();

    // Valid until the next call. Null at the end.
    Result<const Change*> next();

   private:
    friend class ChangeFeed;
    explicit Changes(std::unique_ptr<txn::StepReader> reader);

    std::unique_ptr<txn::StepReader> reader_;
  };

  struct Step {
    size_t parts;  // Ranges of keys, which different tasks may read.
    // It ends a lap: the feed has taken in all that was committed before the lap's first step began. A lap
    // has one step, unless the feed has fallen far behind.
    bool reaches_present;
    uint64_t bytes_behind;   // Of log, from the step's beginning to the present.
    double share_of_others;  // Of the log that the step has read: what is not the tree's own edits.
    bool is_bulk_work;       // It has a large commit, or most of its edits come from batches and folds.
  };

  ChangeFeed(ChangeFeed&&) noexcept;
  ~ChangeFeed();

  // ---- For any task

  Scan scan(const KeyRange& range);
  // Ascending keys that cut the tree into about so many ranges of similar size, or fewer if it is small.
  Result<std::vector<std::string>> split_keys(size_t ranges);
  // Whether a large commit to the tree is still being finished. Dropping the tree would wait for that.
  // It fails with the reason if storage is refusing that work, which may then never end.
  Result<bool> is_busy() const;
  // Between begin_step() and end_step().
  Changes changes(size_t part);

  // For a reader that cannot keep up. The tree's writers then wait at the end of commit(), where they hold no
  // locks. A commit is bulk work if it writes 256 rows or 128 KiB to the tree. Once a timeout or a
  // cancel request has ended such a wait, later ones begin before the commit, which can then fail.
  uint64_t bulk_commits() const;  // It only rises.
  // A step can take long, so the hold can be set to begin later. Each call replaces the last.
  void hold_bulk_writers(std::chrono::nanoseconds after = {});
  void pause_writers(std::chrono::nanoseconds for_a_row, std::chrono::nanoseconds at_most);
  // Ends both of these, as does the feed's own end.
  void let_writers_go();

  // ---- For one task at a time

  // Says that a change is of no interest if it only replaces bytes of a value within one of these spans by as
  // many others. Steps may then leave it out, despite CF1, which saves them reading the row.
  struct ByteSpan {
    size_t begin;
    size_t end;
  };
  void ignore_changes_within(std::vector<ByteSpan> spans);

  // A small step has one part, and no step has more than twice as many as are wanted.
  Result<Step> begin_step(size_t wanted_parts = 1);
  void end_step();

 private:
  friend class Transaction;
  explicit ChangeFeed(std::unique_ptr<txn::LogFollower> follower);

  std::unique_ptr<txn::LogFollower> follower_;
};

// A tree that nobody else knows, written without locks and without passing through a write set. Unless
// Transaction::adopt_tree() takes it, its pages are freed when this is destroyed, or after a crash.
class TreeLoader {
 public:
  // For one task. Keys must ascend from one flush() to the next, and no two writers may have the same one.
  class Writer {
   public:
    Writer(Writer&&) noexcept;
    ~Writer();

    Status add(Bytes key, Bytes value);  // The key is absent.
    Status replace(Bytes key, Bytes value);
    Status erase(Bytes key);
    Status flush();

   private:
    friend class TreeLoader;
    explicit Writer(std::unique_ptr<txn::LoadWriter> writer);

    std::unique_ptr<txn::LoadWriter> writer_;
  };

  TreeLoader(TreeLoader&&) noexcept;
  ~TreeLoader();

  Writer writer();
  // These see what has been flushed, and perhaps more.
  Result<bool> get(Bytes key, std::string& value) const;
  void prefetch(Bytes key) const;

 private:
  friend class Transaction;
  explicit TreeLoader(std::unique_ptr<txn::LoadedTree> tree);

  std::unique_ptr<txn::LoadedTree> tree_;
};

}  // namespace spillway
