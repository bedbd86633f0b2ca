// An application server's pool of connections, each with a task of its own. Only the tasks of one worker may
// call it.
//   LG1. Transactions fall due at random times, whatever the server does. Each waits for a free connection,
//        and its latency counts from when it was due. So an outage shows in the latencies, not as a gap.
//   LG2. A transaction that fails is sent again until it succeeds, on whichever connection is free first, unless it
//        has become later than `give_up_after`.
//   LG3. A payment may turn out to be posted already only if an earlier attempt ended with an unknown
//        outcome.
//   LG4. A connection is free while it has fewer than `depth` transactions in flight. It reads all replies that
//        have come before it sends more, so requests leave in batches, as from a driver's event loop.
#pragma once

#include <deque>
#include <optional>

#include "io/tasks/sync.h"
#include "io/tasks/task.h"
#include "load_generator/audit.h"
#include "load_generator/tally.h"

namespace spillway::bench {

inline constexpr io::Duration shortest_login_timeout = std::chrono::seconds(2);  // As in libpq.

struct PoolSettings {
  size_t connections = 0;
  size_t depth = 1;
  size_t logins_at_once = 0;
  double rate = 0;  // Transactions a second. Zero: each is due as soon as a connection is free.
  io::Duration timeout{};
  io::Duration give_up_after{};  // What is this late is not sent, or not sent again. Zero is never.
  bool storms = false;           // Once the load has begun, all clients may log in at once.
  // The rate is multiplied by this between two times, which count from the start.
  double burst = 1;
  io::Duration burst_from{};
  io::Duration burst_to{};
};

class Pool {
 public:
  struct Outcome {
    PaymentTotals acknowledged;
    int64_t unsent = 0;             // Transactions that were due before the end, and never got a connection.
    int64_t unresolved = 0;         // Transactions that had not succeeded when the pool gave up.
    int64_t given_up_in_doubt = 0;  // Payments that came too late to be sent again, and may have been posted.
  };

  Pool(io::WorkerSet& workers, Connector& connector, const Mix& mix, const PoolSettings& settings,
       uint64_t seed);

  // Waits until every connection is open.
  Status fill(io::Deadline deadline);
  void start(io::Instant start, io::Instant end);
  // What has happened since the last call.
  Tally take_tally() { return std::exchange(tally_, {}); }
  size_t connected() const { return connected_; }
  // Call it after the end. It waits for the transactions that are under way.
  Outcome finish(io::Deadline deadline);

 private:
  struct Job {
    Transaction transaction;
    io::Instant due;
    bool is_in_doubt = false;
  };
  struct Client {
    std::unique_ptr<Connector::Link> link;
    std::optional<size_t> failed_host;
    Payment last_payment;
    std::optional<Job> next;    // It is not due yet.
    std::deque<Job> in_flight;  // Oldest first.
    io::Deadline reply_due;
  };
  enum class Attempt : uint8_t { answered, duplicate, refused, unknown };

  void serve();
  io::Instant take_next_due();
  bool is_too_late(io::Instant due) const;
  // None after the end.
  std::optional<Job> take_job(const Client& client);
  // Adds the requests that are due. With nothing in flight it waits for one, and is false after the end.
  bool add_requests(Client& client);
  // False if a transaction has failed, and is queued to be retried, or if the connection is gone.
  bool take_replies(Client& client);
  bool take_reply(Client& client, bool is_block_failed);
  Attempt judge(const Transaction& transaction, const Status& status, const Reply& reply,
                bool is_block_failed);
  bool settle_oldest(Client& client, Attempt result);
  void roll_back(Client& client);
  Status ensure_connected(Client& client);
  Status try_to_connect(Client& client);
  void disconnect(Client& client);
  Status back_off();

  Connector& connector_;
  const Mix& mix_;
  const PoolSettings settings_;
  io::Random random_;
  io::Semaphore logins_;
  io::Event has_started_;
  std::deque<Job> retries_;
  io::Instant start_;
  io::Instant next_due_;
  io::Instant end_;
  size_t connected_ = 0;
  Status last_login_failure_;
  Tally tally_;
  Outcome outcome_;
  io::TaskGroup clients_;
};

}  // namespace spillway::bench
