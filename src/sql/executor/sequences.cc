#include "sql/executor/sequences.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/check.h"
#include "sql/catalog/engine_errors.h"
#include "sql/catalog/references.h"
#include "sql/executor/execution.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"
#include "sql/expression/expression.h"
#include "sql/parser/identifiers.h"
#include "sql/types/modifier.h"
#include "txn/outcomes/recording.h"

namespace spillway::sql {
namespace {

ObjectId relation_named(SessionState& session, std::string_view text) {
  const std::optional<ObjectId> id = id_in(text);
  if (!id) return ObjectId{session.find_object(TypeId::regclass, text)};
  if (session.find_holder(*id) == nullptr)
    fail(sqlstate::undefined_table, "relation with OID {} does not exist", text);
  return *id;
}

const Sequence& use_sequence(Execution& execution, ObjectId id) {
  CatalogView& catalog = execution.session().catalog;
  // Helpers must leave the transaction alone. DDL has locked the sequences that its text names.
  if (const Sequence* sequence =
          execution.has_helpers() ? catalog.schema()->find<Sequence>(id) : catalog.use_sequence(id)) {
    return *sequence;
  }
  const std::string name = execution.session().object_name(TypeId::regclass, static_cast<uint32_t>(id));
  if (catalog.schema()->find<Sequence>(id) == nullptr && !id_in(name)) {
    fail(sqlstate::wrong_object_type, R"("{}" is not a sequence)", name);
  }
  fail(sqlstate::undefined_table, R"(relation "{}" does not exist)", name);
}

const Sequence& sequence_named(Execution& execution, std::string_view text) {
  CatalogView& catalog = execution.session().catalog;
  ObjectId id = relation_named(execution.session(), text);
  const auto* known = catalog.schema()->find<Sequence>(id);
  // While we wait for it, another sequence may take its name.
  while (known != nullptr && !execution.has_helpers() && !id_in(text)) {
    if (const Sequence* sequence = catalog.use_sequence(id)) return *sequence;
    const auto [latest, position] = catalog.catalog().latest();
    execution.transaction().depend_on(position);
    const auto* successor = latest->find<Sequence>(known->parent, known->name);
    if (successor == nullptr || successor->id == id) break;
    id = successor->id;
  }
  return use_sequence(execution, id);
}

void require_on_sequence(Execution& execution, const Sequence& sequence, Privileges any_of) {
  SessionRights& rights = execution.session().rights;
  execution.has_helpers() ? rights.require_as_helper(sequence, any_of) : rights.require(sequence, any_of);
}

const Sequence& usable_sequence(Execution& execution, std::string_view text, Privileges any_of) {
  if (!execution.has_helpers() && !id_in(text))
    execution.session().require_usage_of(read_qualified_name(text).schema);
  const Sequence& sequence = sequence_named(execution, text);
  require_on_sequence(execution, sequence, any_of);
  return sequence;
}

void keep_past_savepoints(Execution& execution, const Sequence& sequence) {
  SessionState& session = execution.session();
  if (execution.has_helpers() || !session.block.has_savepoints()) return;
  session.catalog.keep_past_savepoints(sequence);
}

Value next_value(Execution& execution, const Sequence& sequence) {
  SessionState& session = execution.session();
  session.block.require_writable("nextval()");
  keep_past_savepoints(execution, sequence);
  const std::optional<int64_t> value = sequence.counter->take(sequence.range, session.catalog.draw_stamp());
  if (!value) {
    fail(sqlstate::sequence_generator_limit_exceeded, R"(nextval: reached {} value of sequence "{}" ({}))",
         sequence.range.rises() ? "maximum" : "minimum", sequence.name, sequence.range.last());
  }
  session.sequence_values[sequence.id] = *value;
  session.last_sequence = sequence.id;
  return Value::of_integer(*value);
}

Value current_value(SessionState& session, const Sequence& sequence) {
  const auto found = session.sequence_values.find(sequence.id);
  if (found != session.sequence_values.end()) return Value::of_integer(found->second);
  fail(sqlstate::object_not_in_prerequisite_state,
       R"(currval of sequence "{}" is not yet defined in this session)", sequence.name);
}

Value last_value(SessionState& session) {
  if (const auto* sequence = session.last_sequence
                                 ? session.catalog.schema()->find<Sequence>(*session.last_sequence)
                                 : nullptr) {
    session.rights.require(*sequence, Privileges::usage | Privileges::select);
    return current_value(session, *sequence);
  }
  fail(sqlstate::object_not_in_prerequisite_state, "lastval is not yet defined in this session");
}

// The committed version of the sequence, if `changes` alter it and have kept its counter.
std::optional<Sequence> before_alteration(const Sequence& sequence, const ObjectChanges& changes,
                                          Catalog& catalog) {
  const auto changed = changes.find(sequence.id);
  if (changed == changes.end()) return std::nullopt;
  const std::shared_ptr<const Schema> committed = catalog.current();
  const auto* old = committed->find<Sequence>(sequence.id);
  if (old == nullptr || old->counter != sequence.counter ||
      old->alterations == changed->second->as<Sequence>()->alterations) {
    return std::nullopt;
  }
  return *old;
}

// A migration's number may come from max(id). PostgreSQL's rewrite would have shown it the latest rows, and
// ours may not rewrite.
void require_current_rows(Execution& execution, const Sequence& sequence) {
  const ObjectChanges& changes = execution.session().catalog.changes();
  const auto* table = execution.schema().find<Table>(sequence.owning_column().id);
  if (table == nullptr || (!changes.contains(table->id) && !changes.contains(sequence.id))) return;
  or_fail(execution.transaction().lock_tree(table->lock_tree(), LockMode::sole_writer));  // COMMENT has not.
  if (!or_fail(execution.transaction().has_changed_since_snapshot(table->tree))) return;
  fail(Status(Code::conflict, "setval would go back, and the table has changed since the snapshot"));
}

// A number that was set for new limits is rolled back with them, unless it would leave no more than a gap.
bool is_set_with_its_transaction(Execution& execution, const Sequence& sequence, int64_t value,
                                 bool goes_back) {
  SessionState& session = execution.session();
  Catalog& catalog = session.catalog.catalog();
  const std::optional<Sequence> old = before_alteration(sequence, session.catalog.changes(), catalog);
  if (!old || (!goes_back && old->range.holds(value))) return false;

  std::string_view obstacle;
  if (execution.has_helpers() || !execution.plan().written_tables.empty()) {
    obstacle = "in a statement that changes rows";  // Its schema must stay as it is.
  } else if (session.block.has_savepoints() &&
             before_alteration(sequence, session.block.changes_before_savepoint(), catalog)) {
    // ROLLBACK TO would take back the numbers that we are about to hand out, and leave the limits.
    obstacle = "in a later savepoint";
  }
  if (obstacle.empty()) return true;
  if (old->range.minimum == sequence.range.minimum && old->range.maximum == sequence.range.maximum)
    return false;
  fail(sqlstate::feature_not_supported,
       "after its sequence has been altered, setval cannot go back or beyond the old limits {}", obstacle);
}

// It takes a copy, since it may store a new version.
Value set_value(Execution& execution, Sequence sequence, CounterPosition position) {
  SessionState& session = execution.session();
  const CounterRange& range = sequence.range;
  session.block.require_writable("setval()");
  if (!range.holds(position.value)) {
    fail(sqlstate::numeric_value_out_of_range,
         R"(setval: value {} is out of bounds for sequence "{}" ({}..{}))", position.value, sequence.name,
         range.minimum, range.maximum);
  }
  keep_past_savepoints(execution, sequence);

  const bool goes_back =
      range.precedes(position.next(range.step), sequence.counter->position().next(range.step));
  if (goes_back && !execution.has_helpers()) require_current_rows(execution, sequence);
  if (is_set_with_its_transaction(execution, sequence, position.value, goes_back)) {
    sequence.counter->check_move(position, range, session.catalog.first_ddl());  // V9 in catalog_view.h.
    replace_counter(sequence, position, session.catalog.catalog());
    session.catalog.store(sequence);
  } else {
    // Run again after a failover, it would take back the numbers that others have drawn since.
    // Helpers belong to a schema change, which has locked the others out.
    if (!execution.has_helpers()) or_fail(txn::record_outcome_now(session.transaction));
    sequence.counter->move_to(position, range, session.catalog.first_ddl());
  }
  if (position.is_spent) session.sequence_values[sequence.id] = position.value;
  return Value::of_integer(position.value);
}

Value sequence_of_column(SessionState& session, std::string_view table_text, std::string_view column,
                         Arena& arena) {
  const Schema& schema = *session.catalog.schema();
  const auto* table = schema.find<Table>(relation_named(session, table_text));
  if (table == nullptr) return Value::null();
  const std::optional<size_t> position = table->find_column(column);
  if (!position) {
    fail(sqlstate::undefined_column, R"(column "{}" of relation "{}" does not exist)", column, table->name);
  }
  for (const Sequence* sequence : schema.sequences_of(table->id)) {
    if (sequence->owning_column().column != table->number_of_column(*position)) continue;
    return Value::of_bytes(arena.copy(qualified_name(schema, sequence->parent, sequence->name)));
  }
  return Value::null();
}

}  // namespace

void replace_counter(Sequence& sequence, CounterPosition position, Catalog& catalog) {
  std::shared_ptr<Counter> counter = catalog.new_counter(sequence, position.value);
  if (position.is_spent) counter->move_to(position, sequence.range);
  counter->inherit_draws(*sequence.counter);
  sequence.counter = std::move(counter);
}

Value NextValue::evaluate(const Expression& call, EvaluationContext& context) const {
  Execution& execution = Execution::of(context);
  const Sequence& sequence = use_sequence(execution, sequence_);
  if (!is_identity_) require_on_sequence(execution, sequence, Privileges::usage | Privileges::update);
  // A serial column may have become narrower than its sequence.
  return checked_integer(call.type.id, next_value(execution, sequence).integer());
}

Value SequenceCall::evaluate(const Expression& call, EvaluationContext& context) const {
  absl::InlinedVector<Value, 3> arguments;
  for (const Expression* argument : call.arguments) arguments.push_back(argument->evaluate(context));
  if (std::ranges::any_of(arguments, &Value::is_null)) return Value::null();

  Execution& execution = Execution::of(context);
  SessionState& session = execution.session();
  switch (function_) {
    case Function::next_value:
      return next_value(execution, usable_sequence(execution, arguments[0].bytes(),
                                                   Privileges::usage | Privileges::update));
    case Function::current_value:
      return current_value(
          session, usable_sequence(execution, arguments[0].bytes(), Privileges::usage | Privileges::select));
    case Function::last_value:
      return last_value(session);
    case Function::set_value:
      return set_value(execution, usable_sequence(execution, arguments[0].bytes(), Privileges::update),
                       {arguments[1].integer(), arguments.size() < 3 || arguments[2].boolean()});
    case Function::sequence_of_column:
      return sequence_of_column(session, arguments[0].bytes(), arguments[1].bytes(), *context.arena);
  }
  UNREACHABLE();
}

}  // namespace spillway::sql
