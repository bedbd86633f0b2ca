#include "pool/eviction/directory_trimmer.h"

#include <algorithm>

#include "io/tasks/offload_workers.h"

namespace spillway::pool {
namespace {

constexpr uint64_t least_limit_pages = 128 * 1024;  // The directory grows by about so many at a time.
constexpr size_t blocks_per_step = 64;
constexpr io::Duration rest = std::chrono::microseconds(100);

}  // namespace

DirectoryTrimmer::DirectoryTrimmer(io::Environment& environment, const DirectoryOptions& options,
                                   PoolState& state, const Forwarder& forwarder,
                                   const memory::RemoteTier& remote, Counters& counters)
    : environment_(environment),
      options_(options),
      state_(state),
      forwarder_(forwarder),
      remote_(remote),
      counters_(counters),
      tasks_(environment) {
  tasks_.spawn_on(environment.worker_count() - 1, [this] {
    while (io::sleep_for(options_.idle_time).ok()) sweep().ignore();  // DT2.
  });
}

uint64_t DirectoryTrimmer::limit_pages() const {
  const uint64_t cached = remote_.capacity_pages() + state_.frames.count();
  return options_.limit_pages.value_or(
      std::max({least_limit_pages, cached + cached / 4, primarys_pages_.load()}));
}

// One turn of the clock's hand, which stands still while there is room (DT1). It fails only if it is
// cancelled.
Status DirectoryTrimmer::sweep() {
  Directory& directory = state_.directory;
  std::vector<PageId> closed;
  for (size_t number = 0; number < directory.block_numbers(); ++number) {
    while (directory.size_pages() <= limit_pages() + closed.size() * directory.block_pages()) {
      RETURN_IF_ERROR(forget_all(closed));
      RETURN_IF_ERROR(io::sleep_for(options_.idle_time / 4));
    }
    const std::optional<PageId> first = directory.block_numbered(number);
    if (first && directory.close_if_unused(*first, forwarder_.position())) {
      closed.push_back(*first);
      io::yield();
    }
    if (number % blocks_per_step == blocks_per_step - 1) RETURN_IF_ERROR(forget_all(closed));
  }
  return forget_all(closed);
}

// It leaves no block closed even if it is cancelled, since the directory may pass to another pool.
Status DirectoryTrimmer::forget_all(std::vector<PageId>& closed) {
  if (!closed.empty()) await_grace_period();
  const uint64_t block_pages = state_.directory.block_pages();
  for (const PageId first : std::exchange(closed, {})) {
    if (!state_.directory.forget(first, forwarder_.position())) continue;
    for (uint64_t i = 0; i < block_pages; ++i) state_.digests.forget(first + i);
    counters_.forgotten_versions.add(block_pages);
    io::yield();
  }
  return io::sleep_for(rest);
}

// As in RCU: once a worker has run another task, the one that it was running has suspended or ended (D1).
void DirectoryTrimmer::await_grace_period() {
  io::TaskGroup visits(environment_);
  for (size_t worker = 0; worker < environment_.worker_count(); ++worker) visits.spawn_on(worker, [] {});
  visits.spawn_on(io::reserved_worker_index, [] {});
  visits.spawn_on(io::forwarding_worker_index, [] {});
  visits.join();
}

}  // namespace spillway::pool
