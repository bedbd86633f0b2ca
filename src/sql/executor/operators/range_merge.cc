#include "sql/executor/operators/range_merge.h"

#include <algorithm>
#include <deque>
#include <functional>

#include "sql/executor/explanation.h"
#include "sql/executor/operators/peeked_rows.h"
#include "sql/expression/arrays.h"
#include "sql/types/compare.h"

namespace spillway::sql {
namespace {

class RangeMergeRows final : public Rows {
 public:
  RangeMergeRows(const RangeMerge& plan, Execution& execution)
      : plan_(plan), execution_(execution), evaluate_(execution) {}

  void start() override {
    waiting_.clear();
    ranges_.clear();
    given_ = nullptr;
  }

  bool next() override {
    if (given_ == nullptr) {
      open_ranges();
    } else {
      advance(*given_);
    }
    if (waiting_.empty()) return false;
    std::ranges::pop_heap(waiting_, std::greater(), &Range::key);
    given_ = waiting_.back();
    waiting_.pop_back();
    given_->rows.put_in_frame();
    return true;
  }

  void pass_over_erased() override { given_->rows.pass_over_erased(); }

 private:
  struct Range {
    Range(Value its_value, const RangeMerge& plan, Execution& execution)
        : value(its_value), rows(*plan.scan, plan.key, plan.slots, execution) {}
    Bytes key() const { return rows.key(); }

    Value value;
    PeekedRows rows;
  };

  void open_ranges() {
    evaluate_.reset();
    const Value list = evaluate_(*plan_.list);
    if (list.is_null()) return;
    const Type type = plan_.list->type.element();
    for (const Value value : elements_of(Array(sorted_array(type, list, evaluate_.arena())))) {
      if (value.is_null() || (!ranges_.empty() && compare(type, ranges_.back().value, value) == 0)) continue;
      Range& range = ranges_.emplace_back(value, plan_, execution_);
      execution_.frame()[plan_.element] = value;
      range.rows.start();
      advance(range);
    }
  }

  void advance(Range& range) {
    execution_.frame()[plan_.element] =
        range.value;  // A scan of partitions starts each only when its turn has come.
    range.rows.advance();
    if (!range.rows.has_row()) return;
    waiting_.push_back(&range);
    std::ranges::push_heap(waiting_, std::greater(), &Range::key);
  }

  const RangeMerge& plan_;
  Execution& execution_;
  Evaluation evaluate_;
  std::deque<Range> ranges_;
  std::vector<Range*> waiting_;  // A heap of those that stand on a row.
  Range* given_ = nullptr;
};

}  // namespace

std::unique_ptr<Rows> RangeMerge::make_rows(Execution& execution) const {
  return std::make_unique<RangeMergeRows>(*this, execution);
}

void RangeMerge::explain(Explanation& explanation) const {
  explanation.step("Merge Append");
  explanation.detail("For Each Of", list);
  explanation.input(*scan);
}

}  // namespace spillway::sql
