#include "sql/types/enumeration.h"

#include <algorithm>

#include "base/bytes.h"

namespace spillway::sql {

Value EnumValue::pack(const EnumLabel& label, Arena& arena) {
  char* start = arena.allocate(sizeof label.rank + label.text.size());
  store(start, label.rank);
  label.text.copy(start + sizeof label.rank, label.text.size());
  return Value::of_bytes({start, sizeof label.rank + label.text.size()});
}

// Only a forged value is shorter.
int64_t EnumValue::rank() const { return bytes_.size() < sizeof(int64_t) ? 0 : load<int64_t>(bytes_.data()); }

const EnumLabel* EnumCatalog::find_label(Type type, std::string_view text) const {
  const std::span<const EnumLabel> labels = enum_of(type).labels;
  const auto found = std::ranges::find(labels, text, &EnumLabel::text);
  return found == labels.end() ? nullptr : &*found;
}

}  // namespace spillway::sql
