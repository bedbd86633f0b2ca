// An earlier version admitted rows by its own reading of a table's checks, domains and generated columns.
//   RU1. A check that an old row breaks becomes NOT VALID, and so does the partitioned table's of which it is
//        a copy.
//   RU2. No row is changed, since that would fire triggers or bypass them. One that breaks a domain, or has
//        another value than its generated column gives, keeps the upgrade from ending until it is updated.
//   RU3. A rule that the table's owner cannot compute in a fresh session that only reads stays as it is, with
//        a warning. VALIDATE CONSTRAINT could not make such a check valid again.
#pragma once

#include "sql/repair/rebuild.h"

namespace spillway::sql {

// It reads the table only if one of its rules may have another value in this version.
Status check_rules_again(const RebuildTools& tools, ObjectId table);

}  // namespace spillway::sql
