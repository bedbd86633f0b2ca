#include "sql/planner/windows.h"

#include <algorithm>

#include "sql/executor/operators/sort.h"
#include "sql/expression/tree.h"
#include "sql/planner/cost.h"

namespace spillway::sql {
namespace {

// Each is a level of recursion when the query runs.
constexpr size_t max_windows = 32;

// All that it computes for each row, besides the keys of its window.
std::vector<const Expression**> inputs_of(WindowCall& call) {
  std::vector<const Expression**> inputs;
  for (const Expression*& argument : call.arguments) inputs.push_back(&argument);
  for (FrameBound* bound : {&call.start, &call.end}) {
    if (bound->limit != nullptr) inputs.insert(inputs.end(), {&bound->key, &bound->limit});
  }
  return inputs;
}

bool are_same(const WindowCall& left, const WindowCall& right) {
  const auto is_same = [](const Expression* one, const Expression* other) {
    return one == nullptr || other == nullptr ? one == other
                                              : equivalent(*one, *other) && !one->depends_on.is_volatile;
  };
  return left.name == right.name && left.frame == right.frame &&
         is_same(left.start.offset, right.start.offset) && is_same(left.end.offset, right.end.offset) &&
         std::ranges::equal(left.arguments, right.arguments, is_same);
}

}  // namespace

const Expression* Windows::add(const WindowCall& call) {
  limit_list(call.partition.size() + call.order.size(), "a window definition");
  auto window = std::ranges::find_if(windows_, [&](const Window& known) {
    return same_order(known.partition, call.partition) && same_order(known.order, call.order);
  });
  if (window == windows_.end()) window = windows_.insert(window, {call.partition, call.order});
  if (windows_.size() > max_windows) {
    fail(sqlstate::statement_too_complex, "a query can have at most {} windows", max_windows);
  }
  limit_list(window->outputs.size(), "the functions of a window");
  auto output =
      std::ranges::find_if(window->outputs, [&](const auto& known) { return are_same(known.call, call); });
  if (output == window->outputs.end()) output = window->outputs.insert(output, {call, planner_.add_slots(1)});
  return make_column(output->slot, call.type, fmt::format("{}()", call.name), planner_.arena());
}

bool Windows::is_read_by(const Expression& expression) const {
  return reads_column(expression, [&](Slot slot) {
    return std::ranges::any_of(windows_, [&](const Window& window) {
      return std::ranges::count(window.outputs, slot, &WindowAggregation::Output::slot) > 0;
    });
  });
}

bool Windows::all_partition_by(const Expression& value) const {
  return std::ranges::all_of(windows_, [&](const Window& window) {
    return std::ranges::any_of(window.partition,
                               [&](const OrderKey& key) { return equivalent(*key.value, value); });
  });
}

void Windows::rewrite_keys(absl::FunctionRef<const Expression*(const Expression&)> replacement) {
  for (Window& window : windows_) {
    for (OrderKey& key : window.partition) key.value = replacement(*key.value);
    for (OrderKey& key : window.order) key.value = replacement(*key.value);
    for (auto& [call, slot] : window.outputs) {
      for (const Expression** input : inputs_of(call)) *input = replacement(**input);
    }
  }
}

bool Windows::draw_volatile_keys_once() {
  const auto draw = [&](const Expression& key) {
    if (!key.depends_on.is_volatile) return &key;
    planner_.note_key(key);
    const auto is_repeated = [&](const Assignment& drawn) { return equivalent(*drawn.value, key); };
    if (std::ranges::none_of(drawn_keys_, is_repeated)) drawn_keys_.push_back({planner_.add_slots(1), &key});
    return over_drawn_keys(key);
  };
  for (Window& window : windows_) {
    for (OrderKey& key : window.partition) key.value = draw(*key.value);
    for (OrderKey& key : window.order) key.value = draw(*key.value);
  }
  return !drawn_keys_.empty();
}

const Expression* Windows::over_drawn_keys(const Expression& expression) const {
  return rewrite(expression, planner_.arena(), [&](const Expression& node) -> const Expression* {
    if (!node.depends_on.is_volatile) return &node;
    for (const auto& [slot, key] : drawn_keys_) {
      if (equivalent(*key, node)) return make_column_for(slot, node, to_string(node), planner_.arena());
    }
    return nullptr;
  });
}

std::vector<OrderKey> Windows::Window::keys() const {
  std::vector<OrderKey> all = partition;
  all.insert(all.end(), order.begin(), order.end());
  return all;
}

bool Windows::ranks_all_rows(const Expression& value) const {
  return has_one_order() && windows_.front().partition.empty() && value.kind == ExpressionKind::column &&
         std::ranges::any_of(windows_.front().outputs, [&](const WindowAggregation::Output& output) {
           return output.slot == value.index && output.call.function <= WindowFunction::dense_rank;
         });
}

OperatorPointer Windows::plan(OperatorPointer input, std::vector<Slot> slots, bool has_first_order) {
  for (auto& [slot, key] : drawn_keys_) {
    key = planner_.fold(key);
    slots.push_back(slot);
  }
  if (!drawn_keys_.empty()) input = with_projection(std::move(input), drawn_keys_);
  for (Window& window : windows_) {
    auto sort = std::make_unique<Sort>();
    sort->slots = slots;
    // The keys are computed once, for the sort and the ranking.
    std::vector<Assignment> keys;
    const auto add_key = [&](const OrderKey& key) {
      const auto [slot, value] =
          keys.emplace_back(Assignment{planner_.add_slots(1), planner_.fold(key.value)});
      sort->slots.push_back(slot);
      return sort->key.emplace_back(
          KeyPart{{value->type, true, key.descending, key.nulls_first},
                  make_column(slot, value->type, label_of(*value), planner_.arena())});
    };
    std::vector<KeyPart> partition;
    std::vector<KeyPart> order;
    for (const OrderKey& key : window.partition) partition.push_back(add_key(key));
    for (const OrderKey& key : window.order) order.push_back(add_key(key));
    std::vector<Slot> sorted_slots = sort->slots;
    input = with_projection(std::move(input), keys);
    if (!std::exchange(has_first_order, false) && !keys.empty()) {
      sort->input = std::move(input);
      input = std::move(sort);
    }
    input =
        plan_calls(window, std::move(input), std::move(partition), std::move(order), std::move(sorted_slots));
    for (const auto& [call, slot] : window.outputs) slots.push_back(slot);
  }
  return input;
}

OperatorPointer Windows::plan_calls(Window& window, OperatorPointer input, std::vector<KeyPart> partition,
                                    std::vector<KeyPart> order, std::vector<Slot> slots) {
  auto ranking = std::make_unique<Ranking>();
  auto aggregation = std::make_unique<WindowAggregation>();
  std::vector<Assignment> inputs;
  for (auto [call, slot] : window.outputs) {
    if (call.function <= WindowFunction::dense_rank) {
      ranking->outputs.push_back({call.function, slot});
      slots.push_back(slot);
      continue;
    }
    if (call.function <= WindowFunction::cume_dist) {
      call.frame = {.start = ast::WindowFrame::Edge::current_row};
      call.start = call.end = {};
    }
    for (const Expression** value : inputs_of(call)) {
      slots.push_back(inputs.emplace_back(Assignment{planner_.add_slots(1), planner_.fold(*value)}).slot);
      *value = make_column(slots.back(), (*value)->type, "", planner_.arena());
    }
    aggregation->outputs.push_back({std::move(call), slot});
  }
  if (!ranking->outputs.empty()) {
    ranking->partition = partition;
    ranking->order = order;
    ranking->input = std::move(input);
    input = std::move(ranking);
  }
  if (aggregation->outputs.empty()) return input;
  aggregation->input = with_projection(std::move(input), std::move(inputs));
  aggregation->partition = std::move(partition);
  aggregation->order = std::move(order);
  aggregation->slots = std::move(slots);
  return aggregation;
}

}  // namespace spillway::sql
