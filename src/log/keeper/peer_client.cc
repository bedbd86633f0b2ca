#include "log/keeper/peer_client.h"

#include "log/wire.h"

namespace spillway::log {

PeerClient::PeerClient(io::Environment& environment, const KeeperOptions& options)
    : environment_(environment),
      cluster_(options.cluster),
      timing_(options.timing),
      patience_(timing_.silence / 8) {}

PeerClient::Answer PeerClient::fetch(Members peers, const Fetch& request) {
  std::ranges::rotate(peers, std::ranges::find(peers, last_helpful_));
  Answer answer;
  bool some_timed_out = false;
  for (const io::Address& peer : peers) {
    Result<Fetched> fetched = ask(peer, request);
    if (!fetched.ok()) {
      channels_.erase(peer);
      some_timed_out |= fetched.status().is(Code::timed_out);
      answer.all_answered = false;
    } else if (fetched->outcome == FetchOutcome::found) {
      last_helpful_ = peer;
      return {.bytes = std::move(fetched->bytes)};
    } else {
      answer.furthest = std::max(answer.furthest, fetched->end);
      answer.some_freed |= fetched->outcome == FetchOutcome::freed;
      answer.damaged_count += fetched->outcome == FetchOutcome::damaged;
      if (fetched->outcome != FetchOutcome::absent) continue;
      answer.absent.push_back(peer);
      if (fetched->is_admitted) answer.absent_and_admitted.push_back(peer);
    }
  }
  // The only peer that has it may be merely slow.
  patience_ = some_timed_out ? std::min(2 * patience_, 4 * timing_.silence) : timing_.silence / 8;
  return answer;
}

Result<Fetched> PeerClient::ask(const io::Address& peer, const Fetch& request) {
  const io::Deadline deadline = io::after(patience_);
  std::unique_ptr<io::Channel>& channel = channels_[peer];
  if (channel == nullptr) {
    ASSIGN_OR_RETURN(channel, io::Channel::connect(environment_, peer, cluster_, io::Service::log_peer,
                                                   deadline, channel_limits));
  }
  RETURN_IF_ERROR(send(*channel, request, deadline));
  ASSIGN_OR_RETURN(Fetched fetched, receive<Fetched>(*channel, deadline));
  const bool is_found = fetched.outcome == FetchOutcome::found;
  if (is_found == fetched.bytes.empty() || fetched.bytes.size() > request.until - request.from) {
    return error(Code::invalid_argument, "{} sent other log than was asked for", peer);
  }
  return fetched;
}

}  // namespace spillway::log
