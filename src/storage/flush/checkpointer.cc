#include "storage/flush/checkpointer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

// A checkpoint costs three syncs. It is taken early only to win this fraction of the log's limit, or
// of the file.
constexpr io::Duration usual_interval = 1s;
constexpr uint64_t log_divisor = 32;
constexpr uint64_t file_divisor = 100;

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
              .sound = manifests_.found().sound & table.sound()},
      written_revision_(table.revision()) {
  describe(named_);
}

void Checkpointer::run() {
  bool is_failing = false;
  while (!io::is_cancelled()) {
    send_report();
    if (!is_due()) {
      table_.changed.wait(io::after(usual_interval / 4)).ignore();
      io::sleep_for(table_.rest_between_surveys()).ignore();
      continue;
    }
    const Status status = take_checkpoint();
    if (!status.ok()) {
      if (!is_failing) spdlog::error("cannot take a checkpoint: {}", status);
      io::sleep_for(usual_interval).ignore();
    }
    is_failing = !status.ok();
  }
}

bool Checkpointer::is_up_to_date() const {
  return table_.revision() == written_revision_ && table_.flushed() == report_.replay_from &&
         table_.sound() == report_.sound;
}

bool Checkpointer::is_due() const {
  if (is_up_to_date()) return false;
  const uint64_t log_won = table_.flushed() - report_.replay_from;
  uint64_t disk_won = 0;
  for (const auto& run : named_) disk_won += run.use_count() == 1 ? run->disk_bytes() : 0;
  return io::now() - written_at_ >= usual_interval || log_won > options_.log_limit_bytes / log_divisor ||
         disk_won > file_.size_bytes() / file_divisor;
}

Status Checkpointer::take_checkpoint() {
  RunSet runs;
  const Manifest manifest = describe(runs);
  const uint64_t revision = table_.revision();
  named_.insert(runs.begin(), runs.end());  // A write that fails may still take effect.
  RETURN_IF_ERROR(file_.sync());
  RETURN_IF_ERROR(manifests_.write(manifest));

  named_ = std::move(runs);
  report_.replay_from = manifest.replay_from;
  report_.sound = manifest.sound;
  written_revision_ = revision;
  written_at_ = io::now();
  return {};
}

Manifest Checkpointer::describe(RunSet& named) const {
  Manifest manifest{.cluster = options_.cluster,
                    .layout = options_.layout,
                    .owner = options_.self,
                    .replay_from = table_.flushed(),
                    .placement = table_.placement(),
                    .listed = table_.listed(),
                    .sound = table_.sound()};
  for (const auto& [id, extent] : table_.extents()) {
    manifest.extents.push_back({.id = id, .is_missing = extent->state() != Extent::State::present});
    for (const auto& run : extent->runs()) {
      manifest.extents.back().runs.push_back(run->descriptor());
      named.insert(run);
    }
  }
  return manifest;
}

void Checkpointer::send_report() {
  report_.applied = table_.applied();
  // Redo takes about as much room in a buffer as in the log, or less. A whole group more is promised, so
  // that the largest commit goes through even where the buffer is tiny. Once the buffer is full, the
  // promise stands still. If it followed what is really left, it would recede as the writer came near,
  // who would then be slowed for ever and never told why (P4).
  if (table_.buffered_bytes() <= options_.buffer_bytes) {
    report_.can_apply_until =
        table_.applied() + (options_.buffer_bytes - table_.buffered_bytes() + page::max_group_bytes);
  }
  source_.report(report_, table_.placement());
}

}  // namespace spillway::storage
