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

size_t runs_to_keep(const Extent& extent, const Layout& layout) {
  std::vector<uint64_t> run_bytes;
  for (const auto& run : extent.runs()) run_bytes.push_back(run->content_bytes());
  return storage::runs_to_keep(extent.id(), run_bytes, extent.memory_bytes(), extent.scattered_reads(),
                               layout);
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
    if (!plan.extents.empty() && under_way_ < plan.flushes_at_once() && !paused_ &&
        io::now() >= resting_until_) {
      start_flush(plan.extents.front(), plan.fold, flushes);
      plan.extents.pop_front();
    } else if (under_way_ > 0 || table_.buffered_bytes() > 0) {
      flush_ended_.wait(io::after(interval)).ignore();
    } else {
      table_.log_applied.wait(io::after(idle_survey_interval)).ignore();
    }
  }
}

FlushPlan Flusher::make_plan() const {
  const io::Duration idle = is_draining_ ? io::Duration::max() : io::now() - table_.last_applied_at();
  FlushPlan plan = plan_flush(survey(), idle, options_);
  if (is_draining_) plan.pressure = 1;
  return plan;
}

std::vector<ExtentSurvey> Flusher::survey() const {
  const io::Instant now = io::now();
  const Lsn awaited = table_.placement() ? table_.placement()->latest_joint_state() : no_lsn;
  std::vector<ExtentSurvey> extents;
  extents.reserve(table_.extents().size());
  for (const auto& [id, extent] : table_.extents()) {
    const RedoBuffer* oldest = extent->oldest_buffer();
    extents.push_back({.id = id,
                       .can_flush = extent->can_flush(),
                       .holds_repairs = !extent->is_sound(),
                       .delays_a_move = oldest && oldest->since() < awaited,
                       .memory_bytes = extent->memory_bytes(),
                       .lag_bytes = oldest ? table_.applied() - oldest->since() : 0,
                       .age = oldest ? now - oldest->created() : 0s,
                       .disk_bytes = extent->disk_bytes(),
                       .pages = extent->page_count(),
                       .runs = extent->runs().size()});
  }
  return extents;
}

void Flusher::start_flush(ExtentId id, bool fold, io::TaskGroup& flushes) {
  // Since the survey, it may have gone to another store or been found damaged.
  const auto found = table_.extents().find(id);
  if (found == table_.extents().end() || !found->second->can_flush()) return;
  const std::shared_ptr<Extent> extent = found->second;
  const size_t kept_runs = fold || extent->needs_fold() ? 0 : runs_to_keep(*extent, options_.layout);
  ++under_way_;
  flushes.spawn([this, extent, kept_runs, frozen = extent->begin_flush()]() mutable {
    const Status status = flush(*extent, frozen, kept_runs);
    frozen = {};  // Its memory must count as free by the time that anyone hears of the flush.
    if (status.ok()) {
      table_.note_change();
    } else if (!status.is(Code::cancelled)) {
      if (!is_failing_) spdlog::error("cannot flush; writes will be refused unless this passes: {}", status);
      resting_until_ = io::after(rest_after_failure);
      failures_.add();
    }
    is_failing_ = !status.ok();
    --under_way_;
    flush_ended_.notify();
  });
}

Status Flusher::flush(Extent& extent, const Extent::Frozen& frozen, size_t kept_runs) {
  Findings findings;
  Result<std::shared_ptr<const Run>> run = io::run_task(
      environment_, options_.first_worker + 1, [&] { return write_run(frozen, kept_runs, findings); });
  for (const auto& [slot, reason] : findings.damage) table_.report_damage(extent, slot, reason);
  for (const Slot slot : findings.quarantined) table_.report_quarantined(extent, slot);
  if (!run.ok()) {
    extent.abandon_flush();
    return run.status().with_context(fmt::format("extent {}", extent.id()));
  }
  flushes_.add();
  if (kept_runs == 0 && !frozen.view.runs.empty()) folds_.add();
  extent.finish_flush(kept_runs, *std::move(run));
  return {};
}

Result<std::shared_ptr<const Run>> Flusher::write_run(const Extent::Frozen& frozen, size_t kept_runs,
                                                      Findings& findings) {
  std::vector<Damage>& damage = findings.damage;
  for (const auto& buffer : frozen.view.buffers) buffer->prefetch_all();
  ExtentScanner scanner(file_, options_.layout, frozen.view, kept_runs);
  RunWriter writer(file_, pacer_, environment_.random());
  for (Slot slot = 0; slot < options_.layout.extent_pages; ++slot) {
    const Result<std::optional<Fragment>> fragment = scanner.merge(slot);
    if (!fragment.ok()) {
      damage.push_back({slot, fragment.status()});  // Go on, to have it all repaired in one round.
    } else if (*fragment && damage.empty()) {
      if ((*fragment)->is_quarantined()) findings.quarantined.push_back(slot);
      RETURN_IF_ERROR(writer.add(slot, **fragment));
    }
  }
  if (!damage.empty()) return damage.front().reason;
  return writer.finish(frozen.versions);
}

void Flusher::report(MetricsVisitor& visitor) const {
  visitor.counter("store_flushes_total", "Runs written by the flusher.", flushes_.value());
  visitor.counter("store_folds_total", "Flushes that rewrote a whole extent as images.", folds_.value());
  visitor.counter("store_flush_failures_total", "Flushes that met a full disk or damage.", failures_.value());
  visitor.gauge("store_flush_pace_bytes_per_second", "The most that the flusher may write now.",
                pacer_.rate());
}

}  // namespace spillway::storage
