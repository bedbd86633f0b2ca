#include "sql/executor/operators/aggregation.h"

#include "base/codec.h"
#include "sql/executor/explanation.h"
#include "sql/executor/operators/sorter.h"
#include "sql/rows/key_format.h"
#include "sql/types/hash_table.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

// The accumulators of some groups, which are numbered from zero.
class Totals {
 public:
  Totals(std::span<const Aggregate> aggregates, Execution& execution)
      : aggregates_(aggregates),
        frame_(execution.frame()),
        distinct_memory_(execution.workspace()),
        grown_memory_(execution.workspace()) {}

  void add_group() { accumulators_.resize(accumulators_.size() + aggregates_.size()); }

  void clear() {
    accumulators_.clear();
    distinct_inputs_.clear();
    distinct_memory_.release();
    grown_memory_.release();
  }

  // Takes each aggregate's input from its slot.
  void accumulate(size_t group, bool is_new_group = false) {
    size_t position = group * aggregates_.size();
    for (const auto& [call, slot] : aggregates_) {
      if (!call.distinct || is_new(position, call, frame_[slot])) {
        add(call, accumulators_[position], frame_[slot], is_new_group);
      }
      ++position;
    }
  }

  // Leaves each aggregate's result in its slot.
  void emit(size_t group, Arena& arena) const {
    size_t position = group * aggregates_.size();
    for (const auto& [call, slot] : aggregates_) frame_[slot] = call.result(accumulators_[position++], arena);
  }

 private:
  // A group's first input is paid for with the group. A later one may be longer, and cannot spill.
  void add(const AggregateCall& call, Accumulator& accumulator, Value input, bool is_new_group) {
    const size_t before = accumulator.value_bytes.capacity();
    call.add(accumulator, input);
    if (const size_t after = accumulator.value_bytes.capacity(); after > before && !is_new_group)
        [[unlikely]] {
      grown_memory_.use(after - before, "min or max over long values");
    }
  }

  bool is_new(size_t position, const AggregateCall& call, Value input) {
    std::string key;
    Encoder(key).put(static_cast<uint32_t>(position));
    append_key({call.argument->type}, input, key);
    const size_t bytes = key.capacity() + 2 * sizeof(std::string);
    if (!distinct_inputs_.insert(std::move(key)).second) return false;
    distinct_memory_.use(bytes, "an aggregate with DISTINCT");
    return true;
  }

  std::span<const Aggregate> aggregates_;
  Value* frame_;
  std::vector<Accumulator> accumulators_;
  HashSet<std::string> distinct_inputs_;
  MemoryGrant distinct_memory_;
  MemoryGrant grown_memory_;
};

// A row that FILTER rejects counts as NULL, which every aggregate ignores.
void evaluate_inputs(std::span<const Aggregate> aggregates, Evaluation& evaluate, Value* frame) {
  for (const auto& [call, slot] : aggregates) {
    frame[slot] = evaluate.holds(call.filter) ? evaluate(*call.argument) : Value::null();
  }
}

class SingleGroupRows final : public Rows {
 public:
  SingleGroupRows(const Aggregation& plan, Execution& execution)
      : plan_(plan), execution_(execution), evaluation_(execution) {}

  void start() override { is_done_ = false; }

  bool next() override {
    if (std::exchange(is_done_, true)) return false;
    Totals totals(plan_.aggregates, execution_);
    totals.add_group();
    Value* frame = execution_.frame();
    const std::unique_ptr<Rows> input = plan_.input->open(execution_);
    for (input->start(); input->next(); evaluation_.reset()) {
      evaluate_inputs(plan_.aggregates, evaluation_, frame);
      totals.accumulate(0);
    }
    totals.emit(0, evaluation_.arena());
    return true;
  }

 private:
  const Aggregation& plan_;
  Execution& execution_;
  Evaluation evaluation_;
  bool is_done_ = false;
};

