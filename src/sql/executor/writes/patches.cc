// The part of TableWriter that changes a stored row in place.
#include <algorithm>

#include "sql/catalog/engine_errors.h"
#include "sql/executor/operators/scan.h"
#include "sql/executor/writes/table_writer.h"

namespace spillway::sql {

// A key that a foreign key refers to has an index.
std::optional<RowPatch> TableWriter::patch_for(std::span<const uint16_t> columns) const {
  const auto is_touched = [&](const std::vector<uint16_t>& others) {
    return std::ranges::find_first_of(others, columns) != others.end();
  };
  if (partition_map_ != nullptr || triggers_ || has_generated_ || !references_.to_parents.empty() ||
      std::ranges::any_of(columns_of_indexes_, is_touched))
    return std::nullopt;
  return RowPatch::of(table_, columns);
}

void TableWriter::patch(Execution& execution, Bytes key, std::string& value, const RowPatch& patch,
                        const Value* old_row, const Value* new_row) const {
  check_updated_row(execution, key, old_row, new_row);
  patch.apply(new_row, value);
  or_fail(execution.transaction().put(table_.tree, key, value, &format_,
                                      parts_left_out(execution, unchanged_parts_)));
  if (published_) capture(execution, old_row, new_row);
}

}  // namespace spillway::sql
