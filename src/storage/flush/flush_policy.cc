#include "storage/flush/flush_policy.h"

#include <algorithm>
#include <cmath>

#include "page/page.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

// Fractions of a resource at which its pressure is zero and one.
struct Span {
  double start;
  double full;

  double pressure(uint64_t used, uint64_t whole) const {
    return (static_cast<double>(used) / static_cast<double>(whole) - start) / (full - start);
  }
};
constexpr Span memory_span{0.65, 0.85};
constexpr Span lag_span{0.25, 0.45};
constexpr Span disk_span{1.34, 1.44};

// What is buffered will be in the runs, so it counts already. Or folding would start only after a flush had
// passed the bound. But a small store may buffer more than it has pages, and must not fold all the time for
// that.
constexpr uint64_t pages_per_counted_buffer = 20;

// A store with few pages would otherwise be over its share of disk from rounding to blocks alone.
constexpr uint64_t min_counted_blocks = 16;

// In a large store a buffer may grow older, or a trickle of changes would keep the disk busy.
constexpr io::Duration longest_age = 60s;
constexpr io::Duration longest_age_per_extent = 20ms;
constexpr io::Duration quiet_time = 2s;
constexpr double slowest_bytes_per_second = 48 * MiB;
constexpr double doublings_at_full_pressure = 6;

// No fold wins these back. Left out, they would keep a store whose tables were dropped folding at full speed.
constexpr uint64_t bytes_of_a_free_page = 64;

// An extent is folded for its freed pages when they are this fraction of it.
constexpr uint64_t dead_pages_divisor = 4;
constexpr double reclaiming_pressure = 0.2;

constexpr double pressure_of_a_hurry = 0.6;
constexpr io::Duration age_in_a_hurry = 500ms;

constexpr size_t surveyed_extents_per_flush = 128;

// The extents with the greatest positive scores, as many as one survey has to pay for.
template <typename Score>
std::deque<ExtentId> best(std::span<const ExtentSurvey> extents, Score score) {
  std::vector<std::pair<double, ExtentId>> ranking;
  for (const ExtentSurvey& extent : extents) {
    const double value = extent.can_flush ? static_cast<double>(score(extent)) : 0;
    if (value > 0) ranking.emplace_back(-value, extent.id);
  }
  const size_t count = std::min(ranking.size(), 1 + extents.size() / surveyed_extents_per_flush);
  std::ranges::partial_sort(ranking, ranking.begin() + static_cast<ptrdiff_t>(count));
  std::deque<ExtentId> chosen;
  for (const auto& [rank, id] : std::span(ranking).first(count)) chosen.push_back(id);
  return chosen;
}

FlushPlan relieve_memory(std::span<const ExtentSurvey> extents, const StoreOptions& options) {
  uint64_t total = 0;
  uint64_t staying = 0;
  for (const ExtentSurvey& extent : extents) {
    total += extent.memory_bytes;
    if (!extent.is_flushing) staying += extent.memory_bytes;
  }
  FlushPlan plan{.pressure = memory_span.pressure(total, options.buffer_bytes)};
  // Many flushes run at once. If those under way will do, more would only write smaller runs.
  if (memory_span.pressure(staying, options.buffer_bytes) > 0) {
    plan.extents = best(extents, [](const ExtentSurvey& extent) { return extent.memory_bytes; });
  }
  return plan;
}

// The worst lag that there will be if extents are flushed oldest first, at the even rate that would get
// through the whole store in `round_bytes` of log.
uint64_t lag_if_flushed_evenly(std::span<const ExtentSurvey> extents, uint64_t round_bytes) {
  std::vector<uint64_t> lags;
  for (const ExtentSurvey& extent : extents) {
    if (extent.can_flush && extent.lag_bytes > 0) lags.push_back(extent.lag_bytes);
  }
  std::ranges::sort(lags, std::greater());
  uint64_t worst = 0;
  for (size_t place = 0; place < lags.size(); ++place) {
    worst = std::max(worst, lags[place] + round_bytes / extents.size() * place);
  }
  return worst;
}

