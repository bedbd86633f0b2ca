#include "cluster/http/fair_queue.h"

#include <algorithm>

namespace spillway::cluster {

FairQueue::Place::Place(FairQueue& queue, io::Socket& socket)
    : queue_(queue), socket_(socket), host_(socket.peer().host), arrival_(queue.arrivals_++) {
  if (queue_.taken_ >= queue_.places_) queue_.evict_one();
  queue_.by_host_[host_].push_back(this);
  ++queue_.taken_;
}

void FairQueue::Place::leave() {
  if (std::exchange(state_, State::gone) == State::gone) return;
  const auto own = queue_.by_host_.find(host_);
  own->second.remove(this);
  if (own->second.empty()) queue_.by_host_.erase(own);
  --queue_.taken_;
}

Status FairQueue::Place::await_turn(io::Deadline deadline) {
  if (state_ == State::silent) state_ = State::waiting;
  queue_.has_waiting_.notify();
  RETURN_IF_ERROR(changed_.wait_until(deadline, [this] { return state_ != State::waiting; }));
  return state_ == State::served ? Status() : Status(Code::unavailable, "evicted");
}

FairQueue::FairQueue(io::Environment& environment, size_t places, io::Duration time_per_turn,
                     int turns_in_a_burst)
    : places_(std::max<size_t>(places, 1)),
      time_per_turn_(time_per_turn),
      turns_in_a_burst_(turns_in_a_burst),
      tasks_(environment) {
  tasks_.spawn([this] { give_turns(); });
}

void FairQueue::evict_one() {
  const auto share_of = [this](const auto& host) {
    return std::pair(host.second.size(), arrivals_ - host.second.front()->arrival_);
  };
  const std::list<Place*>& most = std::ranges::max_element(by_host_, {}, share_of)->second;
  // Idle connections cost their caller nothing, and must not push out a request from the same address.
  const auto silent = std::ranges::find(most, Place::State::silent, &Place::state_);
  Place& evicted = silent == most.end() ? *most.front() : **silent;
  evicted.leave();
  evicted.socket_.shutdown();
  evicted.changed_.notify();
}

FairQueue::Place* FairQueue::next_waiting() {
  auto host = by_host_.upper_bound(last_host_);
  for (size_t left = by_host_.size(); left > 0; --left, ++host) {
    if (host == by_host_.end()) host = by_host_.begin();
    const auto waiting = std::ranges::find(host->second, Place::State::waiting, &Place::state_);
    if (waiting != host->second.end()) return *waiting;
  }
  return nullptr;
}

void FairQueue::give_turns() {
  io::Instant paid_off_at;  // When the turns so far would have ended, had they kept to the rate.
  // Unbounded: it waits for callers, until it is cancelled.
  while (has_waiting_.wait_until(io::no_deadline, [this] { return next_waiting() != nullptr; }).ok()) {
    Place& next = *next_waiting();
    last_host_ = next.host_;
    next.state_ = Place::State::served;
    next.changed_.notify();
    paid_off_at = std::max(paid_off_at, io::now()) + time_per_turn_;
    const io::Instant turn = paid_off_at - turns_in_a_burst_ * time_per_turn_;
    if (turn > io::now() && !io::sleep_until(turn).ok()) return;
  }
}

}  // namespace spillway::cluster
