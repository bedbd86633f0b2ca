// A storage node's side of `spillway rotate-key`. No key crosses the network, only its id: each node asks its
// own file or command.
#pragma once

#include <string>

#include "io/environment.h"
#include "storage/node.h"

namespace spillway::cluster {

// The node must outlive its server's handlers.
void serve_key_rotation(io::Environment& environment, storage::Node& node);

// The id of the key that the node's file or command now gives first, or empty if it has neither.
Result<std::string> ask_for_offered_key(io::Environment& environment, ClusterId cluster,
                                        const io::Address& node);
// Has the node wrap its data keys under that key, unless its file or command has changed again.
Status order_rotation(io::Environment& environment, ClusterId cluster, const io::Address& node,
                      const std::string& key_id);

}  // namespace spillway::cluster
