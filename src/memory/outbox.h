// Outbox gathers the operations that any worker has for one memory node into requests, in order.
//   O1. Adding never waits. It fails if the outbox is closed, or too much is unanswered (R4, R7).
//   O2. Writes cannot crowd out fetches.
//   O3. The sender is woken once for a batch, not once for each operation.
//   O4. A fetch that can wait is deferred until only a few of its kind are unanswered. So whatever scans
//       ask for, another fetch finds only those few pages ahead of it, at the node and on the wire.
//   O5. A guest also spreads those over time, so that its scans take only a small share of the node.
//   O6. They leave many at a time, since a message costs as much as ten pages in it do.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <mutex>
#include <string>
#include <vector>

#include "base/latch.h"
#include "base/preload.h"
#include "io/tasks/clock.h"
#include "io/tasks/wait_queue.h"
#include "io/tasks/wakeup.h"
#include "memory/protocol.h"

namespace spillway::memory {

struct Request {
  std::string operations;
  std::vector<uint64_t> tags;  // Of its fetches, in order.
  size_t fetches = 0;
  size_t deferred_fetches = 0;
  io::Instant made_at;
};

class Outbox {
 public:
  enum class Haste : uint8_t {
    empty,
    unhurried,  // Nobody waits for what is there, so it may wait for company.
    hurried,
  };

  // Of what is unanswered.
  struct Limits {
    size_t backlog_bytes = 0;
    size_t deferred_fetches = 0;
    io::Duration time_per_deferred_fetch{};  // O5.
  };

  // O6. While it lives, what its task defers wakes no sender. The task must not suspend meanwhile.
  class Burst {
   public:
    Burst();
    Burst(const Burst&) = delete;
    Burst& operator=(const Burst&) = delete;
    ~Burst();

   private:
    friend class Outbox;
    std::vector<Outbox*> outboxes_;
  };

  explicit Outbox(io::Wakeup& sender) : sender_(sender) {}

  bool add(const Operation& operation);
  // For a scan's fetch of a whole page. Later operations may overtake it.
  bool defer(const Operation& fetch);
  // Waits until all that has been added so far is answered. It fails if the outbox is closed first.
  Status flush(io::Deadline deadline);

  // Asks the processor for what add() will touch first.
  void preload() const { spillway::preload(&latch_, 2 * cache_line_bytes); }
  // And then for where it will write, which another worker has most likely written last.
  void preload_ends() const {
    for (const std::atomic<const void*>& end : ends_)
      spillway::preload(end.load(std::memory_order_relaxed), cache_line_bytes);
  }

  // For the sender.
  void open();
  void close();
  Haste haste() const { return haste_.load(std::memory_order_acquire); }
  // Exchanges what has gathered for requests that are done with, whose memory it uses again.
  void take(std::vector<Request>& gathered, std::vector<Request>& spent, io::Duration least_pause);
  // When take() will have deferred fetches that it held back by O5.
  io::Deadline end_of_pause() const { return end_of_pause_; }
  void count_as_answered(const Request& request);
  std::deque<Operation> withdraw_deferred();

  void set_limits(const Limits& limits);
  size_t backlog_bytes() const { return backlog_bytes_; }

 private:
  Request& append(const Operation& operation);
  Request& open_request();
  size_t releasable_fetches() const;
  void hurry_if_deferred_can_go(std::unique_lock<Latch> lock);

  io::Wakeup& sender_;
  alignas(cache_line_bytes) Latch latch_;
  bool is_open_ = false;
  std::atomic<Haste> haste_ = Haste::empty;
  std::vector<Request> gathered_;
  std::atomic<size_t> backlog_bytes_ = 0;
  Limits limits_;
  std::array<std::atomic<const void*>, 3> ends_{};  // The open request, and the ends of its two buffers.
  std::deque<Operation> deferred_;
  size_t unanswered_deferred_ = 0;
  io::Deadline end_of_pause_ = io::no_deadline;  // Only the sender writes it.
  std::vector<Request> spare_;
  uint64_t answered_bytes_ = 0;
  uint64_t closings_ = 0;
  io::WaitQueue flushers_;
};

}  // namespace spillway::memory
