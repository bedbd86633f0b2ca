// LoadedTree and LoadWriter are the insides of a TreeLoader and of its writers. The tree is a physical one
// that the catalog does not name, so a crash leaves nothing of it behind (D2 in txn/trees/tree_store.h).
#pragma once

#include <atomic>
#include <string>

#include "base/bump_allocator.h"
#include "txn/context/context.h"
#include "txn/trees/bulk_writer.h"

namespace spillway::txn {

class LoadedTree {
 public:
  LoadedTree(Context& context, RootId root) : context_(context), root_(root) {}
  LoadedTree(const LoadedTree&) = delete;
  LoadedTree& operator=(const LoadedTree&) = delete;
  ~LoadedTree();

  RootId root() const { return root_; }
  // The root has another owner from now on.
  void release() { root_ = no_root; }
  // Whether a writer has accepted changes that are not in the tree: not flushed, or lost in a flush that
  // failed.
  bool lacks_rows() const { return writers_with_rows_ > 0 || has_lost_rows_; }

  Result<bool> get(Bytes key, std::string& value) const;
  void prefetch(Bytes key) const;

 private:
  friend class LoadWriter;

  Context& context_;
  RootId root_;
  std::atomic<bool> has_chunks_ = false;
  std::atomic<size_t> writers_with_rows_ = 0;
  std::atomic<bool> has_lost_rows_ = false;
};

class LoadWriter {
 public:
  explicit LoadWriter(LoadedTree& tree) : tree_(tree), rows_(new_bulk_writer()) {}

  Status add(Bytes key, Bytes value);
  Status replace(Bytes key, Bytes value);
  Status erase(Bytes key);
  Status flush();

 private:
  BulkWriter new_bulk_writer() const;
  Bytes join(Bytes first, Bytes second);
  Status write_row(Bytes key, Bytes payload, Tag tag);
  Status write_chunks(Bytes key, Bytes value);
  Status erase_chunks(Bytes key);

  LoadedTree& tree_;
  BulkWriter rows_;
  BumpAllocator copies_;
  bool has_rows_ = false;
};

}  // namespace spillway::txn
