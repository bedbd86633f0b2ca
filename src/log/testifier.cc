#include "log/testifier.h"

#include "log/wire.h"

namespace spillway::log {
namespace {

constexpr io::Duration time_between_testimonies = std::chrono::milliseconds(500);
// A keeper that starts again should hear it before a candidate has won.
constexpr io::Duration time_between_calls = std::chrono::milliseconds(100);
constexpr io::Duration longest_testimony = std::chrono::seconds(2);

}  // namespace

Testifier::Testifier(io::Environment& environment, ClusterId cluster, Witness witness)
    : environment_(environment), cluster_(cluster), witness_(std::move(witness)), tasks_(environment) {
  tasks_.spawn([this] {
    do {
      for (const io::Address& keeper : witness_.keepers()) {
        if (told_.insert(keeper).second) tasks_.spawn([this, keeper] { keep_telling(keeper); });
      }
    } while (io::sleep_for(told_.empty() ? time_between_calls : time_between_testimonies).ok());
  });
}

Result<Recollection> Testifier::tell(const io::Address& keeper) {
  std::unique_ptr<io::Channel> channel;
  return exchange(keeper, channel);
}

void Testifier::keep_telling(const io::Address& keeper) {
  std::unique_ptr<io::Channel> channel;
  while (includes(witness_.keepers(), keeper)) {
    const Result<Recollection> answer = exchange(keeper, channel);
    if (answer.ok() && witness_.on_answer) witness_.on_answer(*answer);
    // A keeper says nothing unasked, so this wait ends early only if it has gone.
    if (answer.ok() && channel->receive(io::after(time_between_testimonies)).status().is(Code::timed_out))
      continue;
    channel.reset();
    // One that refuses this node's secret logs each call.
    const bool is_refused = answer.status().is(Code::not_permitted);
    if (!io::sleep_for(is_refused ? longest_testimony : time_between_calls).ok()) return;
  }
  told_.erase(keeper);
}

Result<Recollection> Testifier::exchange(const io::Address& keeper, std::unique_ptr<io::Channel>& channel) {
  const io::Deadline deadline = io::after(longest_testimony);
  if (!channel) {
    ASSIGN_OR_RETURN(channel,
                     io::Channel::connect(environment_, keeper, cluster_, io::Service::log_peer, deadline));
  }
  RETURN_IF_ERROR(send(*channel, witness_.testimony(), deadline));
  ASSIGN_OR_RETURN(Testimony answer, receive<Testimony>(*channel, deadline));
  return std::move(answer.known);
}

}  // namespace spillway::log
