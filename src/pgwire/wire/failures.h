// The errors that arise in the protocol rather than in SQL.
#pragma once

#include <memory>

#include "base/status.h"
#include "sql/session/session.h"

namespace spillway::pgwire {

template <typename... Arguments>
[[gnu::cold]] sql::Failure failure(sql::SqlState state, fmt::format_string<Arguments...> format,
                                   Arguments&&... arguments) {
  return std::make_unique<sql::SqlError>(state, fmt::format(format, std::forward<Arguments>(arguments)...));
}

sql::Failure malformed(std::string_view message_name);

// What to tell a client from which nothing more can be read.
sql::Failure link_failure(const Status& status);

}  // namespace spillway::pgwire
