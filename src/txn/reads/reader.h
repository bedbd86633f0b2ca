// Reader takes a session's snapshots, and serves the reads that lock no row.
//   D1. A snapshot is the durable end of the log, so that reading never waits for the log, unless
//       the session already depends on something later. Then it is the very end. Nor does it lie before
//       a commit of whose end anybody may know (G8 in engine/gate.h).
//   D2. Every live view is covered by the session's SnapshotSlot, or by that of the snapshot that it has
//       imported.
//   D3. Each read of a serializable transaction is in its ReadSet, or is kept true by a lock. If a savepoint
//       could release that lock, it is in the LockedReads.
//   D4. History is given up slot by slot. So a view that is much younger than the one before has a slot of
//       its own too.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/preload.h"
#include "btree/access/prefetcher.h"
#include "txn/context/context.h"
#include "txn/reads/changed_keys.h"
#include "txn/reads/stack.h"

namespace spillway::txn {

// Such a wait heeds no timeout or cancel request. The read that follows does, and waits for the rest.
inline constexpr io::Duration longest_wait_for_hints = std::chrono::milliseconds(20);

class Reader;
class Scan;

// What a View or a Cursor reads through.
class ReadView {
 public:
  Reader& reader() const { return *reader_; }
  Lsn position() const { return position_; }
  void retain() { ++references_; }
  bool records_reads() const { return records_reads_; }

 private:
  friend class Reader;

  void end() {
    is_live_ = false;
    own_slot_.reset();
  }

  Reader* reader_ = nullptr;
  Lsn position_ = no_lsn;
  Lsn pinned_ = no_lsn;
  // D4. Views of about the same age share both. The slot is null for the oldest.
  Lsn slot_position_ = no_lsn;
  std::shared_ptr<Snapshots::Loan> own_slot_;
  Step step_{};
  uint32_t references_ = 0;
  bool is_live_ = false;
  bool records_reads_ = true;
  mutable uint64_t lookups_ = 0;
};

class Reader {
 public:
  // Keeps the log from its position on readable, at less cost than a view. No view may end while it lives.
  class HistoryPin {
   public:
    explicit HistoryPin(Reader& reader)
        : reader_(reader), position_(reader.slot_->pin(reader.context_.tail())) {}
    HistoryPin(const HistoryPin&) = delete;
    HistoryPin& operator=(const HistoryPin&) = delete;
    ~HistoryPin() { reader_.update_pin(); }

    Lsn position() const { return position_; }

   private:
    Reader& reader_;
    const Lsn position_;
  };

  explicit Reader(Context& context);
  ~Reader();

  Context& context() { return context_; }
  PastRows& past_rows() { return caches().past_rows; }
  pool::UncachedRows* uncached_rows() { return uncached_rows_.get(); }  // Null if there are none.
  // D3, for a tree that is checked or copied, as for a new index.
  void note_locked_read_of(const Tree& tree);
  // For a commit that writes nothing. It takes its place in the serial order at its snapshot, so what it has
  // read later must have been the same then.
  Status validate_at_snapshot();
  ChangedKeys& changed_keys() { return caches().changed_keys; }
  void preload() const {
    preload_object(*slot_);
    preload_buffer(stored_key_);
  }

  Lsn new_snapshot(Lsn durable) const;  // D1.
  // The one snapshot of a transaction that is not read committed, taken by the first call.
  Lsn transaction_snapshot();
  std::optional<Lsn> transaction_snapshot_if_taken() const { return snapshot_; }
  // On a standby. New snapshots are taken at this position, until the next call or the end of the
  // transaction. By default it is the end of the log. Another must be covered by some snapshot already.
  // max_lsn lets go of it.
  Lsn fix_position(std::optional<Lsn> position = std::nullopt);
  bool has_begun_reading() const { return has_begun_reading_; }
  Result<Snapshot> export_snapshot(const ReadView& view);
  Status import_snapshot(Snapshot snapshot);

  enum class Freshness : uint8_t { by_isolation, latest, latest_unrecorded };
  Result<ReadView*> open_view(Freshness freshness);
  void release(ReadView* view);

