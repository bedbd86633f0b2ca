// What a repair that gives up rows does about the foreign keys from and to their table.
//   OR1. The commit that gives up the rows makes those keys NOT VALID. Each becomes valid again only once all
//        its rows have been checked, so a repair that is killed in between leaves no orphan under a valid
//        key.
#pragma once

#include <string>
#include <vector>

#include "sql/repair/repair_session.h"

namespace spillway::sql {

struct DoubtedKey {
  ObjectId table;
  ObjectId key;
  std::string description;
};

// It gives those that were valid, the partitioned tables' last.
std::vector<DoubtedKey> invalidate_foreign_keys(const RebuildTools& tools, RepairSession& session);
// After the commit, beside the traffic. It gives a line for each key that stays NOT VALID.
std::string validate_again(const RebuildTools& tools, const std::vector<DoubtedKey>& keys);

}  // namespace spillway::sql
