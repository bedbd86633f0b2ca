#include "sql/procedural/frame.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <bit>

#include "sql/catalog/engine_errors.h"
#include "sql/catalog/renamed_labels.h"
#include "sql/executor/key_batch.h"
#include "sql/executor/operation_list.h"
#include "sql/executor/tuple_store.h"
#include "sql/expression/arrays.h"
#include "sql/procedural/changed_rows.h"
#include "sql/statements/held_cursor.h"

namespace spillway::sql::procedural {
namespace {

class ConsumerSink final : public RowSink {
 public:
  explicit ConsumerSink(Frame::Consumer consume) : consume_(consume) {}
  void row(std::span<const Value> values) override { consume_(values); }

 private:
  Frame::Consumer consume_;
};

// The array grows as far as needed, with NULLs in between.
Value with_element(Value array, Value subscript, Value element, Arena& arena) {
  if (subscript.is_null())
    fail(sqlstate::null_value_not_allowed, "array subscript in assignment must not be null");
  std::vector<Value> elements = array.is_null() ? std::vector<Value>() : elements_of(Array(array));
  const int64_t first = elements.empty() ? 1 : Array(array).lower_bound();
  const int64_t position = subscript.integer() - first;
  reject(position < 0 || (elements.empty() && position > 0), "an array that does not begin at 1");
  check_value_size(position * sizeof(Value));
  if (position >= std::ssize(elements)) elements.resize(position + 1);
  elements[position] = element;
  return Array::pack(elements, arena, static_cast<int32_t>(first));
}

const View* view_to_share(const StoredFunction& function, const Execution* caller) {
  return function.volatility != Volatility::is_volatile && caller != nullptr && caller->has_view()
             ? &caller->view()
             : nullptr;
}

}  // namespace

Frame::Frame(std::shared_ptr<FunctionPlans> plans, const Invocation& invocation, SessionState& session,
             KeptLabels& labels)
    : session_(session),
      labels_(labels),
      key_(FunctionCache::key_of(invocation)),
      plans_(std::move(plans)),
      parsed_(*plans_->parsed()),
      view_(view_to_share(parsed_.function, invocation.caller)),
      values_(parsed_.program.variables.size()),
      expressions_(session) {
  const Program& program = parsed_.program;
  CHECK(program.inputs.size() == invocation.arguments.size());  // SF2.
  for (size_t i = 0; i < program.inputs.size(); ++i) values_[program.inputs[i]] = invocation.arguments[i];
  values_[program.found] = Value::of_bool(false);
  if (view_ == nullptr && invocation.firing != nullptr && parsed_.function.volatility == Volatility::stable)
    view_ = &own_view_.emplace(or_fail(session.transaction.view()));
  expressions_.share_view(view_);
  expressions_.start(parsed_.blank, values_, std::nullopt);
  context_ = expressions_.context(arena_);
  // An earlier call in the same statement may have taken in a change of the schema.
  if (const Plan* caller = invocation.caller == nullptr ? nullptr : &invocation.caller->plan();
      caller != nullptr && caller->schema != parsed_.blank.schema && caller->command) [[unlikely]] {
    require_same_places(program.result.type, *caller->schema, present_schema());
    for (const VariableId id : program.inputs) {
      if (has_outdated_row(id, *caller->schema)) set_with_present_fields(id, values_[id], *caller->schema);
      follow_labels(id);
    }
  }
  if (plans_->has_keys_on_entry()) fetch_keys_on_entry();
}

// As for a pipeline: the misses of all statements overlap, and none happens while a row is locked.
void Frame::fetch_keys_on_entry() {
  const ObjectId function = parsed_.function.id;
  if (function != ObjectId{} && std::exchange(session_.fetched_function, {}) == function) return;
  lookahead_.fetch_on_entry(*plans_, values_);
}

void Frame::begin_round(const Loop& loop, RoundWindow& window, size_t rounds_left,
                        Lookahead::SetVariables set_variables) {
  if (const size_t rounds = std::min(window.rounds_to_fetch(), rounds_left); rounds > 0) {
    window.note_fetch(plans_->is_current(session_) &&
                      lookahead_.fetch_for_rounds(loop, rounds, *plans_, values_, set_variables));
  }
  lookahead_.begin_round(loop, window.is_fetched());
}

void Frame::foresee(const FragmentPlan& planned, std::span<const Value> row, std::span<Value> variables,
                    Arena& arena) {
  for (size_t i = 0; i < planned.targets.size(); ++i) {
    const FragmentPlan::BoundTarget& target = planned.targets[i];
    const bool is_harmless =
        !planned.plan->calls_functions && !planned.outputs[i]->depends_on.is_volatile && !later_schema_;
    if (!target.field && !target.subscript)
      variables[target.variable] = is_harmless ? output(planned, row, arena, i) : Value::null();
  }
}

bool Frame::has_outdated_row(VariableId id, const Schema& earlier) const {
  const DeclaredType declared{parsed_.program.variables[id].declared.type};
  return declared.type.has_named_rows() && !values_[id].is_null() &&
         earlier.holder_of(declared.definition()) != present_schema().holder_of(declared.definition());
}

// For a row that was made under `earlier`, or when the call began.
void Frame::set_with_present_fields(VariableId id, Value row, const Schema& earlier) {
  const Type type = parsed_.program.variables[id].declared.type;
  const std::array schemas{&earlier, parsed_.blank.schema.get()};
  set(id, with_present_fields(row, type, schemas, present_schema(), arena_).copy_to(arena_));
}

void Frame::follow_row_type(VariableId id, const std::shared_ptr<const Schema>& earlier) {
  if (held_.contains(id)) {
    hold(id, values_[place_of_held_row(parsed_.program, id)], held_[id].schema);
  } else if (has_outdated_row(id, *earlier)) {
    hold(id, values_[id], earlier);
  }
}

// FR5. The present step may have read the old value, whose bytes must stay (FR2).
void Frame::follow_labels(VariableId id) {
  const auto follow = [&](size_t place) {
    const std::optional<Value> renamed = with_renamed_labels(parsed_.program.variables[id].declared.type,
                                                             values_[place], present_schema(), arena_);
    if (!renamed) return;
    retained_.push_back(
        std::exchange(relabelled_[place], std::make_shared<const std::string>(renamed->bytes())));
    values_[place] = renamed->relocated(relabelled_[place]->data());
  };
  follow(id);
  if (held_.contains(id)) follow(place_of_held_row(parsed_.program, id));
}

// FR4. The whole is derived from the held row each time, so a change that is undone loses nothing.
void Frame::hold(VariableId id, Value row, std::shared_ptr<const Schema> schema) {
  if (values_.size() == parsed_.program.variables.size()) {
    // No other call has the places for held rows, so none may get the plans that use them.
    retained_.push_back(plans_);
    plans_ = std::make_shared<FunctionPlans>(plans_->parsed(), session_);
    values_.resize(2 * values_.size());
    follow_transaction();
    context_ = expressions_.context(arena_);
  }
  row = row.copy_to(arena_);
  set_with_present_fields(id, row, *schema);
  const HeldRow& held = held_[id] = {std::string(row.bytes()), std::move(schema)};
  values_[place_of_held_row(parsed_.program, id)] = row.relocated(held.bytes.data());
}

void Frame::begin_step() {
  check_for_interrupts();
  arena_.reset();
  if (!retained_.empty()) retained_.clear();
}

Frame::Retained Frame::retain_plans() const {
  Retained kept = retained_;
  kept.push_back(plans_);
  return kept;
}

void Frame::set(VariableId variable, Value value) {
  if (value.has_bytes()) {
    if (bytes_.empty()) bytes_.resize(values_.size());
    value = value.relocated(bytes_[variable].assign(value.bytes()).data());
  } else if (value.is_null() && parsed_.program.variables[variable].not_null) {
    fail(sqlstate::null_value_not_allowed,
         R"(null value cannot be assigned to variable "{}" declared NOT NULL)",
         parsed_.program.variables[variable].name);
  }
  lend(variable, value);
}

std::pair<const FragmentPlan&, Value> Frame::compute(FragmentId fragment) {
  if (needs_barriers() && known_plan(fragment) == nullptr) session_.standby->begin_inner_statement();
  if (const FragmentPlan& planned = plan(fragment, nullptr); planned.expression != nullptr) [[likely]] {
    return {planned, value_of_expression(planned)};
  }
  const Prepared prepared = prepare(fragment);
  std::optional<Value> value;
  run(prepared, [&](std::span<const Value> row) {
    if (value) fail(sqlstate::cardinality_violation, "query returned more than one row");
    value = row.front().copy_to(arena_);
    return true;
  });
  return {prepared.planned, value.value_or(Value::null())};
}

Frame::TypedValue Frame::evaluate(FragmentId fragment) {
  const auto [planned, value] = compute(fragment);
  return {planned.outputs.front()->type, output(planned, {&value, 1}, arena_)};
}

void Frame::assign(FragmentId fragment) {
  const auto [planned, value] = compute(fragment);
  const Value converted = output(planned, {&value, 1}, arena_);
  store(planned, {&converted, 1});
}

Value Frame::output(const FragmentPlan& planned, std::span<const Value> row, Arena& arena, size_t position) {
  return value_of(*planned.outputs[position], row.data(), arena);
}

std::span<const Value> Frame::keep_outputs(const FragmentPlan& planned, std::span<const Value> row) {
  absl::InlinedVector<Value, 8> outputs;
  for (size_t i = 0; i < planned.outputs.size(); ++i)
    outputs.push_back(output(planned, row, arena_, i).copy_to(arena_));
  return arena_.copy(std::span<const Value>(outputs));
}

void Frame::store_nulls(const FragmentPlan& planned) {
  const std::vector<Value> nulls(planned.plan->command->columns()->size());
  for (const Expression* check : planned.checks_without_row) value_of(*check, nulls.data(), arena_);
  store(planned, keep_outputs(planned, nulls));
}

void Frame::store(const FragmentPlan& planned, std::span<const Value> outputs) {
  // The body of a loop may have given a record other fields than the loop assigns to.
  const auto is_stale = [&](const FragmentPlan::BoundTarget& target) {
    const Variable& variable = parsed_.program.variables[target.variable];
    if (!target.field || !(target.is_held || variable.is_record()) || planned.fits(values_)) return false;
    if (variable.is_record()) return true;
    const Value held = values_[place_of_held_row(parsed_.program, target.variable)];
    const std::vector<CompositeField> own = held.is_null()
                                                ? row_fields_in(present_schema(), variable.declared.type)
                                                : Composite(held).shape().fields();
    return !std::ranges::equal(own, RowShape(target.shape).fields(), {}, &CompositeField::name,
                               &CompositeField::name);
  };
  if (!planned.assumptions.empty() && std::ranges::any_of(planned.targets, is_stale))
    fail(sqlstate::datatype_mismatch, "a record has changed its fields during a loop that assigns to them");
  // The plan of a loop outlasts those of its body.
  const bool is_outdated = later_schema_ && later_schema_ != planned.plan->schema;
  for (size_t i = 0; i < planned.targets.size(); ++i) {
    const FragmentPlan::BoundTarget& target = planned.targets[i];
    if (is_outdated && target.field)
      require_same_places(parsed_.program.variables[target.variable].declared.type, *planned.plan->schema,
                          *later_schema_);
    target.field || target.subscript ? store_part(target, outputs[i]) : set(target.variable, outputs[i]);
    if (is_outdated && !target.field) follow_row_type(target.variable, planned.plan->schema);
    if (is_outdated) follow_labels(target.variable);
  }
}

void Frame::store_part(const FragmentPlan::BoundTarget& target, Value value) {
  const auto changed = [&](Value old) {
    return target.subscript ? with_element(old, evaluate(*target.subscript).value, value, arena_) : value;
  };
  const bool is_held = target.field && held_.contains(target.variable);
  const Value whole =
      values_[is_held ? place_of_held_row(parsed_.program, target.variable) : target.variable];
  if (!target.field) return set(target.variable, changed(whole));
  const RowShape shape = whole.is_null() ? RowShape(target.shape) : Composite(whole).shape();
  if (!whole.is_null())
    Composite(whole).field_as(*target.field, RowShape(target.shape).type_of(*target.field));  // It may fail.
  absl::InlinedVector<Value, 16> fields(shape.size());
  for (size_t i = 0; i < fields.size() && !whole.is_null(); ++i)
    fields[i] = Composite(whole).field_as(i, shape.type_of(i));
  fields[*target.field] = changed(fields[*target.field]);
  if (target.array_check != nullptr) value_of(*target.array_check, &fields[*target.field], arena_);
  const Value row = Composite::pack(shape, fields, arena_);
  is_held ? hold(target.variable, row, held_[target.variable].schema) : set(target.variable, row);
}

Frame::Prepared Frame::prepare(FragmentId fragment, const FragmentPlan::Dynamic* dynamic,
                               std::span<const Value> arguments) {
  if (needs_barriers()) [[unlikely]] {
    const FragmentPlan* const known = dynamic == nullptr ? known_plan(fragment) : nullptr;
    if (known == nullptr || known->expression == nullptr) session_.standby->begin_inner_statement();
  }
  const FragmentPlan* planned = nullptr;
  do {
    session_.plan_and_lock([&]() -> const Plan& {
      planned = &plan(fragment, dynamic);
      return *planned->plan;
    });
  } while (session_.catalog.keep_partitions_for(view_) ||
           (view_ != nullptr && session_.catalog.hide_indexes_newer_than(*view_, planned->plan->tables)));
  const std::string_view writes_as = planned->plan->writes_as;
  if (!writes_as.empty() && parsed_.function.volatility != Volatility::is_volatile) {
    fail(sqlstate::feature_not_supported, "{} is not allowed in a non-volatile function", writes_as);
  }
  return {*planned, dynamic != nullptr ? arguments : std::span<const Value>(values_)};
}

std::optional<uint64_t> Frame::run(const Prepared& prepared, Consumer consume) {
  if (prepared.planned.expression != nullptr) {
    const Value value = value_of_expression(prepared.planned);
    consume({&value, 1});
    return 1;
  }
  Execution execution(session_);
  return run_in(execution, prepared, consume);
}

void Frame::open_cursor(std::string_view name, const Prepared& prepared, bool outlasts_transaction) {
  const Plan& plan = *prepared.planned.plan;
  reject(prepared.planned.query == nullptr, "a cursor for anything but a query");
  if (session_.client.has_portal(name))
    fail(sqlstate::duplicate_cursor, R"(cursor "{}" already in use)", name);
  if (outlasts_transaction) return hold_cursor(name, prepared);
  auto run = std::make_unique<Run>(session_);
  for (const Value parameter : prepared.parameters)
    run->add_parameter(parameter.copy_to(run->parameter_arena()));
  if (view_ != nullptr) run->keep_view(*view_);
  run->open(plan, *plan.command);
  session_.cursors.add(name, std::move(run));
}

void Frame::hold_cursor(std::string_view name, const Prepared& prepared) {
  const ResultColumns& columns = prepared.planned.plan->command->columns();
  const auto fill = [&](RowSink& rows) {
    run(prepared, [&](std::span<const Value> values) {
      rows.row(values);
      return true;
    });
  };
  session_.cursors.add(name, std::make_shared<HeldCursor>(columns, expressions_, fill), columns);
  session_.cursors.keep_for_loop();
}

std::optional<std::span<const Value>> Frame::fetch_outputs(std::string_view cursor,
                                                           const FragmentPlan& planned) {
  HeldCursor* const held = session_.cursors.find_held(cursor);
  const ResultColumns& columns = held != nullptr ? held->columns() : session_.cursors.get(cursor).columns();
  reject(!same_columns(columns, planned.plan->command->columns()), "replacing the cursor of a loop");
  std::optional<std::span<const Value>> outputs;
  const auto keep = [&](std::span<const Value> row) {
    outputs = keep_outputs(planned, row);
    return true;
  };
  ConsumerSink sink(keep);
  held != nullptr ? held->fetch(1, sink) : session_.cursors.get(cursor).fetch(1, sink);
  return outputs;
}

// Holds the next rows of a loop back until the keys of their rounds have been fetched.
class Frame::RowsAhead {
 public:
  RowsAhead(Frame& frame, const Loop& loop, const FragmentPlan& planned, Consumer run_round,
            bool may_read_ahead)
      : frame_(frame),
        loop_(loop),
        planned_(planned),
        run_round_(run_round),
        may_read_ahead_(may_read_ahead) {}

