#include "sql/executor/operators/group_table.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <bit>
#include <memory>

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
constexpr size_t bytes_around_a_group = 72;

constexpr size_t least_shortcuts = 16;
constexpr size_t most_shortcuts = 64 * 1024;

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
GroupTable::Group* GroupTable::find_or_add_group(Bytes key, PackKey pack_key) {
  const size_t hash = KeyHash()(key);
  auto& groups = groups_[shard_of_hash(hash)];
  if (const auto found = groups.find(key, hash); found != groups.end()) return *found;
  if (is_closed_) return nullptr;
  return *groups.insert(&add_group(key, pack_key())).first;
}

template <typename Change>
void GroupTable::accumulate(Accumulator& accumulator, Change change) {
  const size_t before = accumulator.value_bytes.capacity();
  change(accumulator);
  if (const size_t after = accumulator.value_bytes.capacity(); after > before) use_memory(after - before);
}

GroupTable::Group* GroupTable::group_by_encoded_key() {
  group_key_.clear();
  for (const auto& [slot, value] : plan_.keys) append_key({value->type}, frame_[slot], group_key_);
  return find_or_add_group(group_key_, [this] {
    pack_slots(frame_, key_slots_, packed_);
    return Bytes(packed_);
  });
}

// Ids that follow each other do not collide.
size_t GroupTable::shortcut_of(Value key) const {
  const auto bits = static_cast<uint64_t>(key.integer());
  return (bits + (bits >> 20) + (bits >> 44)) & (shortcuts_.size() - 1);
}

void GroupTable::preload_shortcut(Value key) const {
  if (!shortcuts_.empty()) __builtin_prefetch(&shortcuts_[shortcut_of(key)]);
}

void GroupTable::preload_group(Value key) const {
  if (Group* const group = shortcuts_.empty() ? nullptr : shortcuts_[shortcut_of(key)].group) {
    for (const Accumulator& state : std::span(group->accumulators(), plan_.aggregates.size())) {
      __builtin_prefetch(&state);
      __builtin_prefetch(reinterpret_cast<const char*>(&state + 1) - 1);
    }
  }
}

GroupTable::Group* GroupTable::group_of_row() {
  const Value key = key_slots_.size() == 1 ? frame_[key_slots_.front()] : Value::null();
  if (key.is_null() || key.has_bytes() || key.scale() != 0) return group_by_encoded_key();
  if (shortcuts_.size() <= size() && shortcuts_.size() < most_shortcuts) [[unlikely]] {
    const size_t count = std::bit_ceil(size() + least_shortcuts);
    use_memory((count - shortcuts_.size()) * sizeof(Shortcut));
    shortcuts_.assign(count, {});
  }
  Shortcut& shortcut = shortcuts_[shortcut_of(key)];
  if (shortcut.value != key.integer() || shortcut.group == nullptr) [[unlikely]] {
    shortcut = {key.integer(), group_by_encoded_key()};
  }
  return shortcut.group;
}

bool GroupTable::add_row() {
  Group* const group = group_of_row();
  if (group == nullptr) return false;
  for (size_t index = 0; index < plan_.aggregates.size(); ++index) {
    const Aggregate& aggregate = plan_.aggregates[index];
    if (aggregate.call.distinct && !is_new_input(group->key(), index)) continue;
    accumulate(group->accumulators()[index],
               [&](Accumulator& state) { aggregate.call.add(state, frame_[aggregate.slot]); });
  }
  return true;
}

void GroupTable::for_each_partial_group(size_t shard, absl::FunctionRef<void(const Record&)> visit) {
  CHECK(distinct_inputs_[shard].empty());
  for (Group* group : groups_[shard]) {
    check_for_interrupts();
    pack_group(*group, packed_);
    visit({group->key(), packed_});
  }
}

bool GroupTable::add_partial_group(const Record& record) {
  Decoder partial(record.payload);
  CHECK(partial.get<uint32_t>() == whole_group);
  const Bytes packed_key = partial.get_raw(partial.get<uint32_t>());
  Group* const group = find_or_add_group(record.key, [&] { return packed_key; });
  if (group == nullptr) return false;
  for (Accumulator* next = group->accumulators(); const Aggregate& aggregate : plan_.aggregates)
    accumulate(*next++, [&](Accumulator& state) { aggregate.call.merge(state, read_accumulator(partial)); });
  return true;
}

