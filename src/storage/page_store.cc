#include "storage/page_store.h"

#include <mutex>

#include "io/run_task.h"

namespace spillway::storage {
namespace {

constexpr io::Duration figures_interval = std::chrono::milliseconds(250);

// A buffer counts its bytes in 32 bits, and in the worst case one extent gets them all.
constexpr uint64_t most_buffer_bytes = 3 * GiB;

}  // namespace

Result<std::unique_ptr<PageStore>> PageStore::open(io::Environment& environment, const StoreOptions& options,
                                                   log::RedoFeed& feed) {
  if (options.buffer_bytes == 0 || options.buffer_bytes > most_buffer_bytes) {
    return error(Code::invalid_argument, "a page store's buffer must be between 1 byte and {}",
                 format_size(most_buffer_bytes));
  }
  RETURN_IF_ERROR(environment.disk().create_directories(options.directory));
  ASSIGN_OR_RETURN(ManifestFiles manifests,
                   ManifestFiles::open(environment, options.directory, options.cluster, options.layout));
  ASSIGN_OR_RETURN(auto file, BlockFile::open(environment, options.directory, options.layout.block_bytes));
  RETURN_IF_ERROR(environment.disk().sync_directory(options.directory));
  auto table = std::make_unique<ExtentTable>(options.layout);
  RETURN_IF_ERROR(table->load(manifests.found(), *file));

  std::unique_ptr<PageStore> store(
      new PageStore(environment, options, std::move(file), std::move(table), std::move(manifests), feed));
  store->start();
  return store;
}

PageStore::PageStore(io::Environment& environment, StoreOptions options, std::unique_ptr<BlockFile> file,
                     std::unique_ptr<ExtentTable> table, ManifestFiles manifests, log::RedoFeed& feed)
    : options_(std::move(options)),
      file_(std::move(file)),
      table_(std::move(table)),
      reader_(*table_, *file_),
      checkpointer_(options_, *table_, *file_, std::move(manifests), feed),
      flusher_(environment, options_, *table_, *file_),
      follower_(options_, *table_, reader_, checkpointer_, feed),
      repairer_(environment, options_, *table_, *file_, reader_, feed),
      service_(environment, options_, reader_, feed),
      figures_(take_figures()),
      tasks_(environment) {}

void PageStore::start() {
  checkpointer_.tell_log();
  const size_t worker = options_.first_worker;
  tasks_.spawn_on(worker, [this] { follower_.follow_log(); });
  tasks_.spawn_on(worker, [this] { follower_.condense_hot_pages(); });
  tasks_.spawn_on(worker, [this] { flusher_.run(); });
  tasks_.spawn_on(worker, [this] { checkpointer_.run(); });
  tasks_.spawn_on(worker, [this] { repairer_.run(); });
  tasks_.spawn_on(worker, [this] { keep_figures_fresh(); });
}

void PageStore::serve(io::ChannelServer& server) {
  const size_t worker = options_.first_worker;
  server.serve_on(
      worker, io::Service::pages, [this](io::Channel& channel) { service_.serve_primary(channel); },
      page_channel_limits);
  server.serve_on(
      worker, io::Service::page_peer, [this](io::Channel& channel) { service_.serve_peer(channel); },
      page_channel_limits);
}

PageStore::Figures PageStore::take_figures() const {
  Figures figures{.applied = table_->applied(),
                  .checkpoint = checkpointer_.checkpoint(),
                  .buffered_bytes = table_->buffered_bytes()};
  for (const auto& [id, extent] : table_->extents()) {
    figures.run_bytes += extent->disk_bytes();
    figures.pages += extent->page_count();
    figures.most_runs = std::max<uint64_t>(figures.most_runs, extent->runs().size());
    figures.missing_extents += extent->state() != Extent::State::present;
    figures.damaged_pages += extent->damaged().size();
  }
  return figures;
}

void PageStore::keep_figures_fresh() {
  while (io::sleep_for(figures_interval).ok()) {
    const Figures figures = take_figures();
    const std::lock_guard lock(figures_latch_);
    figures_ = figures;
  }
}

void PageStore::report(MetricsVisitor& visitor) const {
  std::unique_lock lock(figures_latch_);
  const Figures figures = figures_;
  lock.unlock();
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
  gauge("store_missing_extents", "Extents still to be copied from other nodes.", figures.missing_extents);
  gauge("store_damaged_pages", "Damaged pages that are not repaired yet.", figures.damaged_pages);
  file_->report(visitor);
  reader_.report(visitor);
  flusher_.report(visitor);
  repairer_.report(visitor);
  service_.report(visitor);
}

}  // namespace spillway::storage