  Result<bool> get(const ReadView& view, TreeId tree, Bytes key, std::string& value, PartSet unwanted = 0,
                   const ValueProjection* used = nullptr);
  // Tells the Gate of a read by key. It has used all of the value, unless `used` says otherwise.
  void depend_on_row(const Tree& tree, Bytes stored_key, const Found& found, Bytes stored_value,
                     const ValueProjection* used = nullptr) {
    if (!context_.gate().answers_early()) [[likely]] {
      return context_.gate().depend_on(found.depends_on);
    }
    depend_on_row_if_it_differs(tree, stored_key, found, stored_value, used);
  }
  Result<bool> was_written_since(const ReadView& view, TreeId tree, Bytes key);
  Result<bool> was_erased_since(const ReadView& view, TreeId tree, Bytes key);
  // The caller has locked the key, and a view or a HistoryPin covers the position.
  Result<bool> was_erased_since(Lsn position, const Tree& tree, Bytes stored_key);
  Result<bool> has_changed_since_snapshot(TreeId tree);
  // The committed row as of the durable end of the log, without this transaction's writes.
  Result<bool> get_durable(TreeId tree, Bytes key, std::string& value);
  Result<Scan*> open_scan(ReadView& view, TreeId tree, const KeyRange& range, Direction direction);
  void release(Scan* scan);
  void release_buffers();
  bool prefetch(TreeId tree, Bytes key);
  enum class Arrival : uint8_t { leave, await, await_to_change };
  bool prefetch(std::span<const TreeKey> keys, Arrival arrival);
  // Before a wait for another transaction, or for the client.
  // BT3 in engine/batch_limiter.h.
  void begin_writing_statement(uint64_t statement);
  void leave_batch_place() { batch_place_.leave(); }
  // For the keys that were prefetched together with this one, and came after it.
  void fetch_again_from(Bytes stored_key);
  bool prefetch_scan(TreeId tree, const KeyRange& range, Direction direction);

  // Checks that the view and the tree can still be read.
  Result<Tree*> enter(const ReadView& view, TreeId tree);
  Result<Layout> layout_at(const Tree& tree, Lsn position);
  Result<Stack> stack_of(const ReadView& view, const Tree& tree) {
    return stack_at(tree, view.position_, view.step_);
  }
  Result<Stack> stack_at(const Tree& tree, Lsn position, Step step);
  // Null unless reads of this stack must be validated at commit.
  ReadSet* read_set_for(const Tree& tree, const Stack& stack);
  // Where a read through the view belongs, if anywhere (D3). Use it at once.
  ReadSet* read_set_for(const ReadView& view, const Tree& tree, const Stack& stack) {
    return view.records_reads() ? read_set_for(tree, stack) : locked_reads_for(tree, stack.base());
  }

  void list_steps_of_views(std::vector<Step>& steps) const;
  void end_views_after(Step step);
  void end_transaction();

 private:
  struct PastLayout {
    TreeId tree;
    Lsn position;
    Layout layout;
  };

  // They are large, and a payment needs neither.
  struct Caches {
    explicit Caches(Engine& engine);

    PastRows past_rows;
    ChangedKeys changed_keys;  // Since `snapshot_`.
  };

  Caches& caches();
  void update_pin();
  void choose_slot(ReadView& view);  // D4.
  ReadSet* locked_reads_for(const Tree& tree, RootId base);
  // durable_reads.cc, as is get_durable().
  Result<bool> find_committed(const Tree& tree, Bytes stored_key, Lsn position, std::string& stored_value,
                              bool unpacks);
  void depend_on_row_if_it_differs(const Tree& tree, Bytes stored_key, const Found& found, Bytes stored_value,
                                   const ValueProjection* used);
  bool fetch_keys_led_to(std::span<const TreeKey> keys);
  bool fetch_leaves_of(std::span<const TreeKey> keys, Arrival arrival);
  bool await_leaves(std::span<btree::KeyFetch> keys, Arrival arrival);
  // The leaf that it gives is the base's.
  template <typename Fetch>
  btree::Prefetcher::Outcome prefetch_in_each_part(TreeId tree, Fetch fetch);

  Context& context_;
  Snapshots::Loan slot_;
  std::optional<Lsn> snapshot_;
  Snapshot imported_;
  Lsn fixed_position_ = max_lsn;
  bool has_begun_reading_ = false;
  std::vector<TreeId> trees_read_;
  std::vector<ReadView*> live_views_;  // Oldest first.
  std::vector<std::unique_ptr<ReadView>> idle_views_;
  std::vector<std::unique_ptr<Scan>> idle_scans_;
  std::unique_ptr<Caches> caches_;
  bool has_used_caches_ = false;
  BatchLimiter::Place batch_place_;
  std::unique_ptr<pool::UncachedRows> uncached_rows_;
  class FetchedKeys;
  std::unique_ptr<FetchedKeys> fetched_keys_;
  std::unique_ptr<ChangedKeys> erased_keys_;  // Since the view that was asked last. Few transactions need it.
  std::vector<PastLayout> past_layouts_;      // At most one for each tree.
  std::string stored_key_;
  std::string stored_end_;
};

}  // namespace spillway::txn
