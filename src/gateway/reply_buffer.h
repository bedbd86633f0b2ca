// ReplyBuffer holds a client's replies until its socket takes them. It belongs to one worker.
//   RP1. No call waits but finish(), so a client that does not read delays no other (N10).
//   RP2. The beginning of a short message stays here until its end has come. So if the primary is lost in
//        between, it can be dropped, and the client can still be told something.
#pragma once

#include <functional>
#include <string>

#include "base/units.h"
#include "gateway/message_walker.h"
#include "io/byte_queue.h"
#include "io/network.h"
#include "io/tasks/task.h"

namespace spillway::gateway {

class ReplyBuffer {
 public:
  static constexpr size_t longest_held_bytes = 32 * KiB;

  // `on_progress` is called when the socket has taken bytes after a wait, or has failed.
  ReplyBuffer(io::WorkerSet& workers, io::Socket& socket, std::function<void()> on_progress)
      : socket_(socket), on_progress_(std::move(on_progress)), writer_(workers) {}

  // Offsets in the client's stream (TF1).
  uint64_t end() const { return end_; }
  uint64_t released() const { return is_torn() ? end_ : end_ - walker_.torn_bytes(); }
  uint64_t written() const { return written_ - std::min(written_, own_bytes_); }
  bool is_idle() const { return queue_.empty() && !is_writing_; }

  // The client has, or will get, the beginning of a message whose end has not come.
  bool is_torn() const { return walker_.torn_bytes() > longest_held_bytes; }
  bool has_failed() const { return has_failed_; }

  void append(Bytes bytes, auto&& on_end_of_message) {
    walker_.walk(bytes, on_end_of_message);
    queue_.append(bytes);
    end_ += bytes.size();
  }
  // Whole messages of the gateway's own making, which have no offsets. Only while it is idle.
  void append_own(Bytes messages) {
    queue_.append(messages);
    own_bytes_ += messages.size();
  }
  // Not if it is torn.
  void drop_unreleased();
  // Starts to write what is released.
  void flush();
  // Waits until that is written, or the client has stalled for too long.
  void finish() { writer_.join(); }

 private:
  Bytes unwritten() const { return queue_.bytes().substr(0, queue_.size() - (end_ - released())); }
  void write_patiently();
  void release_memory();

  io::Socket& socket_;
  const std::function<void()> on_progress_;
  MessageWalker walker_;
  io::ByteQueue queue_;
  uint64_t end_ = 0;
  uint64_t written_ = 0;
  uint64_t own_bytes_ = 0;
  bool is_writing_ = false;
  bool has_failed_ = false;
  io::TaskGroup writer_;
};

}  // namespace spillway::gateway
