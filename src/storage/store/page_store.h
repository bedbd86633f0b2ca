// PageStore turns durable redo into pages, and serves them. docs/internals/page-store.md describes it.
//   S1. It takes only what its source yields, which is durable on a majority (R1).
//   S2. It builds any page in at most 16 disk reads, from a bounded amount of redo (R7).
//   S3. The checkpoint that it reports survives a power cut, and a restart replays only from there.
//   S4. What it finds damaged or missing it copies from its peers, and meanwhile refuses to serve.
//   S5. Its figures say that it has caught up only once it has shown that, since its start or since it was
//       last cut off from the keepers (R14).
// It is made and destroyed in a task on any worker. Stop the server before destroying it.
#pragma once

#include <atomic>
#include <memory>

#include "io/channel/channel_server.h"
#include "storage/common/redo_source.h"
#include "storage/common/store_options.h"
#include "storage/flush/checkpointer.h"
#include "storage/flush/flusher.h"
#include "storage/repair/extent_copier.h"
#include "storage/repair/repairer.h"
#include "storage/service/page_service.h"
#include "storage/store/follower.h"
#include "storage/store/store_figures.h"

namespace spillway::storage {

class PageStore {
 public:
  // An empty directory is a store at the start of the log. If the log has moved on, it seeds itself.
  // It does not wait for all indexes to be read: each extent's are read when it is first needed.
  static Result<std::unique_ptr<PageStore>> open(io::Environment& environment, const StoreOptions& options,
                                                 RedoSource& source);

  void serve(io::ChannelServer& server);

  // Any thread may call these. Pausing the flusher is for drills: it is what a stalled disk does.
  void set_flusher_paused(bool paused) { flusher_.set_paused(paused); }
  StoreFigures figures() const;
  void report(MetricsVisitor& visitor) const;

 private:
  PageStore(io::Environment& environment, StoreOptions options, std::unique_ptr<BlockFile> file,
            std::unique_ptr<ExtentTable> table, ManifestFiles manifests, BufferRecord buffer_record,
            RedoSource& source);

  static Result<std::unique_ptr<PageStore>> open_here(io::Environment& environment,
                                                      const StoreOptions& options, RedoSource& source);
  void start(RedoSource& source);
  void follow_log(const RedoSource& source);
  void learn_end_of_log(RedoSource& source);
  void learn_end_after_each_outage(RedoSource& source);
  void outlive_earlier_promises();
  bool cannot_write() const { return flusher_.is_stalled() || checkpointer_.is_stalled(); }
  void report_stalls();
  void follow_log_limit(const RedoSource& source);
  StoreFigures take_figures() const;
  void keep_figures_fresh();

  io::Environment& environment_;
  StoreOptions options_;  // Only the log's limit changes, and only the store's worker reads that.
  const std::unique_ptr<BlockFile> file_;
  const std::unique_ptr<ExtentTable> table_;
  BufferRecord buffer_record_;
  PageReader reader_;
  Checkpointer checkpointer_;
  Flusher flusher_;
  Follower follower_;
  Repairer repairer_;
  ExtentCopier copier_;
  PageService service_;

  io::Instant disputed_until_ = io::Instant::min();
  bool is_cut_off_ = false;  // From the keepers, and has not learnt since how far the log has come.

  mutable Latch figures_latch_;
  StoreFigures figures_;

  io::TaskGroup tasks_;
};

}  // namespace spillway::storage
