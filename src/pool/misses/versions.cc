#include "pool/misses/versions.h"

#include <algorithm>
#include <deque>
#include <mutex>
#include <shared_mutex>
#include <vector>

#include "base/units.h"
#include "io/tasks/sync.h"

namespace spillway::pool {
namespace {

constexpr io::Duration patience = std::chrono::seconds(10);
// Each takes the worker some 100 us when its answer comes.
constexpr size_t reads_at_once = 16;

}  // namespace

bool Versions::is_known(PageId id) {
  Entry& entry = directory_[id];
  const std::shared_lock lock(entry.latch);
  return !entry.residence.is_unknown();
}

Status Versions::learn_around(PageId id, uint64_t blocks, io::Deadline deadline) {
  if (is_known(id)) return {};
  const PageId first{round_down(raw(id), blocks * directory_.block_pages())};
  return learners_of(first).run(deadline, [&] { return read_blocks(first, blocks, deadline); });
}

io::AttemptQueue& Versions::learners_of(PageId block) {
  return learning_[raw(block) / directory_.block_pages() % learning_.size()];
}

Status Versions::read_blocks(PageId first, uint64_t blocks, io::Deadline deadline) {
  const uint64_t block_pages = directory_.block_pages();
  std::deque<Directory::Hold> holds;  // V2.
  Lsn position = settled_end_;
  for (uint64_t block = 0; block < blocks; ++block) {
    holds.emplace_back(directory_, first + block * block_pages);
    position = std::max(position, directory_.floor_of(first + block * block_pages));
  }
  if (std::ranges::all_of(holds, &Directory::Hold::is_learned)) return {};
  std::vector<Lsn> versions(blocks * block_pages);
  RETURN_IF_ERROR(storage_.read_versions(first, position, versions, deadline));
  note_last_in_use(first, versions);
  for (size_t i = 0; i < versions.size(); ++i) {
    Entry& entry = directory_[first + i];
    const std::lock_guard lock(entry.latch);
    if (!entry.residence.is_unknown()) continue;
    // We have not changed this page since (V1), so a successor has, or the store lies.
    if (versions[i] >= position) {
      return error(Code::fenced, "a store has page {} at {}, which is not of this primary's log", first + i,
                   versions[i]);
    }
    entry.residence.set_absent(versions[i]);
    entry.holder = versions[i] == no_lsn ? memory::Holder::nobody() : memory::Holder::presumed();
    counters_.learned_versions.add();
  }
  for (Directory::Hold& hold : holds) hold.mark_learned();
  return {};
}

Status Versions::learn_blocks_of(std::vector<PageId> ids, io::Environment& environment) {
  for (PageId& id : ids) id = directory_.first_of_block(id);
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  Status failure;
  io::Semaphore room(reads_at_once);
  io::TaskGroup readers(environment);
  for (size_t next = 0; next < ids.size() && failure.ok();) {
    const PageId first = ids[next++];
    if (directory_.is_learned(first)) continue;
    uint64_t blocks = 1;
    for (; blocks < blocks_per_read && next < ids.size(); ++blocks, ++next) {
      if (ids[next] != first + blocks * directory_.block_pages()) break;
    }
    // The first touch of a huge page would stop this worker, and its transactions, for milliseconds.
    if (const std::span<char> fresh = directory_.take_memory_to_populate(); !fresh.empty())
      environment.populate(fresh);
    RETURN_IF_ERROR(room.acquire(io::no_deadline));  // Unbounded: each reader has a deadline.
    readers.spawn([&, first, blocks] {
      // All memory nodes list pages of the same blocks, at about the same time.
      const io::Deadline deadline = io::after(patience);
      Status read = learners_of(first).run(deadline, [&] { return read_blocks(first, blocks, deadline); });
      if (!read.ok()) failure = std::move(read);
      room.release();
    });
    io::yield();  // It takes its blocks before we look how much memory is left.
  }
  readers.join();
  return failure;
}

// Regions come into use in order, and the first range of each tells whether it has. So this is an exponential
// search for the last one.
Status Versions::find_end() {
  constexpr uint64_t region_pages = Directory::pages_per_region;
  uint64_t used = (std::max<uint64_t>(raw(end()), 1) - 1) / region_pages;
  uint64_t unused = Directory::max_pages / region_pages;
  for (uint64_t step = 1; used + 1 < unused; step *= 2) {
    const uint64_t region = used + std::min(step, (unused - used) / 2);
    ASSIGN_OR_RETURN(const bool is_used, is_any_in_use(PageId{region * region_pages}, pages_per_range));
    (is_used ? used : unused) = region;
  }
  return is_any_in_use(PageId{used * region_pages}, region_pages).status();
}

Result<bool> Versions::is_any_in_use(PageId first, uint64_t count) {
  std::vector<Lsn> versions(count);
  RETURN_IF_ERROR(storage_.read_versions(first, settled_end_, versions, io::after(patience)));
  return note_last_in_use(first, versions);
}

bool Versions::note_last_in_use(PageId first, std::span<const Lsn> versions) {
  size_t count = versions.size();
  while (count > 0 && versions[count - 1] == no_lsn) --count;
  if (count > 0) note_in_use(first + (count - 1));
  return count > 0;
}

void Versions::note_in_use(PageId id) {
  PageId end = end_;
  while (end <= id && !end_.compare_exchange_weak(end, id + 1)) {
  }
}

}  // namespace spillway::pool
