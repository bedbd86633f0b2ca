// TransactionLoss says who hears that a transaction is gone for a reason which PostgreSQL does not have: its
// session was lost with a primary or a link, or the cluster refused it (R21, journal/lost-transactions.md).
// In PostgreSQL a DEALLOCATE or a SAVEPOINT cannot fail in a sound transaction, so drivers hide its error. DBD::Pg
// then finds the transaction failed, rolls it back unasked, and reports the application's next commit as done.
//   TL1. The error goes to a statement that does work, or to the commit. Until then the transaction looks sound,
//        and housekeeping succeeds.
//   TL2. No savepoint or exception block saves the transaction. ROLLBACK TO fails, and since drivers hide that
//        too, the next statement that does work gets the error again.
//   TL3. COMMIT always fails. Most drivers take the tag ROLLBACK for success, and some hide the error of a query of
//        their own.
//   TL4. If an implicit transaction comes to its commit untold, the connection ends, since the error would answer
//        a lone Sync or housekeeping. The Sync of one that has only read succeeds.
#pragma once

#include <utility>

#include "sql/state/client.h"
#include "sql/types/error.h"

namespace spillway::sql {

// There is no log space or no storage majority, or the server is overloaded. A lack of memory is the statement's
// own failure, as in PostgreSQL.
inline bool refuses_transaction(const SqlError& error) {
  return !error.raised_code &&
         (error.state == sqlstate::insufficient_resources || error.state == sqlstate::disk_full);
}

inline bool is_of_lost_session(const SqlError& error) {
  return !error.raised_code && error.state == sqlstate::serialization_failure &&
         error.message == lost_transaction_error().message;
}

// Whether the error came from the server's state or limits, or from outside, and not from what the request says.
inline bool is_imposed(const SqlError& error) {
  return is_of_lost_session(error) ||
         (!error.raised_code &&
          (error.state.code.starts_with("53") || error.state == sqlstate::program_limit_exceeded ||
           error.state == sqlstate::query_canceled));
}

class TransactionLoss {
 public:
  explicit TransactionLoss(SqlError cause) : cause_(std::move(cause)) {}

  const SqlError& cause() const { return cause_; }
  bool is_told() const { return is_told_; }
  // The error that told of it may never have reached the application.
  void untell() { is_told_ = false; }
  // For any error that is about to be sent. It may be for a portal that went with the transaction, or the like.
  void tell(SqlError& error, bool may_be_hidden) {
    if (is_told_ || error.state == sqlstate::admin_shutdown ||
        error.state == sqlstate::transaction_resolution_unknown)
      return;
    error = cause_;
    is_told_ = !may_be_hidden;
  }
  // TL3.
  SqlError error_of_commit(bool has_had_savepoints) const {
    if (is_of_lost_session(cause_)) return cause_;
    SqlError error(sqlstate::insufficient_resources,
                   has_had_savepoints
                       ? "the transaction was rolled back, since an earlier refusal had taken its savepoints"
                       : "the transaction was rolled back, since it had been refused");
    error.detail = cause_.message;
    return error;
  }

 private:
  SqlError cause_;
  bool is_told_ = false;
};

}  // namespace spillway::sql
