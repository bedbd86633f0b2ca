// Writer serves the calls that lock rows or change trees.
//   U1. A row is read before it is locked, so that nobody holds a lock while its own page is
//       fetched. It is read again only if its lock changed hands in between.
//   U2. Once it is locked, a row is moved out of any overlay, so that the base is the whole truth about it.
//   U3. While a transaction waits for a lock, the leaves that it will change stay in the pool.
//       Otherwise it would fetch them again under that lock, and so lengthen the queue that made it
//       lose them. A batch has too many for that, and fetches those of its next rows again, together.
//   U4. A leaf that is too full for a new row is split before the next locked read, not at commit.
//       A split fetches the whole page, and the row that is locked last is often the hottest.
//   U5. A call passes the Gate before it writes or keeps a lock, so one that fails there leaves nothing (X3).
//   U6. An insert does not wait for a row that is there and merely locked. Nobody has begun to erase it, so
//       the key was taken when it looked, whatever the holder does later.
//   U7. A write follows the row's last one in the log, and so is durable only if that is. An erasure that
//       finds no row writes nothing, and must depend on what it has read instead.
//   U8. get_same_for_update() needs no snapshot to know its row again. The first read (U1) saw one version of
//       a leaf, so any erasure that it missed is later than that version, and was not durable before the
//       read.
#pragma once

#include <absl/container/inlined_vector.h>

#include <string>

#include "base/preload.h"
#include "txn/context/context.h"
#include "txn/reads/reader.h"

namespace spillway::txn {

class Writer {
 public:
  Writer(Context& context, Reader& reader) : context_(context), reader_(reader) {}

  void preload() const { preload_buffer(row_.stored_key); }

  Result<bool> get_for_update(TreeId tree, Bytes key, std::string& value, LockWait wait, PartSet unwanted) {
    return get_locked(tree, key, value, Wanted::present_row, wait, unwanted);
  }
  Result<bool> get_same_for_update(TreeId tree, Bytes key, std::string& value, PartSet unwanted) {
    return get_locked(tree, key, value, Wanted::same_row, LockWait::wait, unwanted);
  }
  Result<InsertOutcome> insert(TreeId tree, Bytes key, Bytes value, std::string* existing,
                               const ValueLayout* layout);
  Status await_writer(TreeId tree, Bytes key);
  Result<bool> is_lock_marked(TreeId tree, Bytes key, LockWait wait);
  Status put(TreeId tree, Bytes key, Bytes value, const ValueLayout* layout = nullptr, PartSet unchanged = 0);
  Status append(TreeId tree, Bytes key, Bytes value);
  Status erase(TreeId tree, Bytes key);
  Status add_derived(TreeId tree, Bytes key, Bytes value);
  Status erase_derived(TreeId tree, Bytes key, Bytes value);
  Status add_fresh(TreeId tree, Bytes key, Bytes value, const ValueLayout* layout);
  Status lock_key(TreeId tree, Bytes key, LockWait wait);

  Result<RootId> create_private_tree();
  // On success the transaction owns `loaded`.
  Result<TreeId> create_tree(RootId loaded = no_root);
  Status replace_tree(TreeId tree, Draft::Kind kind);

  // Call it before a savepoint or a spill, and before the next row is locked (RL1).
  void note_unwritten_lock() {
    if (std::exchange(row_.lacks_entry, false)) [[unlikely]] {
      context_.writes().note_lock(*row_.tree, row_.stored_key);
    }
  }
  bool has_in_hand(TreeId tree, Bytes key) const {
    return row_.is_locked && row_.tree->id() == tree && key_of_row(row_.stored_key) == key;
  }
  // Call it whenever locks are released or writes are undone.
  void forget_rows() {
    row_.is_locked = false;
    row_.lacks_entry = false;
    row_.found.leaf = btree::no_hint;
    crowded_tree_ = nullptr;
  }

 private:
  // The row in hand. It is kept, since a write so often follows a locked read.
  struct Row {
    Tree* tree = nullptr;
    std::string stored_key;
    RowName name{};
    Found found;
    std::string stored_value;         // That was found, if it is long or the write set wants it.
    RootId former_overlay = no_root;  // That it was moved out of, when it was locked.
    Lsn first_read_version = no_lsn;  // Of its leaf, before it was locked (U8).
    bool changed_since_snapshot = false;
    bool is_locked = false;
    bool lacks_entry = false;  // In the write set, which RL1 asks for.
  };
  enum class Wanted : uint8_t { key, own_key, present_row, same_row, absent_row };
  static constexpr size_t max_kept_leaves = 8;
  using KeptLeaves = absl::InlinedVector<pool::KeptPage, max_kept_leaves>;

  Status enter(Bytes key, Bytes value);
  Status enter_tree_change();
  Status choose_tree_and_key(TreeId tree, Bytes key, LockWait wait);
  Status choose_row(TreeId tree, Bytes key, LockWait wait);
  Result<bool> get_locked(TreeId tree, Bytes key, std::string& value, Wanted wanted, LockWait wait,
                          PartSet unwanted);
  Status lock_for_write(TreeId tree, Bytes key, Tag tag);
  Stack latest_stack() const;
  Status read_row(const Stack& stack, std::string& stored_value);
  Status read_and_lock(const Stack& stack, std::string& stored_value, Wanted wanted, LockWait wait);
  Status read_and_lock_same_row(const Stack& stack, std::string& stored_value);
  Status lock_row(const RowWatch& watch, LockWait wait);
  KeptLeaves keep_leaves();
  Status split_crowded_leaf();
  Result<bool> has_changed_since_snapshot();
  Result<bool> exists_in_snapshot(std::string& scratch);
  void note_read(const Stack& stack);
  Status refuse_changed_row();

  bool may_presume() const;
  Status lock_and_write_unread(Bytes payload, Tag tag, const btree::Prior& presumed);
  void note_write();
  void write_row_entry(Bytes payload, Tag tag);
  Status write_value(Bytes value, const ValueLayout* layout, PartSet unchanged);
  void write_whole_value(Bytes value);
  void write_long_value(const PackedValue& packed);
  void erase_chunks_except(const ChunkRuns& kept);

  bool uses_one_snapshot() const { return context_.options().isolation != Isolation::read_committed; }

  Context& context_;
  Reader& reader_;
  Row row_;
  PageId leaf_before_last_ = btree::no_hint;
  const Tree* crowded_tree_ = nullptr;  // Of the last new row that its leaf had no room for.
  std::string crowded_key_;
  std::string scratch_;
};

}  // namespace spillway::txn
