#include "sql/executor/operators/groups.h"

#include <algorithm>
#include <bit>
#include <mutex>
#include <numeric>
#include <vector>

#include "sql/types/interrupts.h"

namespace spillway::sql {

void Groups::add_row() {
  GroupTable* table = &first_groups_;
  if (!table->add_row()) (table = &later_groups())->add_row();
  if (table->is_full()) [[unlikely]] {
    make_room_in(*table);
  }
}

void Groups::add_partial_group(const Record& record) {
  GroupTable* table = &first_groups_;
  if (!table->add_partial_group(record)) (table = &later_groups())->add_partial_group(record);
  if (table->is_full()) make_room_in(*table);
}

GroupTable& Groups::later_groups() {
  if (!later_groups_) later_groups_.emplace(plan_, execution_, memory_limit_bytes_ / 4);
  return *later_groups_;
}

void Groups::make_room_in(GroupTable& table) {
  if (&table == &first_groups_ && !table.is_closed()) return table.close();
  table.spill_to(runs_ ? *runs_ : runs_.emplace(execution_, table.combiner()));
}

void Groups::finish() {
  is_finished_ = true;
  if (runs_) {
    later_groups().spill_to(*runs_);
    runs_->finish();
    has_spilled_record_ = runs_->next();
  } else if (!plan_.is_grouped && first_groups_.size() == 0) {
    first_groups_.add_empty_group();
  }
}

bool Groups::next(Arena& arena) {
  const auto emit_next = [&arena](const GroupTable& table, size_t& emitted) {
    if (emitted == table.size()) return false;
    table.emit(emitted++, arena);
    return true;
  };
  if (!is_finished_) finish();
  check_for_interrupts();
  if (emit_next(first_groups_, first_emitted_)) return true;
  if (has_spilled_record_) {
    later_groups_->load_one_group(*runs_, has_spilled_record_);
    later_emitted_ = 0;
  }
  return later_groups_ && emit_next(*later_groups_, later_emitted_);
}

void Groups::for_each_partial_group(absl::FunctionRef<void(const Record&)> visit) {
  finish();
  for (size_t shard = 0; shard < GroupTable::shard_count; ++shard) {
    first_groups_.for_each_partial_group(shard, visit);
    if (later_groups_) later_groups_->for_each_partial_group(shard, visit);
  }
  for (; has_spilled_record_; has_spilled_record_ = runs_->next()) visit(runs_->record());
}

SharedGroups::SharedGroups(const Aggregation& plan, Execution& execution, size_t memory_limit_bytes,
                           size_t helpers) {
  const size_t count = std::min(std::bit_ceil(helpers), GroupTable::shard_count);
  while (partitions_.size() < count) partitions_.emplace_back(plan, execution, memory_limit_bytes / count);
}

// It waits for a partition only if all those that it still needs are in use.
void SharedGroups::take(GroupTable& table) {
  std::vector<size_t> needed(partitions_.size());
  std::iota(needed.begin(), needed.end(), 0);
  while (!needed.empty()) {
    auto chosen =
        std::ranges::find_if(needed, [this](size_t each) { return partitions_[each].mutex.try_lock(); });
    if (chosen == needed.end()) partitions_[*--chosen].mutex.lock();
    Partition& partition = partitions_[*chosen];
    const std::lock_guard held(partition.mutex, std::adopt_lock);
    const size_t first_shard = *chosen;
    needed.erase(chosen);
    // Then a helper has thrown half way through a change, and that error is about to end the statement.
    if (std::exchange(partition.is_being_changed, true)) continue;
    for (size_t shard = first_shard; shard < GroupTable::shard_count; shard += partitions_.size())
      table.for_each_partial_group(shard,
                                   [&](const Record& group) { partition.groups.add_partial_group(group); });
    partition.is_being_changed = false;
  }
  table.clear();
}

void SharedGroups::take(Groups& groups) {
  groups.for_each_partial_group([this](const Record& group) {
    partitions_[GroupTable::shard_of_key(group.key) % partitions_.size()].groups.add_partial_group(group);
  });
}

bool SharedGroups::next(Arena& arena) {
  while (!partitions_.empty() && !partitions_.front().groups.next(arena)) partitions_.pop_front();
  return !partitions_.empty();
}

}  // namespace spillway::sql
