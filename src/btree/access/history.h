// Old versions of keys are not kept anywhere: they are worked out from the log. Every record names
// the one before it on its page and holds what it overwrote, and a page made by a split or a merge
// names its ancestors. So each key has one chain of edits, which starts at its present leaf.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>

#include "base/ids.h"
#include "base/status.h"
#include "btree/access/edit_gaps.h"
#include "log/tail_view.h"
#include "page/key_span.h"
#include "page/page.h"
#include "page/redo.h"

namespace spillway::btree {

// A reader at `position` has come to the leaf of a key, and found it at the later `version`.
struct LeafQuery {
  RootId root;
  Bytes key;
  bool just_before_key = false;  // An empty key then means the end of the tree.
  Lsn position;
  Lsn version;
};

// The part of the log that snapshots may still need. Any task may call it, and it may suspend.
class History {
 public:
  virtual ~History() = default;
  // Fails as snapshot_too_old if the bytes are gone.
  virtual Status read(Lsn from, std::span<char> out) = 0;
  // Whether going back to the position may take reads of a disk.
  virtual bool is_on_disk(Lsn /*position*/) const { return false; }
  // The key's leaf as it was at some time between the two, if a copy has been kept. The way back from that is
  // shorter. It may be of an earlier tree with the same root.
  virtual std::unique_ptr<page::Page> earlier_leaf(const LeafQuery& /*query*/) { return nullptr; }
};

// The history that the Tail has in memory. It never suspends.
class TailHistory : public History {
 public:
  explicit TailHistory(const log::TailView& tail) : tail_(tail) {}
  Status read(Lsn from, std::span<char> out) override;

 private:
  const log::TailView& tail_;
};

enum class Order : uint8_t { ascending, descending };

// Visits the edits made after `position` to `keys`, which lie in a leaf whose version is `version`.
// The edits of any one key come newest first. `visit` may narrow `keys`, and from then on leaves that
// have been merged are visited in `order`, or skipped. The first bounds must stay valid throughout.
// Whoever will ask about other keys at the same position passes the same `gaps` each time. Returns how many
// edits it has passed, those of other keys included.
Result<size_t> for_each_edit_since(History& history, Lsn position, Lsn version, const page::KeySpan& keys,
                                   absl::FunctionRef<void(const page::Edit&)> visit,
                                   Order order = Order::ascending, EditGaps* gaps = nullptr);

// Turns a key's state after an edit into its state before. If the edit cannot have left that state, a leaf
// has been forged: it then changes nothing and returns false, and the caller fails with contradicts_log().
[[nodiscard]] bool undo(const page::Edit& edit, bool& exists, std::string& value);
Status contradicts_log(RootId root);

// Visits the key of every edit between two positions, in all trees, until `visit` objects. Records that
// change no key of a tree, as those of inner nodes and of the allocator, say so by naming no_root.
Status for_each_changed_key(History& history, Lsn from, Lsn to,
                            absl::FunctionRef<Status(RootId, Bytes key)> visit);

}  // namespace spillway::btree
