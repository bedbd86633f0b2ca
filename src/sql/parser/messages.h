// The parse tree as protobuf-c sees it: messages that describe their own fields.
#pragma once

#include <absl/functional/function_ref.h>
#include <protobuf-c/protobuf-c.h>

#include <string>
#include <string_view>

#include "sql/types/arena.h"

namespace spillway::sql {

std::string pack(const ProtobufCMessage& message);
ProtobufCMessage* unpack(const ProtobufCMessageDescriptor& descriptor, std::string_view packed, Arena& arena);

void for_each_child(const ProtobufCMessage& message, absl::FunctionRef<void(ProtobufCMessage&)> visit);

// Forgets where in the text the message and those below it stood.
void clear_locations(ProtobufCMessage& message);

}  // namespace spillway::sql
