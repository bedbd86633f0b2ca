// FairQueue shares a server's places and its rate among the addresses of its callers.
//   FQ1. After a burst, turns are given at a bounded rate, to the waiting addresses in rotation.
//   FQ2. Room is made at the cost of the address that has the most connections. Among equals it is the one that
//        came first.
// Only tasks of one worker may call it.
#pragma once

#include <list>
#include <map>
#include <string>

#include "io/environment.h"
#include "io/tasks/signal.h"

namespace spillway::cluster {

class FairQueue {
 public:
  // A connection has a place for as long as this lives. The socket must outlive it.
  class Place {
   public:
    Place(FairQueue& queue, io::Socket& socket);
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place() { leave(); }

    // Fails if the connection is evicted first.
    Status await_turn(io::Deadline deadline);

   private:
    friend class FairQueue;
    enum class State : uint8_t { silent, waiting, served, gone };

    void leave();

    FairQueue& queue_;
    io::Socket& socket_;
    const std::string host_;
    const uint64_t arrival_;
    State state_ = State::silent;
    io::Signal changed_;
  };

  // Beyond `places`, each newcomer has a connection shut down.
  FairQueue(io::Environment& environment, size_t places, io::Duration time_per_turn, int turns_in_a_burst);

 private:
  void evict_one();
  Place* next_waiting();
  void give_turns();

  const size_t places_;
  const io::Duration time_per_turn_;
  const int turns_in_a_burst_;
  std::map<std::string, std::list<Place*>> by_host_;  // The oldest first. No list is empty.
  size_t taken_ = 0;
  uint64_t arrivals_ = 0;
  std::string last_host_;
  io::Signal has_waiting_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::cluster
