// The names by which RAISE and EXCEPTION know the SQLSTATEs.
#pragma once

#include <string_view>
#include <vector>

#include "sql/types/error.h"

namespace spillway::sql::procedural {

// Those that only functions raise.
namespace conditions {
inline constexpr SqlState diagnostics_without_handler{"0Z002"};
inline constexpr SqlState case_not_found{"20000"};
inline constexpr SqlState error_in_assignment{"22005"};
inline constexpr SqlState no_return_statement{"2F005"};
inline constexpr SqlState raise_exception{"P0001"};
inline constexpr SqlState no_data_found{"P0002"};
inline constexpr SqlState too_many_rows{"P0003"};
inline constexpr SqlState assert_failure{"P0004"};
}  // namespace conditions

bool is_state_code(std::string_view text);
// A few names have several. Fails with 42704 if it has none.
std::vector<std::string_view> states_named(std::string_view name);
// Whether a handler for `wanted` takes the error. That may be the code of a class, or empty for OTHERS.
bool handles(std::string_view wanted, SqlState raised);

}  // namespace spillway::sql::procedural
