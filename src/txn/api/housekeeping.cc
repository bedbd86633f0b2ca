#include "txn/api/housekeeping.h"

#include "base/memory_account.h"
#include "txn/session.h"

namespace spillway::txn {

LockReport Housekeeping::locks_of(const Transaction& transaction) {
  const auto refusal = MemoryRefusal::forbidden();
  Context& context = transaction.session_->context();
  return context.locks().report_on(context.locker());
}

std::vector<TransactionTag> Housekeeping::blockers_of(const Transaction& transaction) {
  const auto refusal = MemoryRefusal::forbidden();
  Context& context = transaction.session_->context();
  return context.locks().blockers_of(context.locker());
}

bool Housekeeping::is_waited_for(Transaction& transaction) {
  return session_of(transaction).context().is_waited_for();
}

void Housekeeping::begin_writing_statement(Transaction& transaction, uint64_t statement) {
  const auto refusal = MemoryRefusal::forbidden();
  if (transaction.is_open()) session_of(transaction).reader().begin_writing_statement(statement);
}

void Housekeeping::never_observe(Transaction& transaction) {
  transaction.session_->context().gate().never_observe();
}

}  // namespace spillway::txn
