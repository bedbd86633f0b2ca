#include "sql/executor/operators/aggregation.h"

#include <algorithm>

#include "sql/executor/explanation.h"
#include "sql/executor/operators/group_table.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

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
    const std::span<const Aggregate> aggregates = plan_.aggregates;
    std::vector<Accumulator> accumulators(aggregates.size());
    Value* frame = execution_.frame();
    const std::unique_ptr<Rows> input = plan_.input->open(execution_);
    for (input->start(); input->next(); evaluation_.reset()) {
      evaluate_inputs(aggregates, evaluation_, frame);
      for (size_t index = 0; const auto& [call, slot] : aggregates)
        call.add(accumulators[index++], frame[slot]);
    }
    for (size_t index = 0; const auto& [call, slot] : aggregates) {
      frame[slot] = call.result(accumulators[index++], evaluation_.arena());
    }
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
  Groups(const Aggregation& plan, Execution& execution) : evaluation_(execution), table_(plan, execution) {
    const std::unique_ptr<Rows> input = plan.input->open(execution);
    for (input->start(); input->next(); evaluation_.reset()) {
      evaluation_.assign(plan.keys);
      evaluate_inputs(plan.aggregates, evaluation_, execution.frame());
      table_.add_row();
      if (table_.is_full()) [[unlikely]] {
        table_.spill_to(runs_ ? *runs_ : runs_.emplace(execution, table_.combiner()));
      }
    }
    if (runs_) {
      table_.spill_to(*runs_);
      runs_->finish();
      has_spilled_record_ = runs_->next();
    } else if (!plan.is_grouped && table_.size() == 0) {
      table_.add_empty_group();
    }
  }

  bool next() {
    check_for_interrupts();
    evaluation_.reset();
    if (has_spilled_record_) {
      table_.load_one_group(*runs_, has_spilled_record_);
      emitted_ = 0;
    }
    if (emitted_ == table_.size()) return false;
    table_.emit(emitted_++, evaluation_.arena());
    return true;
  }

 private:
  Evaluation evaluation_;
  GroupTable table_;
  size_t emitted_ = 0;
  std::optional<CombinedRuns> runs_;
  bool has_spilled_record_ = false;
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
