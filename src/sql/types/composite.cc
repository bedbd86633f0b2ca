#include "sql/types/composite.h"

#include <algorithm>
#include <deque>
#include <mutex>

#include "base/check.h"

namespace spillway::sql {
namespace {

struct Registry {
  std::mutex mutex;
  std::deque<std::vector<CompositeField>> shapes;
};

Registry& registry() {
  static Registry only;
  return only;
}

}  // namespace

Type composite_type(std::span<const CompositeField> fields) {
  auto& [mutex, shapes] = registry();
  const std::lock_guard held(mutex);
  const auto is_same = [&](const auto& shape) { return std::ranges::equal(shape, fields); };
  const auto number = std::ranges::find_if(shapes, is_same) - shapes.begin();
  if (number == std::ssize(shapes)) shapes.emplace_back(fields.begin(), fields.end());
  return {TypeId::record, static_cast<int32_t>(number)};
}

std::span<const CompositeField> fields_of(Type type) {
  if (!type.is(TypeId::record) || type.modifier == Type::no_modifier) return {};
  auto& [mutex, shapes] = registry();
  const std::lock_guard held(mutex);
  return shapes.at(type.modifier);
}

Value Composite::pack(Type type, std::span<const Value> values, Arena& arena) {
  const std::span<const CompositeField> fields = fields_of(type);
  CHECK(fields.size() == values.size());
  std::vector<Value> parts;
  for (size_t i = 0; i < fields.size(); ++i) {
    parts.insert(parts.end(), {Value::of_integer(oid_of(fields[i].type)), values[i]});
  }
  return Array::pack(parts, arena);
}

Type Composite::type_of(size_t field) const {
  return type_with_oid(static_cast<uint32_t>(parts_[2 * field].integer())).value();
}

}  // namespace spillway::sql
