#include "sql/catalog/engine_errors.h"

namespace spillway::sql {
namespace {

SqlError with_detail(SqlState state, std::string message, const Status& status) {
  SqlError error(state, std::move(message));
  error.detail = status.message();
  return error;
}

SqlState state_for(Code code) {
  switch (code) {
    case Code::lock_unavailable:
      return sqlstate::lock_not_available;
    case Code::outcome_unknown:
      return sqlstate::transaction_resolution_unknown;
    case Code::overloaded:
    case Code::unavailable:
      return sqlstate::insufficient_resources;
    case Code::disk_full:
      return sqlstate::disk_full;
    case Code::too_large:
      return sqlstate::program_limit_exceeded;
    case Code::fenced:
      return sqlstate::admin_shutdown;
    case Code::read_only:
      return sqlstate::read_only_sql_transaction;
    case Code::snapshot_too_old:
      return sqlstate::snapshot_too_old;
    case Code::not_permitted:
      return sqlstate::insufficient_privilege;
    case Code::corrupt:
      return sqlstate::data_corrupted;
    case Code::io_error:
      return sqlstate::io_error;
    default:
      return sqlstate::internal_error;
  }
}

}  // namespace

SqlError to_sql_error(const Status& status) {
  switch (status.code()) {
    case Code::conflict:
      return with_detail(sqlstate::serialization_failure,
                         "could not serialize access due to concurrent update", status);
    case Code::deadlock:
      return with_detail(sqlstate::deadlock_detected, "deadlock detected", status);
    case Code::cancelled:
      return {sqlstate::query_canceled, "canceling statement due to user request"};
    case Code::timed_out:
      return with_detail(sqlstate::query_canceled, "canceling statement due to statement timeout", status);
    default:
      return {state_for(status.code()), std::string(status.message())};
  }
}

void fail(const Status& status) { throw to_sql_error(status); }

}  // namespace spillway::sql
