#include "sql/rows/entry_reader.h"

#include <algorithm>
#include <array>

#include "sql/rows/row_format.h"

namespace spillway::sql {

std::optional<EntryReader> EntryReader::of(const Table& table, const Index& index, std::vector<bool> wanted,
                                           std::vector<FixedColumn> fixed) {
  const auto step_for = [&](const IndexColumn& part) {
    Step step{part.column, key_field(table, part), order_of(type_of(table, part)).recovery.value};
    // Inverted bytes cannot be pointed at.
    if (part.is_computed() || (part.descending && step.recovery != KeyRecovery::integer))
      step.recovery = KeyRecovery::impossible;
    if (step.recovery != KeyRecovery::impossible) wanted[part.column] = false;
    return step;
  };
  const auto lacks_some = [&] { return std::ranges::count(wanted, true) > 0; };
  EntryReader reader;
  for (const FixedColumn& each : fixed) wanted[each.column] = false;
  reader.fixed_ = std::move(fixed);
  reader.is_unique_ = index.is_unique();
  for (const IndexColumn& part : index.columns) {
    if (reader.of_index_.emplace_back(step_for(part)).recovery == KeyRecovery::impossible)
      return std::nullopt;
  }
  if (const Index* primary = table.primary_key(); primary != nullptr && lacks_some()) {
    for (const IndexColumn& part : primary->columns) reader.of_row_key_.push_back(step_for(part));
  }
  return lacks_some() ? std::nullopt : std::optional(std::move(reader));
}

Bytes EntryReader::read(Bytes key, Bytes value, Value* row) const {
  for (const FixedColumn& each : fixed_) row[each.column] = each.value;
  for (const Step& step : of_index_) take(step, key, row);
  const Bytes row_key = is_unique_ ? value : key;  // I1, I2.
  Bytes rest = row_key;
  for (const Step& step : of_row_key_) take(step, rest, row);
  return row_key;
}

void EntryReader::take(const Step& step, Bytes& key, Value* row) {
  if (step.recovery == KeyRecovery::impossible) return skip_key(step.field, key);
  if (take_null_mark(step.field, key)) {
    row[step.column] = Value::null();
  } else if (step.field.descending) {
    std::array<char, 1 + sizeof(int64_t)> upright{};
    const Bytes inverted = key.substr(0, upright.size());
    std::ranges::transform(inverted, upright.begin(), [](char byte) { return static_cast<char>(~byte); });
    Bytes rest(upright.data(), inverted.size());
    row[step.column] = take_key_value(step.recovery, step.field.type.id, rest);
    key.remove_prefix(inverted.size() - rest.size());
  } else {
    row[step.column] = take_key_value(step.recovery, step.field.type.id, key);
  }
}

}  // namespace spillway::sql
