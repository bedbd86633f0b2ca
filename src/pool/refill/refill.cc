#include "pool/refill/refill.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <mutex>

namespace spillway::pool {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration polling_interval = 20ms;
constexpr io::Duration pause_after_a_failure = 200ms;
constexpr io::Duration shortest_census_interval = 250ms;
// A census of 107 million pages takes seconds. These keep it to a small share of one worker.
constexpr int census_times_between_recounts = 2;
constexpr int census_times_between_tidyings = 20;

constexpr size_t complete_sweeps_that_end_a_refill = 2;
// Under load some copies are always on their way. Fewer than this make no cluster degraded.
constexpr uint64_t pages_per_negligible_loss = 256;
constexpr uint64_t least_notable_loss = 256;
constexpr io::Duration memory_of_the_rate = 1s;

}  // namespace

Refill::Refill(const Transfers::Context& context, const DirectoryTrimmer& trimmer)
    : context_(context),
      parts_(context_.parts),
      inventory_(context.environment, parts_, trimmer),
      pages_per_second_(static_cast<double>(context.pages_per_second)),
      tasks_(context.environment) {
  if (context.pages_per_second == 0) return;
  const size_t worker = context.environment.worker_count() - 1;
  inventory_.start(worker);
  tasks_.spawn_on(worker, [this] { keep_balanced(); });
}

void Refill::stop() {
  tasks_.cancel_and_join();
  inventory_.stop();
}

uint64_t Refill::seconds_to_go() const {
  const double pages_per_second = std::max(pages_per_second_.load(), 1.0);
  return static_cast<uint64_t>(std::ceil(static_cast<double>(pages_to_go_) / pages_per_second));
}

void Refill::keep_balanced() {
  while (io::sleep_for(polling_interval).ok()) {
    // A count of only those pages that have been learned so far would promise too much.
    if (is_held_ || !parts_.remote.has_members() || !inventory_.knows_directory()) {
      pages_to_go_ = 0;
      continue;
    }
    const io::Duration pause =
        std::max(shortest_census_interval, census_time_ * census_times_between_tidyings);
    const bool is_untidy = disturbances() != tidy_at_ && io::now() > counted_at_ + pause;
    if (!is_balanced() || is_untidy) {
      if (const Status done = do_round(); !done.ok() && !done.is(Code::cancelled)) {
        if (failures_.allows()) spdlog::warn("some pages have yet to reach their memory nodes: {}", done);
        io::sleep_for(pause_after_a_failure).ignore();
      }
    }
    cool_pages();
  }
}

Status Refill::do_round() {
  const uint64_t layout = parts_.remote.layout_changes();
  const uint64_t restarts = restarts_;
  if (std::exchange(layout_, layout) + std::exchange(restarts_before_round_, restarts) != layout + restarts) {
    complete_sweeps_ = 0;
    has_tried_other_pool_ = false;
  }
  const uint64_t disturbances_before = disturbances();
  const bool has_inventory = inventory_.is_complete(layout);
  ASSIGN_OR_RETURN(const Census census, count_pages(has_inventory));
  if (census.pages > 0) RETURN_IF_ERROR(sweep(census, has_inventory));
  if (!has_inventory) return wait_for_inventory(io::after(census_time_ * census_times_between_recounts));

  if (census.pages == 0) tidy_at_ = disturbances_before;
  if (census.pages == 0 || ++complete_sweeps_ >= complete_sweeps_that_end_a_refill) {
    pages_to_go_ = 0;
    balanced_at_ = layout + restarts;
  }
  return {};
}

Status Refill::wait_for_inventory(io::Deadline deadline) {
  while (!inventory_.is_complete(parts_.remote.layout_changes()) && io::now() < deadline) {
    RETURN_IF_ERROR(io::sleep_for(polling_interval));
  }
  return {};
}

