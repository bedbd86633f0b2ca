#include "sql/executor/operators/group_table.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "base/codec.h"
#include "sql/rows/key_format.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

// A record's payload begins with the number of its aggregate, and then has the packed input. Or it begins
// with this, and then has the packed key and all the accumulators.
constexpr uint32_t whole_group = UINT32_MAX;

// Its slot in a hash table that is half empty, and its place in the list that is sorted for a spill.
constexpr size_t bytes_around_an_entry = 96;

// A hash table uses the low bits.
size_t shard_of_hash(size_t hash) { return (hash >> 56) % GroupTable::shard_count; }

}  // namespace

size_t GroupTable::KeyHash::operator()(Bytes key) const {
  return absl::Hash<absl::string_view>()({key.data(), key.size()});
}

GroupTable::GroupTable(const Aggregation& plan, Execution& execution, size_t memory_limit_bytes)
    : plan_(plan),
      frame_(execution.frame()),
      memory_limit_bytes_(memory_limit_bytes),
      memory_(execution.workspace()) {
  for (const Assignment& key : plan.keys) key_slots_.push_back(key.slot);
}

size_t GroupTable::shard_of_key(Bytes key) { return shard_of_hash(KeyHash()(key)); }

template <typename PackKey>
std::optional<size_t> GroupTable::find_or_add_group(Bytes key, PackKey pack_key) {
  const size_t hash = KeyHash()(key);
  auto& groups = groups_[shard_of_hash(hash)];
  auto found = groups.find(key, hash);
  if (found == groups.end()) {
    if (is_closed_) return std::nullopt;
    found = groups.emplace(arena_.copy(key), add_group(pack_key())).first;
    use_memory(key.size() + bytes_around_an_entry);
  }
  return found->second * plan_.aggregates.size();
}

template <typename Change>
void GroupTable::accumulate(size_t position, Change change) {
  Accumulator& accumulator = accumulators_[position];
  const size_t before = accumulator.value_bytes.capacity();
  change(accumulator);
  if (const size_t after = accumulator.value_bytes.capacity(); after > before) use_memory(after - before);
}

bool GroupTable::add_row(Bytes key) {
  const std::optional<size_t> first = find_or_add_group(key, [this] {
    pack_slots(frame_, key_slots_, packed_);
    return Bytes(packed_);
  });
  if (!first) return false;
  for (size_t index = 0; index < plan_.aggregates.size(); ++index) {
    const Aggregate& aggregate = plan_.aggregates[index];
    if (aggregate.call.distinct && !is_new_input(key, index)) continue;
    accumulate(*first + index,
               [&](Accumulator& state) { aggregate.call.add(state, frame_[aggregate.slot]); });
  }
  return true;
}

void GroupTable::for_each_partial_group(size_t shard, absl::FunctionRef<void(const Record&)> visit) {
  CHECK(distinct_inputs_[shard].empty());
  for (const auto& [key, group] : groups_[shard]) {
    check_for_interrupts();
    pack_group(group, packed_);
    visit({key, packed_});
  }
}

bool GroupTable::add_partial_group(const Record& record) {
  Decoder group(record.payload);
  CHECK(group.get<uint32_t>() == whole_group);
  const Bytes packed_key = group.get_raw(group.get<uint32_t>());
  const std::optional<size_t> first = find_or_add_group(record.key, [&] { return packed_key; });
  if (!first) return false;
  for (size_t position = *first; const Aggregate& aggregate : plan_.aggregates)
    accumulate(position++, [&](Accumulator& state) { aggregate.call.merge(state, read_accumulator(group)); });
  return true;
}

void GroupTable::close() {
  is_closed_ = true;
  is_full_ = false;
}

void GroupTable::add_empty_group() { add_group({}); }

size_t GroupTable::add_group(Bytes packed_key) {
  packed_keys_.push_back(arena_.copy(packed_key));
  accumulators_.resize(accumulators_.size() + plan_.aggregates.size());
  use_memory(sizeof(Bytes) + packed_key.size() + plan_.aggregates.size() * sizeof(Accumulator));
  return size() - 1;
}

bool GroupTable::is_new_input(Bytes group_key, size_t aggregate) {
  const auto& [call, slot] = plan_.aggregates[aggregate];
  key_ = group_key;
  Encoder(key_).put(static_cast<uint32_t>(aggregate));
  append_key({call.argument->type}, frame_[slot], key_);
  auto& inputs = distinct_inputs_[shard_of_key(key_)];
  const bool is_new = !inputs.contains(key_);
  if (is_new) {
    pack_slots(frame_, {&slot, 1}, packed_);
    packed_.insert(0, bytes_of(static_cast<uint32_t>(aggregate)));
    inputs.emplace(arena_.copy(key_), arena_.copy(packed_));
    use_memory(key_.size() + packed_.size() + bytes_around_an_entry);
  }
  return is_new;
}

