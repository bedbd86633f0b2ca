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
  Transport(MemoryBudget& budget, io::Duration stall_timeout) : inbox_(budget, stall_timeout) {}

  Inbox& inbox() { return inbox_; }
  Replies& replies() { return replies_; }

  // Waits until the inbox has a message. Only after timed_out may it be called again.
  virtual Status receive(io::Deadline deadline) = 0;

  // Once a session exists, only its Responder may call these (W1).
  virtual Status send_replies() = 0;
  // Sends these bytes, after any backlog, without waiting. What does not fit becomes the backlog, and leaves
  // before any replies. Any task may call it, unless another is waiting in one of the methods that send.
  virtual void post(Bytes bytes) = 0;
  virtual bool has_backlog() const = 0;
  virtual Status send_backlog() = 0;
  // As send_replies(), from within a statement, which must heed its timeout even if the client has stopped
  // reading. After an interrupt it is not broken: the write goes on, and later ones wait for it.
  // While it waits, it calls `listen` every so often.
  using Listener = std::optional<absl::FunctionRef<void()>>;
  virtual Status send_replies_interruptibly(Listener listen) = 0;
  // Part of a message may be gone, so nothing can follow it.
  virtual bool is_broken() const = 0;

 private:
  Inbox inbox_;
  Replies replies_;
};

}  // namespace spillway::pgwire