  bool is_empty() const { return rows_.empty(); }  // So it is while a round runs.

  // Both give false once the loop has been left.
  bool take(std::span<const Value> row) {
    if (rows_.empty() && !should_read_ahead()) return run(row, /*is_fetched=*/false);
    const std::span<Value> copy = bytes_.copy(row);
    for (Value& value : copy) value = value.copy_to(bytes_);
    rows_.push_back(copy);
    return (rows_.size() < wanted_ && bytes_.reserved_bytes() < most_bytes) || flush();
  }

  bool flush() {
    const std::vector<std::span<const Value>> rows = std::exchange(rows_, {});
    const Arena bytes = std::exchange(bytes_, {});
    const auto set_variables = [&](size_t round, std::span<Value> variables, Arena& arena) {
      frame_.foresee(planned_, rows[round], variables, arena);
    };
    const bool is_fetched =
        rows.size() > 1 && frame_.plans_->is_current(frame_.session_) &&
        frame_.lookahead_.fetch_for_rounds(loop_, rows.size(), *frame_.plans_, frame_.values_, set_variables);
    wanted_ = lookahead;
    return std::ranges::all_of(rows, [&](std::span<const Value> row) { return run(row, is_fetched); });
  }

 private:
  static constexpr size_t most_bytes = 64 * KiB;

