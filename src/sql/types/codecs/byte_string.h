// Bytes spelled as text: bytea and uuid.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "sql/types/arena.h"

namespace spillway::sql {

inline constexpr size_t uuid_bytes = 16;

std::string_view parse_hex(std::string_view text, Arena& arena);
void append_hex(std::string_view bytes, std::string& out);

// Reads both of bytea's notations: \x6869, and hi\000 with octal escapes.
std::string_view parse_bytea(std::string_view text, Arena& arena);

std::optional<std::string_view> parse_uuid(std::string_view text, Arena& arena);
void append_uuid(std::string_view bytes, std::string& out);

}  // namespace spillway::sql
