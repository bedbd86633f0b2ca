#include "sql/executor/run.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/executor/operation_list.h"
#include "sql/executor/plan.h"
#include "sql/executor/query.h"
#include "sql/executor/session_state.h"
#include "sql/executor/tuple_store.h"
#include "txn/api/housekeeping.h"

namespace spillway::sql {
namespace {

class KeptRows final : public Rows {
 public:
  KeptRows(Execution& execution, std::span<Value> current)
      : store_(execution, current.size()), current_(current) {}

  RowSink& sink() { return store_; }

  void start() override { reader_.seek(0); }

  bool next() override {
    if (reader_.is_at_end()) return false;
    reader_.read(current_.data());
    return true;
  }

 private:
  TupleStore store_;
  TupleStore::Reader reader_{store_};
  std::span<Value> current_;
};

}  // namespace

void Run::reset() {
  if (plan_) close();
  state_ = State::ready;
  parameters_.clear();
  literal_time_.reset();
  arena_.reset();
}

void Run::bind(const std::shared_ptr<const Plan>& plan) {
  if (dynamic_cast<const Query*>(plan->command.get()) == nullptr) return;
  plan_ = plan;
  execution_.take_view(*plan);
}

void Run::take_view(const Plan& plan) {
  if (plan.command->columns() && dynamic_cast<const Query*>(plan.command.get()) != nullptr) {
    execution_.take_view(plan);
  }
}

// A single one has nothing to overlap with.
void Run::fetch_hints(const Plan& plan) const {
  if (plan.hints.size() <= 1) return;
  KeyBatch keys(execution_.transaction());
  plan.add_hints_to(keys, parameters_);
  keys.fetch();
}

void Run::start(const Plan& plan, std::span<const Value> parameters) {
  execution_.start(plan, parameters, literal_time_);
  for (const DomainParameter& parameter : plan.domain_parameters) Evaluation{execution_}(*parameter.check);
}

Completion Run::run(const Plan& plan, RowSink& sink) {
  state_ = State::spent;
  fetch_hints(plan);
  return run_fetched(plan, parameters_, sink);
}

Completion Run::run_fetched(const Plan& plan, std::span<const Value> parameters, RowSink& sink) {
  state_ = State::spent;
  const StandbySession::SchemaScope schema(execution_.session().standby.get(),
                                           plan_ ? &plan_->schema : nullptr);
  std::shared_ptr<const Plan> variant;
  const absl::Cleanup finish = [this] { close(); };
  if (plan.variants) variant = plan.variants->choose(plan, execution_.session(), parameters);
  const Plan& chosen = variant ? *variant : plan;
  execution_.borrow_scratch(chosen);
  start(chosen, parameters);
  if (chosen.changes_rows && chosen.command->columns()) {  // U3.
    kept_row_.resize(chosen.command->columns()->size());
    KeptRows kept(execution_, kept_row_);
    run_to_end(chosen, kept.sink());
    while (kept.next()) sink.row(kept_row_);
  } else {
    run_to_end(chosen, sink);
  }
  is_exhausted_ = true;
  // Asking for more rows is no error, and neither is running an empty statement again.
  if (plan.command->columns() || completion_.verb.empty()) state_ = State::open;
  return completion_;
}

void Run::run_to_end(const Plan& plan, RowSink& sink) {
  const std::optional<Completion> listed =
      plan.operations ? plan.operations->run(execution_, sink) : std::nullopt;
  if (!listed && !plan.writes_as.empty())
    txn::Housekeeping::begin_writing_statement(execution_.transaction(), raw(plan.fingerprint.id));
  completion_ = listed ? *listed : plan.command->run(execution_, sink);
  execution_.session().block.finish_statement(execution_);
}

void Run::end_like(const Run& other) {
  CHECK(!plan_ && !other.plan_);
  state_ = other.state_ == State::ready ? State::spent : other.state_;
  completion_ = other.completion_;
  is_exhausted_ = true;
}

void Run::open(const Plan& plan, const Command& command) {
  state_ = State::spent;
  const StandbySession::SchemaScope schema(execution_.session().standby.get(),
                                           plan_ ? &plan_->schema : nullptr);
  if (plan.variants) {
    CHECK(&command == plan.command.get());
    const std::shared_ptr<const Plan> variant =
        plan.variants->choose(plan, execution_.session(), parameters_);
    return open(*variant, *variant->command);
  }
  plan_ = plan.shared_from_this();
  command_ = &command;
  fetch_hints(plan);
  start(plan, parameters_);
  if (const auto* query = dynamic_cast<const Query*>(&command)) {
    rows_ = query->root().open(execution_);
    row_ = query->row_in(execution_);
    completion_ = Query::completion(0);
  } else {
    kept_row_.resize(command.columns()->size());
    auto kept = std::make_unique<KeptRows>(execution_, kept_row_);
    completion_ = command.run(execution_, kept->sink());
    execution_.session().block.finish_statement(execution_);
    rows_ = std::move(kept);
    row_ = kept_row_;
  }
  rewind();
  state_ = State::open;
}

Completion Run::fetch(uint64_t max_rows, RowSink& sink) {
  if (state_ != State::open) fail(sqlstate::object_not_in_prerequisite_state, "the portal cannot be run");
  state_ = State::spent;  // For good, if a step throws.
  const StandbySession::SchemaScope schema(execution_.session().standby.get(),
                                           plan_ ? &plan_->schema : nullptr);
  if (rows_) execution_.follow_time_zone();
  if (!std::exchange(has_started_, true) && !is_exhausted_) rows_->start();
  uint64_t count = 0;
  while (count < max_rows && !is_exhausted_) {
    is_exhausted_ = !rows_->next();
    if (is_exhausted_) break;
    sink.row(row_);
    ++count;
  }
  state_ = State::open;
  fetched_ += count;
  return {completion_.verb, completion_.rows ? std::optional(count) : std::nullopt};
}

uint64_t Run::rewind() {
  has_started_ = false;
  const uint64_t passed = is_exhausted_ || fetched_ == 0 ? fetched_ : fetched_ - 1;
  fetched_ = 0;
  is_exhausted_ = false;
  return passed;
}

bool Run::reads(TreeId table) const { return plan_ && std::ranges::count(plan_->tables, table) > 0; }

void Run::close() {
  rows_.reset();
  execution_.finish();
  plan_.reset();
}

}  // namespace spillway::sql
