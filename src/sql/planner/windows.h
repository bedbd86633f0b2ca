// Windows plans the window functions of one query. Each distinct OVER clause takes one sort.
#pragma once

#include <vector>

#include "sql/executor/operators/ranking.h"
#include "sql/executor/operators/window.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

class Windows {
 public:
  explicit Windows(Planner& planner) : planner_(planner) {}

  // Returns the column in which its result appears.
  const Expression* add(const WindowCall& call);
  bool empty() const { return windows_.empty(); }
  bool is_read_by(const Expression& expression) const;
  // Then a condition on that value keeps or drops whole partitions, and changes no result.
  bool all_partition_by(const Expression& value) const;

  void rewrite_keys(absl::FunctionRef<const Expression*(const Expression&)> replacement);
  // A volatile key has one value in a row, however many windows and outputs repeat it. False if there is
  // none.
  bool draw_volatile_keys_once();
  const Expression* over_drawn_keys(const Expression& expression) const;
  // The order in which it needs its input, and that in which it leaves the rows.
  std::vector<OrderKey> first_order() const { return windows_.front().keys(); }
  std::vector<OrderKey> last_order() const { return windows_.back().keys(); }
  bool has_one_order() const { return windows_.size() == 1; }
  // Whether the value is the position or the rank of a row in that order.
  bool ranks_all_rows(const Expression& value) const;

  // `slots` are those of the input that must come through the sorts.
  OperatorPointer plan(OperatorPointer input, std::vector<Slot> slots, bool has_first_order);

 private:
  struct Window {
    std::vector<OrderKey> keys() const;
    std::vector<OrderKey> partition;
    std::vector<OrderKey> order;
    std::vector<WindowAggregation::Output> outputs = {};
  };

  OperatorPointer plan_calls(Window& window, OperatorPointer input, std::vector<KeyPart> partition,
                             std::vector<KeyPart> order, std::vector<Slot> slots);

  Planner& planner_;
  std::vector<Window> windows_;
  std::vector<Assignment> drawn_keys_;
};

}  // namespace spillway::sql
