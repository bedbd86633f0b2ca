// MadeUpLog is a page store's source of redo, made as it is asked for: first a format for every page, and
// then changes to one balance in each of three random pages, at a fixed rate. A balance follows from its
// page's version, so any page can be checked. It keeps the redo since the store's checkpoint, for a replay.
#pragma once

#include <atomic>
#include <deque>
#include <vector>

#include "io/environment.h"
#include "io/random.h"
#include "io/tasks/signal.h"
#include "page/group_builder.h"
#include "storage/common/redo_source.h"
#include "storage/common/store_options.h"

namespace spillway::bench {

class MadeUpLog final : public storage::RedoSource {
 public:
  // A page is 98% full with 100 rows, and takes next to no disk with one.
  MadeUpLog(io::Environment& environment, const storage::StoreOptions& store, uint64_t pages, uint64_t rows);

  // Any thread may call these. A rate of zero stops the changes.
  void set_rate(double bytes_per_second) { bytes_per_second_ = bytes_per_second; }
  bool is_loaded() const { return formatted_pages_ == versions_.size(); }
  Lsn end() const { return end_; }
  Lsn checkpoint() const { return checkpoint_; }
  Lsn applied() const { return applied_; }
  uint64_t memory_bytes() const { return versions_.size() * sizeof(Lsn) + (end() - checkpoint()); }

  // While there are no changes.
  Lsn version(PageId page) const { return versions_[raw(page)]; }
  bool is_right(const page::Page& page) const;

  Status read(Lsn from, const storage::ShardSet& wanted, storage::RedoBatch& batch,
              io::Deadline deadline) override;
  Lsn oldest() const override { return {}; }
  void report(const storage::StoreReport& report, const storage::SharedPlacement& placement) override;
  Result<Lsn> find_end() override { return Lsn{}; }
  bool admitted() const override { return true; }
  std::vector<io::Address> keepers() const override { return {}; }

 private:
  void replay(Lsn from, storage::RedoBatch& batch) const;
  bool has_room() const;
  void begin_batch();
  void add_format(std::string& groups);
  void add_changes(std::string& groups);
  void finish_group(std::string& groups);
  Lsn next_lsn() const { return end() + group_.size(); }

  const storage::StoreOptions store_;
  const uint64_t rows_;
  const size_t batch_bytes_;
  std::vector<Lsn> versions_;
  std::string before_;  // The two values of a row that changes.
  std::string after_;
  page::GroupBuilder group_;
  io::Random random_{1};
  io::Instant next_batch_due_;
  uint64_t free_buffer_bytes_ = 0;
  io::Signal reported_;
  storage::RedoBatch next_;
  std::deque<storage::RedoBatch> kept_;

  std::atomic<double> bytes_per_second_ = 0;
  std::atomic<uint64_t> formatted_pages_ = 0;
  std::atomic<Lsn> end_{};
  std::atomic<Lsn> checkpoint_{};
  std::atomic<Lsn> applied_{};
  io::TaskGroup maker_;
};

}  // namespace spillway::bench
