#include "storage/store/page_store.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <mutex>

#include "io/log_throttle.h"
#include "io/tasks/run_task.h"
#include "storage/repair/scrubber.h"

namespace spillway::storage {
namespace {

constexpr io::Duration figures_interval = std::chrono::milliseconds(250);
// Whoever has started the node is waiting.
constexpr io::Duration interval_while_catching_up = std::chrono::milliseconds(20);

constexpr io::Duration time_between_complaints = std::chrono::minutes(1);
// Longer than it takes to ask all keepers again, even if some are silent.
constexpr io::Duration memory_of_a_dispute = std::chrono::seconds(5);

// The flusher is at full speed well before this share of the log's limit, and the keepers give up at 7/8.
constexpr uint64_t overdue_lag_percent = 75;

// That is enough for a small store, which then knows of any damaged index before it first reports.
constexpr io::Duration time_for_indexes_at_start = std::chrono::milliseconds(250);
constexpr size_t extents_loaded_at_once = 4;

void load_indexes(io::Environment& environment, ExtentTable& table, io::Deadline deadline) {
  std::vector<ExtentId> waiting;
  for (const auto& [id, extent] : table.extents()) {
    if (!extent->is_loaded()) waiting.push_back(id);
  }
  io::TaskGroup loaders(environment);
  for (size_t loader = 0; loader < extents_loaded_at_once; ++loader) {
    loaders.spawn([&] {
      while (!waiting.empty() && io::now() < deadline && !io::is_cancelled()) {
        const ExtentId id = waiting.back();
        waiting.pop_back();
        table.find_loaded(id).status().ignore();  // It has gone to another store, or will be copied.
      }
    });
  }
  loaders.join();
}

}  // namespace

Result<std::unique_ptr<PageStore>> PageStore::open(io::Environment& environment, const StoreOptions& options,
                                                   RedoSource& source) {
  if (options.buffer_bytes == 0 || options.buffer_bytes > StoreOptions::max_buffer_bytes) {
    return error(Code::invalid_argument, "a page store's buffer must be between 1 byte and {}",
                 format_size(StoreOptions::max_buffer_bytes));
  }
  // The caller's worker may be a keeper's, which is serving the log already.
  return io::run_task(environment, options.first_worker,
                      [&] { return open_here(environment, options, source); });
}

Result<std::unique_ptr<PageStore>> PageStore::open_here(io::Environment& environment,
                                                        const StoreOptions& options, RedoSource& source) {
  RETURN_IF_ERROR(environment.disk().create_directories(options.directory));
  ASSIGN_OR_RETURN(ManifestFiles manifests, ManifestFiles::open(environment, options));
  if (const SharedPlacement& placement = manifests.found().placement)
    RETURN_IF_ERROR(placement->check_directory(options.self.address, options.id));  // L5.
  source.provenance().resume_from(manifests.found().point);
  ASSIGN_OR_RETURN(auto file, BlockFile::open(environment, options.directory, options.layout.block_bytes));
  if (options.self.role == StoreRole::beside_keeper) file->share_disk_with_log(options.ask_log_for_room);
  BufferRecord buffer_record = BufferRecord::open(environment.disk(), options);
  RETURN_IF_ERROR(environment.disk().sync_directory(options.directory));
  auto table =
      std::make_unique<ExtentTable>(manifests.found(), manifests.take_found_extents(), options.self, *file);
  load_indexes(environment, *table, io::after(time_for_indexes_at_start));

  std::unique_ptr<PageStore> store(new PageStore(environment, options, std::move(file), std::move(table),
                                                 std::move(manifests), std::move(buffer_record), source));
  store->start(source);
  return store;
}

PageStore::PageStore(io::Environment& environment, StoreOptions options, std::unique_ptr<BlockFile> file,
                     std::unique_ptr<ExtentTable> table, ManifestFiles manifests, BufferRecord buffer_record,
                     RedoSource& source)
    : environment_(environment),
      options_(std::move(options)),
      file_(std::move(file)),
      table_(std::move(table)),
      buffer_record_(std::move(buffer_record)),
      reader_(*table_, *file_),
      checkpointer_(options_, *table_, *file_, std::move(manifests), source),
      flusher_(environment, options_, *table_, *file_),
      follower_(options_, *table_, reader_, checkpointer_, flusher_, source, buffer_record_),
      repairer_(environment, options_, *table_, reader_, source),
      copier_(environment, options_, *table_, *file_, source),
      service_(environment, options_, *table_, reader_, source,
               [this, &source] { return check_files(options_, *file_, checkpointer_, source); }),
      figures_(take_figures()),
      tasks_(environment) {}

void PageStore::start(RedoSource& source) {
  table_->on_placement = [this](const Placement& placement) {
    const Status allowed = placement.check_directory(options_.self.address, options_.id);
    if (!allowed.ok()) environment_.halt(allowed);  // L5.
  };
  checkpointer_.send_report();
  tasks_.spawn([this, &source] { follow_log(source); });
  tasks_.spawn([this] { follower_.condense_hot_pages(); });
  tasks_.spawn([this] { flusher_.run(); });
  tasks_.spawn([this] { flusher_.give_back_space(); });
  // Unbounded: it ends with the last extent, and nobody waits for it.
  tasks_.spawn([this] { load_indexes(environment_, *table_, io::no_deadline); });
  tasks_.spawn([this] { checkpointer_.run(); });
  tasks_.spawn([this] { report_stalls(); });
  tasks_.spawn([this] { repairer_.run(); });
  tasks_.spawn([this] { table_->doubts.judge_replaced_pages(*file_); });
  tasks_.spawn([this] { copier_.run(); });
  tasks_.spawn([this, &source] {
    const auto check = [&] { return check_files(options_, *file_, checkpointer_, source); };
    scrub_continually(*table_, reader_, check, environment_.random());
  });
  tasks_.spawn([this] { scrub_doubtful_extents(*table_, reader_); });
  tasks_.spawn([this, &source] { learn_end_after_each_outage(source); });
  tasks_.spawn([this] { outlive_earlier_promises(); });
  tasks_.spawn([this] { keep_figures_fresh(); });
  tasks_.spawn([this, &source] { follow_log_limit(source); });
}

// Pages that a log lacks may be the only true ones that are left, beside a primary on old disks (R23).
void PageStore::follow_log(const RedoSource& source) {
  io::LogThrottle complaints(time_between_complaints);
  for (Status followed = follower_.follow_log(); !followed.ok(); followed = follower_.follow_log()) {
    if (options_.are_pages_given_up_by(source.denier().value_or(options_.self.address))) {
      return environment_.halt(
          error(Code::invalid_argument,
                "{}. Restore this node from the same backup as the keepers, to the same time and "
                "with the same --stores and --zones. Or empty it, if the others have its pages",
                followed.message()));
    }
    disputed_until_ = io::after(memory_of_a_dispute);
    if (complaints.allows()) {
      spdlog::error(
          "{}. They may have commits that it lacks, so keep them; see docs/guide/operating.md#two-logs",
          followed.message());
    }
    if (!io::sleep_for(figures_interval).ok()) return;
  }
}

void PageStore::serve(io::ChannelServer& server) {
  const size_t worker = options_.first_worker;
  server.serve_on(
      worker, io::Service::pages, [this](io::Channel& channel) { service_.serve_primary(channel); },
      page_channel_limits);
  server.serve_on(
      worker, io::Service::page_peer, [this](io::Channel& channel) { service_.serve_peer(channel); },
      page_channel_limits);
  service_.sender().serve(server, io::Service::transfer_from_store, worker);
}

// An empty store finds nothing amiss with itself: it takes itself for one at the start of the log (S5).
void PageStore::learn_end_of_log(RedoSource& source) {
  io::Duration rest = interval_while_catching_up;
  do {
    if (const Result<Lsn> end = source.find_end(); end.ok()) {
      return table_->raise_target(*end);
    }
    rest = std::min(rest * 9 / 8, figures_interval);
  } while (io::sleep_for(rest).ok());
}

void PageStore::learn_end_after_each_outage(RedoSource& source) {
  learn_end_of_log(source);
  while (io::sleep_for(figures_interval).ok()) {
    if (!source.is_cut_off()) continue;
    is_cut_off_ = true;
    // Two keepers of five may tell of an end, and be cut off together with us.
    while (source.is_cut_off()) {
      if (!io::sleep_for(figures_interval).ok()) return;
    }
    learn_end_of_log(source);
    is_cut_off_ = false;
  }
}

void PageStore::outlive_earlier_promises() {
  while (buffer_record_.largest_bytes() > options_.buffer_bytes && io::sleep_for(figures_interval).ok()) {
    if (figures().has_caught_up) buffer_record_.forget_earlier_lives();
  }
}

// The keepers free their log by this store's checkpoint, so it must keep pace with their limit.
void PageStore::follow_log_limit(const RedoSource& source) {
  while (io::sleep_for(options_.report_interval).ok()) {
    options_.log_limit_bytes = source.log_limit_bytes().value_or(options_.log_limit_bytes);
  }
}

// In a task of its own, since those that write may hang with the disk.
void PageStore::report_stalls() {
  while (io::sleep_for(options_.report_interval).ok()) checkpointer_.set_cannot_write(cannot_write());
}

StoreFigures PageStore::take_figures() const {
  const Lsn checkpoint = checkpointer_.last_report().replay_from;
  const bool is_disputed = io::now() < disputed_until_;
  StoreFigures figures{
      .has_caught_up = !is_cut_off_ && !is_disputed && checkpoint >= table_->target().value_or(max_lsn),
      .is_cut_off = is_cut_off_,
      .cannot_write = cannot_write(),
      .is_checkpoint_overdue =
          table_->applied() - checkpoint > options_.log_limit_bytes / 100 * overdue_lag_percent,
      .is_ahead_of_the_log = is_disputed,
      .has_damaged_manifest = !checkpointer_.has_whole_manifests(),
      .has_lost_its_file = file_->has_lost_its_name(),
      .applied = table_->applied(),
      .checkpoint = checkpoint,
      .lacks_only_ticks =
          checkpoint == checkpointer_.last_report().replay_from && checkpointer_.lacks_only_ticks(),
      .buffered_bytes = table_->buffered_bytes(),
      .shards = table_->held().size(),
      .unsound_shards = table_->placement()
                            ? (table_->held() - (table_->sound() & checkpointer_.last_report().sound)).size()
                            : shard_count};
  for (const auto& [id, extent] : table_->extents()) {
    figures.run_bytes += extent->disk_bytes();
    figures.index_bytes += extent->index_bytes();
    figures.unloaded_extents += !extent->is_loaded();
    figures.pages += extent->page_count();
    figures.most_runs = std::max<uint64_t>(figures.most_runs, extent->runs().size());
    figures.missing_extents += extent->state() != Extent::State::present;
    figures.has_caught_up &= extent->is_loaded();
    figures.cannot_write |= extent->has_failed_flush();
    figures.doubtful_extents += extent->is_in_doubt();
    figures.damaged_pages += extent->damaged().size();
    if (extent->quarantined().empty()) continue;
    const PageId first = options_.layout.first_page(id) + *extent->quarantined().begin();
    if (figures.quarantined_pages == 0 || first < figures.first_quarantined_page) {
      figures.first_quarantined_page = first;
    }
    figures.quarantined_pages += extent->quarantined().size();
  }
  if (const auto [copied, elapsed] = copier_.progress(); copied > 0) {
    figures.copied_extents = copied;
    figures.copy_seconds_left = static_cast<uint64_t>(
        std::ceil(io::to_seconds(elapsed) * static_cast<double>(figures.missing_extents) /
                  static_cast<double>(copied)));
  }
  return figures;
}

void PageStore::keep_figures_fresh() {
  while (io::sleep_for(4 * table_->rest_between_surveys()).ok()) {
    // Bad news does not wait for the interval.
    table_->repair_needed
        .wait(io::after(figures().has_caught_up ? figures_interval : interval_while_catching_up))
        .ignore();
    const StoreFigures figures = take_figures();
    const std::lock_guard lock(figures_latch_);
    figures_ = figures;
  }
}

StoreFigures PageStore::figures() const {
  const std::lock_guard lock(figures_latch_);
  return figures_;
}

void PageStore::report(MetricsVisitor& visitor) const {
  const StoreFigures figures = this->figures();
  const auto gauge = [&](std::string_view name, std::string_view help, uint64_t value) {
    visitor.gauge(name, help, static_cast<double>(value));
  };
  gauge("store_applied_position", "How far the page store has read the log.", raw(figures.applied));
  gauge("store_checkpoint_lag_bytes", "Log that is applied but not yet checkpointed here.",
        figures.lacks_only_ticks ? 0 : figures.applied - figures.checkpoint);
  gauge("store_buffered_bytes", "Memory that holds unflushed redo.", figures.buffered_bytes);
  gauge("store_run_bytes", "Disk space that holds images and redo.", figures.run_bytes);
  gauge("store_index_bytes", "Memory that holds the versions of pages and the indexes of runs.",
        figures.index_bytes);
  gauge("store_unloaded_extents", "Extents whose indexes have not been read since the start.",
        figures.unloaded_extents);
  gauge("store_pages", "Pages that this node holds, apart from free ones.", figures.pages);
  gauge("store_most_runs", "The most disk reads that a page can take now.", figures.most_runs);
  gauge("store_shards", "Shards that this node holds or is being given, of 256.", figures.shards);
  gauge("store_unsound_shards", "Shards of which something is missing or damaged here.",
        figures.unsound_shards);
  gauge("store_missing_extents", "Extents still to be copied from other nodes.", figures.missing_extents);
  gauge("store_copy_seconds_left", "How long that will take at the pace so far.", figures.copy_seconds_left);
  gauge("store_damaged_pages", "Damaged pages that are not repaired yet.", figures.damaged_pages);
  gauge("store_quarantined_pages", "Pages for which the log holds redo that does not apply.",
        figures.quarantined_pages);
  file_->report(visitor);
  reader_.report(visitor);
  checkpointer_.report(visitor);
  flusher_.report(visitor);
  repairer_.report(visitor);
  copier_.report(visitor);
  service_.report(visitor);
}

}  // namespace spillway::storage
