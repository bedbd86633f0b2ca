// A frame, whose numbers are little-endian:
//
//   Bytes  Field
//   4      CRC-32C of the next three fields and the payload
//   4      Size of the payload
//   4      Size of the attachment
//   2      Type, which each service defines
//   2      The low half of the CRC-32C of the three fields before it
//          The payload, then the attachment
//
// The last field lets a receiver reject a damaged size at once, instead of waiting for bytes that will never
// come. The attachment is not checked here: it is for pages and redo, whose own checksums are verified where
// they are used. A frame that is damaged or over the limit (32 MiB unless the service says otherwise) ends
// the connection.
#include "io/channel/channel.h"

#include <mutex>

#include "base/checksum.h"
#include "base/units.h"
#include "io/channel/handshake.h"
#include "io/tasks/priority.h"

namespace spillway::io {
namespace {

struct FrameHeader {
  uint32_t checksum;  // Of the rest of the header and the payload.
  uint32_t payload_size;
  uint32_t attachment_size;
  MessageType type;
  uint16_t header_check;  // Lets the receiver distrust damaged sizes before it waits for that much.

  size_t frame_size() const { return sizeof(FrameHeader) + size_t{payload_size} + attachment_size; }
  uint32_t checksum_of_fields() const { return crc32c(bytes_of(*this).substr(4, 10)); }
  bool is_intact() const { return header_check == static_cast<uint16_t>(checksum_of_fields()); }
};
static_assert(sizeof(FrameHeader) == 16 && Plain<FrameHeader>);

FrameHeader make_header(const Message& message) {
  FrameHeader header{.payload_size = static_cast<uint32_t>(message.payload.size()),
                     .attachment_size = static_cast<uint32_t>(message.attachment.size()),
                     .type = message.type};
  const uint32_t of_fields = header.checksum_of_fields();
  header.header_check = static_cast<uint16_t>(of_fields);
  header.checksum = crc32c(message.payload, of_fields);
  return header;
}

constexpr size_t min_read_bytes = 16 * KiB;
constexpr size_t largest_read_ahead_bytes = 256 * KiB;

}  // namespace

Result<std::unique_ptr<Channel>> Channel::connect(Environment& environment, const Address& address,
                                                  ClusterId cluster, Service service, Deadline deadline,
                                                  ChannelLimits limits) {
  ASSIGN_OR_RETURN(std::unique_ptr<Socket> socket,
                   call_service(environment, address, cluster, service, deadline));
  return std::make_unique<Channel>(environment, std::move(socket), limits);
}

Channel::Channel(Environment& environment, std::unique_ptr<Socket> socket, ChannelLimits limits,
                 std::optional<Principal> caller)
    : socket_(std::move(socket)),
      peer_(socket_->peer()),
      caller_(caller),
      limits_(limits),
      writer_(environment) {
  writer_.spawn([this] { write_queued_messages(); });
}

Channel::~Channel() { close(); }

Status Channel::send(const Message& message, Deadline deadline) {
  if (const size_t size = message.payload.size() + message.attachment.size(); size > limits_.message_bytes) {
    return error(Code::too_large, "a message of {} bytes is too large for {}", size, peer_);
  }
  while (!try_send(message)) RETURN_IF_ERROR(wait_until_queue_is_below(limits_.send_queue_bytes, deadline));
  return {};
}

bool Channel::try_send(const Message& message) {
  const FrameHeader header = make_header(message);
  std::unique_lock lock(latch_);
  if (!is_open() || queued_bytes() >= limits_.send_queue_bytes) return false;
  const bool starts_batch = outgoing_.empty();
  char* frame = outgoing_.reserve(header.frame_size()).data();
  copy_bytes(copy_bytes(copy_bytes(frame, bytes_of(header)), message.payload), message.attachment);
  outgoing_.commit(header.frame_size());
  queued_bytes_.store(queued_bytes() + header.frame_size(), std::memory_order_relaxed);
  lock.unlock();
  if (starts_batch) has_outgoing_.wake();
  return true;
}

Status Channel::flush(Deadline deadline) { return wait_until_queue_is_below(1, deadline); }

Status Channel::wait_until_queue_is_below(size_t bytes, Deadline deadline) {
  std::unique_lock lock(latch_);
  while (is_open() && queued_bytes() >= bytes) RETURN_IF_ERROR(waiting_for_progress_.wait(lock, deadline));
  return failure_;
}

void Channel::write_queued_messages() {
  ByteQueue batch;
  // Unbounded: it waits for work.
  while (has_outgoing_.wait(no_deadline).ok()) {
    if (new_worker_.load(std::memory_order_relaxed) != SIZE_MAX) [[unlikely]] {
      return writer_.spawn_on(new_worker_.exchange(SIZE_MAX), [this] { write_queued_messages(); });
    }
    set_hurried(is_hurried_.load(std::memory_order_relaxed));
    if (!is_hurried()) yield_until_end_of_turn();
    has_outgoing_.reset();
    std::unique_lock lock(latch_);
    std::swap(batch, outgoing_);
    lock.unlock();

    // Unbounded: only this task waits for a frozen peer. Senders have deadlines, and close() ends the write.
    if (const Status status = socket_->write(batch.bytes(), no_deadline); !status.ok()) {
      return fail(status).ignore();
    }

    lock.lock();
    queued_bytes_.store(queued_bytes() - batch.size(), std::memory_order_relaxed);
    waiting_for_progress_.wake_all();
    batch.consume(batch.size());
  }
}

Result<Message> Channel::receive(Deadline deadline) {
  RETURN_IF_ERROR(read_until_buffered(sizeof(FrameHeader), deadline));
  const auto header = load<FrameHeader>(incoming_.bytes().data());
  if (!header.is_intact()) return fail(error(Code::corrupt, "damaged message header from {}", peer_));
  if (header.frame_size() - sizeof header > limits_.message_bytes) {
    return fail(error(Code::too_large, "{} sent a message of {} bytes", peer_, header.frame_size()));
  }
  RETURN_IF_ERROR(read_until_buffered(header.frame_size(), deadline));

  const Bytes content = incoming_.bytes().substr(sizeof header);
  const Message message{.type = header.type,
                        .payload = content.substr(0, header.payload_size),
                        .attachment = content.substr(header.payload_size, header.attachment_size)};
  if (crc32c(message.payload, header.checksum_of_fields()) != header.checksum) {
    return fail(error(Code::corrupt, "damaged message from {}", peer_));
  }
  incoming_.consume(header.frame_size());
  return message;
}

Status Channel::read_until_buffered(size_t bytes, Deadline deadline) {
  if (!is_open()) return failure();
  while (incoming_.size() < bytes) {
    const std::span<char> space =
        incoming_.reserve(std::max({bytes - incoming_.size(), read_ahead_bytes_, min_read_bytes}));
    const Result<size_t> count = socket_->read_some(space, deadline);
    if (count.status().is(Code::timed_out) || count.status().is(Code::cancelled)) return count.status();
    if (!count.ok()) return fail(count.status());
    incoming_.commit(*count);
    // Most channels are quiet, so only one that fills its buffer gets a larger one.
    if (*count == space.size())
      read_ahead_bytes_ = std::min({2 * space.size(), 2 * limits_.message_bytes, largest_read_ahead_bytes});
  }
  return {};
}

void Channel::close() { fail(Status(Code::unavailable, "the channel was closed")).ignore(); }

Status Channel::fail(Status reason) {
  socket_->shutdown();
  const std::lock_guard lock(latch_);
  if (is_open()) failure_ = std::move(reason);
  open_.store(false, std::memory_order_release);
  waiting_for_progress_.wake_all();
  return failure_;
}

Status Channel::failure() const {
  const std::lock_guard lock(latch_);
  return failure_;
}

}  // namespace spillway::io
