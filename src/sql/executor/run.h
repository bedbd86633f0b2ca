// Run holds the parameters of a statement, and runs it all at once or a few rows at a time. It is
// the working part of a portal and of a cursor, and can be used again.
//   U1. A query is computed only as far as it is fetched. Any other statement runs to its end when
//       it is opened, and its rows are kept.
//   U2. A query that is bound sees the rows of that moment, however much later it runs.
//   U3. A statement that changes rows gives its first row only once all its checks and triggers have passed.
//       A client that takes the id from RETURNING for its answer would otherwise report a payment that failed.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "sql/executor/command.h"
#include "sql/executor/execution.h"
#include "sql/executor/operator.h"

namespace spillway::sql {

class Run {
 public:
  enum class State : uint8_t { ready, open, spent };

  explicit Run(SessionState& session) : execution_(session) {}

  State state() const { return state_; }
  const Execution& execution() const { return execution_; }

  // Makes it ready, without parameters.
  void reset();
  // Its bytes must last until the next reset(), as those in parameter_arena() do.
  void add_parameter(Value value) { parameters_.push_back(value); }
  Arena& parameter_arena() { return arena_; }
  std::span<const Value> parameters() const { return parameters_; }
  // Without it, literals are read as of the moment at which it runs.
  void set_literal_time(const std::optional<LiteralTime>& time) { literal_time_ = time; }

  // While it is ready, and the plan's tables are locked. A query takes its snapshot, and keeps the plan.
  void bind(const std::shared_ptr<const Plan>& plan);
  // While it is ready. If it is not null, then it is the only plan that may be run or opened.
  const Plan* bound_plan() const { return plan_.get(); }

  // While it is ready: it will see what that view shows.
  void keep_view(const View& view) { execution_.keep_view(view); }
  // As bind(), for a plan that is run at once.
  void take_view(const Plan& plan);

  Completion run(const Plan& plan, RowSink& sink);
  // For a caller that has fetched the plan's hints, and has the parameters itself.
  Completion run_fetched(const Plan& plan, std::span<const Value> parameters, RowSink& sink);
  // Leaves it as run_fetched() has left the other, for whoever asks it for more rows.
  void end_like(const Run& other);

  // `command` returns rows, and belongs to the plan.
  void open(const Plan& plan, const Command& command);
  // Counts the rows of this call, which are fewer than `max_rows` only at the end.
  Completion fetch(uint64_t max_rows, RowSink& sink);
  uint64_t fetched() const { return fetched_; }
  // Gives the number of rows that lie before the one on which it stood.
  uint64_t rewind();

  // Whether it has been bound to that table, or opened on it.
  bool reads(TreeId table) const;
  // While it is open.
  const ResultColumns& columns() const { return command_->columns(); }

 private:
  void fetch_hints(const Plan& plan) const;
  void start(const Plan& plan, std::span<const Value> parameters);
  void run_to_end(const Plan& plan, RowSink& sink);
  void close();

  State state_ = State::ready;
  Arena arena_;
  std::vector<Value> parameters_;
  std::optional<LiteralTime> literal_time_;
  std::shared_ptr<const Plan> plan_;
  const Command* command_ = nullptr;
  Execution execution_;
  std::unique_ptr<Rows> rows_;
  std::vector<Value> kept_row_;
  std::span<const Value> row_;
  Completion completion_;
  uint64_t fetched_ = 0;
  bool has_started_ =
      false;  // Not before the first fetch, since the bounds of a scan may depend on the time zone.
  bool is_exhausted_ = false;
};

}  // namespace spillway::sql
