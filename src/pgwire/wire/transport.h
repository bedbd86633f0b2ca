// Transport is the way to one client that has logged in: its messages, the replies to them, and what a session
// needs of its peer. Whoever serves the client knows nothing else of how the bytes travel. It belongs to one
// worker, but for the methods of Peer.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "pgwire/wire/inbox.h"
#include "pgwire/wire/replies.h"
#include "sql/activity/peer.h"

namespace spillway::pgwire {

class Transport : public sql::Peer {
 public:
  // Follows the session for a transport that can carry it elsewhere.
  class Observer {
   public:
    // The connection is between two messages. No call may be left out after replies that end a request or a
    // Flush, and the task must not suspend between sending those and the call.
    virtual void note_progress() = 0;
    // Bytes have come from the client, and a cancel request would now count for them.
    virtual void note_arrival() = 0;
    // This is the last call, and the farewell follows the replies so far. It may add to those, or reword it.
    virtual void note_farewell(sql::SqlError& farewell) = 0;
    // Replies that have not left are about to be dropped for this failure.
    virtual void note_failure(const sql::SqlError& failure) = 0;
    // The client may now be idle for long, or memory is short.
    virtual void release_buffers() = 0;

   protected:
    ~Observer() = default;
  };

  Transport(MemoryBudget& budget, io::Duration stall_timeout) : inbox_(budget, stall_timeout) {}

  Inbox& inbox() { return inbox_; }
  Replies& replies() { return replies_; }

  void set_observer(Observer* observer) { observer_ = observer; }
  void note_arrival() {
    if (observer_ != nullptr) observer_->note_arrival();
  }
  void note_farewell(sql::SqlError& farewell) {
    if (observer_ != nullptr) observer_->note_farewell(farewell);
  }
  void note_progress() {
    if (observer_ != nullptr) observer_->note_progress();
  }
  void note_failure(const sql::SqlError& failure) {
    if (observer_ != nullptr) observer_->note_failure(failure);
  }

  void release_buffers() {
    inbox_.release_buffer();
    if (replies_.bytes().empty()) Replies().swap(replies_);
    if (observer_ != nullptr) observer_->release_buffers();
  }

  // Waits until the inbox has a message. Only after timed_out may it be called again.
  virtual Status receive(io::Deadline deadline) = 0;

  // Once a session exists, only its Responder may call these (W1).
  virtual Status send_replies() = 0;
  // Sends these bytes, after any backlog, without waiting. What does not fit becomes the backlog, and leaves
  // before any replies. Any task may call it, unless another is waiting in one of the methods that send.
  virtual void post(Bytes bytes) = 0;
  virtual bool has_backlog() const = 0;
  virtual Bytes backlog() const = 0;
  virtual Status send_backlog() = 0;
  // As send_replies(), from within a statement, which must heed its timeout even if the client has stopped
  // reading. After an interrupt it is not broken: the write goes on, and later ones wait for it.
  // While it waits, it calls `listen` every so often.
  using Listener = std::optional<absl::FunctionRef<void()>>;
  virtual Status send_replies_interruptibly(Listener listen) = 0;
  // Part of a message may be gone, so nothing can follow it.
  virtual bool is_broken() const = 0;

 private:
  Observer* observer_ = nullptr;
  Inbox inbox_;
  Replies replies_;
};

}  // namespace spillway::pgwire
