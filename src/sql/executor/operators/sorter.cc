#include "sql/executor/operators/sorter.h"

#include <algorithm>

#include "base/bytes.h"
#include "sql/settings/settings.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

constexpr size_t min_dropped = 256;
constexpr size_t entries_moved_at_once = 1024;
constexpr size_t long_record_bytes = 1 * MiB;

}  // namespace

Sorter::Sorter(Execution& execution, uint64_t wanted, bool keeps_ties)
    : execution_(execution),
      wanted_(std::max<uint64_t>(wanted, 1)),
      keeps_ties_(keeps_ties),
      kept_(wanted_),
      memory_limit_bytes_(execution.settings().work_memory_bytes()),
      memory_(execution.workspace()) {}

void Sorter::add(Bytes key, Bytes payload) {
  const Record record{key, payload};
  const size_t size = key.size() + payload.size();
  longest_record_bytes_ = std::max(longest_record_bytes_, size);
  const bool has_room = try_use_memory_for(record);
  if (!has_room && size >= long_record_bytes) {
    // It becomes a run of its own, and so is never copied.
    spill();
    file_->append(record);
    runs_.push_back(file_->finish_run());
    return;
  }
  keep(record);
  if (!has_room) {
    spill();
  } else if (entries_.size() / 2 > kept_ && entries_.size() > min_dropped) {
    drop_unwanted();
  }
}

bool Sorter::try_use_memory_for(const Record& record) {
  return memory_.try_use(record.key.size() + record.payload.size() + 2 * sizeof(Entry), memory_limit_bytes_);
}

// The vector would move a million entries in one step, and hold the worker for 10 ms.
void Sorter::grow_entries() {
  std::vector<Entry> larger;
  larger.reserve(2 * entries_.size());
  for (std::span<const Entry> rest = entries_; !rest.empty();) {
    const std::span<const Entry> some = rest.first(std::min(rest.size(), entries_moved_at_once));
    larger.insert(larger.end(), some.begin(), some.end());
    rest = rest.subspan(some.size());
    check_for_interrupts(entries_moved_at_once);
  }
  entries_ = std::move(larger);
}

void Sorter::keep(const Record& record) {
  if (entries_.size() == entries_.capacity() && entries_.size() > entries_moved_at_once) grow_entries();
  const size_t size = record.key.size() + record.payload.size();
  char* bytes = arena_.allocate(size);
  copy_bytes(copy_bytes(bytes, record.key), record.payload);
  entries_.push_back({start_of_key(record.key), bytes, static_cast<uint32_t>(record.key.size()),
                      static_cast<uint32_t>(record.payload.size())});
}

void Sorter::sort_entries() {
  std::sort(entries_.begin(), entries_.end(), [&](const Entry& left, const Entry& right) {
    check_for_interrupts();
    if (left.key_start != right.key_start) return left.key_start < right.key_start;
    return left.record().key < right.record().key;
  });
}

void Sorter::drop_unwanted() {
  sort_entries();
  cutoff_ = entries_[wanted_ - 1].record().key;
  if (keeps_ties_) *cutoff_ += '\0';
  for (kept_ = wanted_; kept_ < entries_.size() && wants(entries_[kept_].record().key);) ++kept_;
  entries_.resize(kept_);
  const Arena old_arena = std::exchange(arena_, Arena());
  memory_.release();
  for (const Entry& entry : std::exchange(entries_, {})) {
    try_use_memory_for(entry.record());
    keep(entry.record());
  }
}

void Sorter::spill() {
  sort_entries();
  if (!file_) file_.emplace(execution_.workspace().temporary_space(), execution_.settings().user());
  for (const Entry& entry : entries_) file_->append(entry.record());
  if (!entries_.empty()) runs_.push_back(file_->finish_run());
  entries_ = std::vector<Entry>();
  arena_.reset();
  memory_.release();
}

void Sorter::finish() {
  if (!file_) return sort_entries();
  spill();
  const size_t merge_width = affordable_merge_width(longest_record_bytes_);
  while (runs_.size() > merge_width) {
    begin_merge(std::min(merge_width, runs_.size() - merge_width + 1));
    while (merger_.next()) file_->append(merger_.record());
    runs_.push_back(file_->finish_run());
  }
  begin_merge(runs_.size());
}

bool Sorter::next() {
  if (file_) {
    const bool has_record = merger_.next();
    if (has_record) record_ = merger_.record();
    return has_record;
  }
  if (position_ == entries_.size()) return false;
  check_for_interrupts();
  record_ = entries_[position_++].record();
  return true;
}

void Sorter::begin_merge(size_t runs) {
  merger_ = RunMerger();
  for (; runs > 0; --runs, runs_.pop_front()) merger_.add(*file_, runs_.front());
}

}  // namespace spillway::sql
