#include "txn/reads/scan.h"

#include <utility>

#include "io/tasks/preemption.h"

namespace spillway::txn {

void Scan::start(ReadView& view, TreeId tree, const KeyRange& range, Direction direction) {
  view_ = &view;
  tree_ = tree;
  batch_ = {};
  rows_.start(range, order_of(direction));
}

Result<std::span<const Cursor::Row>> Scan::next_batch() {
  Status status;
  while (status.ok() && batch_.empty() && !rows_.is_finished()) status = advance();
  RETURN_IF_ERROR(view_->reader().context().gate().pass(std::move(status)));
  return std::exchange(batch_, {});
}

Status Scan::advance() {
  Reader& reader = view_->reader();
  Context& context = reader.context();
  RETURN_IF_ERROR(io::preemption_point(StackScan::steps_for_a_batch));
  ASSIGN_OR_RETURN(const Tree* const tree, reader.enter(*view_, tree_));
  ASSIGN_OR_RETURN(const Stack stack, reader.stack_of(*view_, *tree));
  const uint64_t spill_count = stack.draft() == nullptr ? 0 : context.writes().spill_count();
  if (std::exchange(spill_count_, spill_count) != spill_count) rows_.forget_stack();
  const Result<StackScan::Batch> batch = rows_.next(stack, reader.past_rows(), context.deadline());
  context.gate().depend_on_rows_of(tree_, rows_.depends_on());
  RETURN_IF_ERROR(batch.status());
  if (ReadSet* reads = batch->passed ? reader.read_set_for(*view_, *tree, stack) : nullptr)
    reads->add(stack.base(), *batch->passed);
  batch_ = batch->rows;
  return {};
}

}  // namespace spillway::txn
