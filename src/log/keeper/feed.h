// Feed is the keeper's side of the RedoFeed: the one door between the keeper's worker and the others.
#pragma once

#include <atomic>

#include "base/latch.h"
#include "log/keeper/replica.h"
#include "log/redo_feed.h"

namespace spillway::log {

class Feed final : public RedoFeed {
 public:
  // On the keeper's worker, as is publish().
  Feed(io::Environment& environment, Replica& replica);
  void publish();
  void note_writer(io::Instant heard_until) { led_until_ = heard_until; }
  StoreProgress progress() const;
  // Whether the pages lack changes that the log no longer has, and so are being copied from a peer.
  bool is_store_being_seeded() const { return progress().checkpoint < oldest(); }

  Status read(Lsn from, std::string& groups, io::Deadline deadline) override;
  Lsn oldest() const override { return oldest_.load(); }
  Lsn durable() const override;
  Lsn held() const override;
  std::string read_held(Lsn from, Lsn until) override;
  void report(const StoreProgress& progress) override;
  bool admitted() const override { return admitted_.load(); }
  Lineage lineage() const override;
  bool is_led() const override { return admitted() && io::now() < led_until_.load(); }
  Status check_files() override;
  std::vector<io::Address> peers() const override;

 private:
  Lsn readable_end() const;
  Result<Lsn> wait_for_log_after(Lsn from, io::Deadline deadline);  // Returns its readable end.
  void read_loan(const LogFile::Loan& loan, std::string& out);
  Status read_on_keeper(Lsn from, std::string& groups, io::Deadline deadline);

  io::Environment& environment_;
  Replica& replica_;
  const size_t keeper_worker_;

  std::atomic<Lsn> oldest_{};
  std::atomic<bool> admitted_ = false;
  std::atomic<io::Instant> led_until_{};
  mutable Latch latch_;
  StoreProgress progress_;
  Members peers_;
  Lineage lineage_;
  std::vector<io::AlignedBuffer> idle_buffers_;  // A new one costs a page fault for each block.
};

}  // namespace spillway::log
