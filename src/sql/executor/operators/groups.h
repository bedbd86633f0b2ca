// Groups holds any number of groups in bounded memory. Those that come first fill one hash table, and stay
// there. The others go to a smaller one. Whenever that is full they are spilled as they are, partly
// aggregated, and at the end the parts are combined. Add everything, then read.
#pragma once

#include <deque>
#include <optional>

#include "io/tasks/sync.h"
#include "sql/executor/operators/group_table.h"

namespace spillway::sql {

class Groups {
 public:
  Groups(const Aggregation& plan, Execution& execution, size_t memory_limit_bytes)
      : plan_(plan),
        execution_(execution),
        memory_limit_bytes_(memory_limit_bytes),
        first_groups_(plan, execution, memory_limit_bytes) {}

  // As in GroupTable.
  void add_row();
  void add_partial_group(const Record& record);

  // Leaves the next group in the frame.
  bool next(Arena& arena);
  // In place of next().
  void for_each_partial_group(absl::FunctionRef<void(const Record&)> visit);

 private:
  GroupTable& later_groups();
  void make_room_in(GroupTable& table);
  void finish();

  const Aggregation& plan_;
  Execution& execution_;
  const size_t memory_limit_bytes_;

  // No group is in both. The first table stays closed even if it has had to spill.
  GroupTable first_groups_;
  std::optional<GroupTable> later_groups_;
  std::optional<CombinedRuns> runs_;

  bool is_finished_ = false;
  size_t first_emitted_ = 0;
  size_t later_emitted_ = 0;
  bool has_spilled_record_ = false;
};

// SharedGroups is where the helpers of a parallel scan empty their own small tables. It is partitioned by
// hash.
//   SG1. Each group is in one partition. So memory and temporary files do not grow with the number of
//        helpers, and nothing is left to merge at the end.
class SharedGroups {
 public:
  SharedGroups(const Aggregation& plan, Execution& execution, size_t memory_limit_bytes, size_t helpers);

  // From any task. It leaves the table empty.
  void take(GroupTable& table);
  // These two are for the statement's own task.
  void take(Groups& groups);
  bool next(Arena& arena);

 private:
  struct Partition {
    Partition(const Aggregation& plan, Execution& execution, size_t memory_limit_bytes)
        : groups(plan, execution, memory_limit_bytes) {}

    io::Mutex mutex;
    bool is_being_changed = false;
    Groups groups;
  };

  std::deque<Partition> partitions_;
};

}  // namespace spillway::sql
