// The id of a storage node without a log, which is a file in its directory. A keeper's is in its control
// file.
#pragma once

#include <string>

#include "base/node_id.h"
#include "io/environment.h"

namespace spillway::storage {

// Whether the directory had pages before it had an id, as after an upgrade or a restore. It may then have
// been removed at a time when no id could be noted for it.
constexpr bool is_upgraded(NodeId id) { return (raw(id) & 1) != 0; }

// Draws one if the directory has none, or has lost its pages.
Result<NodeId> open_store_id(io::Environment& environment, const std::string& node_directory);

std::string store_id_path(const std::string& node_directory);
std::string encode_store_id(NodeId id);

}  // namespace spillway::storage
