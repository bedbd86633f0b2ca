#include "sql/executor/operators/side_by_side.h"

#include "sql/executor/operators/row_prefetcher.h"

namespace spillway::sql {
namespace {

struct SideBySide final : Operator {
  enum class When : uint8_t { at_start, for_row };

  SideBySide(OperatorPointer its_input, LookaheadTargets its_targets, When its_time)
      : input(std::move(its_input)), targets(std::move(its_targets)), when(its_time) {}

  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override { input->explain(explanation); }
  size_t depth() const override { return 1 + input->depth(); }

  OperatorPointer input;
  LookaheadTargets targets;
  When when;
};

class SideBySideRows final : public Rows {
 public:
  SideBySideRows(const SideBySide& plan, Execution& execution)
      : plan_(plan), execution_(execution), input_(plan.input->open(execution)), prefetcher_(execution) {}

  void start() override {
    if (plan_.when == SideBySide::When::at_start) fetch();
    input_->start();
  }

  bool next() override {
    if (!input_->next()) return false;
    if (plan_.when == SideBySide::When::for_row) fetch();
    return true;
  }

 private:
  void fetch() {
    Evaluation evaluation(execution_);
    KeyBatch keys(execution_.transaction());
    prefetcher_.begin_batch();
    for (const LookaheadTarget& target : plan_.targets) {
      if (plan_.when == SideBySide::When::for_row)
        target.hint.add_to(keys, evaluation.context(), execution_.plan());
      prefetcher_.add(target, 0, evaluation.context());
    }
    keys.fetch();
    prefetcher_.advance_to(0);
  }

  const SideBySide& plan_;
  Execution& execution_;
  std::unique_ptr<Rows> input_;
  RowPrefetcher prefetcher_;
};

std::unique_ptr<Rows> SideBySide::make_rows(Execution& execution) const {
  return std::make_unique<SideBySideRows>(*this, execution);
}

OperatorPointer side_by_side(OperatorPointer input, LookaheadTargets targets, SideBySide::When when) {
  if (targets.size() < 2 || input->depth() >= max_operator_depth) return input;
  return std::make_unique<SideBySide>(std::move(input), std::move(targets), when);
}

}  // namespace

OperatorPointer with_prefetch_at_start(OperatorPointer input, LookaheadTargets targets) {
  return side_by_side(std::move(input), std::move(targets), SideBySide::When::at_start);
}

OperatorPointer with_prefetch_for_row(OperatorPointer input, LookaheadTargets targets) {
  return side_by_side(std::move(input), std::move(targets), SideBySide::When::for_row);
}

}  // namespace spillway::sql
