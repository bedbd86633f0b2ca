// How deeply a statement nests, before the parser has seen it. That decides on which stack it is parsed, and
// bounds the expressions over which the grammar itself recurses. The whole tree is bounded in library.h.
#pragma once

#include <cstddef>
#include <string_view>

namespace spillway::sql {

// A bound, from the tokens alone, on the constructs that lie on one path of the parse tree. Long
// lists count for little: values, ANDs, ORs, WHENs and statements are siblings in the tree.
// Counting may stop once the bound has reached `enough`.
size_t nesting_bound(std::string_view sql, size_t enough);

}  // namespace spillway::sql
