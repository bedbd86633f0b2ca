// Replicator runs one epoch of a Writer: it releases what is appended to the Tail in batches, keeps a
// Link to each member, and passes the CommitTracker's conclusions on to the Tail. It lives on one worker.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "base/latch.h"
#include "io/tasks/signal.h"
#include "io/tasks/sync.h"
#include "log/writer/batch_spacing.h"
#include "log/writer/clock_quorum.h"
#include "log/writer/congestion_watch.h"
#include "log/writer/link.h"

namespace spillway::log {

class Replicator {
 public:
  Replicator(io::Environment& environment, WriterOptions options, Mandate mandate);
  ~Replicator() { resign(); }

  // Fails the Tail, hands the lease back and hangs up. It may be called again.
  void resign();
  // It waits only while a majority of the keepers is connected.
  void write_last_tick(io::Duration patience);
  io::Duration heartbeat() const { return options_.timing.heartbeat; }

  // Commits the marker, and waits out earlier leases. Fails as a conflict if the inherited log can no
  // longer be had: a new election will then choose another.
  Status settle(io::Deadline deadline);
  Status replace_node(const io::Address& leaving, const io::Address& joining, io::Deadline deadline);
  void permit_removal(const std::optional<io::Address>& keeper) { tracker_.permit_removal(keeper); }
  void cancel_replacement() { tracker_.cancel_replacement(); }

  // Any thread may call the rest.
  Epoch epoch() const { return mandate_.epoch(); }
  const Lineage& lineage() const { return mandate_.lineage; }
  Tail& tail() { return tail_; }
  Status wait_until_fenced(io::Deadline deadline);
  Membership membership() const;
  std::optional<ReplacementProgress> replacement() const;
  Lsn checkpoint() const;
  uint64_t kept_bytes() const;
  void report(MetricsVisitor& visitor) const;

 private:
  struct Batch {
    Lsn end;
    io::Instant released_at;
  };

  struct NodeSummary {
    io::Address address;
    bool votes = false;
    Lsn synced{};
  };

  // For other threads.
  struct Summary {
    Membership membership;
    std::optional<ReplacementProgress> replacement;
    std::vector<NodeSummary> nodes;
    Lsn checkpoint{};
    uint64_t kept_bytes = 0;
  };

  void release_batches();
  void keep_record(MembershipRecord& record);
  Status update_record(MembershipRecord& record);
  void keep_time();
  void note_clock(const io::Address& keeper, const Report& report, io::Instant now);
  void agree_on_time();
  Status on_report(const io::Address& keeper, const Report& report);
  void on_other_history(const io::Address& keeper);
  void stop_as_left_over();
  void stop(const std::string& reason);
  void on_durable(io::Instant now);
  void watch_lease(io::Instant now);
  void update_space_limit(io::Instant now);
  void ship();
  void match_links_to_members();
  void summarise();

  const WriterOptions options_;
  const Mandate mandate_;
  Tail tail_;
  CommitTracker tracker_;
  std::string scratch_;
  const Link::Context link_context_;

  bool is_settled_ = false;
  bool is_record_away_ = false;
  size_t links_made_ = 0;
  int heartbeats_with_former_member_ = 0;
  io::Instant narrowed_at_;          // The links' windows.
  std::set<io::Address> strangers_;  // The keepers that are of another history.
  std::deque<Batch> batches_;        // Released, and not yet durable.
  BatchSpacing spacing_;
  CongestionWatch congestion_;
  std::optional<CommitTracker::Space> space_;  // Nothing while there is no majority.
  std::map<io::Address, ClockOffset> clocks_;  // The keepers'.
  std::optional<io::Duration> agreed_offset_;  // The last there was.
  io::Signal reported_;
  io::Signal batch_finished_;
  io::Signal fell_idle_;
  io::Event fenced_;

  mutable Latch summary_latch_;
  Summary summary_;
  Histogram batch_time_;
  Counter rounds_without_lease_;
  std::atomic<bool> do_clocks_agree_ = true;

  std::map<io::Address, std::unique_ptr<Link>> links_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::log
