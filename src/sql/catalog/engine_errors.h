// Where the engine's Status becomes the SQL layer's exception, with PostgreSQL's SQLSTATE.
#pragma once

#include <utility>

#include "spillway/status.h"
#include "sql/types/error.h"

namespace spillway::sql {

SqlError to_sql_error(const Status& status);

[[noreturn, gnu::cold]] void fail(const Status& status);

inline void or_fail(const Status& status) {
  if (!status.ok()) [[unlikely]] {
    fail(status);
  }
}

template <typename T>
T or_fail(Result<T> result) {
  if (!result.ok()) [[unlikely]] {
    fail(result.status());
  }
  return *std::move(result);
}

}  // namespace spillway::sql
