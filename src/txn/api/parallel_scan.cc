#include "spillway/parallel_scan.h"

#include "base/memory_account.h"
#include "io/tasks/preemption.h"
#include "txn/reads/reader.h"
#include "txn/reads/scan_parts.h"
#include "txn/reads/stack_scan.h"

namespace spillway {

struct ParallelScan::State {
  State(txn::Context& its_context, txn::Stack its_stack, txn::Convoy& convoy, const KeyRange& range,
        size_t most_readers)
      : context(its_context),
        stack(std::move(its_stack)),
        parts(context.pool(), stack, convoy, range, most_readers) {}

  txn::Context& context;
  const txn::Stack stack;  // By P2, its draft does not change and its view stays.
  txn::ScanParts parts;
  io::Mutex long_value_turns;
  txn::ReadSet* reads = nullptr;
  size_t useful_readers = 0;
};

struct ParallelScan::Reader::Position {
  explicit Position(txn::Engine& engine)
      : past(engine.forest(), engine.memory(), engine.cache_space(), txn::PastRows::Lookups::ascending) {}

  txn::PastRows past;
  txn::StackScan rows;
  std::string part_lower;
};

ParallelScan::ParallelScan(std::unique_ptr<State> state) : state_(std::move(state)) {}
ParallelScan::ParallelScan(ParallelScan&&) noexcept = default;

ParallelScan::~ParallelScan() {
  if (!state_ || state_->reads == nullptr || state_->parts.taken().is_empty()) return;
  const auto refusal = MemoryRefusal::forbidden();
  state_->reads->add(state_->stack.base(), state_->parts.taken());  // P3.
}

Result<ParallelScan> ParallelScan::open(const View& view, TreeId tree, const KeyRange& range,
                                        size_t most_readers) {
  if (most_readers == 0) return error(Code::invalid_argument, "a parallel scan needs at least one reader");
  const auto refusal = MemoryRefusal::forbidden();
  const txn::ReadView& read_view = *view.view_;
  txn::Reader& reader = read_view.reader();
  txn::Context& context = reader.context();
  const auto make = [&]() -> Result<ParallelScan> {
    ASSIGN_OR_RETURN(const txn::Tree* const entered, reader.enter(read_view, tree));
    ASSIGN_OR_RETURN(txn::Stack stack, reader.stack_of(read_view, *entered));
    // The readers cannot reach the gate, so all that they could see counts as seen.
    context.gate().depend_on(read_view.position());
    auto state = std::make_unique<State>(context, std::move(stack), entered->convoy(), range, most_readers);
    ASSIGN_OR_RETURN(state->useful_readers, state->parts.count(most_readers, context.deadline()));
    // It may outlast a savepoint, and with that its place in the LockedReads.
    if (read_view.records_reads() || context.locked_reads().has_savepoint())
      state->reads = reader.read_set_for(*entered, state->stack);
    return ParallelScan(std::move(state));
  };
  return context.gate().pass(make());
}

size_t ParallelScan::useful_readers() const { return state_->useful_readers; }

std::optional<Bytes> ParallelScan::rest_begin() const {
  if (state_->parts.are_all_taken()) return std::nullopt;
  return txn::key_of_row(state_->parts.taken().upper);
}

ParallelScan::Reader::Reader(ParallelScan& scan, PartSet unwanted) : scan_(*scan.state_) {
  const auto refusal = MemoryRefusal::forbidden();
  position_ = std::make_unique<Position>(scan_.context.engine());
  position_->rows.leave_out(unwanted);
}

ParallelScan::Reader::~Reader() {
  const auto refusal = MemoryRefusal::forbidden();
  position_.reset();
}

Result<bool> ParallelScan::Reader::next_part() {
  const auto refusal = MemoryRefusal::forbidden();
  position_->rows.end_turn();
  ASSIGN_OR_RETURN(std::optional<txn::ScanParts::Part> part, scan_.parts.take(scan_.context.deadline()));
  if (!part) return false;
  position_->rows.start_part({part->lower, part->upper}, scan_.long_value_turns);
  position_->part_lower = std::move(part->lower);
  return true;
}

Bytes ParallelScan::Reader::part_begin() const { return txn::key_of_row(position_->part_lower); }

Result<std::span<const Cursor::Row>> ParallelScan::Reader::next_rows() {
  const auto refusal = MemoryRefusal::forbidden();
  txn::StackScan& rows = position_->rows;
  rows.end_turn();
  while (!rows.is_finished()) {
    RETURN_IF_ERROR(io::preemption_point(txn::StackScan::steps_for_a_batch));
    RETURN_IF_ERROR(scan_.context.interrupt().check());
    ASSIGN_OR_RETURN(const txn::StackScan::Batch batch,
                     rows.next(scan_.stack, position_->past, scan_.context.deadline()));
    if (!batch.rows.empty()) return batch.rows;
  }
  return std::span<const Cursor::Row>();
}

}  // namespace spillway
