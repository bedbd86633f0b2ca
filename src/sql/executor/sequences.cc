#include "sql/executor/sequences.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/check.h"
#include "sql/catalog/engine_errors.h"
#include "sql/executor/execution.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"
#include "sql/expression/expression.h"
#include "sql/parser/identifiers.h"
#include "sql/types/modifier.h"

namespace spillway::sql {
namespace {

[[noreturn]] void fail_undefined(const QualifiedName& relation) {
  if (!relation.schema.empty() && !namespace_named(relation.schema)) {
    fail(sqlstate::invalid_schema_name, R"(schema "{}" does not exist)", relation.schema);
  }
  fail(sqlstate::undefined_table, R"(relation "{}" does not exist)", relation.name);
}

const Table& owner_of(SessionState& session, const QualifiedName& relation) {
  if (!session.settings.search_path().reaches_public(relation.schema)) fail_undefined(relation);
  const Table* owner = session.catalog.schema()->owner_of(relation.name);
  if (owner == nullptr) fail_undefined(relation);
  return *owner;
}

std::shared_ptr<const Sequence> sequence_named(Execution& execution, std::string_view text) {
  SessionState& session = execution.session();
  const QualifiedName relation = read_qualified_name(text);
  const ObjectId known = owner_of(session, relation).id;
  // Helpers must leave the transaction alone. DDL has locked the sequences that its text names.
  const std::shared_ptr<const Table> owner = execution.has_helpers()
                                                 ? session.catalog.schema()->table(known)
                                                 : session.catalog.lock_sequence(relation.name);
  if (!owner) fail_undefined(relation);
  const Sequence* sequence = owner->find_sequence(relation.name);
  if (sequence == nullptr) fail(sqlstate::wrong_object_type, R"("{}" is not a sequence)", relation.name);
  return {owner, sequence};
}

void keep_past_savepoints(Execution& execution, const Sequence& sequence) {
  SessionState& session = execution.session();
  if (execution.has_helpers() || !session.block.has_savepoints()) return;
  session.catalog.keep_past_savepoints(*sequence.counter);
}

Value next_value(Execution& execution, const Sequence& sequence) {
  SessionState& session = execution.session();
  session.block.require_writable("nextval()");
  keep_past_savepoints(execution, sequence);
  const bool rises = sequence.increment > 0;
  const int64_t last = rises ? sequence.maximum : sequence.minimum;
  const Int128 wide = sequence.counter->take(sequence.increment, last);
  if (wide < sequence.minimum || wide > sequence.maximum) {
    fail(sqlstate::sequence_generator_limit_exceeded, R"(nextval: reached {} value of sequence "{}" ({}))",
         rises ? "maximum" : "minimum", sequence.name, last);
  }
  const auto value = static_cast<int64_t>(wide);
  session.sequence_values[sequence.counter->id()] = value;
  session.last_sequence = sequence.counter->id();
  session.catalog.overtakers().note_own_draw(sequence.counter->id(), value, sequence.increment);
  return Value::of_integer(value);
}

Value current_value(SessionState& session, const Sequence& sequence) {
  const auto found = session.sequence_values.find(sequence.counter->id());
  if (found != session.sequence_values.end()) return Value::of_integer(found->second);
  fail(sqlstate::object_not_in_prerequisite_state,
       R"(currval of sequence "{}" is not yet defined in this session)", sequence.name);
}

Value last_value(SessionState& session) {
  if (session.last_sequence) return Value::of_integer(session.sequence_values.at(*session.last_sequence));
  fail(sqlstate::object_not_in_prerequisite_state, "lastval is not yet defined in this session");
}

const Sequence* sequence_with(const Counter& counter, const Table& table) {
  for (const Column& column : table.columns) {
    if (column.sequence && column.sequence->counter.get() == &counter) return &*column.sequence;
  }
  return nullptr;
}

// The committed version of the counter's sequence, if `changes` alter it.
std::optional<Sequence> before_alteration(const Counter& counter, const TableChanges& changes,
                                          Catalog& catalog) {
  for (const auto& [id, table] : changes) {
    const Sequence* changed = table ? sequence_with(counter, *table) : nullptr;
    if (changed == nullptr) continue;
    const std::shared_ptr<const Schema> committed = catalog.current();
    if (!committed->table(id)) break;
    const Sequence* old = sequence_with(counter, *committed->table(id));
    if (old != nullptr && old->alterations != changed->alterations) return *old;
  }
  return std::nullopt;
}

bool goes_back(const Sequence& sequence, Int128 next) {
  const Int128 position = sequence.counter->peek();
  return sequence.increment > 0 ? next < position : next > position;
}

// A migration's number may come from max(id). PostgreSQL's rewrite would have shown it the latest rows, and
// ours may not rewrite.
void require_current_rows(Execution& execution, const Sequence& sequence) {
  for (const auto& [id, table] : execution.session().catalog.changes()) {
    if (!table || sequence_with(*sequence.counter, *table) == nullptr) continue;
    if (!or_fail(execution.transaction().has_changed_since_snapshot(table->tree))) return;
    fail(Status(Code::conflict, "setval would go back, and the table has changed since the snapshot"));
  }
}

// A number that was set for new limits is rolled back with them, unless it would leave no more than a gap.
// For that the sequence gets a new counter, as at TRUNCATE RESTART IDENTITY.
std::shared_ptr<Counter> counter_to_set(Execution& execution, const Sequence& sequence, int64_t value,
                                        Int128 next) {
  SessionState& session = execution.session();
  Catalog& catalog = session.catalog.catalog();
  const std::optional<Sequence> old =
      before_alteration(*sequence.counter, session.catalog.changes(), catalog);
  if (!old) return sequence.counter;
  if (!goes_back(sequence, next) && value >= old->minimum && value <= old->maximum) return sequence.counter;

  std::string_view obstacle;
  if (execution.has_helpers() || !execution.plan().written_tables.empty()) {
    obstacle = "in a statement that changes rows";  // Its plan may go on drawing from the old counter.
  } else if (session.block.has_savepoints() &&
             before_alteration(*sequence.counter, session.block.changes_before_savepoint(), catalog)) {
    // ROLLBACK TO would take back the numbers that we are about to hand out, and leave the limits.
    obstacle = "in a later savepoint";
  }
  if (!obstacle.empty()) {
    if (old->has_limits_of(sequence))
      return sequence.counter;  // As without the change, which has changed nothing.
    fail(sqlstate::feature_not_supported,
         "after its sequence has been altered, setval cannot go back or beyond the old limits {}", obstacle);
  }
  Table table = *session.catalog.schema()->owner_of(sequence.name);  // The change has locked it (V6).
  std::shared_ptr<Counter> counter = catalog.new_counter(sequence.start);
  for (Column& column : table.columns) {
    if (column.sequence && column.sequence->counter == sequence.counter) column.sequence->counter = counter;
  }
  session.catalog.overtakers().hand_on(sequence.counter->id(), counter->id());
  session.catalog.store(std::move(table));
  if (const auto drawn = session.sequence_values.find(sequence.counter->id());
      drawn != session.sequence_values.end()) {
    const int64_t value = drawn->second;
    session.sequence_values[counter->id()] = value;
  }
  if (session.last_sequence == sequence.counter->id()) session.last_sequence = counter->id();
  return counter;
}

Value set_value(Execution& execution, const Sequence& sequence, int64_t value, bool is_spent) {
  SessionState& session = execution.session();
  session.block.require_writable("setval()");
  if (value < sequence.minimum || value > sequence.maximum) {
    fail(sqlstate::numeric_value_out_of_range,
         R"(setval: value {} is out of bounds for sequence "{}" ({}..{}))", value, sequence.name,
         sequence.minimum, sequence.maximum);
  }
  keep_past_savepoints(execution, sequence);
  const Int128 next =
      session.catalog.overtakers().beyond(sequence, Int128{value} + (is_spent ? sequence.increment : 0));
  if (!execution.has_helpers() && goes_back(sequence, next)) require_current_rows(execution, sequence);
  const std::shared_ptr<Counter> counter = counter_to_set(execution, sequence, value, next);
  counter->restart_at(next);
  if (is_spent) session.sequence_values[counter->id()] = value;
  return Value::of_integer(value);
}

Value sequence_of_column(SessionState& session, std::string_view table_text, std::string_view column,
                         Arena& arena) {
  const Table& table = owner_of(session, read_qualified_name(table_text));
  const std::optional<size_t> position = table.find_column(column);
  if (!position) {
    fail(sqlstate::undefined_column, R"(column "{}" of relation "{}" does not exist)", column, table.name);
  }
  const std::optional<Sequence>& sequence = table.columns[*position].sequence;
  return sequence ? Value::of_bytes(arena.copy("public." + quote_identifier(sequence->name))) : Value::null();
}

}  // namespace

Value NextValue::evaluate(const Expression& call, EvaluationContext& context) const {
  // A serial column may have become narrower than its sequence.
  return checked_integer(call.type.id, next_value(Execution::of(context), sequence_).integer());
}

Value SequenceCall::evaluate(const Expression& call, EvaluationContext& context) const {
  absl::InlinedVector<Value, 3> arguments;
  for (const Expression* argument : call.arguments) arguments.push_back(argument->evaluate(context));
  if (std::ranges::any_of(arguments, &Value::is_null)) return Value::null();

  Execution& execution = Execution::of(context);
  SessionState& session = execution.session();
  switch (function_) {
    case Function::next_value:
      return next_value(execution, *sequence_named(execution, arguments[0].bytes()));
    case Function::current_value:
      return current_value(session, *sequence_named(execution, arguments[0].bytes()));
    case Function::last_value:
      return last_value(session);
    case Function::set_value:
      return set_value(execution, *sequence_named(execution, arguments[0].bytes()), arguments[1].integer(),
                       arguments.size() < 3 || arguments[2].boolean());
    case Function::sequence_of_column:
      return sequence_of_column(session, arguments[0].bytes(), arguments[1].bytes(), *context.arena);
  }
  UNREACHABLE();
}

}  // namespace spillway::sql
