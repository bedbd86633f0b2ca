#include "sql/executor/operators/aggregation.h"

#include <algorithm>
#include <mutex>

#include "sql/executor/explanation.h"
#include "sql/executor/operators/groups.h"
#include "sql/executor/operators/scan_helpers.h"
#include "sql/rows/key_format.h"
#include "sql/settings/settings.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

// A row that FILTER rejects counts as NULL, which every aggregate ignores.
void evaluate_inputs(std::span<const Aggregate> aggregates, Evaluation& evaluate, Value* frame) {
  for (const auto& [call, slot] : aggregates) {
    frame[slot] = evaluate.holds(call.filter) ? evaluate(*call.argument) : Value::null();
  }
}

// For as long as the input is being read. `employ` is what to do with helpers.
template <typename Employ>
class AggregatedInput final : public ScanConsumer {
 public:
  AggregatedInput(const Aggregation& plan, Execution& execution, Employ employ)
      : ScanConsumer(execution), plan_(plan), owner_(execution), employ_(employ) {}

  bool accepts_helpers() const override {
    const auto can_be_split = [&](const Aggregate& aggregate) {
      const AggregateCall& call = aggregate.call;
      return !call.distinct && !call.depends_on_order && is_parallel_safe(call.argument, owner_) &&
             is_parallel_safe(call.filter, owner_);
    };
    return std::ranges::all_of(plan_.aggregates, can_be_split) && is_parallel_safe(plan_.keys, owner_) &&
           plan_.input->is_parallel_safe(owner_);
  }
  void employ(ScanHelpers& helpers) override { employ_(helpers); }

 private:
  const Aggregation& plan_;
  Execution& owner_;
  Employ employ_;
};

std::vector<Accumulator> aggregate_input(const Aggregation& plan, Execution& execution,
                                         Evaluation& evaluation) {
  const std::span<const Aggregate> aggregates = plan.aggregates;
  std::vector<Accumulator> accumulators(aggregates.size());
  Value* const frame = execution.frame();
  const std::unique_ptr<Rows> input = plan.input->open(execution);
  for (input->start(); input->next(); evaluation.reset()) {
    evaluate_inputs(aggregates, evaluation, frame);
    for (size_t index = 0; const auto& [call, slot] : aggregates)
      call.add(accumulators[index++], frame[slot]);
  }
  return accumulators;
}

class SingleGroupRows final : public Rows {
 public:
  SingleGroupRows(const Aggregation& plan, Execution& execution)
      : plan_(plan), execution_(execution), evaluation_(execution) {}

  void start() override { is_done_ = false; }

  bool next() override {
    if (std::exchange(is_done_, true)) return false;
    std::vector<Accumulator> of_helpers;
    AggregatedInput consumer(plan_, execution_, [&](ScanHelpers& helpers) { employ(helpers, of_helpers); });
    std::vector<Accumulator> accumulators = aggregate_input(plan_, execution_, evaluation_);
    merge(accumulators, std::move(of_helpers));
    for (size_t index = 0; const auto& [call, slot] : plan_.aggregates) {
      execution_.frame()[slot] = call.result(accumulators[index++], evaluation_.arena());
    }
    return true;
  }

 private:
  void employ(ScanHelpers& helpers, std::vector<Accumulator>& totals) const {
    totals.resize(plan_.aggregates.size());
    io::Mutex mutex;
    helpers.run([&](Execution& helper) {
      Evaluation evaluation(helper);
      std::vector<Accumulator> own = aggregate_input(plan_, helper, evaluation);
      const std::lock_guard held(mutex);
      merge(totals, std::move(own));
    });
  }

  void merge(std::vector<Accumulator>& totals, std::vector<Accumulator> more) const {
    for (size_t index = 0; index < more.size(); ++index)
      plan_.aggregates[index].call.merge(totals[index], std::move(more[index]));
  }

  const Aggregation& plan_;
  Execution& execution_;
  Evaluation evaluation_;
  bool is_done_ = false;
};

// For each row, it leaves the grouping values and the aggregates' inputs in their slots.
template <typename AddRow>
void group_input(const Aggregation& plan, Execution& execution, AddRow add_row) {
  Evaluation evaluation(execution);
  Value* const frame = execution.frame();
  const std::unique_ptr<Rows> input = plan.input->open(execution);
  for (input->start(); input->next(); evaluation.reset()) {
    evaluation.assign(plan.keys);
    evaluate_inputs(plan.aggregates, evaluation, frame);
    add_row();
  }
}

