#pragma once

#include <cstddef>
#include <string_view>

namespace spillway::sql {

// Like text.find(sought), but in linear time, and it can be interrupted. Use it whenever a client
// chooses both: the standard library's search for a million a's and a b among a's takes hours.
size_t find_bytes(std::string_view text, std::string_view sought);

}  // namespace spillway::sql