// Extents that were flushed together would fall due together, for ever. So it looks ahead, and starts early.
FlushPlan relieve_lag(std::span<const ExtentSurvey> extents, const StoreOptions& options) {
  const auto round_bytes =
      static_cast<uint64_t>(lag_span.start * static_cast<double>(options.log_limit_bytes));
  const uint64_t coming_lag = lag_if_flushed_evenly(extents, round_bytes);
  uint64_t worst_lag = coming_lag;
  for (const ExtentSurvey& extent : extents) worst_lag = std::max(worst_lag, extent.lag_bytes);
  FlushPlan plan{.pressure = lag_span.pressure(worst_lag, options.log_limit_bytes)};
  if (coming_lag > round_bytes) {
    plan.extents = best(extents, [](const ExtentSurvey& extent) { return extent.lag_bytes; });
  }
  return plan;
}

FlushPlan relieve_disk(std::span<const ExtentSurvey> extents, const StoreOptions& options) {
  uint64_t disk_bytes = 0;
  uint64_t page_bytes = 0;
  uint64_t buffered_bytes = 0;
  for (const ExtentSurvey& extent : extents) {
    buffered_bytes += extent.memory_bytes;
    disk_bytes += extent.disk_bytes;
    page_bytes += extent.free_pages * bytes_of_a_free_page;
    // Otherwise dropping a table would set the flusher to full speed.
    page_bytes +=
        std::min<uint64_t>(extent.pages + extent.dead_pages, options.layout.extent_pages) * page::page_bytes;
  }
  const auto bloat = [](const ExtentSurvey& extent) {
    return extent.runs < 2 ? 0
                           : static_cast<double>(extent.disk_bytes) / static_cast<double>(extent.pages + 1);
  };
  page_bytes = std::max(page_bytes, min_counted_blocks * options.layout.block_bytes);
  disk_bytes += std::min(buffered_bytes, page_bytes / pages_per_counted_buffer);
  return {
      .extents = best(extents, bloat), .fold = true, .pressure = disk_span.pressure(disk_bytes, page_bytes)};
}

FlushPlan reclaim_freed_pages(std::span<const ExtentSurvey> extents) {
  const auto gain = [](const ExtentSurvey& extent) {
    const bool is_worthwhile = extent.dead_pages * dead_pages_divisor >= extent.dead_pages + extent.pages;
    return is_worthwhile || extent.are_dead_pages_overdue ? extent.dead_pages : 0;
  };
  FlushPlan plan{.extents = best(extents, gain), .fold = true};
  if (!plan.extents.empty()) plan.pressure = reclaiming_pressure;
  return plan;
}

// Without pressure the checkpoint still advances, so that a restart has little to replay.
FlushPlan tidy_up(std::span<const ExtentSurvey> extents, io::Duration idle) {
  const io::Duration allowed_age = std::max(longest_age, longest_age_per_extent * std::ssize(extents));
  const auto overdue = [&](const ExtentSurvey& extent) {
    return (idle > quiet_time || extent.is_awaited ? extent.age : extent.age - allowed_age).count();
  };
  return {.extents = best(extents, overdue)};
}

}  // namespace

double FlushPlan::bytes_per_second() const {
  return slowest_bytes_per_second * std::exp2(doublings_at_full_pressure * std::min(pressure, 1.0));
}

FlushPlan hurry(std::span<const ExtentSurvey> extents, const FlushPlan& usual) {
  const auto lag = [](const ExtentSurvey& extent) {
    return extent.age > age_in_a_hurry ? extent.lag_bytes : 0;
  };
  FlushPlan plan{.extents = best(extents, lag), .pressure = pressure_of_a_hurry};
  return plan.extents.empty() || usual.pressure > plan.pressure ? usual : plan;
}

FlushPlan plan_flush(std::span<const ExtentSurvey> extents, io::Duration idle, const StoreOptions& options) {
  FlushPlan plan = tidy_up(extents, idle);
  double highest = 0;
  const FlushPlan for_disk = relieve_disk(extents, options);
  for (const FlushPlan& relief : {relieve_memory(extents, options), relieve_lag(extents, options), for_disk,
                                  reclaim_freed_pages(extents)}) {
    if (!relief.extents.empty() && relief.pressure > plan.pressure) plan = relief;
    highest = std::max(highest, relief.pressure);
  }
  plan.pressure = highest;  // The flushes that are under way may be the ones that relieve it.
  // A store that is behind has a full buffer, whose pressure would go on winning and add runs beyond the bound.
  plan.fold |= for_disk.pressure >= 1;

  // The checkpoint stands still until repairs are durable.
  const auto repaired = best(extents, [](const ExtentSurvey& extent) { return extent.holds_repairs; });
  return repaired.empty() ? plan : FlushPlan{.extents = repaired, .pressure = plan.pressure};
}

}  // namespace spillway::storage
