// Users and orders lack this cluster's seal after an upgrade, a restore or a change of the secret. So do
// those that a storage node has forged, and nothing in the pages can tell the two apart. The database nodes
// therefore remember by themselves at which point of the log the rows were sealed, and adopt others once.
#pragma once

#include <string>
#include <vector>

#include "cluster/node/succession.h"
#include "spillway/database.h"
#include "sql/catalog/seal.h"

namespace spillway::cluster {

// What the operator has said, in the flags of this node.
struct Trust {
  bool in_all_rows = false;
  std::vector<io::Address> in_keepers;
};

// Before any of them is read.
Status adopt_users_and_orders(Database& database, sql::Seal& seal, const Trust& trust,
                              const Succession& succession);
// They count already, so if this fails, as while the log is full, it can be tried again later.
Status seal_users_and_orders(Database& database, sql::Seal& seal, const Succession& succession);

// For people: the users and orders that are there and do not count. Empty if there are none.
Result<std::string> describe_ignored_rows(Database& database, const sql::Seal& seal);

// SE5 in sql/catalog/seal.h. It returns when the task is cancelled.
void keep_raising_the_common_floor(Database& database, sql::Seal& seal);

}  // namespace spillway::cluster