Result<Census> Refill::count_pages(bool has_inventory) {
  const io::Instant start = io::now();
  ASSIGN_OR_RETURN(const Census census, take_census(parts_, has_inventory));
  census_time_ = io::now() - start;
  const io::Duration elapsed = io::now() - std::exchange(counted_at_, io::now());

  const uint64_t notable =
      std::max(least_notable_loss, pages_in_directory(parts_) / pages_per_negligible_loss);
  const uint64_t pages = is_balanced() && census.pages < notable ? 0 : census.pages;
  const uint64_t before = pages_to_go_.exchange(pages);
  // Most pages do not move before the inventory is complete, which says nothing about the rate afterwards.
  if (before == 0 || !has_inventory) {
    pages_per_second_ = static_cast<double>(context_.pages_per_second);
  } else if (pages <= before && elapsed > io::Duration::zero()) {
    const double rate = static_cast<double>(before - pages) / io::to_seconds(elapsed);
    const double weight = io::to_seconds(elapsed) / io::to_seconds(elapsed + memory_of_the_rate);
    pages_per_second_ = pages_per_second_ + (rate - pages_per_second_) * weight;
  }
  return census;
}

Status Refill::sweep(const Census& census, bool has_inventory) {
  // Misses and evictions bring pages home too, so only a recount says how many are left.
  io::TaskGroup recounts(context_.environment);
  recounts.spawn([&] {
    while (io::sleep_for(std::max(shortest_census_interval, census_time_ * census_times_between_recounts))
               .ok()) {
      count_pages(inventory_.is_complete(layout_)).status().ignore();
    }
  });

  // When the nodes change again, there may be hotter pages to move. But a node that keeps coming and going
  // must not leave us counting and never moving.
  const io::Deadline earliest_restart = io::after(census_time_ * census_times_between_recounts * 2);
  const auto is_outdated = [&] {
    if (!has_inventory && inventory_.is_complete(layout_)) return true;  // Most pages can move only now.
    return parts_.remote.layout_changes() != layout_ && io::now() >= earliest_restart;
  };
  Transfers transfers(context_, has_tried_other_pool_ ? nullptr : &other_pool_);
  const auto pages_in_the_time_of_a_walk =
      static_cast<uint64_t>(io::to_seconds(census_time_) * static_cast<double>(context_.pages_per_second));
  for (const uint8_t heat : plan_passes(census, pages_in_the_time_of_a_walk)) {
    const Status walked = walk_directory(parts_, [&](PageId first, PageId end) {
      for (PageId id = first; id < end; id = id + 1) {
        const std::optional<Stray> stray = find_stray(parts_, id);
        if (!stray || stray->heat < heat || (stray->holder == memory::Holder::presumed() && !has_inventory))
          continue;
        transfers.add(id, *stray);
      }
      return is_outdated() ? error(Code::cancelled, "the memory nodes have changed") : Status();
    });
    // A page that is still waiting for its turn looks like a stray, and the next pass would add it again.
    transfers.finish();
    RETURN_IF_ERROR(walked);
  }
  has_tried_other_pool_ |= has_inventory;
  return transfers.failure();
}

// Heat fades as fast as it is made: by one step for as many misses as there are pages. So a page is hot if
// it is missed more often than the average one, whatever the size of the database and its load.
void Refill::cool_pages() {
  const uint64_t misses = parts_.counters.remote_reads.value() + parts_.counters.storage_reads.value();
  if (!is_balanced() || misses - misses_at_last_cooling_ <= pages_in_directory(parts_)) return;
  misses_at_last_cooling_ = misses;
  walk_directory(parts_, [this](PageId first, PageId last) {
    for (PageId id = first; id < last; id = id + 1) {
      Entry* const entry = parts_.directory.find(id);
      if (entry == nullptr) break;
      if (const std::unique_lock lock(entry->latch, std::try_to_lock); lock) entry->residence.cool();
    }
    return is_balanced() ? Status() : error(Code::cancelled, "a refill comes first");
  }).ignore();
}

}  // namespace spillway::pool
