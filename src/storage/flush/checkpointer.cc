#include "storage/flush/checkpointer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

// A checkpoint costs three syncs and an edit of the manifest. While redo flows there is always something to
// record, so one is taken only now and then, or to win this fraction of the log's limit or of the file.
constexpr io::Duration usual_interval = 1s;
constexpr io::Duration interval_in_a_hurry = 200ms;
constexpr io::Duration longest_interval = 10s;
constexpr uint64_t log_divisor = 32;
constexpr uint64_t file_divisor = 100;
// More than the ticks of an idle log in the longest interval.
constexpr uint64_t idle_log_bytes = 2 * KiB;

constexpr io::Duration longest_checkpoint = 5s;
constexpr io::Duration longest_wait_for_turn = 10s;

}  // namespace

Checkpointer::Checkpointer(const StoreOptions& options, ExtentTable& table, BlockFile& file,
                           ManifestFiles manifests, RedoSource& source)
    : options_(options),
      table_(table),
      file_(file),
      manifests_(std::move(manifests)),
      source_(source),
      report_{.store = options.self,
              .replay_from = manifests_.found().replay_from,
              .sound = manifests_.found().sound & table.sound(),
              .kept = table.kept(),
              .id = options.id,
              .name = options.name},
      written_revision_(table.revision()) {
  for (const auto& [id, extent] : table.extents()) recorded_[id] = extent->runs();
  file.outlast_full_disks();
}

void Checkpointer::run() {
  while (!io::is_cancelled()) {
    send_report();
    if (!is_due()) {
      table_.changed.wait(io::after(usual_interval / 4)).ignore();
      io::sleep_for(table_.rest_between_surveys()).ignore();
      continue;
    }
    under_way_since_ = io::now();
    const Status status = take_checkpoint();
    under_way_since_.reset();
    const bool was_failing = std::exchange(is_failing_, !status.ok());
    if (status.ok() || io::is_cancelled()) continue;
    if (status.is(Code::disk_full)) file_.ask_log_for_room();
    if (!was_failing) spdlog::error("cannot take a checkpoint: {}", status);
    io::sleep_for(usual_interval).ignore();
  }
}

bool Checkpointer::is_stalled() const {
  return is_failing_ || (under_way_since_ && io::now() - *under_way_since_ > longest_checkpoint);
}

Status Checkpointer::check_manifests() {
  RETURN_IF_ERROR(manifests_turn_.lock_until(io::after(longest_wait_for_turn))
                      .with_context("waiting for a checkpoint to end"));
  const std::lock_guard turn(manifests_turn_, std::adopt_lock);
  const Status status = manifests_.check();
  if (status.ok() || status.is(Code::cancelled)) return status;
  spdlog::error("the manifest will be written again; check this disk: {}", status);
  table_.repair_needed.notify();
  table_.note_change();
  return status;
}

bool Checkpointer::is_up_to_date() const {
  return table_.revision() == written_revision_ && !table_.has_changed_extents() &&
         table_.flushed() == report_.replay_from && table_.sound() == report_.sound;
}

bool Checkpointer::lacks_only_ticks() const {
  return table_.revision() == written_revision_ && !table_.has_changed_extents() &&
         source_.provenance().point().timeline == written_timeline_ && table_.buffered_bytes() == 0 &&
         table_.applied() - report_.replay_from <= idle_log_bytes;
}

bool Checkpointer::is_due() const {
  if (is_urgent()) return true;
  if (is_up_to_date()) return false;
  if (io::now() < table_.hurry_until && io::now() - written_at_ >= interval_in_a_hurry) return true;
  const uint64_t log_won = table_.flushed() - report_.replay_from;
  return io::now() - written_at_ >= (is_awaited() ? usual_interval : longest_interval) ||
         log_won > options_.log_limit_bytes / log_divisor ||
         table_.replaced_bytes() > file_.size_bytes() / file_divisor;
}

// C3.
bool Checkpointer::is_urgent() const {
  const Lsn target = table_.target().value_or(no_lsn);
  return !manifests_.are_whole() || !((report_.sound & table_.held()) - table_.sound()).empty() ||
         (report_.replay_from < target && table_.flushed() >= target);
}

