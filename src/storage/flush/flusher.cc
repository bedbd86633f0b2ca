#include "storage/flush/flusher.h"

#include <spdlog/spdlog.h>

#include "io/tasks/run_task.h"
#include "storage/files/run_writer.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration survey_interval = 10ms;
constexpr io::Duration idle_survey_interval = 500ms;
constexpr io::Duration rest_after_failure = 500ms;
constexpr io::Duration longest_time_without_progress = 5s;

// Punching a hole keeps the file's reads and writes waiting, so it gets at most a fifth of the time.
constexpr int rest_per_time_punching = 4;
constexpr io::Duration shortest_rest_between_holes = 2ms;
constexpr io::Duration trim_interval = 2s;

Merge merge_for(const Extent& extent, bool fold, const Layout& layout) {
  std::vector<RunSurvey> runs;
  for (const auto& run : extent.runs()) runs.push_back({run->content_bytes(), run->origin().level});
  if (fold || extent.needs_fold()) return plan_fold(runs, extent.memory_bytes());
  return plan_merge(extent.id(), runs, extent.memory_bytes(), extent.scattered_reads(), layout);
}

}  // namespace

Flusher::Flusher(io::Environment& environment, const StoreOptions& options, ExtentTable& table,
                 BlockFile& file)
    : environment_(environment), options_(options), table_(table), file_(file) {}

void Flusher::run() {
  io::TaskGroup flushes(environment_);
  FlushPlan plan;
  io::Deadline plan_expires;
  while (!io::is_cancelled()) {
    const io::Duration interval = std::max(survey_interval, table_.rest_between_surveys());
    if (plan.extents.size() <= 1 || io::now() >= plan_expires) {
      plan = make_plan();
      plan_expires = io::after(interval);
      pacer_.set_rate(plan.bytes_per_second());
    }
    if (plan.extents.empty() && shares_under_way_ == 0) progressed_at_ = io::now();
    if (!plan.extents.empty() && shares_under_way_ < plan.shares() && !paused_ &&
        io::now() >= resting_until_) {
      start_flush(plan.extents.front(), plan, flushes);
      plan.extents.pop_front();
    } else if (shares_under_way_ > 0 || table_.buffered_bytes() > 0) {
      flush_ended_.wait(io::after(interval)).ignore();
    } else {
      table_.log_applied.wait(io::after(idle_survey_interval)).ignore();
    }
  }
}

void Flusher::give_back_space() {
  bool has_complained = false;
  for (io::Duration rest = trim_interval; io::sleep_for(rest).ok();) {
    const io::Instant start = io::now();
    const Result<bool> trimmed = file_.trim();
    rest = trimmed.ok() && *trimmed
               ? std::max(shortest_rest_between_holes, rest_per_time_punching * (io::now() - start))
               : trim_interval;
    if (!trimmed.ok() && !trimmed.status().is(Code::cancelled) && !std::exchange(has_complained, true)) {
      spdlog::warn("free space stays in the file of pages: {}", trimmed.status());
    }
  }
}

bool Flusher::is_stalled() const { return io::now() - progressed_at_ > longest_time_without_progress; }

FlushPlan Flusher::make_plan() const {
  const std::vector<ExtentSurvey> extents = survey();
  const FlushPlan usual = plan_flush(extents, io::now() - table_.last_applied_at(), options_);
  return io::now() < table_.hurry_until ? hurry(extents, usual) : usual;
}

std::vector<ExtentSurvey> Flusher::survey() const {
  const io::Instant now = io::now();
  const Lsn awaited = std::max(table_.placement() ? table_.placement()->latest_joint_state() : no_lsn,
                               table_.target().value_or(no_lsn));
  std::vector<ExtentSurvey> extents;
  extents.reserve(table_.extents().size());
  for (const auto& [id, extent] : table_.extents()) {
    const RedoBuffer* oldest = extent->oldest_buffer();
    extents.push_back({.id = id,
                       .can_flush = extent->can_flush(),
                       .is_flushing = extent->is_flushing(),
                       .holds_repairs = extent->holds_repairs(),
                       .is_awaited = extent->has_failed_flush() || (oldest && oldest->since() < awaited),
                       .memory_bytes = extent->memory_bytes(),
                       .lag_bytes = oldest ? table_.applied() - oldest->since() : 0,
                       .age = oldest ? now - oldest->created() : 0s,
                       // Until it is loaded, its pages are not known.
                       .disk_bytes = extent->is_loaded() ? extent->disk_bytes() : 0,
                       .pages = extent->page_count(),
                       .runs = extent->runs().size(),
                       .free_pages = extent->free_pages(),
                       .dead_pages = extent->dead_pages(),
                       .are_dead_pages_overdue = extent->are_dead_pages_overdue()});
  }
  return extents;
}

