// InProcessStorage stands in for the Writer and the storage nodes in tests of the layers above the
// log. It makes what is appended to its Tail durable, and keeps the pages that result in a map.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "io/environment.h"
#include "io/tasks/sync.h"
#include "log/tail.h"
#include "page/page_source.h"
#include "page/redo.h"
#include "page/testing/forgery.h"
#include "page/transfer/sender.h"

namespace spillway::log {

class InProcessStorage : public page::PageSource {
 public:
  explicit InProcessStorage(io::Environment& environment, size_t tail_capacity_bytes = 16 * MiB);

  Tail& tail() { return *tail_; }

  // While paused, nothing more becomes durable.
  void pause() { running_.reset(); }
  void resume() { running_.set(); }

  // As a takeover does: drops what is not durable, and begins a new Tail. Nobody may use the old one.
  void restart();
  // The Tails of later restarts get a lease until then, and not for ever.
  void end_leases_at(io::Instant end) { lease_end_ = end; }

  // From then on it takes orders to send pages to memory nodes.
  void serve_transfers(const io::Address& listen, ClusterId cluster);
  // Each batch waits so long between being read and being sent, so that redo overtakes it.
  void delay_transfers(io::Duration delay) { transfer_delay_ = delay; }

  // The primary gets each page so long after it has been read.
  void delay_answers(io::Duration delay) { answer_delay_ = delay; }

  // Each read then fails after 4 s or at its deadline, as when no store answers.
  void set_stores_silent(bool are_silent) { are_stores_silent_ = are_silent; }

  // As a store that has been taken over. From the first call on, redo that does not apply is no error.
  void forge_reads(page::Forger forger) {
    forger_ = std::move(forger);
    expects_bad_redo_ = true;
  }

  // The records for which it returns true do not apply, and so quarantine their pages.
  void spoil_redo(std::function<bool(const page::Record&)> is_spoiled) {
    is_spoiled_ = std::move(is_spoiled);
    expects_bad_redo_ = true;
  }
  std::vector<PageId> quarantined_pages();

  // For the primary and for memory nodes together.
  uint64_t pages_read() const { return pages_read_.value(); }

  // Runs `work` while reads are slow, and says how many were under way at a time, on average.
  // Only for simulated time.
  double overlap_of_reads(const std::function<void()>& work);

  Status read(PageId id, Lsn version, page::Page& out, page::ReadPriority priority,
              io::Deadline deadline) override;
  Status read_as_stored(PageId id, Lsn at_least, page::Page& out, io::Deadline deadline) override;
  Status read_versions(PageId first, Lsn settled_end, std::span<Lsn> out, io::Deadline deadline) override;
  void read_outlines(const page::OutlineQuery& query) override;
  Status read_doubts(page::StoreChoice stores, page::RecordDoubts record) override;
  Location locate(PageId id) override;

 private:
  void start(Lsn position, size_t tail_capacity_bytes);
  void follow_tail();
  Status reach_stores(io::Deadline deadline) const;
  Status read_images(std::span<const page::WantedPage> pages, page::Images& images);

  io::Environment& environment_;
  io::Deadline lease_end_ = io::no_deadline;
  std::unique_ptr<Tail> tail_;
  io::Event running_;
  Latch latch_;
  std::map<PageId, page::Page> pages_;
  std::vector<page::Doubt> doubts_;
  page::Forger forger_;
  std::function<bool(const page::Record&)> is_spoiled_;
  bool expects_bad_redo_ = false;
  Counter pages_read_;
  std::atomic<bool> are_stores_silent_ = false;
  io::Duration read_time_{0};
  io::Duration transfer_delay_{0};
  io::Duration answer_delay_{0};
  std::unique_ptr<io::TaskGroup> follower_;
  std::unique_ptr<page::PageSender> sender_;
  std::unique_ptr<io::ChannelServer> server_;
};

}  // namespace spillway::log
