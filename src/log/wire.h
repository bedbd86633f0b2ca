// Carries the protocol's messages over channels.
#pragma once

#include "io/channel/channel.h"
#include "log/protocol/encoding.h"
#include "page/redo.h"

namespace spillway::log {

// The most that is sent, fetched or fed at once, unless a single group is larger.
inline constexpr size_t batch_bytes = 1 * MiB;

inline constexpr io::ChannelLimits channel_limits{.message_bytes = page::max_group_bytes + 2 * batch_bytes};

// False if the channel is full or has failed.
template <typename T>
bool try_send(io::Channel& channel, const T& message, Bytes groups = {}) {
  return channel.try_send({io::type_of(T::kind), encode_fields(message), groups});
}

template <typename T>
Status send(io::Channel& channel, const T& message, io::Deadline deadline) {
  return channel.send({io::type_of(T::kind), encode_fields(message)}, deadline);
}

// The message must be a T. A Refusal becomes an error: a conflict if the histories differ.
template <typename T>
Result<T> expect(const io::Message& message) {
  if (message.type == io::type_of(T::kind)) return decode_fields<T>(message.payload, "log message");
  if (message.type != io::type_of(Refusal::kind)) {
    return error(Code::invalid_argument, "unexpected log message of type {}", message.type);
  }
  ASSIGN_OR_RETURN(const Refusal refusal, decode_fields<Refusal>(message.payload, "refusal"));
  return error(refusal.is_other_history ? Code::conflict : Code::not_permitted, "{}", refusal.reason);
}

template <typename T>
Result<T> receive(io::Channel& channel, io::Deadline deadline) {
  ASSIGN_OR_RETURN(const io::Message message, channel.receive(deadline));
  return expect<T>(message);
}

}  // namespace spillway::log
