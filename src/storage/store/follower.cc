#include "storage/store/follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

// A batch wakes this thread and the keeper's, which costs as much as hundreds of records, so we let the next one
// grow. A read that needs its redo ends that. Other reads wait while a batch is filed, so it must not grow large.
constexpr size_t worthwhile_batch_bytes = 128 * KiB;
constexpr size_t large_batch_bytes = 3 * worthwhile_batch_bytes;
constexpr io::Duration shortest_gathering = 1ms;
constexpr io::Duration longest_gathering = 8ms;

constexpr io::Duration longest_wait = 10s;
constexpr io::Duration rest_after_failure = 20ms;
constexpr io::Duration time_between_looks_at_log = 1s;

// The promise binds commits. The markers of takeovers, and placements in the spare room, go beyond it.
constexpr uint64_t log_beyond_promise_bytes = 256 * KiB;
constexpr uint64_t replay_memory_factor = 3;
// For the hot pages of one batch. The disk that they are read from may hang.
constexpr io::Duration longest_wait_for_images = 50ms;

bool is_small(const RedoBatch& batch) { return batch.end - batch.start < worthwhile_batch_bytes; }

}  // namespace

Status Follower::follow_log() {
  while (!io::is_cancelled()) {
    if (!has_room()) {
      learn_timelines_for_repairs();
      if (!is_replaying_ || !compact_buffers()) table_.changed.wait(io::after(rest_after_failure)).ignore();
    } else if (Status applied = apply_next(); applied.is(Code::conflict)) {
      return applied;
    } else if (!applied.ok()) {
      io::sleep_for(rest_after_failure).ignore();
    } else if (!batch_.has_more &&
               batch_.bytes.size() < (is_replaying_ ? worthwhile_batch_bytes : large_batch_bytes)) {
      table_.reader_waiting.wait(io::after(gathering_time_)).ignore();
    } else if (is_replaying_ && table_.has_hot_pages()) {
      // Redo for a page that is an image takes no room. If a replay ran ahead of the making of images, log
      // that fitted the buffer many times over would no longer fit (W3).
      all_condensed_.wait(io::after(longest_wait_for_images)).ignore();
    } else {
      io::yield();
    }
  }
  return {};
}

bool Follower::has_room() const {
  if (table_.applied() < checkpointer_.last_report().can_apply_until + log_beyond_promise_bytes) return true;
  const uint64_t most_bytes =
      std::min(replay_memory_factor * (buffer_record_.largest_bytes() + page::max_group_bytes),
               StoreOptions::max_buffer_bytes);
  return is_replaying_ && (flusher_.is_failing() || flusher_.is_stalled()) &&
         table_.buffered_bytes() < most_bytes;  // W3.
}

bool Follower::compact_buffers() {
  std::vector<ExtentId> ids;
  for (const auto& [id, extent] : table_.extents()) ids.push_back(id);
  bool has_compacted = false;
  for (const ExtentId id : ids) {
    if (!table_.extents().contains(id) || !table_.extents().at(id)->compact_buffers()) continue;
    has_compacted = true;
    io::yield();
  }
  if (has_compacted) checkpointer_.send_report();
  return has_compacted;
}

// Only a read tells of a new timeline. Without that we would refuse the pages of every peer that has entered
// it (PV2), and it takes those pages to flush a damaged extent and make room.
void Follower::learn_timelines_for_repairs() {
  if (io::now() < next_look_at_log_) return;
  const auto is_damaged = [](const auto& entry) { return !entry.second->damaged().empty(); };
  if (std::ranges::any_of(table_.extents(), is_damaged)) {
    RedoBatch unused;
    source_.read(table_.applied(), ShardSet(), unused, io::after(rest_after_failure)).ignore();
  }
  next_look_at_log_ = io::after(time_between_looks_at_log);
}

Status Follower::apply_next() {
  const uint64_t tenure = table_.tenure();
  const Status read =
      source_.read(table_.applied(), ShardSet(table_.held()), batch_, io::after(longest_wait));
  if (table_.tenure() != tenure) return {};  // The batch may lack the shards gained meanwhile.
  if (const Lsn oldest = source_.oldest(); read.is(Code::not_found) && oldest > table_.applied()) {
    // A store that begins empty, as a backup's does, has lost nothing.
    spdlog::log(table_.applied() == no_lsn ? spdlog::level::info : spdlog::level::warn,
                "the pages here end at {}, and the log now starts at {}: copying those that differ",
                table_.applied(), oldest);
    table_.restart_at(oldest);
  }
  RETURN_IF_ERROR(read);
  if (Status applied = table_.apply(batch_); !applied.ok()) {
    spdlog::critical("the durable log after {} cannot be understood: {}", table_.applied(), applied);
    io::sleep_for(longest_wait).ignore();
    return applied;
  }
  checkpointer_.send_report();
  note_whether_replay_has_ended();
  // Only small batches show that a replay has ended.
  if (batch_.bytes.size() < worthwhile_batch_bytes && !is_replaying_) gathering_time_ *= 2;
  if (batch_.bytes.size() >= large_batch_bytes) gathering_time_ /= 2;
  gathering_time_ = std::clamp(gathering_time_, shortest_gathering, longest_gathering);
  return {};
}

// One small batch proves nothing: the group after it may have been too large to join it. Nor do two while the
// keepers are still finding out how far the log has come.
void Follower::note_whether_replay_has_ended() {
  const bool are_both_small = std::exchange(was_batch_small_, is_small(batch_)) && is_small(batch_);
  if (are_both_small && table_.applied() >= table_.target().value_or(max_lsn) &&
      table_.buffered_bytes() <= buffer_bytes_) {
    is_replaying_ = false;
  }
}

void Follower::condense_hot_pages() {
  while (!io::is_cancelled()) {
    if (const std::optional<PageId> page = table_.take_hot_page()) {
      condense(*page).ignore();  // If it fails, the page's next record brings it up again.
      io::yield();
    } else {
      all_condensed_.notify();
      table_.page_got_hot.wait(io::no_deadline).ignore();  // Unbounded: it waits for work.
    }
  }
}

Status Follower::condense(PageId id) {
  const Slot slot = table_.layout().slot_of(id);
  ASSIGN_OR_RETURN(const std::shared_ptr<Extent> extent, table_.find(table_.layout().extent_of(id)));
  if (!extent || !extent->has_long_chain(slot)) return {};
  if (table_.buffered_bytes() > buffer_bytes_ && !is_replaying_) return {};
  auto page = std::make_unique<page::Page>();
  RETURN_IF_ERROR(reader_.copy_latest(id, no_lsn, *page, io::now()));
  return extent->adopt(slot, std::move(page), table_.applied());
}

}  // namespace spillway::storage
