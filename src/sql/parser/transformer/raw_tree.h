// The tree as libpg_query gives it, through protobuf-c. Nothing outside sql/parser may see it.
#pragma once

#include <absl/functional/function_ref.h>
#include <pg_query/pg_query.pb-c.h>

#include <span>
#include <string_view>

#include "sql/types/arena.h"

namespace spillway::sql {

using RawNode = PgQuery__Node;
using RawNodes = std::span<const RawNode* const>;

ProtobufCMessage* unpack(const ProtobufCMessageDescriptor& descriptor, std::string_view packed, Arena& arena);

// protobuf-c splits a list into two members: nodes(select.target_list, select.n_target_list).
inline RawNodes nodes(RawNode* const* first, size_t count) { return {first, count}; }

// The items of a List node.
RawNodes items_of(const RawNode& list);
// The text of a String node, or nothing for any other node.
std::string_view string_of(const RawNode& node);
// protobuf-c gives absent text as an empty string.
inline bool is_given(const char* text) { return text != nullptr && *text != '\0'; }
// Tools spell out defaults, such as TABLESPACE pg_default.
inline bool is_other_than(const char* text, std::string_view usual) {
  return is_given(text) && text != usual;
}
// The name of the node's message, such as "CreateTrigStmt".
std::string_view kind_name(const RawNode& node);

// A Node is a message that holds one other.
struct TreeDepth {
  int nodes;
  int messages;
};

// It goes no deeper than that itself, and passes no preemption point.
bool is_deeper_than(const ProtobufCMessage& message, TreeDepth most);

// Calls `visit` for the node and those below it, parents first. False skips a node's children.
void walk(const RawNode& node, absl::FunctionRef<bool(const RawNode&)> visit);

// In the text, counted from 1. Zero if the node has none.
int32_t position_of(const RawNode& node);

}  // namespace spillway::sql
