#include "txn/api/outage.h"

#include "txn/api/housekeeping.h"
#include "txn/session.h"

namespace spillway::txn {

bool set_behind_refusal(Transaction& transaction, bool is_behind) {
  return Housekeeping::session_of(transaction).context().gate().set_behind_refusal(is_behind);
}

Status check_patience(Transaction& transaction) {
  return Housekeeping::session_of(transaction).context().gate().check_patience();
}

}  // namespace spillway::txn
