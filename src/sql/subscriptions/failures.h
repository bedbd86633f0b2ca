#pragma once

#include <absl/functional/function_ref.h>

#include <new>

#include "sql/catalog/engine_errors.h"
#include "sql/session/session.h"
#include "sql/types/interrupts.h"
#include "sql/types/memory_charge.h"

namespace spillway::sql {

// For the top of a task, which no exception may leave.
inline Failure failure_of(absl::FunctionRef<void()> work) try {
  work();
  return nullptr;
} catch (SqlError& error) {
  return std::make_unique<SqlError>(std::move(error));
} catch (const Interrupted& interrupted) {
  return std::make_unique<SqlError>(to_sql_error(interrupted.reason));
} catch (const std::bad_alloc&) {
  return std::make_unique<SqlError>(out_of_memory_error());
}

}  // namespace spillway::sql
