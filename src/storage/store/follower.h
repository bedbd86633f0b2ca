// Follower takes durable redo from the log into the extents' buffers. It runs on the store's worker.
//   W1. It waits while the buffers are full. The log then holds the redo, and slows the writer.
//   W2. No page is left with a long chain of redo to replay at each read: it is given an image.
#pragma once

#include "storage/common/redo_source.h"
#include "storage/extents/page_reader.h"
#include "storage/flush/checkpointer.h"

namespace spillway::storage {

class Follower {
 public:
  Follower(const StoreOptions& options, ExtentTable& table, PageReader& reader, Checkpointer& checkpointer,
           RedoSource& source)
      : buffer_bytes_(options.buffer_bytes),
        table_(table),
        reader_(reader),
        checkpointer_(checkpointer),
        source_(source) {}

  // Each until its task is cancelled.
  void follow_log();
  void condense_hot_pages();

 private:
  Status apply_next();
  Status condense(PageId id);

  const uint64_t buffer_bytes_;
  ExtentTable& table_;
  PageReader& reader_;
  Checkpointer& checkpointer_;
  RedoSource& source_;
  RedoBatch batch_;
};

}  // namespace spillway::storage
