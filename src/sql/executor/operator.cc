#include "sql/executor/operator.h"

#include <cstring>

#include "io/tasks/task.h"
#include "sql/types/error.h"

namespace spillway::sql {

void check_stack_depth() {
  // For the deepest query without either, one of whose expressions may parse a name or a definition.
  constexpr size_t reserve_bytes = 512 * KiB;
  if (io::stack_bytes_left() < reserve_bytes)
    fail(sqlstate::statement_too_complex, "stack depth limit exceeded");
}

void pack_slots(const Value* frame, std::span<const Slot> slots, std::string& packed) {
  packed.clear();
  for (const Slot slot : slots) {
    const Value& value = frame[slot];
    packed.append(reinterpret_cast<const char*>(&value), sizeof value);
    if (value.has_bytes()) packed.append(value.bytes());
  }
}

void unpack_slots(Bytes packed, std::span<const Slot> slots, Value* frame) {
  const char* at = packed.data();
  for (const Slot slot : slots) {
    Value value;
    std::memcpy(static_cast<void*>(&value), at, sizeof value);
    at += sizeof value;
    if (value.has_bytes()) {
      value = value.relocated(at);
      at += value.bytes().size();
    }
    frame[slot] = value;
  }
}

}  // namespace spillway::sql
