#include "txn/api/outbox.h"

#include <algorithm>

#include "base/memory_account.h"
#include "txn/session.h"

namespace spillway::txn {

Status Outbox::add_to_commit(Transaction& transaction, TreeId tree, NumberedRow& row) {
  const auto refusal = MemoryRefusal::forbidden();
  Context& context = transaction.session_->context();
  RETURN_IF_ERROR(context.enter());
  ASSIGN_OR_RETURN(Tree* const used, context.use_tree(tree, TreeMode::write, LockWait::wait));
  const std::span<Draft> drafts = context.writes().drafts();
  const auto found = std::ranges::find(drafts, used, &Draft::tree);
  Draft& draft = found != drafts.end() ? *found : context.writes().begin_draft(*used, Draft::Kind::changes);
  CHECK(!draft.superseded && draft.numbered_row == nullptr);
  draft.numbered_row = &row;
  return {};
}

bool Outbox::has_written(const Transaction& transaction) {
  return !transaction.session_->context().writes().empty();
}

bool Outbox::has_written(const Transaction& transaction, TreeId tree) {
  return std::ranges::any_of(transaction.session_->context().writes().drafts(),
                             [tree](const Draft& draft) { return draft.tree->id() == tree; });
}

Status Outbox::await_writers(Transaction& transaction, TreeId tree) {
  const auto refusal = MemoryRefusal::forbidden();
  Context& context = transaction.session_->context();
  RETURN_IF_ERROR(context.enter());
  Tree* const found = context.find_tree(tree);
  if (found == nullptr) return {};
  context.gate().observe_others();
  return context.locks().await_writers(context.locker(), found->lock(), context.interrupt());
}

}  // namespace spillway::txn
