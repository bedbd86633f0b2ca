// Which indexes of an earlier version are out of use until sql/repair/index_upgrade.h has checked them.
//   IW1. Until the tables' records say so, it follows from one note, and every primary and standby makes the
//        same of that when it reads them. So a database opens without writing, as it must on a full log.
#pragma once

#include <memory>
#include <string>

#include "base/ids.h"
#include "spillway/database.h"
#include "sql/catalog/table.h"

namespace spillway::sql {

// The stages before txn::indexes_current. Any other note means that the records do not say so yet.
inline constexpr Bytes stage_withdrawn = "held";
inline constexpr Bytes stage_harm_found = "harm";
inline constexpr Bytes stage_expressions_withdrawn = "expr";

Result<std::string> read_upgrade_stage(Database& database, Lsn position = max_lsn);
bool is_withdrawal_stored(Bytes stage);

// Whether an earlier version may have computed it otherwise.
bool may_have_other_value(std::string_view stored_text);
bool may_have_other_keys(const Index& index);

// IW1. The object itself, unless it is a table with an index to withdraw.
std::shared_ptr<const Object> with_indexes_withdrawn(std::shared_ptr<const Object> object, Bytes stage);

}  // namespace spillway::sql
