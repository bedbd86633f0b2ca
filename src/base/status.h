// Making and passing on errors inside the project. Status itself is part of the public API.
#pragma once

#include <fmt/core.h>

#include "spillway/status.h"  // IWYU pragma: export

namespace spillway {

template <typename... Arguments>
[[gnu::cold]] Status error(Code code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

}  // namespace spillway

template <>
struct fmt::formatter<spillway::Status> : fmt::formatter<std::string_view> {
  auto format(const spillway::Status& status, format_context& context) const {
    return formatter<std::string_view>::format(status.to_string(), context);
  }
};

#define RETURN_IF_ERROR(expression)                                                              \
  do {                                                                                           \
    if (::spillway::Status status_to_return = (expression); !status_to_return.ok()) [[unlikely]] \
      return status_to_return;                                                                   \
  } while (false)

#define SPILLWAY_PASTE(a, b) a##b
#define SPILLWAY_UNIQUE(name, line) SPILLWAY_PASTE(name, line)

// ASSIGN_OR_RETURN(const int count, count_pages());
#define ASSIGN_OR_RETURN(target, expression)                 \
  auto SPILLWAY_UNIQUE(result_, __LINE__) = (expression);    \
  if (!SPILLWAY_UNIQUE(result_, __LINE__).ok()) [[unlikely]] \
    return SPILLWAY_UNIQUE(result_, __LINE__).status();      \
  target = *std::move(SPILLWAY_UNIQUE(result_, __LINE__))