// A helper's own groups. The pages that it reads push them out of the processor's cache, so it adds its rows
// a few at a time, and their misses overlap.
class HelperGroups {
 public:
  HelperGroups(const Aggregation& plan, Execution& helper, size_t memory_limit_bytes, SharedGroups& shared)
      : frame_(helper.frame()), table_(plan, helper, memory_limit_bytes), shared_(shared) {
    for (const Assignment& key : plan.keys) slots_.push_back(key.slot);
    for (const Aggregate& aggregate : plan.aggregates) slots_.push_back(aggregate.slot);
    if (plan.keys.size() == 1) waiting_.resize(rows_at_a_time * slots_.size());
  }

  void add_row() {
    // Bytes would not outlast the row.
    if (waiting_.empty() ||
        std::ranges::any_of(slots_, [this](Slot slot) { return frame_[slot].has_bytes(); }))
      return add_row_now();
    table_.preload_shortcut(frame_[slots_.front()]);
    for (const Slot slot : slots_) waiting_[waiting_count_++] = frame_[slot];
    if (waiting_count_ == waiting_.size()) add_waiting_rows();
  }

  void finish() {
    add_waiting_rows();
    shared_.take(table_);
  }

 private:
  static constexpr size_t rows_at_a_time = 32;

  void add_row_now() {
    table_.add_row();
    if (table_.is_full()) [[unlikely]] {
      shared_.take(table_);
    }
  }

  void add_waiting_rows() {
    const size_t count = std::exchange(waiting_count_, 0);
    for (size_t next = 0; next < count; next += slots_.size()) table_.preload_group(waiting_[next]);
    for (size_t next = 0; next < count;) {
      for (const Slot slot : slots_) frame_[slot] = waiting_[next++];
      add_row_now();
    }
  }

  Value* const frame_;
  GroupTable table_;
  SharedGroups& shared_;
  std::vector<Slot> slots_;
  std::vector<Value> waiting_;  // The values of those slots, row after row.
  size_t waiting_count_ = 0;
};

class GroupedRows final : public Rows {
 public:
  GroupedRows(const Aggregation& plan, Execution& execution) : plan_(plan), execution_(execution) {}

  void start() override {
    own_.reset();
    shared_.reset();
  }

  bool next() override {
    if (!own_) read_input();
    arena_.reset();
    return shared_ ? shared_->next(arena_) : own_->next(arena_);
  }

 private:
  void read_input() {
    own_.emplace(plan_, execution_, execution_.settings().work_memory_bytes());
    AggregatedInput consumer(plan_, execution_, [this](ScanHelpers& helpers) { employ(helpers); });
    group_input(plan_, execution_, [this] { own_->add_row(); });
    if (shared_) share_own_groups();
  }

  void employ(ScanHelpers& helpers) {
    if (!shared_) {
      // So many tables must not each claim a fair share.
      memory_bytes_ = std::min(execution_.settings().work_memory_bytes(),
                               MemoryGrant(execution_.workspace()).fair_share());
      shared_.emplace(plan_, execution_, memory_bytes_, helpers.count());
    }
    share_own_groups();
    helpers.run([&](Execution& helper) {
      HelperGroups groups(plan_, helper, memory_bytes_ / helpers.count(), *shared_);
      group_input(plan_, helper, [&groups] { groups.add_row(); });
      groups.finish();
    });
  }

  void share_own_groups() {
    shared_->take(*own_);
    own_.emplace(plan_, execution_, memory_bytes_);
  }

  const Aggregation& plan_;
  Execution& execution_;
  Arena arena_;
  std::optional<Groups> own_;
  std::optional<SharedGroups> shared_;
  size_t memory_bytes_ = 0;  // For `shared_`, and as much again for the helpers' own tables.
};

}  // namespace

std::unique_ptr<Rows> Aggregation::make_rows(Execution& execution) const {
  const auto is_distinct = [](const Aggregate& aggregate) { return aggregate.call.distinct; };
  if (is_grouped || std::ranges::any_of(aggregates, is_distinct))
    return std::make_unique<GroupedRows>(*this, execution);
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
