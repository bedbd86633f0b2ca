// A Stack is one tree as one reader sees it: the reader's own writes in memory, on top of physical
// trees (its layers, then overlays, then the base). The topmost entry for a key counts.
#pragma once

#include <absl/container/inlined_vector.h>

#include <string>

#include "btree/forest.h"
#include "txn/common/long_value.h"
#include "txn/context/draft.h"
#include "txn/reads/past_rows.h"
#include "txn/trees/catalog.h"

namespace spillway::pool {
class UncachedRows;
}

namespace spillway::txn {

struct Found {
  bool exists = false;
  bool is_own = false;           // The transaction itself has written or erased the key.
  bool is_uncached = false;      // It was read without its leaf.
  Lsn depends_on = no_lsn;       // The answer holds only if the log is durable this far.
  PageId leaf = btree::no_hint;  // Of the lowest tree that was read.
  size_t leaf_free_bytes = SIZE_MAX;
};

class Stack {
 public:
  struct Part {
    RootId root;
    bool is_own;
  };

  // Without a draft, `draft` is null. It must stay where it is while the stack is used.
  Stack(btree::Forest& forest, const Draft* draft, Step step);

  // Whether the committed rows show through the transaction's own.
  bool needs_committed() const { return draft_ == nullptr || draft_->kind == Draft::Kind::changes; }
  void add_committed(const Layout& layout, Lsn position);

  btree::Forest& forest() const { return *forest_; }
  const Draft* draft() const { return draft_; }
  Step step() const { return step_; }
  std::span<const Part> parts() const { return parts_; }
  Lsn position_of(const Part& part) const { return part.is_own ? max_lsn : position_; }
  // no_root unless committed rows were added.
  RootId base() const { return base_; }

  // The hint is about the base. With `past`, the committed rows are read through that.
  Result<Found> find(Bytes stored_key, std::string& stored_value, io::Deadline deadline,
                     PageId leaf_hint = btree::no_hint, PastRows* past = nullptr,
                     pool::UncachedRows* uncached = nullptr) const;

  // Turns a row's stored value into its value, in place. Chunks change only with their row, so they
  // depend on no more of the log than it does.
  Status unpack(Bytes key, std::string& value, io::Deadline deadline, PastRows* past = nullptr,
                PartSet unwanted = 0) const {
    if (is_long(value)) [[unlikely]] {
      return gather_chunks(key, value, deadline, past, unwanted);
    }
    if (value.empty()) return error(Code::corrupt, "a stored value lacks its tag");
    value.pop_back();
    return {};
  }

  enum class Reading : uint8_t { by_key, by_scan };
  void prefetch_chunks(Bytes key, const ChunkRuns& runs, Reading reading) const;

 private:
  Status gather_chunks(Bytes key, std::string& value, io::Deadline deadline, PastRows* past,
                       PartSet unwanted) const;

  btree::Forest* forest_;
  const Draft* draft_;
  Step step_;
  absl::InlinedVector<Part, 4> parts_;
  RootId base_ = no_root;
  Lsn position_ = max_lsn;
};

}  // namespace spillway::txn
