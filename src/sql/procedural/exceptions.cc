// Raising and handling errors.
#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <memory>

#include "sql/catalog/engine_errors.h"
#include "sql/procedural/conditions.h"
#include "sql/procedural/interpreter.h"
#include "sql/types/codecs/codec.h"

namespace spillway::sql::procedural {
namespace {

// For any detail but the state and the count of rows.
template <typename MaybeConstError>
auto& field_of(MaybeConstError& error, Detail detail) {
  constexpr std::array fields = {&SqlError::message, &SqlError::detail,     &SqlError::hint,
                                 &SqlError::column,  &SqlError::constraint, &SqlError::table,
                                 &SqlError::schema,  &SqlError::context};
  return error.*fields.at(static_cast<size_t>(detail) - static_cast<size_t>(Detail::message));
}

void set_state(SqlError& error, std::string_view condition) {
  error.raised_code = std::make_shared<const std::string>(
      is_state_code(condition) ? condition : states_named(condition).front());
  error.state = {*error.raised_code};
}

}  // namespace

// A handler may wait, and a task must not be suspended within a catch block: the thread knows only one
// exception in flight, and the next task would take it for its own.
Interpreter::Flow Interpreter::run_with_handlers(const Block& block) {
  TransactionBlock& transaction = frame_.session().block;
  transaction.begin_subtransaction();
  std::unique_ptr<SqlError> caught;
  Flow flow;
  try {
    flow = run(block.steps);
    transaction.rethrow_torn_call();
  } catch (SqlError& error) {
    caught = std::make_unique<SqlError>(std::move(error));
  } catch (...) {
    std::ignore = transaction.roll_back_subtransaction();  // The statement fails, and more is undone then.
    throw;
  }
  if (!caught) {
    transaction.commit_subtransaction();
    return flow;
  }
  const bool is_undone = transaction.roll_back_subtransaction().ok();
  const auto handler = std::ranges::find_if(block.handlers, [&](const Block::Handler& each) {
    return std::ranges::any_of(each.states,
                               [&](const std::string& state) { return handles(state, caught->state); });
  });
  if (!is_undone || handler == block.handlers.end() || refuses_transaction(*caught))  // TL2.
    throw SqlError(std::move(*caught));
  frame_.session().audit_refusal(*caught);
  add_context(*caught);
  frame_.set(block.error_variables, Value::of_bytes(caught->state.code));
  frame_.set(block.error_variables + 1, Value::of_bytes(caught->message));
  const absl::Cleanup done = [this, outer = std::exchange(handled_, caught.get())] { handled_ = outer; };
  return run(handler->steps);
}

Interpreter::Flow Interpreter::run(const Raise& raise) {
  using enum Raise::Level;
  if (raise.is_again) {
    if (handled_ == nullptr)
      fail(conditions::diagnostics_without_handler,
           "RAISE without parameters cannot be used outside an exception handler");
    step_ = nullptr;
    throw SqlError(*handled_);
  }
  SqlError error(raise.level == exception ? conditions::raise_exception
                 : raise.level == warning ? sqlstate::warning
                                          : sqlstate::successful_completion,
                 message_of(raise));
  std::string condition = raise.condition;
  std::vector<Detail> given;
  if (!condition.empty()) given.push_back(Detail::state);
  if (raise.format) given.push_back(Detail::message);
  for (const auto& [detail, fragment] : raise.options) {
    std::optional<std::string> text = text_of(fragment);
    if (!text) fail(sqlstate::null_value_not_allowed, "RAISE statement option cannot be null");
    if (std::ranges::count(given, detail) > 0) fail(sqlstate::syntax_error, "RAISE option already specified");
    given.push_back(detail);
    (detail == Detail::state ? condition : field_of(error, detail)) = *std::move(text);
  }
  if (std::ranges::count(given, Detail::state) > 0 && condition != "00000") set_state(error, condition);
  if (std::ranges::count(given, Detail::message) == 0)
    error.message = condition.empty() ? error.state.code : condition;
  if (raise.level == exception) throw SqlError(std::move(error));
  if (raise.level != hidden) {
    frame_.session().client.notice(raise.level == info     ? NoticeLevel::info
                                   : raise.level == notice ? NoticeLevel::notice
                                                           : NoticeLevel::warning,
                                   error);
  }
  return {};
}

std::string Interpreter::message_of(const Raise& raise) {
  std::string message;
  std::string_view rest = raise.format ? std::string_view(*raise.format) : "";
  for (auto argument = raise.arguments.begin(); !rest.empty();) {
    const bool is_escaped = rest.starts_with("%%");
    if (rest.front() == '%' && !is_escaped) {
      message += text_of(*argument++).value_or("<NULL>");
      check_value_size(message.size());
    } else {
      message += rest.front();
    }
    rest.remove_prefix(is_escaped ? 2 : 1);
  }
  return message;
}

std::optional<std::string> Interpreter::text_of(FragmentId fragment) {
  const auto [type, value] = frame_.evaluate(fragment);
  if (value.is_null()) return std::nullopt;
  std::string text;
  append_text(type, value, frame_.session().settings.time_zone(), text);
  return text;
}

Interpreter::Flow Interpreter::run(const Assert& assertion) {
  if (holds(assertion.condition)) return {};
  const std::optional<std::string> message = assertion.message ? text_of(*assertion.message) : std::nullopt;
  throw SqlError(conditions::assert_failure, message.value_or("assertion failed"));
}

Interpreter::Flow Interpreter::run(const Diagnostics& diagnostics) {
  if (diagnostics.is_stacked && handled_ == nullptr) {
    fail(conditions::diagnostics_without_handler,
         "GET STACKED DIAGNOSTICS cannot be used outside an exception handler");
  }
  for (const auto& [detail, variable, assignment] : diagnostics.items) {
    frame_.set(variable, !diagnostics.is_stacked
                             ? Value::of_integer(static_cast<int64_t>(row_count_))
                             : Value::of_bytes(detail == Detail::state ? handled_->state.code
                                                                       : field_of(*handled_, detail)));
    frame_.assign(assignment);
  }
  return {};
}

void Interpreter::add_context(SqlError& error) {
  constexpr size_t longest_context_bytes = 8 * KiB;
  error.position = 0;  // It counts in the text of a fragment, and the client would apply it to its own.
  const Step* const step = std::exchange(step_, nullptr);
  if (step == nullptr || error.context.size() > longest_context_bytes) return;
  if (!error.context.empty()) error.context += '\n';
  if (function_.language == Language::sql) {
    error.context += fmt::format(R"(SQL function "{}" statement {})", function_.name, step->line);
  } else {
    error.context +=
        fmt::format("PL/pgSQL function {} line {} at {}", frame_.parsed().signature, step->line, step->title);
  }
}

}  // namespace spillway::sql::procedural