void GroupTable::close() {
  is_closed_ = true;
  is_full_ = false;
}

void GroupTable::add_empty_group() { add_group({}, {}); }

GroupTable::Group& GroupTable::add_group(Bytes key, Bytes packed_key) {
  const size_t key_offset = sizeof(Group) + plan_.aggregates.size() * sizeof(Accumulator);
  const size_t bytes = key_offset + key.size();
  size_t room_bytes = bytes + alignof(Group) - BumpAllocator::alignment;
  use_memory(room_bytes + packed_key.size() + bytes_around_a_group);
  void* place = arena_.allocate(room_bytes);
  auto* const group = new (std::align(alignof(Group), bytes, place, room_bytes))
      Group{arena_.copy(packed_key), key_offset, key.size()};
  copy_bytes(static_cast<char*>(place) + key_offset, key);
  groups_in_order_.push_back(group);
  std::uninitialized_value_construct_n(group->accumulators(), plan_.aggregates.size());
  return *group;
}

void GroupTable::destroy_groups() {
  for (Group* group : groups_in_order_) std::destroy_n(group->accumulators(), plan_.aggregates.size());
  groups_in_order_.clear();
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
  unpack_slots(groups_in_order_[group]->packed_key, key_slots_, frame_);
  const Accumulator* next = groups_in_order_[group]->accumulators();
  for (const auto& [call, slot] : plan_.aggregates) frame_[slot] = call.result(*next++, arena);
}

void GroupTable::spill_to(CombinedRuns& runs) {
  struct Entry {
    uint64_t key_start;
    Record record;
    Group* group;  // If the payload is empty.
  };
  std::vector<Entry> entries;
  for (size_t shard = 0; shard < groups_.size(); ++shard) {
    check_for_interrupts();
    for (Group* group : groups_[shard])
      entries.push_back({start_of_key(group->key()), {group->key(), {}}, group});
    for (const auto& [key, payload] : distinct_inputs_[shard])
      entries.push_back({start_of_key(key), {key, payload}, nullptr});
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
      pack_group(*group, packed_);
      record.payload = packed_;
    }
    runs.append(record);
  }
  entries = std::vector<Entry>();
  clear();
  runs.end_run();
}

// Two runs may have seen the same input of a DISTINCT aggregate, so that is worked out anew at the end.
void GroupTable::pack_group(Group& group, std::string& payload) const {
  payload.clear();
  const Bytes packed_key = group.packed_key;
  Encoder(payload).put(whole_group).put(static_cast<uint32_t>(packed_key.size())).put_raw(packed_key);
  const Accumulator* next = group.accumulators();
  for (const Aggregate& aggregate : plan_.aggregates) {
    const Accumulator& accumulator = *next++;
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
  Accumulator* const accumulators = add_group({}, group.get_raw(group.get<uint32_t>())).accumulators();
  for (size_t index = 0; index < plan_.aggregates.size(); ++index) {
    if (!plan_.aggregates[index].call.distinct) accumulators[index] = read_accumulator(group);
  }
  while ((has_record = runs.next())) {
    Decoder input(runs.record().payload);
    const auto index = input.get<uint32_t>();
    if (index == whole_group) break;
    const auto& [call, slot] = plan_.aggregates[index];
    unpack_slots(input.rest(), {&slot, 1}, frame_);
    call.add(accumulators[index], frame_[slot]);
  }
}

void GroupTable::clear() {
  for (size_t shard = 0; shard < groups_.size(); ++shard) {
    if (!groups_[shard].empty()) groups_[shard] = {};
    if (!distinct_inputs_[shard].empty()) distinct_inputs_[shard] = {};
  }
  destroy_groups();
  shortcuts_ = std::vector<Shortcut>();
  arena_.reset();
  memory_.release();
  is_full_ = false;
}

}  // namespace spillway::sql
