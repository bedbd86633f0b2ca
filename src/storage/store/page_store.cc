#include "storage/store/page_store.h"

#include <mutex>

#include "io/tasks/run_task.h"
#include "storage/repair/scrubber.h"

namespace spillway::storage {
namespace {

constexpr io::Duration figures_interval = std::chrono::milliseconds(250);
constexpr io::Duration polling_interval = std::chrono::milliseconds(20);
constexpr io::Duration longest_standstill = std::chrono::seconds(60);

// A buffer counts its bytes in 32 bits, and in the worst case one extent gets them all.
constexpr uint64_t max_buffer_bytes = 3 * GiB;

}  // namespace

Result<std::unique_ptr<PageStore>> PageStore::open(io::Environment& environment, const StoreOptions& options,
                                                   RedoSource& source) {
  if (options.buffer_bytes == 0 || options.buffer_bytes > max_buffer_bytes) {
    return error(Code::invalid_argument, "a page store's buffer must be between 1 byte and {}",
                 format_size(max_buffer_bytes));
  }
  RETURN_IF_ERROR(environment.disk().create_directories(options.directory));
  ASSIGN_OR_RETURN(ManifestFiles manifests, ManifestFiles::open(environment, options));
  ASSIGN_OR_RETURN(auto file, BlockFile::open(environment, options.directory, options.layout.block_bytes));
  RETURN_IF_ERROR(environment.disk().sync_directory(options.directory));
  auto table = std::make_unique<ExtentTable>(options.layout, options.self);
  RETURN_IF_ERROR(table->load(manifests.found(), *file));

  std::unique_ptr<PageStore> store(
      new PageStore(environment, options, std::move(file), std::move(table), std::move(manifests), source));
  io::run_task(environment, options.first_worker, [&] { store->start(); });
  return store;
}

PageStore::PageStore(io::Environment& environment, StoreOptions options, std::unique_ptr<BlockFile> file,
                     std::unique_ptr<ExtentTable> table, ManifestFiles manifests, RedoSource& source)
    : environment_(environment),
      options_(std::move(options)),
      file_(std::move(file)),
      table_(std::move(table)),
      reader_(*table_, *file_),
      checkpointer_(options_, *table_, *file_, std::move(manifests), source),
      flusher_(environment, options_, *table_, *file_),
      follower_(options_, *table_, reader_, checkpointer_, source),
      repairer_(environment, options_, *table_, *file_, reader_, source),
      service_(environment, options_, *table_, reader_, source),
      figures_(take_figures()),
      tasks_(environment) {}

void PageStore::start() {
  checkpointer_.send_report();
  tasks_.spawn([this] { follower_.follow_log(); });
  tasks_.spawn([this] { follower_.condense_hot_pages(); });
  tasks_.spawn([this] { flusher_.run(); });
  tasks_.spawn([this] { checkpointer_.run(); });
  tasks_.spawn([this] { repairer_.run(); });
  tasks_.spawn([this] { scrub_continually(*table_, reader_, environment_.random()); });
  tasks_.spawn([this] { keep_figures_fresh(); });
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

Result<Lsn> PageStore::freeze(Lsn at_least) {
  return io::run_task(environment_, options_.first_worker, [&]() -> Result<Lsn> {
    RETURN_IF_ERROR(wait_until([&] { return table_->applied() >= at_least && table_->is_consistent(); }));
    follower_.stop();
    flusher_.drain();
    RETURN_IF_ERROR(wait_until([&] {
      return table_->flushed() == table_->applied() && table_->is_consistent() &&
             checkpointer_.is_up_to_date();
    }));
    return table_->applied();
  });
}

Status PageStore::wait_until(absl::FunctionRef<bool()> satisfied) {
  uint64_t revision = table_->revision();
  for (io::Deadline deadline = io::after(longest_standstill); !satisfied();) {
    RETURN_IF_ERROR(io::sleep_for(polling_interval));
    if (file_->is_full()) return error(Code::disk_full, "there is no more room in {}", options_.directory);
    if (std::exchange(revision, table_->revision()) != revision) deadline = io::after(longest_standstill);
    if (io::now() > deadline) {
      return error(Code::unavailable, "the storage nodes do not deliver all pages and redo");
    }
  }
  return {};
}

StoreFigures PageStore::take_figures() const {
  StoreFigures figures{
      .applied = table_->applied(),
      .checkpoint = checkpointer_.last_report().replay_from,
      .buffered_bytes = table_->buffered_bytes(),
      .shards = table_->held().size(),
      .unsound_shards = table_->placement()
                            ? (table_->held() - (table_->sound() & checkpointer_.last_report().sound)).size()
                            : shard_count};
  for (const auto& [id, extent] : table_->extents()) {
    figures.run_bytes += extent->disk_bytes();
    figures.pages += extent->page_count();
    figures.most_runs = std::max<uint64_t>(figures.most_runs, extent->runs().size());
    figures.missing_extents += extent->state() != Extent::State::present;
    figures.damaged_pages += extent->damaged().size();
    if (extent->quarantined().empty()) continue;
    const PageId first = options_.layout.first_page(id) + *extent->quarantined().begin();
    if (figures.quarantined_pages == 0 || first < figures.first_quarantined_page) {
      figures.first_quarantined_page = first;
    }
    figures.quarantined_pages += extent->quarantined().size();
  }
  return figures;
}

void PageStore::keep_figures_fresh() {
  while (io::sleep_for(figures_interval).ok()) {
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
        figures.applied - figures.checkpoint);
  gauge("store_buffered_bytes", "Memory that holds unflushed redo.", figures.buffered_bytes);
  gauge("store_run_bytes", "Disk space that holds images and redo.", figures.run_bytes);
  gauge("store_pages", "Pages that this node holds.", figures.pages);
  gauge("store_most_runs", "The most disk reads that a page can take now.", figures.most_runs);
  gauge("store_shards", "Shards that this node holds or is being given, of 256.", figures.shards);
  gauge("store_unsound_shards", "Shards of which something is missing or damaged here.",
        figures.unsound_shards);
  gauge("store_missing_extents", "Extents still to be copied from other nodes.", figures.missing_extents);
  gauge("store_damaged_pages", "Damaged pages that are not repaired yet.", figures.damaged_pages);
  gauge("store_quarantined_pages", "Pages for which the log holds redo that does not apply.",
        figures.quarantined_pages);
  file_->report(visitor);
  reader_.report(visitor);
  flusher_.report(visitor);
  repairer_.report(visitor);
  service_.report(visitor);
}

}  // namespace spillway::storage
