// A keeper's id is drawn in two halves: one when its directory is created or restored, and one when that is
// first opened, since one new directory may be copied to all machines. So even a copy that never ran can be
// told from a directory that was made anew.
#pragma once

#include "base/ids.h"
#include "base/node_id.h"

namespace spillway::log {

inline constexpr uint64_t creation_bits = 0xffff'ffff'0000'0000;
// Of a directory that an earlier release has created, and given no id.
inline constexpr NodeId unknown_creation{creation_bits};

constexpr NodeId id_at_creation(uint64_t random) { return NodeId{random & creation_bits}; }
constexpr bool is_whole(NodeId id) { return (raw(id) & ~creation_bits) != 0; }
// `created` is no_node for an empty directory.
constexpr NodeId id_at_first_start(NodeId created, uint64_t random) {
  return NodeId{(created == no_node ? random : raw(created) | (random & ~creation_bits)) | 1};
}
constexpr bool is_of_unknown_creation(NodeId id) { return id_at_creation(raw(id)) == unknown_creation; }
constexpr bool are_of_one_creation(NodeId one, NodeId other) {
  return id_at_creation(raw(one)) == id_at_creation(raw(other)) && !is_of_unknown_creation(one);
}

}  // namespace spillway::log
