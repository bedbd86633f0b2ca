// AcknowledgementQueue sends the deferred answers of one worker's connections. A connection that waited for the
// log itself could not run its next request, would keep its borrowed stack meanwhile, and would come back to it
// cold. Instead it leaves its answers here. One task waits for the log on behalf of all.
//   AQ1. That wait only says when to try. Each session still confirms its own answers (O1 in responder.h).
//   AQ2. The queue waits for no client and reports no failure. What it has not sent, the connection sends or
//        refuses when it next ends a request or wakes, which an idle one does after `patience` at the latest.
//   AQ3. Until then the queue keeps trying. The connection's next request may be waiting for a lock that its
//        client releases only once it has the earlier answer.
//   AQ4. The answers to requests that came together leave together. A message costs as much as half a payment, and
//        a client that gets its answers in pieces sends its next requests in pieces too. So an entry is held while
//        its connection has more to run, but not for long, since that may be a slow statement or wait for a lock.
#pragma once

#include "base/latch.h"
#include "io/tasks/intrusive_list.h"
#include "io/tasks/signal.h"
#include "spillway/transaction.h"

namespace spillway::pgwire {

class DeferredAnswers;

class alignas(cache_line_bytes) AcknowledgementQueue {
 public:
  static constexpr io::Duration patience = std::chrono::milliseconds(250);
  static constexpr io::Duration longest_hold = std::chrono::milliseconds(3);

  class Entry : public io::ListLinks<Entry> {
   public:
    explicit Entry(DeferredAnswers& answers) : answers_(answers) {}

   private:
    friend class AcknowledgementQueue;

    DeferredAnswers& answers_;
    LogPosition position_{};
    io::Instant held_until_;
    io::IntrusiveList<Entry>* list_ = nullptr;
  };

  // The queue's own task. It returns once that is cancelled.
  void run(Database& database);

  // For an entry that has got answers. It does nothing if the entry is waiting already.
  void add(Entry& entry);
  // The same if more answers will follow (AQ4).
  void hold(Entry& entry);
  static void remove(Entry& entry);

 private:
  static constexpr io::Duration between_retries = std::chrono::milliseconds(100);

  bool send_first();
  void delay(Entry& entry);

  io::IntrusiveList<Entry> held_;  // Oldest first.
  io::IntrusiveList<Entry> waiting_;
  io::IntrusiveList<Entry> delayed_;  // AQ3. The log is away, or the socket is full.
  io::Deadline retry_at_ = io::no_deadline;
  io::Signal has_entries_;
};

}  // namespace spillway::pgwire
