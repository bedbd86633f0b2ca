#include "sql/catalog/engine_errors.h"

namespace spillway::sql {
namespace {

constexpr SqlState kSnapshotTooOld{"72000"};

SqlError with_detail(SqlState state, std::string message, const Status& status) {
  SqlError error(state, std::move(message));
  error.detail = status.message();
  return error;
}

SqlState state_for(Code code) {
  switch (code) {
    case Code::lock_unavailable:
      return sqlstate::kLockNotAvailable;
    case Code::outcome_unknown:
      return sqlstate::kTransactionResolutionUnknown;
    case Code::overloaded:
    case Code::unavailable:
      return sqlstate::kInsufficientResources;
    case Code::disk_full:
      return sqlstate::kDiskFull;
    case Code::too_large:
      return sqlstate::kProgramLimitExceeded;
    case Code::fenced:
      return sqlstate::kAdminShutdown;
    case Code::read_only:
      return sqlstate::kReadOnlySqlTransaction;
    case Code::snapshot_too_old:
      return kSnapshotTooOld;
    case Code::not_permitted:
      return sqlstate::kInsufficientPrivilege;
    case Code::corrupt:
      return sqlstate::kDataCorrupted;
    case Code::io_error:
      return sqlstate::kIoError;
    default:
      return sqlstate::kInternalError;
  }
}

}  // namespace

SqlError to_sql_error(const Status& status) {
  switch (status.code()) {
    case Code::conflict:
      return with_detail(sqlstate::kSerializationFailure,
                         "could not serialize access due to concurrent update", status);
    case Code::deadlock:
      return with_detail(sqlstate::kDeadlockDetected, "deadlock detected", status);
    case Code::cancelled:
      return {sqlstate::kQueryCanceled, "canceling statement due to user request"};
    case Code::timed_out:
      return with_detail(sqlstate::kQueryCanceled, "canceling statement due to statement timeout", status);
    default:
      return {state_for(status.code()), std::string(status.message())};
  }
}

void fail(const Status& status) { throw to_sql_error(status); }

}  // namespace spillway::sql
