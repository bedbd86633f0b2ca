#include "txn/api/held_rows.h"

#include "txn/api/housekeeping.h"
#include "txn/session.h"

namespace spillway::txn {

// Further locks may have spilled with their writes (RL1 in context/row_locker.h).
bool may_have_locked(Transaction& transaction, TreeId tree, Bytes key) {
  Context& context = Housekeeping::session_of(transaction).context();
  return context.locker().rows.size() >= context.engine().limits().resident_row_locks ||
         context.locks().holder_of(context.locks().name_of(tree, key)) == &context.locker();
}

bool try_to_give_back(Transaction& transaction, TreeId tree, Bytes key) {
  Session& session = Housekeeping::session_of(transaction);
  if (!session.writer().has_in_hand(tree, key)) return false;
  Context& context = session.context();
  LockMark before = LockManager::mark(context.locker());
  CHECK(before.rows-- > 0);
  session.writer().forget_rows();
  context.locks().release_since(context.locker(), before);
  CHECK(context.locks().holder_of(context.locks().name_of(tree, key)) != &context.locker());
  return true;
}

}  // namespace spillway::txn
