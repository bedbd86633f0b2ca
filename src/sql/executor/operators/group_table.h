// GroupTable holds groups in memory, each with the state of its aggregates. When it has grown too large, it
// writes them out as one sorted run of partial groups and begins again.
//
// The inputs that a DISTINCT aggregate has seen are part of that state, and may be more than memory holds
// for a single group. Each is therefore a record of its own, whose key extends that of its group.
#pragma once

#include <array>
#include <deque>

#include "sql/executor/operators/aggregation.h"
#include "sql/executor/operators/combined_runs.h"
#include "sql/executor/workspace.h"
#include "sql/types/hash_table.h"

namespace spillway::sql {

class GroupTable {
 public:
  static constexpr size_t shard_count = 16;
  static size_t shard_of_key(Bytes key);

  GroupTable(const Aggregation& plan, Execution& execution, size_t memory_limit_bytes);

  // Takes the grouping values and each aggregate's input from their slots. `key` is the encoding of those
  // values. Returns false, and does nothing, if the table is closed and lacks that group.
  bool add_row(Bytes key);
  void add_empty_group();
  // These two move groups between tables, as the records of a spill. No aggregate may be DISTINCT.
  void for_each_partial_group(size_t shard, absl::FunctionRef<void(const Record&)> visit);
  bool add_partial_group(const Record& record);
  void clear();

  size_t size() const { return packed_keys_.size(); }
  bool is_full() const { return is_full_; }
  // From now on it takes no new groups. It is full again only if those that it has go on growing.
  void close();
  bool is_closed() const { return is_closed_; }
  // Leaves the key and each aggregate's result in their slots.
  void emit(size_t group, Arena& arena) const;

  void spill_to(CombinedRuns& runs);
  CombinedRuns::Combiner combiner() const;
  // Makes the next group of the runs the only one. `has_record` says whether they stand on a record.
  void load_one_group(CombinedRuns& runs, bool& has_record);

 private:
  struct KeyHash {
    size_t operator()(Bytes key) const;
  };
  // One large table would keep the worker for many milliseconds whenever it grew.
  template <typename Mapped>
  using ShardedMap = std::array<HashMap<Bytes, Mapped, KeyHash>, shard_count>;

  size_t add_group(Bytes packed_key);
  // Where its accumulators begin. Nothing if the table is closed and lacks it.
  template <typename PackKey>
  std::optional<size_t> find_or_add_group(Bytes key, PackKey pack_key);
  template <typename Change>
  void accumulate(size_t position, Change change);
  bool is_new_input(Bytes group_key, size_t aggregate);
  void use_memory(size_t bytes);
  void pack_group(size_t group, std::string& payload) const;

  const Aggregation& plan_;
  Value* const frame_;
  std::vector<Slot> key_slots_;
  std::string key_;
  std::string packed_;

  const size_t memory_limit_bytes_;
  MemoryGrant memory_;
  bool is_full_ = false;
  bool is_closed_ = false;
  Arena arena_;
  ShardedMap<size_t> groups_;
  ShardedMap<Bytes> distinct_inputs_;  // The payloads of their records.
  std::deque<Bytes> packed_keys_;
  std::deque<Accumulator> accumulators_;
};

}  // namespace spillway::sql
