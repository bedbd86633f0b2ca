// An earlier version admitted rows by its own reading of a table's checks, domains and generated columns.
//   RU1. A check that an old row breaks becomes NOT VALID, and so does the partitioned table's of which it is
//        a copy.
//   RU2. No row is changed, since that would fire triggers or bypass them. One that breaks a domain, or has
//        another value than its generated column gives, keeps the upgrade from ending until it is updated.
//   RU3. A check that the table's owner cannot compute in a fresh session that only reads becomes NOT VALID
//        too. A domain or a generated column has no such state, so it gets only a warning. But such a column of a
//        database from before 0.4.0 is treated as in RU2, since its values may be outdated.
//   RU4. A check that reads the clock had to hold only when its row was written.
//   RU5. A generated column cannot be read, in its table or through the partitioned one, from the start (IW1)
//        until a scan has found no outdated value in it.
#pragma once

#include "sql/catalog/index_withdrawal.h"
#include "sql/repair/rebuild.h"

namespace spillway::sql {

Status check_rules_again(const RebuildTools& tools, ObjectId table, const UpgradeStage& stage);
// For when all tables obey their rules. A copy of a marked column is marked too.
Status release_outdated_columns(const RebuildTools& tools);

}  // namespace spillway::sql
