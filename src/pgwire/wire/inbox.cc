#include "pgwire/wire/inbox.h"

#include <algorithm>

#include "base/units.h"

namespace spillway::pgwire {
namespace {

constexpr size_t header_bytes = 1 + sizeof(uint32_t);  // The type, and a length that counts itself.

constexpr size_t initial_capacity = 1 * KiB;
constexpr size_t idle_capacity = 8 * KiB;
constexpr size_t pipelining_capacity = 32 * KiB;
constexpr size_t streaming_capacity = 64 * KiB;

size_t announced_bytes(Bytes input) { return size_t{1} + big_endian(load<uint32_t>(input.data() + 1)); }

}  // namespace

std::optional<Message> take_message(Bytes& rest) {
  if (rest.size() < header_bytes) return std::nullopt;
  const size_t size = announced_bytes(rest);
  if (size < header_bytes || size > rest.size()) return std::nullopt;
  const Message message{rest.front(), {rest.data() + header_bytes, size - header_bytes}};
  rest.remove_prefix(size);
  return message;
}

bool is_beginning_of_short_message(Bytes bytes) {
  if (bytes.size() < header_bytes) return !bytes.empty();
  return announced_bytes(bytes) > bytes.size() && announced_bytes(bytes) <= idle_capacity;
}

Inbox::Inbox(MemoryBudget& budget, io::Duration stall_timeout)
    : memory_(budget), stall_timeout_(stall_timeout) {
  move_to_buffer_of(initial_capacity);
}

std::optional<Message> Inbox::take() {
  Bytes rest = unread();
  const auto message = take_message(rest);
  begin_ = end_ - rest.size();
  return message;
}

bool Inbox::has_only_torn_request() const {
  constexpr Bytes sync("S\0\0\0\4", header_bytes);
  Bytes rest = unread();
  if (rest.size() >= initial_capacity || rest.ends_with(sync)) return false;
  while (const std::optional<Message> message = take_message(rest)) {
    if (std::string_view("PBDE").find(message->type) == std::string_view::npos) return false;
  }
  return is_beginning_of_short_message(rest);
}

Status Inbox::receive(io::Socket& socket, size_t max_body_bytes, io::Deadline deadline) {
  while (true) {
    ASSIGN_OR_RETURN(const size_t wanted, next_message_bytes(max_body_bytes));
    if (!std::exchange(awaits_more_, false) && wanted <= unread().size()) {
      large_message_deadline_ = io::no_deadline;
      return {};
    }
    RETURN_IF_ERROR(make_room(wanted));
    const Result<size_t> count = socket.read_some({buffer_.get() + end_, capacity_ - end_},
                                                  std::min(deadline, large_message_deadline_));
    if (count.status().is(Code::timed_out) && large_message_deadline_ < deadline) {
      return error(Code::invalid_argument, "a message of {} bytes did not arrive in time", wanted);
    }
    RETURN_IF_ERROR(count.status());
    end_ += *count;
  }
}

Result<size_t> Inbox::next_message_bytes(size_t max_body_bytes) const {
  if (unread().size() < header_bytes) return header_bytes;
  const size_t size = announced_bytes(unread());
  if (size < header_bytes) return error(Code::invalid_argument, "invalid message length");
  if (size - header_bytes > max_body_bytes) {
    return error(Code::too_large, "a message of {} bytes exceeds the limit of {}", size, max_body_bytes);
  }
  return size;
}

// A read that filled the buffer doubles it: for the message that does not fit yet, and, while memory
// is plentiful, so that a stream of small ones takes fewer reads.
Status Inbox::make_room(size_t message_bytes) {
  const bool may_read_ahead = end_ == capacity_ && !memory_.budget().is_exhausted(MemoryNeed::spillable);
  const size_t ceiling =
      std::max(message_bytes, may_read_ahead ? streaming_capacity : std::min(capacity_, streaming_capacity));
  const size_t capacity = std::min(end_ == capacity_ ? 2 * capacity_ : capacity_, ceiling);
  const bool is_large = message_bytes > streaming_capacity;
  if (is_large && large_message_deadline_ == io::no_deadline) {
    large_message_deadline_ = io::after(stall_timeout_);
  }
  if (capacity == capacity_) {
    if (begin_ > 0) std::memmove(buffer_.get(), buffer_.get() + begin_, end_ - begin_);
    end_ -= std::exchange(begin_, 0);
    return {};
  }
  if (!memory_.try_resize(capacity, is_large ? MemoryNeed::refusable : MemoryNeed::vital)) {
    return error(Code::overloaded, "there is no memory left for a message of {} bytes", message_bytes);
  }
  move_to_buffer_of(capacity);
  return {};
}

void Inbox::shrink(bool has_many_in_flight) {
  const size_t kept = has_many_in_flight ? pipelining_capacity : idle_capacity;
  if (capacity_ > kept && unread().empty()) move_to_buffer_of(kept);
}

void Inbox::release_buffer() {
  if (capacity_ > initial_capacity && unread().size() < initial_capacity) move_to_buffer_of(initial_capacity);
}

void Inbox::move_to_buffer_of(size_t capacity) {
  memory_.resize(capacity);
  auto buffer = std::make_unique_for_overwrite<char[]>(capacity);
  copy_bytes(buffer.get(), unread());
  buffer_ = std::move(buffer);
  capacity_ = capacity;
  end_ -= std::exchange(begin_, 0);
}

}  // namespace spillway::pgwire
