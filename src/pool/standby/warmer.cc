#include "pool/standby/warmer.h"

#include <mutex>
#include <ranges>

#include "pool/misses/recent_redo.h"
#include "pool/refill/inventory.h"

namespace spillway::pool {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration pause_between_sweeps = 1s;
constexpr io::Duration pause_before_asking_again = 200ms;
constexpr io::Duration patience_with_storage = 5s;
constexpr io::Duration patience_with_replay = 500ms;
constexpr io::Duration pause_between_leaves = 2ms;
constexpr size_t most_waiting_leaves = 4096;
constexpr size_t essential_pages_at_once = 32;
constexpr size_t pages_between_yields = 1024;
// Heat fades by one step in the time in which the average page is missed once.
constexpr uint8_t heat_above_average = 2;

}  // namespace

Warmer::Warmer(const Internals& pool)
    : pool_(pool), parts_(pool_.transfers.parts), tasks_(pool.transfers.environment) {
  tasks_.spawn([this] { learn_and_sweep(); }, io::StackSize::large);
  tasks_.spawn([this] { load_leaves(); }, io::StackSize::large);
}

std::optional<uint64_t> Warmer::wanted_map() const { return wanted_; }

void Warmer::take(HeatMap map) {
  pool_.digests.correct_presumptions(map.guarded_trees, map.as_of);
  if (wanted_ != map.part) return;
  wanted_.reset();
  map_ = std::move(map);
  changed_.notify();
}

void Warmer::learn_and_sweep() {
  while (!Inventory(pool_.transfers.environment, parts_, pool_.trimmer).learn_directory().ok()) {
    if (!io::sleep_for(pause_before_asking_again).ok()) return;
  }
  knows_directory_ = true;
  uint64_t pages_of_last_sweep = 0;
  do {
    bool is_complete = true;
    uint64_t pages = 0;
    for (uint64_t part = 0;; ++part) {
      wanted_ = part;
      // Unbounded: it waits for a primary.
      if (!changed_.wait_until(io::no_deadline, [this] { return map_.has_value(); }).ok()) return;
      const HeatMap map = *std::exchange(map_, std::nullopt);
      pages += map.pages.size();
      pool_.trimmer.set_primarys_size(std::max(pages, pages_of_last_sweep));
      is_complete &= adopt(map).ok();
      if (map.is_last) break;
    }
    pages_of_last_sweep = pages;
    has_swept_ |= is_complete;
    missed_before_ = std::exchange(missed_now_, {});
  } while (io::sleep_for(pause_between_sweeps).ok());
}

Status Warmer::learn_blocks_in(const HeatMap& map) {
  Directory& directory = parts_.directory;
  const auto is_block = [&](PageId id) {
    return raw(id) < Directory::max_pages && directory.first_of_block(id) == id;
  };
  if (map.pages.size() != map.blocks.size() * directory.block_pages() ||
      !std::ranges::all_of(map.blocks, is_block))
    return error(Code::corrupt, "a heat map names no blocks of the directory");
  if (std::ranges::all_of(map.blocks, [&](PageId id) { return directory.is_learned(id); })) return {};
  const Status learned = parts_.versions.learn_blocks_of(map.blocks, pool_.transfers.environment);
  if (!has_swept_) pool_.refill.start_again();  // Or the standby would count as warm with empty memory nodes.
  return learned;
}

PageId Warmer::page_at(const HeatMap& map, size_t index) const {
  const uint64_t block_pages = parts_.directory.block_pages();
  return map.blocks[index / block_pages] + index % block_pages;
}

Status Warmer::adopt(const HeatMap& map) {
  RETURN_IF_ERROR(learn_blocks_in(map));
  std::vector<PageId> essential;
  for (size_t i = 0; i < map.pages.size(); ++i) {
    if (i % pages_between_yields == 0) io::yield();
    const PageId id = page_at(map, i);
    if (!adopt_heat(id, map.pages[i])) continue;
    if (map.pages[i].caching == Caching::essential) {
      essential.push_back(id);
    } else if (missed_now_.size() < parts_.frames.count()) {
      missed_now_.insert(id);
      if (missed_before_.contains(id) && leaves_.size() < most_waiting_leaves) leaves_.push_back(id);
    }
  }
  changed_.notify();
  adopt_digests(map);
  RETURN_IF_ERROR(load_all(essential));
  keep_in_full_nodes(map);
  return {};
}

