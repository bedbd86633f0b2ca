// EntryReader takes columns from an entry of a secondary index, so that the row need not be fetched. An entry
// holds those of the index and of the primary key, but not every type can be read back from its key.
#pragma once

#include <optional>
#include <vector>

#include "sql/catalog/table.h"
#include "sql/rows/key_format.h"
#include "sql/types/descriptor.h"

namespace spillway::sql {

class EntryReader {
 public:
  struct FixedColumn {
    size_t column;
    Value value;
  };

  // Nothing unless the entries give all the `wanted` columns that are not `fixed`, and all of the index's
  // own.
  static std::optional<EntryReader> of(const Table& table, const Index& index, std::vector<bool> wanted,
                                       std::vector<FixedColumn> fixed);

  // Returns the row's key. The values point into the entry.
  Bytes read(Bytes key, Bytes value, Value* row) const;

 private:
  struct Step {
    uint16_t column;
    KeyField field;
    KeyRecovery recovery;
  };

  static void take(const Step& step, Bytes& key, Value* row);

  std::vector<Step> of_index_;
  std::vector<Step> of_row_key_;
  std::vector<FixedColumn> fixed_;
  bool is_unique_ = false;
};

}  // namespace spillway::sql
