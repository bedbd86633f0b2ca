// AcknowledgementQueue sends the replies to the commits of one worker's connections. A connection that waited
// for the log itself would keep its borrowed stack meanwhile, and come back to it cold. Instead it leaves its
// replies here, and waits for its client's next request at once. One task waits for the log on behalf of all.
//   AQ1. That wait only says when to try. Each session still confirms its own replies (O1 in responder.h).
//   AQ2. The queue waits for no client and reports no failure. Whatever it has not sent, the connection sends
//        or refuses in the usual way when it next wakes, which is after `patience` at the latest.
//   AQ3. A connection changes neither its session nor its replies between add() and take_back().
#pragma once

#include "base/latch.h"
#include "io/tasks/intrusive_list.h"
#include "io/tasks/signal.h"
#include "spillway/transaction.h"

namespace spillway::pgwire {

class Responder;

class alignas(cache_line_bytes) AcknowledgementQueue {
 public:
  static constexpr io::Duration patience = std::chrono::milliseconds(250);

  class Entry : public io::ListLinks<Entry> {
   public:
    explicit Entry(Responder& responder) : responder_(responder) {}

    // From add() until take_back().
    bool is_handed_over() const { return state_ != State::unused; }

   private:
    friend class AcknowledgementQueue;
    enum class State : uint8_t { unused, waiting, sending, sent, left_over };

    Responder& responder_;
    LogPosition position_{};
    State state_ = State::unused;
  };

  // The queue's own task. It returns once that is cancelled.
  void run(Database& database);

  // `position` is how far the log must be durable.
  void add(Entry& entry, LogPosition position);
  // False if the replies are still the connection's to send, or a part of them.
  [[nodiscard]] bool take_back(Entry& entry);

 private:
  void send_first();

  io::IntrusiveList<Entry> waiting_;
  io::Signal has_entries_;
  io::Signal has_sent_;
};

}  // namespace spillway::pgwire
