// Carries the signed head of users and orders through a backup, from the witnesses of one cluster to those of
// the restored one. The pages cannot carry it: a store that has forged a user can forge or drop their head too.
// Only tasks may call it.
#pragma once

#include <string>
#include <vector>

#include "io/environment.h"
#include "log/protocol/lineage.h"

namespace spillway::cluster {

// The newest head of that log that the keepers and etcd show. It stops asking once it has a proof (WQ2), and
// does without those that do not answer, unless most keepers do not. Empty if nobody has one, or there is no secret.
Result<std::string> find_head_for_backup(io::Environment& environment, ClusterId cluster,
                                         const std::vector<io::Address>& keepers,
                                         const std::vector<io::Address>& etcd, const log::Lineage& lineage);

// WQ4. For the directory of a keeper that has been restored, and not yet started. With an empty head, only
// one in the pages will count, and only if the key of this process or of the primary verifies it.
Status leave_head_of_backup(io::Environment& environment, const std::string& node_directory, Bytes head);

}  // namespace spillway::cluster
