#include "storage/made_up_log.h"

#include <algorithm>

#include "storage/row_filler.h"

namespace spillway::bench {
namespace {

using namespace std::chrono_literals;

constexpr size_t records_per_group = 3;
constexpr size_t value_bytes = 144;
// A store that falls behind by more than this has not kept the rate, and is not made to catch up.
constexpr io::Duration longest_backlog = 5s;

uint64_t key_of(uint64_t row) { return big_endian(row); }
uint64_t balance_at(Lsn version) { return io::Random(raw(version)).next(); }

}  // namespace

MadeUpLog::MadeUpLog(io::Environment& environment, const storage::StoreOptions& store, uint64_t pages,
                     uint64_t rows)
    : store_(store),
      rows_(rows),
      batch_bytes_(std::min<size_t>(256 * KiB, store.buffer_bytes / 64)),
      versions_(pages),
      before_(rows == 1 ? sizeof(uint64_t) : value_bytes, 'x'),
      after_(before_),
      maker_(environment) {}

bool MadeUpLog::is_right(const page::Page& page) const {
  return page.size() == rows_ &&
         page.value(raw(page.id()) % rows_).starts_with(bytes_of(balance_at(version(page.id()))));
}

Status MadeUpLog::read(Lsn from, const storage::ShardSet&, storage::RedoBatch& batch, io::Deadline deadline) {
  if (!kept_.empty() && from < kept_.back().end) {
    replay(from, batch);
    return {};
  }
  maker_.join();
  if (next_.bytes.empty()) {
    next_batch_due_ = io::now();
    begin_batch();
    return {Code::unavailable, "there is no redo"};
  }
  RETURN_IF_ERROR(reported_.wait_until(deadline, [&] { return has_room(); }));
  if (const double rate = bytes_per_second_; rate > 0) {
    RETURN_IF_ERROR(io::sleep_until(next_batch_due_));
    const std::chrono::duration<double> time(static_cast<double>(next_.bytes.size()) / rate);
    next_batch_due_ = std::max(next_batch_due_, io::now() - longest_backlog) +
                      std::chrono::duration_cast<io::Duration>(time);
  }
  CHECK(from == next_.start);
  batch = kept_.emplace_back(std::exchange(next_, {}));
  begin_batch();
  return {};
}

void MadeUpLog::replay(Lsn from, storage::RedoBatch& batch) const {
  const auto kept = std::ranges::upper_bound(kept_, from, {}, &storage::RedoBatch::end);
  CHECK(kept->start <= from);
  batch = {.start = from, .end = kept->end, .bytes = kept->bytes.substr(from - kept->start)};
}

// On another worker, while the store applies the batch before.
void MadeUpLog::begin_batch() {
  const bool is_loading = !is_loaded();
  if (!is_loading && bytes_per_second_ == 0) return;
  maker_.spawn_on(0, [this, is_loading] {
    next_.start = end();
    while (next_.bytes.size() < batch_bytes_ && is_loading != is_loaded()) {
      is_loading ? add_format(next_.bytes) : add_changes(next_.bytes);
    }
    next_.end = end();
  });
}

void MadeUpLog::report(const storage::StoreReport& report, const storage::SharedPlacement&) {
  checkpoint_ = report.replay_from;
  applied_ = report.applied;
  while (!kept_.empty() && kept_.front().end <= report.replay_from) kept_.pop_front();
  free_buffer_bytes_ =
      std::max(report.can_apply_until - report.applied, page::max_group_bytes) - page::max_group_bytes;
  reported_.notify();
}

// A store takes one largest group beyond its buffer, which must not count for a buffer that has been cut
// down.
bool MadeUpLog::has_room() const {
  return free_buffer_bytes_ > store_.buffer_bytes / 8 && end() - checkpoint() < store_.log_limit_bytes;
}

void MadeUpLog::add_format(std::string& groups) {
  const PageId page{formatted_pages_.load()};
  versions_[raw(page)] = next_lsn();
  group_.begin_format(page, {});
  for (uint64_t row = 0; row < rows_; ++row) {
    write_row(row, balance_at(version(page)), after_);
    group_.add_entry({bytes_of(key_of(row)), after_});
  }
  finish_group(groups);
  ++formatted_pages_;
}

void MadeUpLog::add_changes(std::string& groups) {
  // Each record draws from a range of its own, because a group may not change a page twice.
  for (size_t record = 0; record < records_per_group; ++record) {
    const uint64_t first = versions_.size() * record / records_per_group;
    const PageId page{first + random_.below(versions_.size() * (record + 1) / records_per_group - first)};
    const Lsn previous = std::exchange(versions_[raw(page)], next_lsn());
    group_.begin_change(page, previous, RootId{});
    write_row(raw(page) % rows_, balance_at(previous), before_);
    after_ = before_;
    store(after_.data(), balance_at(version(page)));
    group_.update(bytes_of(key_of(raw(page) % rows_)), before_, after_);
  }
  finish_group(groups);
}

void MadeUpLog::finish_group(std::string& groups) {
  const Bytes group = group_.finish();
  groups.append(group);
  end_ = end() + group.size();
  group_.clear();
}

}  // namespace spillway::bench
