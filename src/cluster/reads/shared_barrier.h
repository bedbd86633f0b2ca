// SharedBarrier asks the primary one question at a time, for all the reads that are waiting. It is made and
// destroyed on the replica's worker.
//   SB1. A ticket is the number of the next question, never of the one under way. That one may have been
//        answered before a commit of which the reader already knows.
//   SB2. A question counts as answered once the log has been applied up to the answer. A later answer serves
//        all earlier tickets.
//   SB3. From the first read on, it also asks a few times a second without being told to, to name its
//        horizon.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>

#include "base/latch.h"
#include "base/metrics.h"
#include "io/channel/channel.h"
#include "io/environment.h"
#include "log/watermark.h"
#include "sql/catalog/read_barrier.h"
#include "txn/api/read_replica.h"

namespace spillway::cluster {

class SharedBarrier final : public sql::ReadBarrier {
 public:
  struct Counters {
    Counter refusals;
    Histogram round_trips;
  };
  using FindPrimary = std::function<io::Address()>;

  SharedBarrier(io::Environment& environment, ClusterId cluster, txn::ReadReplica& replica,
                FindPrimary find_primary, Counters& counters);

  Ticket request() override;
  Status await(Ticket ticket) override;
  sql::HeadCounter least_head() const override;
  uint64_t changes_of_least_head() const override { return changes_of_least_head_.load(); }

  bool has_been_passed() const { return answered_.value() > 0; }

 private:
  void keep_asking();
  Status ask();
  void note_least_head(sql::HeadCounter head);

  io::Environment& environment_;
  const ClusterId cluster_;
  txn::ReadReplica& replica_;
  const FindPrimary find_primary_;
  Counters& counters_;

  std::atomic<uint64_t> changes_of_least_head_ = 0;
  mutable Latch latch_;
  sql::HeadCounter least_head_{UINT64_MAX, UINT64_MAX};

  alignas(cache_line_bytes) std::atomic<uint64_t> asked_ = 0;
  io::Wakeup is_wanted_;
  log::Watermark answered_{0};

  // Only for the task.
  std::unique_ptr<io::Channel> channel_;
  Lsn horizon_ = no_lsn;
  io::Instant horizon_due_at_;
  io::TaskGroup task_;
};

}  // namespace spillway::cluster
