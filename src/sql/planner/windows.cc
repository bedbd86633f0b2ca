#include "sql/planner/windows.h"

#include <algorithm>

#include "sql/executor/operators/sort.h"
#include "sql/expression/tree.h"

namespace spillway::sql {
namespace {

// Each is a level of recursion when the query runs.
constexpr size_t max_windows = 32;

bool are_same(std::span<const OrderKey> left, std::span<const OrderKey> right) {
  return std::ranges::equal(left, right, [](const OrderKey& one, const OrderKey& other) {
    return one.descending == other.descending && one.nulls_first == other.nulls_first &&
           equivalent(*one.value, *other.value);
  });
}

RankingFunction function_named(std::string_view name) {
  if (name == "row_number") return RankingFunction::row_number;
  return name == "rank" ? RankingFunction::rank : RankingFunction::dense_rank;
}

}  // namespace

const Expression* Windows::add(const WindowCall& call) {
  limit_list(call.partition.size() + call.order.size(), "a window definition");
  auto window = std::ranges::find_if(windows_, [&](const Window& known) {
    return are_same(known.partition, call.partition) && are_same(known.order, call.order);
  });
  if (window == windows_.end()) window = windows_.insert(window, {call.partition, call.order});
  if (windows_.size() > max_windows) {
    fail(sqlstate::statement_too_complex, "a query can have at most {} windows", max_windows);
  }
  const RankingFunction function = function_named(call.name);
  auto output = std::ranges::find(window->outputs, function, &Ranking::Output::function);
  if (output == window->outputs.end())
    output = window->outputs.insert(output, {function, planner_.add_slots(1)});
  return make_column(output->slot, TypeId::int8, fmt::format("{}()", call.name), planner_.arena());
}

bool Windows::is_read_by(const Expression& expression) const {
  return reads_column(expression, [&](Slot slot) {
    return std::ranges::any_of(windows_, [&](const Window& window) {
      return std::ranges::count(window.outputs, slot, &Ranking::Output::slot) > 0;
    });
  });
}

void Windows::rewrite_keys(absl::FunctionRef<const Expression*(const Expression&)> replacement) {
  for (Window& window : windows_) {
    for (OrderKey& key : window.partition) key.value = replacement(*key.value);
    for (OrderKey& key : window.order) key.value = replacement(*key.value);
  }
}

bool Windows::draw_volatile_keys_once() {
  rewrite_keys([&](const Expression& key) {
    if (!key.depends_on.is_volatile) return &key;
    planner_.note_key(key);
    const auto is_repeated = [&](const Assignment& drawn) { return equivalent(*drawn.value, key); };
    if (std::ranges::none_of(drawn_keys_, is_repeated)) drawn_keys_.push_back({planner_.add_slots(1), &key});
    return over_drawn_keys(key);
  });
  return !drawn_keys_.empty();
}

const Expression* Windows::over_drawn_keys(const Expression& expression) const {
  return rewrite(expression, planner_.arena(), [&](const Expression& node) -> const Expression* {
    if (!node.depends_on.is_volatile) return &node;
    for (const auto& [slot, key] : drawn_keys_) {
      if (equivalent(*key, node)) return make_column(slot, node.type, to_string(node), planner_.arena());
    }
    return nullptr;
  });
}

OperatorPointer Windows::plan(OperatorPointer input, std::vector<Slot> slots) {
  for (auto& [slot, key] : drawn_keys_) {
    key = planner_.fold(key);
    slots.push_back(slot);
  }
  if (!drawn_keys_.empty()) input = with_projection(std::move(input), drawn_keys_);
  for (const Window& window : windows_) {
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
    auto ranking = std::make_unique<Ranking>();
    for (const OrderKey& key : window.partition) ranking->partition.push_back(add_key(key));
    for (const OrderKey& key : window.order) ranking->order.push_back(add_key(key));
    ranking->outputs = window.outputs;
    if (!keys.empty()) {
      sort->input = with_projection(std::move(input), keys);
      input = std::move(sort);
    }
    ranking->input = std::move(input);
    input = std::move(ranking);
    for (const Ranking::Output& output : window.outputs) slots.push_back(output.slot);
  }
  return input;
}

}  // namespace spillway::sql
