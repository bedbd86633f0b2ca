#include "sql/executor/operator.h"

#include <cstring>

#include "io/tasks/task.h"
#include "sql/expression/tree.h"
#include "sql/types/error.h"

namespace spillway::sql {

size_t deepest_of(std::span<const OperatorPointer> operators) {
  size_t deepest = 0;
  for (const OperatorPointer& each : operators) deepest = std::max(deepest, each->depth());
  return deepest;
}

// A stable function may ask the session, except for those on times, which only read the TimeContext.
bool is_parallel_safe(const Expression* expression, Execution& owner) {
  const auto is_time = [](const Expression* node) {
    return category_of(node->type.element()) == TypeCategory::date_time;
  };
  const auto is_safe = [&](const Expression& node) {
    if (node.subquery != nullptr) return node.arguments.empty() && owner.cache().has_result(node.subquery);
    if (node.external != nullptr || !is_parallel_safe(node.element, owner)) return false;
    if (node.stability != Stability::stable) return node.stability == Stability::immutable;
    return is_time(&node) || std::ranges::any_of(node.arguments, is_time);
  };
  bool are_all_safe = true;
  if (expression != nullptr)
    visit(*expression, [&](const Expression& node) { return are_all_safe = are_all_safe && is_safe(node); });
  return are_all_safe;
}

bool is_parallel_safe(std::span<const Assignment> assignments, Execution& owner) {
  return std::ranges::all_of(assignments,
                             [&](const Assignment& each) { return is_parallel_safe(each.value, owner); });
}

void check_depth(const Operator& root) {
  const size_t depth = root.depth();
  if (depth > max_operator_depth)
    fail(sqlstate::statement_too_complex, "the query's plan is nested too deeply");
  check_for_interrupts(static_cast<int32_t>(depth));
}

void check_stack_depth() {
  // The deepest expression may in turn parse a name or a definition.
  constexpr size_t reserve_bytes = 3 * MiB;
  if (io::stack_bytes_left() < reserve_bytes)
    fail(sqlstate::statement_too_complex, "stack depth limit exceeded");
}

void pack_slots(const Value* frame, std::span<const Slot> slots, std::string& packed) {
  packed.clear();
  for (const Slot slot : slots) {
    const Value& value = frame[slot];
    packed.append(reinterpret_cast<const char*>(&value), sizeof value);
    if (value.has_bytes()) packed.append(value.bytes());
  }
}

size_t unpack_slots(Bytes packed, std::span<const Slot> slots, Value* frame) {
  const char* at = packed.data();
  for (const Slot slot : slots) {
    Value value;
    std::memcpy(static_cast<void*>(&value), at, sizeof value);
    at += sizeof value;
    if (value.has_bytes()) {
      value = value.relocated(at);
      at += value.bytes().size();
    }
    frame[slot] = value;
  }
  return at - packed.data();
}

}  // namespace spillway::sql