// Whether it would finish something: the flushing of all redo, a repair, or a move of shards.
bool Checkpointer::is_awaited() const {
  const SharedPlacement& placement = table_.placement();
  return (table_.buffered_bytes() == 0 && !lacks_only_ticks()) || table_.sound() != report_.sound ||
         (placement && placement->version >= report_.replay_from && placement->is_spread());
}

Status Checkpointer::take_checkpoint() {
  // Unbounded: the holder waits only for the disk, as this checkpoint would.
  RETURN_IF_ERROR(manifests_turn_.lock_until(io::no_deadline));
  const std::lock_guard turn(manifests_turn_, std::adopt_lock);
  Manifest edit{.cluster = options_.cluster,
                .layout = options_.layout,
                .owner = options_.self,
                .replay_from = table_.flushed(),
                .placement = table_.placement(),
                .listed = table_.listed(),
                .sound = table_.sound(),
                .point = source_.provenance().point()};
  const uint64_t revision = table_.revision();
  std::set<ExtentId> changed = table_.take_changed_extents();
  for (const ExtentId id : manifests_.due_for_restating()) {
    edit.extents.push_back(record(id, true));
    changed.erase(id);
  }
  for (const ExtentId id : changed) edit.extents.push_back(record(id, false));

  RETURN_IF_ERROR(file_.sync());  // If that fails the node stops, so the edit is not missed.
  written_revision_.reset();
  ASSIGN_OR_RETURN(const uint64_t written_bytes, manifests_.write(edit));
  written_bytes_.add(written_bytes);

  replaced_.clear();
  report_.replay_from = edit.replay_from;
  report_.sound = edit.sound;
  report_.kept = table_.kept();
  written_revision_ = revision;
  written_timeline_ = edit.point.timeline;
  written_at_ = io::now();
  return {};
}

Manifest::Extent Checkpointer::record(ExtentId id, bool in_full) {
  using State = Manifest::Extent::State;
  const auto found = table_.extents().find(id);
  const Extent* const extent = found == table_.extents().end() ? nullptr : found->second.get();
  const Runs runs = extent != nullptr ? extent->runs() : Runs();
  const Runs before = std::exchange(recorded_[id], runs);
  const auto [first_replaced, first_new] = std::ranges::mismatch(before, runs);
  replaced_.insert(replaced_.end(), first_replaced, before.end());
  if (extent == nullptr) {
    recorded_.erase(id);
    return {.id = id, .state = State::dropped};
  }

  Manifest::Extent change{
      .id = id,
      .state = extent->state() == Extent::State::present ? State::present : State::missing,
      .kept_runs = static_cast<uint8_t>(in_full ? 0 : first_new - runs.begin())};
  for (const auto& run : std::span(runs).subspan(change.kept_runs)) change.runs.push_back(run->descriptor());
  return change;
}

void Checkpointer::report(MetricsVisitor& visitor) const {
  visitor.counter("store_manifest_written_bytes_total", "Bytes written to the two copies of the manifest.",
                  written_bytes_.value());
}

void Checkpointer::send_report() {
  report_.applied = table_.applied();
  report_.point = source_.provenance().point();
  // The log may have taken shards away since the last checkpoint. To be given those back would cost a copy.
  report_.kept = report_.kept & table_.held();
  // Redo takes about as much room in a buffer as in the log, or less. A whole group more is promised, so
  // that the largest commit goes through even where the buffer is tiny. Once the buffer is full, the
  // promise moves only by the redo of other stores (FT6). If it followed what is really left, it would recede
  // as the writer came near, who would then be slowed for ever and never told why (P4).
  report_.can_apply_until += table_.skipped_bytes() - std::exchange(skipped_bytes_, table_.skipped_bytes());
  if (table_.buffered_bytes() <= options_.buffer_bytes) {
    report_.can_apply_until =
        table_.applied() + (options_.buffer_bytes - table_.buffered_bytes() + page::max_group_bytes);
  }
  source_.report(report_, table_.placement());
}

}  // namespace spillway::storage
