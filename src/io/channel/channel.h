// Channel carries messages between two nodes of one cluster, in order. docs/internals/channel.md has the
// format.
//   H1. Both ends have shown that they belong to the same cluster, and in which roles, before any
//       message passes. Beyond loopback, nobody else can read or alter a message.
//   H2. A payload arrives intact or the channel fails. An attachment is not checked: it is for
//       pages and redo, which carry checksums of their own.
//   H3. Everything sent during one turn of a worker leaves in one write.
//   H4. The first failure is final: all later calls return it. A receive that timed out, and a send
//       that found no room, are not failures.
//   H5. The send queue holds at most send_queue_bytes plus one message.
// Tasks on any worker may send, most cheaply on the worker that opened it. One task receives.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/latch.h"
#include "base/status.h"
#include "base/units.h"
#include "io/byte_queue.h"
#include "io/environment.h"
#include "io/rights.h"
#include "io/tasks/wait_queue.h"

namespace spillway::io {

struct ChannelLimits {
  size_t message_bytes = 32 * MiB;
  size_t send_queue_bytes = 4 * MiB;
};

// Each protocol numbers its own messages, with an enum: Message{.type = type_of(Kind::append)}.
using MessageType = uint16_t;

template <typename Enum>
constexpr MessageType type_of(Enum kind) {
  return static_cast<MessageType>(kind);
}

struct Message {
  MessageType type = 0;
  Bytes payload{};
  Bytes attachment{};
};

class Channel {
 public:
  static Result<std::unique_ptr<Channel>> connect(Environment& environment, const Address& address,
                                                  ClusterId cluster, Service service, Deadline deadline,
                                                  ChannelLimits limits = {});

  // Takes over a socket whose handshake is done. Servers get their channels from a ChannelServer.
  Channel(Environment& environment, std::unique_ptr<Socket> socket, ChannelLimits limits,
          std::optional<Principal> caller = std::nullopt);
  // Drops what is still queued; flush() first if that matters.
  ~Channel();

  // Copies the message into the queue. It suspends only while the queue is full.
  Status send(const Message& message, Deadline deadline);
  // Never suspends, so it may be called under a latch. False if the channel is full or has failed.
  bool try_send(const Message& message);

  // For a sender that makes its own batches. Its messages then leave before the worker's other tasks run,
  // and not at the end of a turn (TP4 in io/tasks/priority.h).
  void hurry() { is_hurried_ = true; }
  // From the next message on, sending is cheapest on that worker.
  void move_to(size_t worker) { new_worker_ = worker; }

  // Waits until the queue has been handed to the socket.
  Status flush(Deadline deadline);
  size_t queued_bytes() const { return queued_bytes_.load(std::memory_order_relaxed); }

  // The message points into the receive buffer, and is not aligned. It stays valid until a later
  // receive() has to read from the socket, which it does only if no whole message is buffered.
  Result<Message> receive(Deadline deadline);

  // Fails the channel, and wakes everyone who waits on it.
  void close();
  bool is_open() const { return open_.load(std::memory_order_acquire); }
  const Address& peer() const { return peer_; }

  // For a server: the role that the caller has proved.
  std::optional<Principal> caller() const { return caller_; }
  // For a server, before a request that not every caller of its service may make. In a cluster without a
  // secret nobody proves a role, and everybody has every right.
  Status require(Right right) const { return check_right(caller_, right); }

 private:
  void write_queued_messages();
  Status read_until_buffered(size_t bytes, Deadline deadline);
  Status wait_until_queue_is_below(size_t bytes, Deadline deadline);
  Status fail(Status reason);
  Status failure() const;

  const std::unique_ptr<Socket> socket_;
  const Address peer_;
  const std::optional<Principal> caller_;
  const ChannelLimits limits_;
  ByteQueue incoming_;
  size_t read_ahead_bytes_ = 0;

  mutable Latch latch_;
  ByteQueue outgoing_;
  std::atomic<size_t> queued_bytes_ = 0;  // Includes those that are being written.
  std::atomic<bool> open_ = true;
  std::atomic<bool> is_hurried_ = false;
  std::atomic<size_t> new_worker_ = SIZE_MAX;
  Status failure_;
  WaitQueue waiting_for_progress_;
  Wakeup has_outgoing_;

  TaskGroup writer_;
};

}  // namespace spillway::io