// Returns whether the page should be read.
bool Warmer::adopt_heat(PageId id, PageHeat heat) {
  Entry& entry = parts_.directory[id];
  const std::lock_guard lock(entry.latch);
  Residence& residence = entry.residence;
  while (residence.heat() < heat.misses) residence.warm();
  while (residence.heat() > heat.misses) residence.cool();
  if (heat.caching == Caching::none) return false;
  if (residence.is_resident())
    Frame::of(*residence.page()).heat.store(Frame::max_heat, std::memory_order_relaxed);
  return residence.is_absent();
}

void Warmer::adopt_digests(const HeatMap& map) {
  // Until replay has come that far, the pages that left last have older versions here.
  if (!map.digests.empty()) parts_.tail.wait_durable(map.as_of, io::after(patience_with_replay)).ignore();
  size_t count = 0;
  for (const PageDigest& page : map.digests) {
    if (++count % pages_between_yields == 0) io::yield();
    if (page.index >= map.pages.size()) continue;
    const PageId id = page_at(map, page.index);
    Entry& entry = parts_.directory[id];
    const std::lock_guard lock(entry.latch);
    const Residence& residence = entry.residence;
    if (residence.is_absent() && !residence.is_being_fetched() && residence.version() == page.version)
      pool_.digests.remember(id, {page.version, page.leaf_of, page.digest});
  }
}

// A node that is full keeps the pages that are used, and nothing but redo uses those of a standby. The refill
// brings it no more. So the pages that the primary only reads would be the first to go, and never come back.
void Warmer::keep_in_full_nodes(const HeatMap& map) {
  Transfers::Context context = pool_.transfers;
  context.displaces = true;
  Transfers transfers(context);
  for (size_t i = 0; i < map.pages.size(); ++i) {
    if (map.pages[i].misses < heat_above_average) continue;
    const PageId id = page_at(map, i);
    const memory::Holder home = parts_.remote.steady_home_of(id);
    if (home == memory::Holder::nobody() || room_on(parts_.remote, home) > 0) continue;
    if (const std::optional<Stray> stray = find_stray(parts_, id)) {
      transfers.add(id, *stray);
    } else if (parts_.directory[id].holder == home) {
      parts_.remote.submit(home, {memory::Action::probe, id, no_lsn});
    }
  }
  transfers.finish();
}

Status Warmer::load_all(const std::vector<PageId>& ids) {
  Status failure;
  size_t next = 0;
  io::TaskGroup readers(pool_.transfers.environment);
  for (size_t count = 0; count < std::min(ids.size(), essential_pages_at_once); ++count) {
    readers.spawn(
        [&] {
          while (next < ids.size() && failure.ok()) {
            if (Status loaded = load(ids[next++]); !loaded.ok()) failure = std::move(loaded);
          }
        },
        io::StackSize::large);
  }
  readers.join();
  return failure;
}

void Warmer::load_leaves() {
  // Unbounded: it waits for work.
  while (changed_.wait_until(io::no_deadline, [this] { return !leaves_.empty(); }).ok()) {
    const PageId id = leaves_.front();
    leaves_.pop_front();
    load(id).ignore();  // The next sweep names it again.
    if (!io::sleep_for(pause_between_leaves).ok()) return;
  }
}

// It fails only if storage is out of reach. A page that has moved on, or that is damaged, is left out.
Status Warmer::load(PageId id) {
  const Directory::Hold hold(parts_.directory, id);
  Entry& entry = parts_.directory[id];
  std::unique_lock lock(entry.latch);
  if (!entry.residence.is_absent() || entry.residence.version() == no_lsn) return {};
  const Lsn version = entry.residence.version();
  lock.unlock();

  const auto copy = std::make_unique_for_overwrite<page::Page>();
  const io::Deadline deadline = io::after(patience_with_storage);
  const Status read = parts_.storage.read(id, version, *copy, page::ReadPriority::background, deadline);
  if (read.is(Code::conflict) || read.is(Code::corrupt)) return {};
  RETURN_IF_ERROR(read);
  parts_.counters.storage_reads.add();
  const auto make_latest = [&](page::Page& page) {  // WM1.
    if (!entry.residence.is_absent() || !pool_.screen.is_safe(page) ||
        !roll_forward(parts_.tail, page, entry.residence.version()) || !pool_.screen.is_safe(page))
      return false;
    CHECK(page.id() == id && page.lsn() == entry.residence.version());  // R2.
    return true;
  };
  ASSIGN_OR_RETURN(Frame* const frame, parts_.evictor.take_frame(deadline));
  frame->page = *copy;

  lock.lock();
  if (make_latest(frame->page)) {
    admit_whole(entry, *frame, parts_.frames, /*is_hot=*/true);
    pool_.loader.note_arrival(id, entry);
  } else {
    parts_.frames.give_back(*frame);
  }
  return {};
}

}  // namespace spillway::pool
