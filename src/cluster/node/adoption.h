// Users and orders lack this cluster's seal after an upgrade, a restore or a change of the secret. So do
// those that a storage node has forged, and nothing that storage nodes say can tell the two apart. The
// database nodes therefore remember by themselves which seal the rows bear (Watcher), and adopt others once.
#pragma once

#include <string_view>

#include "io/credentials.h"
#include "spillway/database.h"
#include "sql/catalog/seal_floors.h"

namespace spillway::cluster {

// Before any of them is read. `former_seal` is the one that they are known to bear, or empty.
Status adopt_users_and_orders(Database& database, const io::Credentials& credentials,
                              std::string_view former_seal, const sql::SealFloors& floors);

}  // namespace spillway::cluster
