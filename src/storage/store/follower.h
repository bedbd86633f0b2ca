// Follower takes durable redo from the log into the extents' buffers. It runs on the store's worker.
//   W1. It waits while the buffers are full. The log then holds the redo, and slows the writer.
//   W2. No page is left with a long chain of redo to replay at each read: it is given an image.
//   W3. What an earlier life promised to apply, and the writer has therefore written, a replay applies
//       too, even if nothing can be flushed. It sheds the redo that its images have replaced. A busy page may
//       still be in two buffers, one of a flush that failed, so a replay has three times the memory.
//       That is reckoned from the buffer of that earlier life, if it was larger.
#pragma once

#include "storage/common/redo_source.h"
#include "storage/extents/page_reader.h"
#include "storage/flush/checkpointer.h"
#include "storage/flush/flusher.h"
#include "storage/store/buffer_record.h"

namespace spillway::storage {

class Follower {
 public:
  Follower(const StoreOptions& options, ExtentTable& table, PageReader& reader, Checkpointer& checkpointer,
           const Flusher& flusher, RedoSource& source, const BufferRecord& buffer_record)
      : buffer_bytes_(options.buffer_bytes),
        buffer_record_(buffer_record),
        table_(table),
        reader_(reader),
        checkpointer_(checkpointer),
        flusher_(flusher),
        source_(source) {}

  // Each until its task is cancelled.
  // Fails if the log is of another history than the pages. The store can then never be of use.
  Status follow_log();
  void condense_hot_pages();

 private:
  bool has_room() const;
  bool compact_buffers();
  void learn_timelines_for_repairs();
  Status apply_next();
  void note_whether_replay_has_ended();
  Status condense(PageId id);

  const uint64_t buffer_bytes_;
  const BufferRecord& buffer_record_;
  ExtentTable& table_;
  PageReader& reader_;
  Checkpointer& checkpointer_;
  const Flusher& flusher_;
  RedoSource& source_;
  RedoBatch batch_;
  bool is_replaying_ = true;  // Until it is at the end of the log with room to spare.
  bool was_batch_small_ = false;
  io::Duration gathering_time_{};
  io::Instant next_look_at_log_;
  io::Signal all_condensed_;
};

}  // namespace spillway::storage
