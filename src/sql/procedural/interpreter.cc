#include "sql/procedural/interpreter.h"

#include <absl/cleanup/cleanup.h>

#include <vector>

#include "sql/executor/operator.h"
#include "sql/procedural/conditions.h"
#include "sql/procedural/tokens.h"

namespace spillway::sql::procedural {

Value Interpreter::run() try {
  if (invocation_.firing != nullptr) describe_firing(*invocation_.firing);
  run(program_.steps);
  step_ = nullptr;
  if (result_) return *result_;
  if (function_.returns_set || function_.language == Language::sql) return Value::null();
  if (!program_.outputs.empty()) return value_of_outputs().copy_to(result_arena_);
  if (program_.result.type.is(TypeId::void_type)) return Value::of_bytes("");
  fail(conditions::no_return_statement, "control reached end of {} without RETURN",
       function_.returns_trigger ? "trigger procedure" : "function");
} catch (SqlError& error) {
  add_context(error);
  if (frame_.has_written()) frame_.session().block.note_torn_call(error);
  throw;
}

void Interpreter::describe_firing(const TriggerFiring& firing) {
  using enum TriggerVariable;
  const auto& [trigger, table, event, transition] = firing;
  const auto lend = [&](TriggerVariable variable, std::string_view text) {
    frame_.lend(static_cast<VariableId>(variable), Value::of_bytes(text));
  };
  const auto set = [&](TriggerVariable variable, Value value) {
    frame_.set(static_cast<VariableId>(variable), value);
  };
  lend(name, trigger.name);
  lend(when, trigger.is_before() ? "BEFORE" : "AFTER");
  lend(level, trigger.is_for_rows() ? "ROW" : "STATEMENT");
  lend(operation, keyword_of(event));
  lend(relation_name, table.name);
  lend(table_name, table.name);
  lend(table_schema, name_of_namespace(*frame_.parsed().blank.schema, table.parent));
  set(table_oid, Value::of_integer(static_cast<int64_t>(table.id)));
  set(argument_count, Value::of_integer(std::ssize(trigger.arguments)));
  std::vector<Value> texts;
  for (const std::string& argument : trigger.arguments) texts.push_back(Value::of_bytes(argument));
  if (!texts.empty()) set(arguments, Array::pack(texts, frame_.arena(), /*lower_bound=*/0));
}

Interpreter::Flow Interpreter::run(const Steps& steps) {
  check_stack_depth();
  for (const Step& step : steps) {
    step_ = &step;
    frame_.begin_step();
    const Flow flow = std::visit([this](const auto& action) { return run(action); }, step.action);
    if (flow.kind != Flow::Kind::next) return flow;
  }
  return {};
}

Interpreter::Flow Interpreter::run(const Block& block) {
  for (const auto& [variable, value] : block.declarations)
    value ? frame_.assign(*value) : frame_.lend(variable, Value::null());
  const Flow flow = block.handlers.empty() ? run(block.steps) : run_with_handlers(block);
  return flow.kind == Flow::Kind::exit && flow.label == block.label ? Flow() : flow;
}

Interpreter::Flow Interpreter::run(const Assign& assignment) {
  frame_.assign(assignment.value);
  return {};
}

Interpreter::Flow Interpreter::run(const Choice& choice) {
  if (choice.subject) frame_.assign(*choice.subject);
  for (const auto& [condition, steps] : choice.branches) {
    if (holds(condition)) return run(steps);
  }
  if (choice.otherwise) return run(*choice.otherwise);
  SqlError error(conditions::case_not_found, "case not found");
  error.hint = "CASE statement is missing ELSE part.";
  throw error;
}

Interpreter::Flow Interpreter::run(const Loop& loop) {
  for (const FragmentId argument : loop.arguments) frame_.assign(argument);
  Flow flow;
  std::visit([&](const auto& control) { repeat(loop, control, flow); }, loop.control);
  return flow;
}

bool Interpreter::run_round(const Loop& loop, Flow& flow) {
  const Step* const own_step = step_;
  flow = run(loop.steps);
  step_ = own_step;
  frame_.begin_step();
  if (flow.kind == Flow::Kind::next) return true;
  if (flow.kind == Flow::Kind::leave || flow.label != loop.label) return false;
  return std::exchange(flow, {}).kind == Flow::Kind::repeat;
}

void Interpreter::repeat(const Loop& loop, const Loop::While& control, Flow& flow) {
  while (!control.condition || holds(*control.condition)) {
    frame_.begin_round(loop);
    if (!run_round(loop, flow)) return;
  }
}

void Interpreter::repeat(const Loop& loop, const Loop::Range& range, Flow& flow) {
  const auto number = [&](FragmentId fragment, std::string_view what) {
    const Value value = frame_.evaluate(fragment).value;
    if (value.is_null()) fail(sqlstate::null_value_not_allowed, "{} of FOR loop cannot be null", what);
    return value.integer();
  };
  const int64_t from = number(range.from, "lower bound");
  const int64_t to = number(range.to, "upper bound");
  const int64_t step = range.step ? number(*range.step, "BY value") : 1;
  if (step <= 0) fail(sqlstate::invalid_parameter_value, "BY value of FOR loop must be greater than zero");
  const auto is_within = [&](int64_t counter) { return range.is_reverse ? counter >= to : counter <= to; };
  const int64_t stride = range.is_reverse ? -step : step;
  RoundWindow window;
  for (int64_t counter = from; is_within(counter); counter += stride) {
    frame_.begin_round(
        loop, window, (to - counter) / stride + 1, [&](size_t round, std::span<Value> variables, Arena&) {
          variables[range.counter] = Value::of_integer(counter + static_cast<int64_t>(round) * stride);
        });
    frame_.lend(range.counter, Value::of_integer(counter));
    if (!run_round(loop, flow)) break;
  }
  set_found(is_within(from));
}

void Interpreter::repeat(const Loop& loop, const Source& source, Flow& flow) {
  const Frame::Prepared prepared = prepare(source);
  const FragmentPlan& planned = prepared.planned;
  const auto run_for = [&](std::span<const Value> row) {
    frame_.store(planned, frame_.keep_outputs(planned, row));
    return run_round(loop, flow);
  };
  bool& is_over_write = frame_.session().is_in_loop_over_write;
  const absl::Cleanup leave = [&, outer = is_over_write] { is_over_write = outer; };
  is_over_write |= planned.query == nullptr && !planned.plan->writes_as.empty();
  const bool has_rows = frame_.run_loop(loop, prepared, run_for, may_end_transaction_) > 0;
  if (!has_rows) frame_.store_nulls(planned);
  set_found(has_rows);
}

void Interpreter::repeat(const Loop& loop, const Loop::OverCursor& control, Flow& flow) {
  const Frame::Prepared prepared = prepare(control.query);
  const FragmentPlan& planned = prepared.planned;
  if (planned.query == nullptr) return repeat(loop, control.query, flow);
  const Frame::Retained retained = frame_.retain_plans();
  const bool had_name = !frame_[control.cursor].is_null();
  Cursors& cursors = frame_.session().cursors;
  const absl::Cleanup even_after_a_failure = [&, before = cursors.mark()] {
    cursors.end_loops_after(before);
  };
  const std::string name =
      open_cursor(control.cursor, prepared, may_end_transaction_ && loop.may_end_transaction);
  bool has_rows = false;
  cursors.while_fetching(name, [&] {
    while (const std::optional<std::span<const Value>> outputs = frame_.fetch_outputs(name, planned)) {
      has_rows = true;
      frame_.store(planned, *outputs);
      frame_.begin_round(loop);
      if (!run_round(loop, flow)) break;
    }
    return Completion();
  });
  cursors.close(name);
  if (!had_name) frame_.lend(control.cursor, Value::null());
  set_found(has_rows);
}

void Interpreter::repeat(const Loop& loop, const Loop::Elements& elements, Flow& flow) {
  const auto [planned, value] = frame_.compute(elements.array);
  if (value.is_null()) fail(sqlstate::null_value_not_allowed, "FOREACH expression must not be null");
  const Frame::Retained retained = frame_.retain_plans();
  const std::string bytes(value.bytes());
  const Array array(Value::of_bytes(bytes));
  RoundWindow window;
  for (size_t i = 0; i < array.size(); ++i) {
    frame_.begin_round(loop, window, array.size() - i,
                       [&, &planned = planned](size_t round, std::span<Value> variables, Arena& arena) {
                         const Value later = array[i + round];
                         frame_.foresee(planned, {&later, 1}, variables, arena);
                       });
    const Value element = array[i];
    frame_.store(planned, frame_.keep_outputs(planned, {&element, 1}));
    if (!run_round(loop, flow)) break;
  }
  set_found(array.size() > 0);
}

Interpreter::Flow Interpreter::run(const Jump& jump) {
  if (jump.condition && !holds(*jump.condition)) return {};
  return {jump.is_exit ? Flow::Kind::exit : Flow::Kind::repeat, jump.label};
}

Interpreter::Flow Interpreter::run(const Return& statement) {
  if (statement.is_next) {
    const Value value = statement.value ? frame_.evaluate(*statement.value).value : value_of_outputs();
    invocation_.set->row({&value, 1});
    return {};
  }
  if (statement.value) result_ = frame_.evaluate(*statement.value).value.copy_to(result_arena_);
  return {Flow::Kind::leave};
}

Value Interpreter::value_of_outputs() {
  if (program_.outputs.empty()) return Value::of_bytes("");
  if (program_.outputs.size() == 1 && !function_.is_procedure) return frame_[program_.outputs.front()];
  std::vector<Value> values;
  for (const VariableId output : program_.outputs) values.push_back(frame_[output]);
  return Composite::pack(RowShape(program_.result_shape), values, frame_.arena());
}

// The text of EXECUTE may hold several statements. All but the last run here.
Frame::Prepared Interpreter::prepare(const Source& source) {
  if (!source.text) return frame_.prepare(source.fragment);
  const Value text = frame_.evaluate(*source.text).value.copy_to(frame_.arena());
  if (text.is_null()) fail(sqlstate::null_value_not_allowed, "query string argument of EXECUTE is null");
  FragmentPlan::Dynamic dynamic;
  std::vector<Value> values;
  for (const FragmentId argument : source.arguments) {
    const auto [type, value] = frame_.evaluate(argument);
    dynamic.types.push_back(type);
    values.push_back(value.copy_to(frame_.arena()));
  }
  const std::span<const Value> arguments = frame_.arena().copy(std::span<const Value>(values));
  for (Tokens tokens(text.bytes());;) {
    dynamic.text = tokens.text_until({});
    while (tokens.skip(";")) continue;
    const Frame::Prepared prepared =
        frame_.prepare(tokens.is_at_end() ? source.fragment : program_.discarded, &dynamic, arguments);
    if (tokens.is_at_end()) return prepared;
    frame_.run(prepared, [](std::span<const Value>) { return true; });
  }
}

Interpreter::Flow Interpreter::run(const RunSql& statement) {
  using enum RunSql::Kind;
  const Frame::Prepared prepared = prepare(statement.source);
  const FragmentPlan& planned = prepared.planned;
  const bool is_dynamic = statement.source.text.has_value();
  std::optional<uint64_t> count;
  if (!planned.targets.empty()) {
    count = run_into(prepared, statement.kind);
  } else if (statement.kind == return_first) {
    frame_.run(prepared, [&](std::span<const Value> row) {
      if (!result_) result_ = frame_.output(planned, row, frame_.arena()).copy_to(result_arena_);
      return false;
    });
  } else if (statement.kind == return_query) {
    Arena arena;
    count = frame_.run(prepared, [&](std::span<const Value> row) {
      arena.reset();
      const Value value = frame_.output(planned, row, arena);
      invocation_.set->row({&value, 1});
      return true;
    });
  } else {
    if (statement.kind == plain && !is_dynamic &&
        (planned.expression != nullptr || planned.plan->command->columns())) {
      SqlError error(sqlstate::syntax_error, "query has no destination for result data");
      error.hint = "If you want to discard the results of a SELECT, use PERFORM instead.";
      throw error;
    }
    count = frame_.run(prepared, [](std::span<const Value>) { return true; });
  }
  if (may_end_transaction_) frame_.follow_transaction();
  row_count_ = count.value_or(0);
  if (count && (!is_dynamic || statement.kind == return_query || statement.kind == fetch))
    set_found(row_count_ > 0);
  return {};
}

Interpreter::Flow Interpreter::run(const OpenCursor& statement) {
  for (const FragmentId argument : statement.arguments) frame_.assign(argument);
  open_cursor(statement.cursor, prepare(statement.source));
  return {};
}

std::string Interpreter::open_cursor(VariableId cursor, const Frame::Prepared& prepared,
                                     bool outlasts_transaction) {
  const Value given = frame_[cursor];
  std::string name = given.is_null() ? fmt::format("<unnamed portal {}>",
                                                   static_cast<uint64_t>(frame_.session().cursors.mark()) + 1)
                                     : std::string(given.bytes());
  frame_.open_cursor(name, prepared, outlasts_transaction);
  frame_.set(cursor, Value::of_bytes(name));
  return name;
}

Interpreter::Flow Interpreter::run(const EndTransaction& statement) {
  SessionState& session = frame_.session();
  if (!may_end_transaction_ || !session.block.belongs_to_statement())
    fail(SqlState{"2D000"}, "invalid transaction termination");
  if (session.is_in_loop_over_write) {
    fail(sqlstate::object_not_in_prerequisite_state,
         "a transaction cannot end inside a loop over a statement that writes");
  }
  reject(session.standby != nullptr, "ending the transaction of a procedure on a standby");
  constexpr std::array modes = {"transaction_isolation", "transaction_read_only", "transaction_deferrable"};
  const std::array before = {session.settings.show(modes[0]), session.settings.show(modes[1]),
                             session.settings.show(modes[2])};
  statement.commits ? session.block.commit() : session.block.rollback();
  session.begin_transaction_in_procedure();
  for (size_t i = 0; statement.chains && i < modes.size(); ++i)
    session.set_setting(modes.at(i), before.at(i), /*local=*/true);
  frame_.follow_transaction();
  return {};
}

// The statement reads the variables while it runs, so they change only when it has ended.
std::optional<uint64_t> Interpreter::run_into(const Frame::Prepared& prepared, RunSql::Kind kind) {
  const FragmentPlan& planned = prepared.planned;
  const bool is_strict = kind == RunSql::Kind::into_strict;
  std::optional<std::span<const Value>> outputs;
  const std::optional<uint64_t> count = frame_.run(prepared, [&](std::span<const Value> row) {
    if (outputs && (is_strict || planned.is_plain_write))
      fail(conditions::too_many_rows, "query returned more than one row");
    if (!outputs) outputs = frame_.keep_outputs(planned, row);
    return is_strict;
  });
  if (!outputs && is_strict) fail(conditions::no_data_found, "query returned no rows");
  outputs ? frame_.store(planned, *outputs) : frame_.store_nulls(planned);
  return count;
}

}  // namespace spillway::sql::procedural
