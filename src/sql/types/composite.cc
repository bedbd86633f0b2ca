#include "sql/types/composite.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <charconv>
#include <deque>
#include <mutex>

#include "base/bytes.h"
#include "base/check.h"
#include "io/tasks/task.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

constexpr uint64_t has_domain_bit = 1 << 17;
constexpr size_t domain_digits = 10;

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
  if (!type.is(TypeId::record) || type.modifier < 0 || type.has_named_rows()) return {};
  auto& [mutex, shapes] = registry();
  const std::lock_guard held(mutex);
  return shapes.at(type.modifier);
}

// A word for the count, a word for each type, and then each name with a zero byte after it. If a field has a
// domain, its name begins with the digits of that.
std::string RowShape::encode(std::span<const CompositeField> fields) {
  std::string bytes;
  const auto append = [&](uint64_t word) { bytes.append(reinterpret_cast<const char*>(&word), sizeof word); };
  append(fields.size());
  for (const auto& [name, type, domain] : fields) {
    append(uint64_t{static_cast<uint32_t>(type.modifier)} << 32 | uint64_t{type.is_array} << 16 |
           (domain != 0 ? has_domain_bit : 0) | static_cast<uint64_t>(type.id));
  }
  for (const CompositeField& field : fields) {
    if (field.domain != 0) bytes += fmt::format("{:0{}}", field.domain, domain_digits);
    bytes.append(field.name).push_back('\0');
  }
  return bytes;
}

bool RowShape::describes(size_t fields) const {
  const size_t names_at = (fields + 1) * sizeof(uint64_t);
  return bytes_.size() >= names_at && size() == fields && bytes_.back() == '\0' &&
         std::cmp_equal(std::ranges::count(bytes_.substr(names_at), '\0'), fields);
}

size_t RowShape::size() const { return load<uint64_t>(bytes_.data()); }

Type RowShape::type_of(size_t field) const {
  const auto word = load<uint64_t>(bytes_.data() + (field + 1) * sizeof(uint64_t));
  return {static_cast<TypeId>(word & 0xffff), static_cast<int32_t>(word >> 32), (word >> 16 & 1) != 0};
}

std::vector<CompositeField> RowShape::fields() const {
  std::vector<CompositeField> all;
  for (std::string_view names = bytes_.substr((size() + 1) * sizeof(uint64_t)); !names.empty();) {
    const auto word = load<uint64_t>(bytes_.data() + (all.size() + 1) * sizeof(uint64_t));
    CompositeField field{names.substr(0, names.find('\0')), type_of(all.size())};
    names.remove_prefix(field.name.size() + 1);
    if ((word & has_domain_bit) != 0) {
      const std::string_view digits = field.name.substr(0, domain_digits);
      std::from_chars(digits.begin(), digits.end(), field.domain);
      field.name.remove_prefix(digits.size());
    }
    all.push_back(field);
  }
  return all;
}

Composite Composite::to_recurse_into(Value value) {
  constexpr size_t reserve_bytes = 64 * KiB;
  if (io::stack_bytes_left() < reserve_bytes)
    fail(sqlstate::statement_too_complex, "stack depth limit exceeded");
  return Composite(value);
}

Value Composite::field_as(size_t field, Type type) const {
  if (field < size() && type_of(field).unmodified() == type.unmodified()) return (*this)[field];
  fail(sqlstate::datatype_mismatch, "field {} of a row no longer has the type that the statement expects",
       field + 1);
}

Value Composite::pack(RowShape shape, std::span<const Value> values, Arena& arena) {
  CHECK(shape.size() == values.size());
  absl::InlinedVector<Value, 16> parts{Value::of_bytes(shape.bytes())};
  parts.insert(parts.end(), values.begin(), values.end());
  return Array::pack(parts, arena);
}

Value Composite::pack(Type type, std::span<const Value> values, Arena& arena) {
  return pack(RowShape(RowShape::encode(fields_of(type))), values, arena);
}

}  // namespace spillway::sql
