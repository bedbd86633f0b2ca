// Forwarder follows the durable log, and sends each record to the memory node that holds its page.
// The remote copies thus keep up by themselves, and most pages leave the pool without being sent.
// Any thread may call it.
//   W1. Only durable redo leaves the primary (R1).
//   W2. Every record before position() is in its holder's outbox, ahead of any later fetch, or its
//       page has no holder any more.
//   W3. It waits only for a node that is answering in time. For any other it drops the record (R4).
//   W4. Without memory nodes it leaves the holders alone. On a standby they speak of the primary's nodes.
//   W5. While a page moves between two nodes, both get its redo.
//   W6. It takes little time from the log's writer, whose worker it shares. Any more it does on its own.
#pragma once

#include <atomic>
#include <string>

#include "log/tail_view.h"
#include "memory/remote_tier.h"
#include "page/redo.h"
#include "pool/eviction/old_holders.h"
#include "pool/local/counters.h"
#include "pool/local/directory.h"

namespace spillway::pool {

class Forwarder {
 public:
  Forwarder(io::Environment& environment, Directory& directory, log::TailView& tail,
            memory::RemoteTier& remote, Counters& counters);
  void start();
  void stop() { tasks_.cancel_and_join(); }

  Lsn position() const { return position_.load(std::memory_order_acquire); }

  uint64_t lag_bytes() const {
    const Lsn forwarded = position();
    return tail_.durable() - forwarded;
  }
  Status wait_for_lag(uint64_t most_bytes, io::Deadline deadline) const;
  OldHolders& old_holders() { return old_holders_; }

 private:
  void follow_log();
  void forward_while_log_is_fast();
  void forward_durable();
  bool read_groups(Lsn from, Lsn durable);
  void forward_groups(Lsn from);
  void forward(const page::Record& record);
  bool submit(memory::Holder holder, const memory::Operation& operation);

  io::WorkerSet& workers_;
  Directory& directory_;
  log::TailView& tail_;
  memory::RemoteTier& remote_;
  Counters& counters_;
  std::string groups_;
  OldHolders old_holders_;
  alignas(cache_line_bytes) std::atomic<Lsn> position_;
  alignas(cache_line_bytes) io::TaskGroup tasks_;
};

}  // namespace spillway::pool