class Groups {
 public:
  Groups(const Aggregation& plan, Execution& execution)
      : plan_(plan),
        execution_(execution),
        frame_(execution.frame()),
        evaluation_(execution),
        totals_(plan.aggregates, execution),
        memory_(execution.workspace()) {
    for (const Assignment& key : plan.keys) key_slots_.push_back(key.slot);
    row_slots_ = key_slots_;
    for (const Aggregate& aggregate : plan.aggregates) row_slots_.push_back(aggregate.slot);

    const std::unique_ptr<Rows> input = plan.input->open(execution);
    for (input->start(); input->next(); evaluation_.reset()) add_row();
    if (overflow_) {
      overflow_->finish();
      has_overflow_row_ = overflow_->next();
    }
  }

  bool next() {
    check_for_interrupts();
    evaluation_.reset();
    if (emitted_ < packed_keys_.size()) {
      emit(emitted_, packed_keys_[emitted_]);
      ++emitted_;
      return true;
    }
    if (!has_overflow_row_) return false;
    group_overflow_rows();
    emit(0, packed_);
    return true;
  }

 private:
  void add_row() {
    evaluation_.assign(plan_.keys);
    evaluate_inputs(plan_.aggregates, evaluation_, frame_);
    key_.clear();
    for (const auto& [slot, value] : plan_.keys) append_key({value->type}, frame_[slot], key_);
    if (const auto found = groups_.find(key_); found != groups_.end()) {
      totals_.accumulate(found->second);
    } else if (overflow_) {
      pack_slots(frame_, row_slots_, packed_);
      overflow_->add(key_, packed_);
    } else {
      add_group();
    }
  }

  void add_group() {
    const size_t group = packed_keys_.size();
    pack_slots(frame_, key_slots_, packed_);
    packed_keys_.push_back(arena_.copy(packed_));
    groups_.emplace(arena_.copy(key_), group);
    totals_.add_group();
    totals_.accumulate(group, /*is_new_group=*/true);

    size_t bytes = key_.size() + packed_.size() + 4 * sizeof(Bytes);
    for (const Aggregate& aggregate : plan_.aggregates) {
      const Value input = frame_[aggregate.slot];
      bytes += 2 * sizeof(Accumulator) + (input.has_bytes() ? input.bytes().size() : 0);
    }
    if (!memory_.try_use(bytes)) overflow_.emplace(execution_);
  }

  // Makes group 0 of the next rows that have one key. The key's slots come first in a packed row.
  void group_overflow_rows() {
    totals_.clear();
    totals_.add_group();
    key_ = overflow_->record().key;
    packed_ = overflow_->record().payload;
    do {
      unpack_slots(overflow_->record().payload, row_slots_, frame_);
      totals_.accumulate(0);
      has_overflow_row_ = overflow_->next();
    } while (has_overflow_row_ && overflow_->record().key == key_);
  }

  void emit(size_t group, Bytes packed_key) {
    unpack_slots(packed_key, key_slots_, frame_);
    totals_.emit(group, evaluation_.arena());
  }

  const Aggregation& plan_;
  Execution& execution_;
  Value* frame_;
  Evaluation evaluation_;
  std::vector<Slot> key_slots_;
  std::vector<Slot> row_slots_;
  std::string key_;
  std::string packed_;

  Totals totals_;
  MemoryGrant memory_;
  Arena arena_;
  HashMap<Bytes, size_t> groups_;
  std::vector<Bytes> packed_keys_;
  size_t emitted_ = 0;

  std::optional<Sorter> overflow_;
  bool has_overflow_row_ = false;
};

class GroupedRows final : public Rows {
 public:
  GroupedRows(const Aggregation& plan, Execution& execution) : plan_(plan), execution_(execution) {}

  void start() override { groups_.reset(); }

  bool next() override {
    if (!groups_) groups_.emplace(plan_, execution_);
    return groups_->next();
  }

 private:
  const Aggregation& plan_;
  Execution& execution_;
  std::optional<Groups> groups_;
};

}  // namespace

std::unique_ptr<Rows> Aggregation::open(Execution& execution) const {
  if (is_grouped) return std::make_unique<GroupedRows>(*this, execution);
  return std::make_unique<SingleGroupRows>(*this, execution);
}

void Aggregation::explain(Explanation& explanation) const {
  std::vector<const Expression*> key_values;
  for (const Assignment& key : keys) key_values.push_back(key.value);
  explanation.step(is_grouped ? "HashAggregate" : "Aggregate");
  explanation.detail("Group Key", key_values);
  explanation.input(*input);
}

}  // namespace spillway::sql
