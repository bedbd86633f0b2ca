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

// Whether it tells of the server's or the transaction's condition, and so would not have been avoided by
// leaving a row out.
inline bool is_fault(const SqlError& error) {
  const std::string_view kind = error.state.code.substr(0, 2);
  return !error.raised_code &&
         (kind == "08" || kind == "40" || kind == "53" || kind == "57" || kind == "58" || kind == "72");
}

// For a commit that a statement makes beside its own transaction. Whatever became of it, the client's has not
// been committed.
inline Status as_side_commit(const Status& status) {
  return status.is(Code::outcome_unknown) ? Status(Code::unavailable, std::string(status.message())) : status;
}

}  // namespace spillway::sql
