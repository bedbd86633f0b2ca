#include "sql/executor/operators/aggregation.h"

#include <algorithm>

#include "sql/executor/explanation.h"
#include "sql/executor/operators/group_table.h"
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
  Groups(const Aggregation& plan, Execution& execution)
      : plan_(plan),
        execution_(execution),
        evaluation_(execution),
        first_groups_(plan, execution, execution.settings().work_memory_bytes()) {
    const std::unique_ptr<Rows> input = plan.input->open(execution);
    for (input->start(); input->next(); evaluation_.reset()) add_row();
    if (runs_) {
      later_groups().spill_to(*runs_);
      runs_->finish();
      has_spilled_record_ = runs_->next();
    } else if (!plan.is_grouped && first_groups_.size() == 0) {
      first_groups_.add_empty_group();
    }
  }

  bool next() {
    check_for_interrupts();
    evaluation_.reset();
    if (emit_next(first_groups_, first_emitted_)) return true;
    if (has_spilled_record_) {
      later_groups_->load_one_group(*runs_, has_spilled_record_);
      later_emitted_ = 0;
    }
    return later_groups_ && emit_next(*later_groups_, later_emitted_);
  }

 private:
  void add_row() {
    Value* const frame = execution_.frame();
    evaluation_.assign(plan_.keys);
    evaluate_inputs(plan_.aggregates, evaluation_, frame);
    key_.clear();
    for (const auto& [slot, value] : plan_.keys) append_key({value->type}, frame[slot], key_);
    GroupTable* table = &first_groups_;
    if (!table->add_row(key_)) (table = &later_groups())->add_row(key_);
    if (!table->is_full()) [[likely]] {
      return;
    }
    if (table == &first_groups_ && !table->is_closed()) return table->close();
    table->spill_to(runs_ ? *runs_ : runs_.emplace(execution_, table->combiner()));
  }

  GroupTable& later_groups() {
    if (!later_groups_)
      later_groups_.emplace(plan_, execution_, execution_.settings().work_memory_bytes() / 4);
    return *later_groups_;
  }

  bool emit_next(const GroupTable& table, size_t& emitted) {
    if (emitted == table.size()) return false;
    table.emit(emitted++, evaluation_.arena());
    return true;
  }

  const Aggregation& plan_;
  Execution& execution_;
  Evaluation evaluation_;
  std::string key_;

  // No group is in both. The first table stays closed even if it has had to spill.
  GroupTable first_groups_;
  std::optional<GroupTable> later_groups_;
  std::optional<CombinedRuns> runs_;

  size_t first_emitted_ = 0;
  size_t later_emitted_ = 0;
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
