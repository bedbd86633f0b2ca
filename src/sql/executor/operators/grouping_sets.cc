#include "sql/executor/operators/grouping_sets.h"

#include "sql/executor/explanation.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

class RowsOfSets final : public Rows {
 public:
  RowsOfSets(const GroupingSets& plan, Execution& execution)
      : plan_(plan),
        frame_(execution.frame()),
        input_(plan.input->open(execution)),
        evaluation_(execution),
        keys_(plan.keys.size()) {}

  void start() override {
    input_->start();
    has_row_ = true;
    next_set_ = plan_.sets.size();
  }

  bool next() override {
    check_for_interrupts(static_cast<int32_t>(keys_.size()) + 1);
    if (has_row_ && next_set_ == plan_.sets.size()) read_row();
    while (!has_row_ && next_set_ < plan_.sets.size() && !plan_.sets[next_set_].empty()) ++next_set_;
    if (next_set_ == plan_.sets.size()) return false;

    for (const Assignment& key : plan_.keys) frame_[key.slot] = Value::null();
    for (const size_t key : plan_.sets[next_set_]) frame_[plan_.keys[key].slot] = keys_[key];
    frame_[plan_.set_number] = Value::of_integer(static_cast<int64_t>(next_set_++));
    frame_[plan_.is_real_row] = Value::of_bool(has_row_);
    return true;
  }

 private:
  void read_row() {
    next_set_ = 0;
    has_row_ = input_->next();
    evaluation_.reset();
    for (size_t i = 0; has_row_ && i < keys_.size(); ++i) keys_[i] = evaluation_(*plan_.keys[i].value);
  }

  const GroupingSets& plan_;
  Value* const frame_;
  const std::unique_ptr<Rows> input_;
  Evaluation evaluation_;
  std::vector<Value> keys_;
  bool has_row_ = false;
  size_t next_set_ = 0;
};

}  // namespace

std::unique_ptr<Rows> GroupingSets::make_rows(Execution& execution) const {
  return std::make_unique<RowsOfSets>(*this, execution);
}

void GroupingSets::explain(Explanation& explanation) const {
  explanation.step(fmt::format("Repeat for {} grouping sets", sets.size()));
  explanation.input(*input);
}

}  // namespace spillway::sql
