// Interpreter runs the steps of one call.
#pragma once

#include <optional>
#include <string>

#include "sql/procedural/frame.h"

namespace spillway::sql::procedural {

class Interpreter {
 public:
  // The result will lie in the arena.
  Interpreter(Frame& frame, const Invocation& invocation, Arena& arena, bool may_end_transaction)
      : frame_(frame),
        function_(frame.parsed().function),
        program_(frame.parsed().program),
        invocation_(invocation),
        result_arena_(arena),
        may_end_transaction_(may_end_transaction) {}

  Value run();

 private:
  // Where it goes on after a step.
  struct Flow {
    enum class Kind : uint8_t { next, exit, repeat, leave };

    Kind kind = Kind::next;
    LabelId label{};
  };

  // interpreter.cc
  Flow run(const Steps& steps);
  Flow run(const Block& block);
  Flow run(const Assign& assignment);
  Flow run(const Choice& choice);
  Flow run(const Loop& loop);
  Flow run(const Jump& jump);
  Flow run(const Return& statement);
  Flow run(const RunSql& statement);
  Flow run(const OpenCursor& statement);
  Flow run(const EndTransaction& statement);
  // Each leaves in `flow` how the loop has ended.
  void repeat(const Loop& loop, const Loop::While& control, Flow& flow);
  void repeat(const Loop& loop, const Loop::Range& range, Flow& flow);
  void repeat(const Loop& loop, const Source& source, Flow& flow);
  void repeat(const Loop& loop, const Loop::Elements& elements, Flow& flow);
  void repeat(const Loop& loop, const Loop::OverCursor& control, Flow& flow);
  // False if the loop is over.
  bool run_round(const Loop& loop, Flow& flow);
  // Gives its name.
  std::string open_cursor(VariableId cursor, const Frame::Prepared& prepared,
                          bool outlasts_transaction = false);
  Frame::Prepared prepare(const Source& source);
  std::optional<uint64_t> run_into(const Frame::Prepared& prepared, RunSql::Kind kind);
  void describe_firing(const TriggerFiring& firing);
  Value value_of_outputs();
  bool holds(FragmentId condition) { return frame_.evaluate(condition).value.is_true(); }
  void set_found(bool found) { frame_.lend(program_.found, Value::of_bool(found)); }

  // exceptions.cc
  Flow run_with_handlers(const Block& block);
  Flow run(const Raise& raise);
  Flow run(const Assert& assertion);
  Flow run(const Diagnostics& diagnostics);
  std::optional<std::string> text_of(FragmentId fragment);
  std::string message_of(const Raise& raise);
  // Says where in this function the error arose, unless that has been done.
  void add_context(SqlError& error);

  Frame& frame_;
  const StoredFunction& function_;
  const Program& program_;
  const Invocation& invocation_;
  Arena& result_arena_;
  const bool may_end_transaction_;
  std::optional<Value> result_;
  const Step* step_ = nullptr;
  uint64_t row_count_ = 0;
  const SqlError* handled_ = nullptr;  // By the innermost running handler.
};

}  // namespace spillway::sql::procedural
