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
  GroupTable(const GroupTable&) = delete;
  GroupTable& operator=(const GroupTable&) = delete;
  ~GroupTable() { destroy_groups(); }

  // Takes the grouping values and each aggregate's input from their slots. Returns false, and does nothing,
  // if the table is closed and lacks that group.
  bool add_row();
  // Two steps that hide the two cache misses of a later add_row(), whose first grouping value this is.
  void preload_shortcut(Value key) const;
  void preload_group(Value key) const;
  void add_empty_group();
  // These two move groups between tables, as the records of a spill. No aggregate may be DISTINCT.
  void for_each_partial_group(size_t shard, absl::FunctionRef<void(const Record&)> visit);
  bool add_partial_group(const Record& record);
  void clear();

  size_t size() const { return groups_in_order_.size(); }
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
  // Its accumulators follow it in memory, and then its key. So a row that finds its group misses the
  // processor's cache once, and not three times.
  struct alignas(Accumulator) Group {
    Accumulator* accumulators() { return reinterpret_cast<Accumulator*>(this + 1); }
    Bytes key() const { return {reinterpret_cast<const char*>(this) + key_offset, key_bytes}; }

    Bytes packed_key;
    size_t key_offset;
    size_t key_bytes;
  };
  struct KeyHash {
    using is_transparent = void;
    size_t operator()(Bytes key) const;
    size_t operator()(const Group* group) const { return (*this)(group->key()); }
  };
  struct SameKey {
    using is_transparent = void;
    bool operator()(const Group* group, Bytes key) const { return group->key() == key; }
    bool operator()(const Group* group, const Group* other) const { return group == other; }
  };
  struct Shortcut {
    int64_t value = 0;
    Group* group = nullptr;
  };

  size_t shortcut_of(Value key) const;
  Group* group_of_row();
  Group* group_by_encoded_key();
  Group& add_group(Bytes key, Bytes packed_key);
  // Null if the table is closed and lacks it.
  template <typename PackKey>
  Group* find_or_add_group(Bytes key, PackKey pack_key);
  template <typename Change>
  void accumulate(Accumulator& accumulator, Change change);
  bool is_new_input(Bytes group_key, size_t aggregate);
  void destroy_groups();
  void use_memory(size_t bytes);
  void pack_group(Group& group, std::string& payload) const;

  const Aggregation& plan_;
  Value* const frame_;
  std::vector<Slot> key_slots_;
  std::string group_key_;
  std::string key_;
  std::string packed_;

  const size_t memory_limit_bytes_;
  MemoryGrant memory_;
  bool is_full_ = false;
  bool is_closed_ = false;
  Arena arena_;
  // One large table would keep the worker for many milliseconds whenever it grew.
  std::array<HashSet<Group*, KeyHash, SameKey>, shard_count> groups_;
  std::array<HashMap<Bytes, Bytes, KeyHash>, shard_count> distinct_inputs_;  // The payloads of their records.
  std::deque<Group*> groups_in_order_;
  // A direct-mapped cache, for grouping by one number or date. It spares encoding, hashing and comparing the
  // key.
  std::vector<Shortcut> shortcuts_;
};

}  // namespace spillway::sql
