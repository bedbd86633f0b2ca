// An earlier version admitted rows by its own reading of a table's checks, domains and generated columns.
//   RU1. A check that an old row breaks becomes NOT VALID, and so does the partitioned table's of which it is
//        a copy.
//   RU2. No row is changed, since that would fire triggers or bypass them. One that has another value than
//        its generated column gives keeps the upgrade from ending until it is updated. So does one that breaks
//        a domain, if a version before 0.4.0 may have admitted it.
//   RU3. A check that the table's owner cannot compute in a fresh session that only reads becomes NOT VALID
//        too. A domain or a generated column has no such state, so the column is marked as unchecked until it is
//        defined again. So is one whose domain a row of 0.4.0 breaks, since the domain's function may read a table
//        that has changed. But a generated column from before 0.4.0 is treated as in RU2.
//   RU4. A check that reads the clock had to hold only when its row was written.
//   RU5. A generated column cannot be read, in its table or through the partitioned one, from the start (IW1)
//        until a scan has found no outdated value in it. Triggers get a value that is computed afresh.
#pragma once

#include <string>
#include <vector>

#include "sql/catalog/index_withdrawal.h"
#include "sql/repair/rebuild.h"

namespace spillway::sql {

Status check_rules_again(const RebuildTools& tools, ObjectId table, const UpgradeStage& stage);
// RU3. A sentence for each such column.
std::vector<std::string> describe_unchecked_columns(const Catalog& catalog);

}  // namespace spillway::sql