  // A statement gets its plan only when it first runs, so the answer may change.
  bool should_read_ahead() {
    if (!has_keys_ && may_read_ahead_ && std::popcount(rounds_) <= 1)
      has_keys_ = frame_.plans_->has_keys_of_rounds(loop_);
    return has_keys_;
  }

  bool run(std::span<const Value> row, bool is_fetched) {
    ++rounds_;
    frame_.lookahead_.begin_round(loop_, is_fetched);
    return run_round_(row);
  }

  Frame& frame_;
  const Loop& loop_;
  const FragmentPlan& planned_;
  const Consumer run_round_;
  const bool may_read_ahead_;
  bool has_keys_ = false;
  uint64_t rounds_ = 0;
  size_t wanted_ = RoundWindow::first_rounds;
  std::vector<std::span<const Value>> rows_;
  Arena bytes_;
};

uint64_t Frame::run_loop(const Loop& loop, const Prepared& prepared, Consumer consume,
                         bool may_end_transaction) {
  const FragmentPlan& planned = prepared.planned;
  const Retained retained = retain_plans();
  if (planned.query == nullptr || may_end_transaction) {
    // A write must be complete before other statements run, and a query before its transaction ends.
    std::vector<Value> row(planned.expression != nullptr ? 1 : planned.plan->command->columns()->size());
    TupleStore rows(expressions_, row.size());
    run(prepared, [&](std::span<const Value> values) {
      rows.row(values);
      return true;
    });
    RowsAhead ahead(*this, loop, planned, consume, /*may_read_ahead=*/!may_end_transaction);
    for (TupleStore::Reader reader(rows); !reader.is_at_end();) {
      reader.read(row.data());
      if (!ahead.take(row)) return rows.size();
    }
    ahead.flush();
    return rows.size();
  }
  // The query goes on with the values that the variables had when it began.
  Arena copies;
  std::vector<Value> parameters(prepared.parameters.begin(), prepared.parameters.end());
  for (size_t i = 0; i < parameters.size(); ++i) {
    if (!planned.dynamic.text.empty() || std::ranges::count(planned.used_variables, i) > 0)
      parameters[i] = parameters[i].copy_to(copies);
  }
  const TransactionBlock::Nesting nesting(session_.block, planned.plan.get());
  const auto run_body = [&](std::span<const Value> row) {
    const StandbySession::SchemaScope schema_of_query(session_.standby.get());
    return consume(row);
  };
  // A query that locks rows or has effects takes turns with the body. Any other may run ahead, but then its
  // error waits for the rounds before it, which may leave the loop.
  const Plan& plan = *planned.plan;
  const bool is_pure =
      plan.writes_as.empty() && !plan.calls_functions && !plan.is_volatile && plan.externals.empty();
  RowsAhead ahead(*this, loop, planned, run_body, is_pure);
  uint64_t count = 0;
  std::unique_ptr<SqlError> failure;
  try {
    run({planned, parameters}, [&](std::span<const Value> row) {
      ++count;
      return ahead.take(row);
    });
  } catch (SqlError& error) {
    if (ahead.is_empty() || is_fault(error)) throw;
    failure = std::make_unique<SqlError>(std::move(error));
  }
  if (ahead.flush() && failure) throw SqlError(std::move(*failure));
  return count;
}

std::optional<uint64_t> Frame::run_in(Execution& execution, const Prepared& prepared, Consumer consume) {
  const auto& [planned, parameters] = prepared;
  const Plan& plan = *planned.plan;
  lookahead_.before_statement(planned, parameters, plans_->is_current(session_) ? plans_.get() : nullptr,
                              values_);
  const std::shared_ptr<const Plan> variant =
      plan.variants ? plan.variants->choose(plan, session_, parameters) : nullptr;
  const Plan& chosen = variant ? *variant : plan;
  const absl::Cleanup finish = [&] { execution.finish(); };
  execution.share_view(view_);
  execution.borrow_scratch(plan);
  execution.start(chosen, parameters, std::nullopt);
  std::optional<uint64_t> count = 0;
  ConsumerSink sink(consume);
  if (const auto listed = chosen.operations ? chosen.operations->run(execution, sink) : std::nullopt) {
    count = listed->rows;
  } else if (planned.query != nullptr) {
    const auto& query = static_cast<const Query&>(*chosen.command);
    const std::span<const Value> row = query.row_in(execution);
    const std::unique_ptr<Rows> rows = query.root().open(execution);
    for (rows->start(); rows->next();) {
      ++*count;
      if (!consume(row)) break;
    }
  } else {
    count = chosen.command->run(execution, sink).rows;
  }
  session_.block.finish_statement(execution);
  return count;
}

const FragmentPlan& Frame::plan(FragmentId fragment, const FragmentPlan::Dynamic* dynamic) {
  if (plans_->is_current(session_)) [[likely]] {
    for (const FragmentPlan* known = plans_->plans_of(fragment); known != nullptr;
         known = known->alternative) {
      if (dynamic != nullptr ? known->dynamic == *dynamic && known->fits(values_)
                             : known->assumptions.empty() || known->fits(values_))
        return with_labels_noted(fragment, *known);
    }
  }
  return with_labels_noted(fragment, plan_anew(fragment, dynamic));
}

// PostgreSQL reads a body in SQL, a DO and the text of EXECUTE anew each time.
const FragmentPlan& Frame::with_labels_noted(FragmentId fragment, const FragmentPlan& planned) {
  if (!planned.plan->enum_literals.empty() && planned.dynamic.text.empty() &&
      parsed_.function.language == Language::plpgsql && parsed_.function.id != ObjectId{})
    labels_.note(key_, fragment, *planned.plan);
  return planned;
}

const FragmentPlan& Frame::plan_anew(FragmentId fragment, const FragmentPlan::Dynamic* dynamic) {
  if (!plans_->is_current(session_)) {
    // The call goes on with its body and the types of its variables, so it can share no plans from here on.
    retained_.push_back(plans_);
    plans_ = std::make_shared<FunctionPlans>(plans_->parsed(), session_);
  }
  if (const auto earlier = later_schema_ ? later_schema_ : parsed_.blank.schema;
      earlier != session_.catalog.schema()) {
    // An exception block may go on after a failure here, which must then come again.
    absl::Cleanup go_back = [&] { later_schema_ = earlier; };
    later_schema_ = session_.catalog.schema();
    require_same_places(parsed_.program.result.type, *earlier, present_schema());
    for (VariableId id = 0; id < parsed_.program.variables.size(); ++id) {
      follow_labels(id);
      follow_row_type(id, earlier);
    }
    std::move(go_back).Cancel();
  }
  std::unique_ptr<FragmentPlan> made =
      plan_fragment(parsed_.function, parsed_.program, parsed_.program[fragment], values_, dynamic,
                    labels_.of(key_, fragment), session_);
  const FragmentPlan& planned = *made;
  plans_->try_add(fragment, made);
  if (made) retained_.emplace_back(std::move(made));
  return planned;
}

Value Frame::value_of_expression(const FragmentPlan& planned) {
  session_.rights.require_all(planned.plan->requirements, planned.plan->approvals);
  session_.rights.require_nothing_planted(*planned.plan);
  return value_of(*planned.expression, nullptr, arena_);
}

Value Frame::value_of(const Expression& expression, const Value* row, Arena& arena) {
  if (expression.kind == ExpressionKind::column) return row[expression.index];
  if (expression.depends_on.statement || expression.depends_on.is_volatile) expressions_.follow_time_zone();
  expressions_.cache().clear();
  context_.row = row;
  context_.arena = &arena;
  const Value value = expression.evaluate(context_);
  // It may lie in the cache, which the next expression clears.
  return expressions_.cache().is_empty() ? value : value.copy_to(arena);
}

}  // namespace spillway::sql::procedural