void GroupTable::use_memory(size_t bytes) { is_full_ |= !memory_.try_use(bytes, memory_limit_bytes_); }

void GroupTable::emit(size_t group, Arena& arena) const {
  unpack_slots(packed_keys_[group], key_slots_, frame_);
  size_t position = group * plan_.aggregates.size();
  for (const auto& [call, slot] : plan_.aggregates)
    frame_[slot] = call.result(accumulators_[position++], arena);
}

void GroupTable::spill_to(CombinedRuns& runs) {
  struct Entry {
    uint64_t key_start;
    Record record;
    size_t group;  // If the payload is empty.
  };
  std::vector<Entry> entries;
  for (size_t shard = 0; shard < groups_.size(); ++shard) {
    check_for_interrupts();
    for (const auto& [key, group] : groups_[shard]) entries.push_back({start_of_key(key), {key, {}}, group});
    for (const auto& [key, payload] : distinct_inputs_[shard])
      entries.push_back({start_of_key(key), {key, payload}, 0});
  }
  std::ranges::sort(entries, [](const Entry& left, const Entry& right) {
    check_for_interrupts();
    if (left.key_start != right.key_start) return left.key_start < right.key_start;
    return left.record.key < right.record.key;
  });

  runs.begin_run();
  for (auto [key_start, record, group] : entries) {
    check_for_interrupts();
    if (record.payload.empty()) {
      pack_group(group, packed_);
      record.payload = packed_;
    }
    runs.append(record);
  }
  entries = std::vector<Entry>();
  clear();
  runs.end_run();
}

// Two runs may have seen the same input of a DISTINCT aggregate, so that is worked out anew at the end.
void GroupTable::pack_group(size_t group, std::string& payload) const {
  payload.clear();
  const Bytes packed_key = packed_keys_[group];
  Encoder(payload).put(whole_group).put(static_cast<uint32_t>(packed_key.size())).put_raw(packed_key);
  size_t position = group * plan_.aggregates.size();
  for (const Aggregate& aggregate : plan_.aggregates) {
    const Accumulator& accumulator = accumulators_[position++];
    if (!aggregate.call.distinct) write_accumulator(accumulator, payload);
  }
}

CombinedRuns::Combiner GroupTable::combiner() const {
  return
      [&aggregates = plan_.aggregates, combined = std::string()](std::string& payload, Bytes later) mutable {
        Decoder first(payload);
        Decoder second(later);
        if (second.get<uint32_t>() != whole_group) return;
        second.get_raw(second.get<uint32_t>());
        first.get<uint32_t>();
        first.get_raw(first.get<uint32_t>());
        combined.assign(payload, 0, payload.size() - first.rest().size());
        for (const Aggregate& aggregate : aggregates) {
          if (aggregate.call.distinct) continue;
          Accumulator accumulator = read_accumulator(first);
          aggregate.call.merge(accumulator, read_accumulator(second));
          write_accumulator(accumulator, combined);
        }
        payload.swap(combined);
      };
}

void GroupTable::load_one_group(CombinedRuns& runs, bool& has_record) {
  clear();
  Decoder group(runs.record().payload);
  CHECK(group.get<uint32_t>() == whole_group);
  add_group(group.get_raw(group.get<uint32_t>()));
  for (size_t index = 0; index < plan_.aggregates.size(); ++index) {
    if (!plan_.aggregates[index].call.distinct) accumulators_[index] = read_accumulator(group);
  }
  while ((has_record = runs.next())) {
    Decoder input(runs.record().payload);
    const auto index = input.get<uint32_t>();
    if (index == whole_group) break;
    const auto& [call, slot] = plan_.aggregates[index];
    unpack_slots(input.rest(), {&slot, 1}, frame_);
    call.add(accumulators_[index], frame_[slot]);
  }
}

void GroupTable::clear() {
  for (size_t shard = 0; shard < groups_.size(); ++shard) {
    if (!groups_[shard].empty()) groups_[shard] = {};
    if (!distinct_inputs_[shard].empty()) distinct_inputs_[shard] = {};
  }
  packed_keys_.clear();
  accumulators_.clear();
  arena_.reset();
  memory_.release();
  is_full_ = false;
}

}  // namespace spillway::sql
