// Inbox cuts what a client sends into messages. One task uses it.
//   I1. A message's bytes stay in place until the next call of receive(), shrink(), release_buffer() or renew().
//   I2. Memory follows the bytes that have arrived, never the length that a client announces.
//   I3. A large message draws on a budget that all connections share, and must arrive in time.
#pragma once

#include <memory>
#include <optional>

#include "base/bytes.h"
#include "base/memory_budget.h"
#include "base/status.h"
#include "io/network.h"

namespace spillway::pgwire {

struct Message {
  char type;
  Bytes body;
};

// The first message of `rest`, if all of it is there. It is removed from `rest`.
std::optional<Message> take_message(Bytes& rest);
// Whether they are the first bytes of a message of a usual size, so that its rest must be on its way.
bool is_beginning_of_short_message(Bytes bytes);

class Inbox {
 public:
  Inbox(MemoryBudget& budget, io::Duration stall_timeout);

  // The next message, if it is here already.
  std::optional<Message> take();
  // Reads until take() has a message. Only after timed_out may it be called again.
  Status receive(io::Socket& socket, size_t max_body_bytes, io::Deadline deadline);

  // What has arrived but was not taken.
  Bytes unread() const { return {buffer_.get() + begin_, end_ - begin_}; }
  // Takes whole messages that the caller has read there.
  void skip(size_t bytes) { begin_ += bytes; }
  // Whether what is unread is short, asks for no reply, and ends within a message, whose rest must be on its way.
  bool has_only_torn_request() const;
  // Makes the next receive() read, although there are messages. The last of them must be incomplete.
  void await_more() { awaits_more_ = true; }
  bool awaits_more() const { return awaits_more_; }
  // For a client that may now be idle for long. One that keeps many requests in flight is left room for them.
  void shrink(bool has_many_in_flight = false);
  // Goes back to the size with which it began, if what is unread fits.
  void release_buffer();
  // Moves to a new buffer.
  void renew() { move_to_buffer_of(capacity_); }

 private:
  Result<size_t> next_message_bytes(size_t max_body_bytes) const;
  Status make_room(size_t message_bytes);
  void move_to_buffer_of(size_t capacity);

  MemoryShare memory_;
  const io::Duration stall_timeout_;
  std::unique_ptr<char[]> buffer_;
  size_t capacity_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
  bool awaits_more_ = false;
  io::Deadline large_message_deadline_ = io::no_deadline;
};

}  // namespace spillway::pgwire
