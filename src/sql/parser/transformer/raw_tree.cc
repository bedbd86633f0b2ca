#include "sql/parser/transformer/raw_tree.h"

#include <cstring>
#include <exception>
#include <span>

#include "base/bytes.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

template <typename Member>
Member member_at(const ProtobufCMessage& message, size_t offset) {
  Member member;
  std::memcpy(&member, reinterpret_cast<const char*>(&message) + offset, sizeof(member));
  return member;
}

// A Node is a union of some 240 kinds of message, of which only the one that is set is of interest.
std::span<const ProtobufCFieldDescriptor> fields_of(const ProtobufCMessage& message) {
  const ProtobufCMessageDescriptor* descriptor = message.descriptor;
  if (descriptor != &pg_query__node__descriptor) return {descriptor->fields, descriptor->n_fields};
  const auto kind = reinterpret_cast<const PgQuery__Node&>(message).node_case;
  const ProtobufCFieldDescriptor* field = protobuf_c_message_descriptor_get_field(descriptor, kind);
  return {field, field == nullptr ? 0U : 1U};
}

std::span<ProtobufCMessage* const> children_in(const ProtobufCMessage& message,
                                               const ProtobufCFieldDescriptor& field) {
  if (field.type != PROTOBUF_C_TYPE_MESSAGE) return {};
  if (field.label == PROTOBUF_C_LABEL_REPEATED) {
    return {member_at<ProtobufCMessage**>(message, field.offset),
            member_at<size_t>(message, field.quantifier_offset)};
  }
  const bool is_alternative = (field.flags & PROTOBUF_C_FIELD_FLAG_ONEOF) != 0;
  if (is_alternative && member_at<uint32_t>(message, field.quantifier_offset) != field.id) return {};
  return {reinterpret_cast<ProtobufCMessage* const*>(reinterpret_cast<const char*>(&message) + field.offset),
          1};
}

void for_each_child(const ProtobufCMessage& message, absl::FunctionRef<void(const ProtobufCMessage&)> visit) {
  for (const ProtobufCFieldDescriptor& field : fields_of(message)) {
    for (const ProtobufCMessage* child : children_in(message, field)) {
      if (child != nullptr) visit(*child);
    }
  }
}

void walk_message(const ProtobufCMessage& message, absl::FunctionRef<bool(const RawNode&)> visit) {
  check_for_interrupts();
  if (message.descriptor == &pg_query__node__descriptor &&
      !visit(reinterpret_cast<const RawNode&>(message))) {
    return;
  }
  for_each_child(message, [&](const ProtobufCMessage& child) { walk_message(child, visit); });
}

}  // namespace

ProtobufCMessage* unpack(const ProtobufCMessageDescriptor& descriptor, std::string_view packed,
                         Arena& arena) {
  // No exception may cross the library, so it is kept until the library has given up.
  struct Source {
    Arena& arena;
    std::exception_ptr failure;
  } source{arena};
  const auto allocate = [](void* owner, size_t bytes) -> void* {
    Source& from = *static_cast<Source*>(owner);
    try {
      return from.arena.allocate(bytes);
    } catch (...) {
      from.failure = std::current_exception();
      return nullptr;
    }
  };
  ProtobufCAllocator allocator{.alloc = allocate, .free = [](void*, void*) {}, .allocator_data = &source};
  ProtobufCMessage* message = protobuf_c_message_unpack(&descriptor, &allocator, packed.size(),
                                                        reinterpret_cast<const uint8_t*>(packed.data()));
  if (source.failure) std::rethrow_exception(source.failure);
  if (message == nullptr) fail(sqlstate::program_limit_exceeded, "statement is too large");
  return message;
}

RawNodes items_of(const RawNode& list) {
  return list.node_case == PG_QUERY__NODE__NODE_LIST ? nodes(list.list->items, list.list->n_items)
                                                     : RawNodes();
}

std::string_view string_of(const RawNode& node) {
  return node.node_case == PG_QUERY__NODE__NODE_STRING ? node.string->sval : "";
}

int32_t position_of(const RawNode& node) {
  const auto member = [](const ProtobufCMessage& message, const ProtobufCFieldDescriptor& field) {
    return reinterpret_cast<const char*>(&message) + field.offset;
  };
  const auto* content = *reinterpret_cast<const ProtobufCMessage* const*>(
      member(node.base, *protobuf_c_message_descriptor_get_field(node.base.descriptor, node.node_case)));
  const auto* location = protobuf_c_message_descriptor_get_field_by_name(content->descriptor, "location");
  return location == nullptr ? 0 : load<int32_t>(member(*content, *location)) + 1;
}

std::string_view kind_name(const RawNode& node) {
  std::string_view name = "nothing";
  for_each_child(node.base, [&](const ProtobufCMessage& content) { name = content.descriptor->short_name; });
  return name;
}

bool is_deeper_than(const ProtobufCMessage& message, TreeDepth most) {
  if (message.descriptor == &pg_query__node__descriptor) --most.nodes;
  --most.messages;
  bool is_deeper = most.nodes < 0 || most.messages < 0;
  for_each_child(
      message, [&](const ProtobufCMessage& child) { is_deeper = is_deeper || is_deeper_than(child, most); });
  return is_deeper;
}

void walk(const RawNode& node, absl::FunctionRef<bool(const RawNode&)> visit) {
  walk_message(node.base, visit);
}

}  // namespace spillway::sql
