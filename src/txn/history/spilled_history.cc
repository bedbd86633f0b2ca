#include "txn/history/spilled_history.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "io/tasks/priority.h"

namespace spillway::txn {
namespace {

constexpr auto check_interval = std::chrono::milliseconds(20);
constexpr auto poll_interval = std::chrono::microseconds(200);
constexpr auto longest_standstill = std::chrono::seconds(2);
// At the reference ledger's rate the task is behind for longer than this before any commit would wait at all.
constexpr auto patience_of_short_commits = std::chrono::seconds(1);
constexpr uint64_t write_bytes = 1 * MiB;
constexpr uint64_t discard_bytes = 8 * MiB;

}  // namespace

SpilledHistory::SpilledHistory(io::Environment& environment, const log::TailView& tail, Snapshots& snapshots,
                               std::string directory, uint64_t limit_bytes)
    : environment_(environment),
      tail_(tail),
      snapshots_(snapshots),
      directory_(std::move(directory)),
      limit_bytes_(limit_bytes),
      origin_(tail.start()),
      begin_(tail.start()),
      end_(tail.start()),
      safe_until_(tail.start()),
      tasks_(environment) {
  tasks_.spawn_on(environment.worker_count() - 1, [this] {
    while (!io::is_cancelled()) {
      is_awaited_.wait(io::after(check_interval)).ignore();
      is_awaited_.reset();
      save_what_is_needed();
    }
  });
}

void SpilledHistory::wait_until_safe(Lsn position, Append append) {
  const bool is_short = append == Append::small && !io::is_long_work();
  Lsn reached = safe_until_;
  io::Deadline patience_ends = io::after(longest_standstill);
  while (reached < position && reached != stuck_at_.load() && !(is_short && is_far_behind())) {
    is_awaited_.set();
    if (!io::sleep_for(poll_interval).ok()) return;
    if (const Lsn before = std::exchange(reached, safe_until_.load()); reached != before) {
      patience_ends = io::after(longest_standstill);
    } else if (io::now() >= patience_ends && stuck_at_.exchange(reached) != reached) {
      spdlog::warn("old snapshots may fail, since the disk of {} does not take their history", directory_);
    }
  }
}

bool SpilledHistory::is_far_behind() const { return io::now() >= short_waits_end_.load(); }

Lsn SpilledHistory::oldest_needed() {
  return snapshots_.horizon(std::max(back_from(tail_.end(), limit_bytes_), given_up_before_));
}

void SpilledHistory::save_what_is_needed() {
  const Lsn needed = oldest_needed();
  if (needed >= end_.load()) restart_at(needed);

  const auto is_behind = [this] { return tail_.end() - end_.load() > tail_.capacity_bytes() / 4; };
  if (is_behind()) {
    const io::Deadline patience_ends = io::after(patience_of_short_commits);
    if (short_waits_end_.load() == io::no_deadline) short_waits_end_ = patience_ends;
    const Status saved = save_until(tail_.end(), needed);
    // Having given up is not having caught up.
    if (saved.ok() && !is_behind()) short_waits_end_ = io::no_deadline;
    if (!saved.ok()) {
      if (!failing_) spdlog::warn("old snapshots will fail, since their history cannot be saved: {}", saved);
      restart_at(tail_.end());
    }
    failing_ = !saved.ok();
  }
  safe_until_ = end_.load();
}

void SpilledHistory::restart_at(Lsn position) {
  begin_ = position;
  origin_ = position;
  end_ = position;
  // Truncating gigabytes would stop this worker for seconds. A closed file is freed in the background.
  if (file_ != nullptr) replace_file(nullptr);
}

std::shared_ptr<io::ScratchFile> SpilledHistory::current_file() const {
  const FileHandle& handle = handles_[stripe_of_this_thread()];
  const std::lock_guard guard(handle.latch);
  return handle.file;
}

void SpilledHistory::replace_file(std::shared_ptr<io::ScratchFile> file) {
  for (FileHandle& handle : handles_) {
    std::shared_ptr<io::ScratchFile> own(std::make_shared<decltype(file)>(file), file.get());
    const std::lock_guard guard(handle.latch);
    handle.file.swap(own);
  }
  file_.swap(file);
}

Status SpilledHistory::save_until(Lsn position, Lsn needed) {
  if (file_ == nullptr) {
    ASSIGN_OR_RETURN(std::unique_ptr<io::File> file, environment_.disk().open_temporary(directory_));
    replace_file(std::make_shared<io::ScratchFile>(std::move(file), limit_bytes_));
  }
  std::string buffer;
  for (Lsn from = end_; from < position; from = end_) {
    buffer.resize(std::min({position - from, write_bytes, limit_bytes_}));
    if (!tail_.read(from, buffer)) return error(Code::overloaded, "the log moved on too fast");
    const Lsn to = from + buffer.size();
    RETURN_IF_ERROR(make_room_until(to, needed));
    if (to - begin_.load() > limit_bytes_) begin_ = Lsn{raw(to) - limit_bytes_};
    RETURN_IF_ERROR(file_->append(buffer));
    end_ = to;
    safe_until_ = to;
  }
  return {};
}

Status SpilledHistory::make_room_until(Lsn position, Lsn& needed) {
  while (true) {
    const Lsn begin = begin_;
    const uint64_t file_bytes = std::min(position - begin, limit_bytes_);
    ASSIGN_OR_RETURN(const uint64_t free_bytes, environment_.disk().free_bytes(directory_));
    const bool has_room = file_bytes / 3 <= free_bytes;
    const uint64_t unneeded_bytes = std::clamp(needed, begin, end_.load()) - begin;
    if (has_room && (unneeded_bytes < discard_bytes || !can_discard_)) return {};

    // In whole blocks, so that none is left between two holes.
    const uint64_t from = begin - origin_.load();
    const uint64_t unneeded_end = from + std::min(unneeded_bytes, discard_bytes);
    const uint64_t to = unneeded_end - unneeded_end % io::ScratchFile::content_bytes;
    if (to > from) {
      begin_ = origin_.load() + to;
      const Status discarded = file_->discard(from, to);
      can_discard_ = discarded.ok();
      if (has_room) return {};  // One piece for each write, so that the log does not run away meanwhile.
      RETURN_IF_ERROR(discarded);
      continue;
    }
    if (needed < end_.load()) given_up_before_ = needed + 1;  // H3.
    needed = oldest_needed();
    if (needed >= end_.load() || needed < given_up_before_)
      return error(Code::disk_full, "it has its share of the disk, with {}", format_size(file_bytes));
    spdlog::warn("the oldest snapshot will fail, since its history has its share of the disk, with {}",
                 format_size(file_bytes));
  }
}

Status SpilledHistory::read(Lsn from, std::span<char> out) {
  while (!out.empty() && (from < tail_.oldest() || !tail_.read(from, out))) {
    const Lsn saved_end = end_;
    Status status;
    size_t size = 0;
    const std::shared_ptr<io::ScratchFile> file = current_file();
    if (file != nullptr && from >= begin_.load() && from < saved_end) {
      size = std::min<uint64_t>(out.size(), saved_end - from);
      status = file->read(raw(from) - raw(origin_.load()), out.first(size));
    }
    if (size == 0 || from < begin_.load()) {
      too_old_.add();
      return error(Code::snapshot_too_old, "the snapshot is too old: its history is no longer kept");
    }
    RETURN_IF_ERROR(status);
    from += size;
    out = out.subspan(size);
  }
  return {};
}

void SpilledHistory::report(MetricsVisitor& visitor) const {
  const Lsn begin = begin_;
  visitor.gauge("history_file_bytes", "Log kept on disk for old snapshots",
                static_cast<double>(std::max(end_.load(), begin) - begin));
  leaf_images_.report(visitor);
  visitor.counter("snapshots_too_old_total", "Reads that failed because their history was gone",
                  too_old_.value());
}

}  // namespace spillway::txn