void Flusher::start_flush(ExtentId id, const FlushPlan& plan, io::TaskGroup& flushes) {
  // Since the survey, it may have gone to another store, been found damaged, or been flushed.
  const Result<std::shared_ptr<Extent>> found = table_.find_loaded(id);
  if (!found.ok() || !*found || !(*found)->can_flush()) return;
  const std::shared_ptr<Extent>& extent = *found;
  if (!plan.fold && !extent->needs_fold() && extent->oldest_buffer() == nullptr) return;

  const Merge merge = merge_for(*extent, plan.fold, options_.layout);
  const size_t shares = FlushPlan::shares_of(merge.input_bytes);
  shares_under_way_ += shares;
  flushes.spawn([this, extent, merge, shares, frozen = extent->begin_flush(table_.applied())]() mutable {
    const Status status = flush(*extent, frozen, merge);
    frozen = {};  // Its memory must count as free by the time that anyone hears of the flush.
    if (status.ok()) {
      progressed_at_ = io::now();
      table_.note_change();
    } else if (!status.is(Code::cancelled)) {
      if (!is_failing_) spdlog::error("cannot flush; writes will be refused unless this passes: {}", status);
      resting_until_ = io::after(rest_after_failure);
      failures_.add();
    }
    is_failing_ = !status.ok();
    shares_under_way_ -= shares;
    flush_ended_.notify();
  });
}

Status Flusher::flush(Extent& extent, const Extent::Frozen& frozen, const Merge& merge) {
  std::vector<Damage> damage;
  Result<Run::WithVersions> written =
      io::run_task(environment_, options_.first_worker + 1, [&] { return write_run(frozen, merge, damage); });
  for (const auto& [slot, reason] : damage) table_.report_damage(extent, slot, reason);
  if (!written.ok()) {
    extent.abandon_flush();
    return written.status().with_context(fmt::format("extent {}", extent.id()));
  }
  flushes_.add();
  if (merge.kept_runs == 0 && !frozen.view.runs.empty()) folds_.add();
  extent.finish_flush(merge.kept_runs, *std::move(written));
  if (!extent.suspects().empty()) table_.repair_needed.notify();
  return {};
}

Result<Run::WithVersions> Flusher::write_run(const Extent::Frozen& frozen, const Merge& merge,
                                             std::vector<Damage>& damage) {
  ExtentScanner scanner(file_, options_.layout, frozen.view, merge.kept_runs);
  scanner.read_ahead();
  scanner.expect_frozen_buffers();
  RunWriter writer(file_, pacer_, environment_.random());
  for (Slot slot = 0; slot < options_.layout.extent_pages; ++slot) {
    const Result<std::optional<Fragment>> fragment = scanner.merge(slot);
    if (!fragment.ok()) {
      damage.push_back({slot, fragment.status()});  // Go on, to have it all repaired in one round.
    } else if (*fragment && damage.empty()) {
      RETURN_IF_ERROR(writer.add(slot, **fragment));
    }
  }
  if (!damage.empty()) return damage.front().reason;
  return writer.finish({.until = frozen.until, .level = merge.level});
}

void Flusher::report(MetricsVisitor& visitor) const {
  visitor.counter("store_flushes_total", "Runs written by the flusher.", flushes_.value());
  visitor.counter("store_folds_total", "Flushes that rewrote a whole extent as images.", folds_.value());
  visitor.counter("store_flush_failures_total", "Flushes that met a full disk or damage.", failures_.value());
  visitor.gauge("store_flush_pace_bytes_per_second", "The most that the flusher may write now.",
                pacer_.rate());
}

}  // namespace spillway::storage
