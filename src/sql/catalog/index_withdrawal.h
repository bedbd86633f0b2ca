// Which indexes and generated columns of an earlier version are out of use until sql/repair/index_upgrade.h has checked them.
//   IW1. Until the tables' records say so, it follows from one note, and every primary and standby makes the
//        same of that when it reads them. So a database opens without writing, as it must on a full log.
#pragma once

#include <memory>
#include <string>

#include "base/ids.h"
#include "spillway/database.h"
#include "sql/catalog/table.h"

namespace spillway::sql {

// How far the check has come, as txn::Note::rows_compared says.
struct UpgradeStage {
  static UpgradeStage decode(Bytes note);
  std::string encode() const;

  bool is_done = false;
  bool is_withdrawal_stored = false;  // That of the indexes.
  bool are_columns_marked = false;
  // Versions before 0.4.0 gave some expressions other values, and may have computed what is stored.
  bool has_old_expressions = false;
  bool has_found_harm = false;
};

Result<UpgradeStage> read_upgrade_stage(Database& database, Lsn position = max_lsn);

// IW1. The object itself, unless it is a table with an index or a column to withdraw.
std::shared_ptr<const Object> with_indexes_withdrawn(std::shared_ptr<const Object> object,
                                                     const UpgradeStage& stage);

[[noreturn]] void fail_outdated_column(const Table& table, const Column& column);

}  // namespace spillway::sql
