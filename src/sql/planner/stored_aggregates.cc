#include "sql/planner/stored_aggregates.h"

#include <algorithm>

#include "sql/executor/function_runner.h"
#include "sql/expression/arrays.h"
#include "sql/expression/records.h"
#include "sql/expression/tree.h"
#include "sql/planner/stored_calls.h"
#include "sql/planner/table_rules.h"
#include "sql/planner/views.h"

namespace spillway::sql {
namespace {

// Its argument is the array of inputs.
struct Fold final : External {
  Value evaluate(const Expression& call, EvaluationContext& outer) const override {
    const Value collected = call.argument(0).evaluate(outer);
    std::vector<Value> frame(1 + arguments.size());
    Value& state = frame.front() = initial->evaluate(outer);
    bool has_begun = !state.is_null();
    std::array<Arena, 2> arenas;  // The state moves from one to the other, so earlier states take no room.
    size_t turn = 0;
    EvaluationContext context = outer;
    context.row = frame.data();
    for (const Value input : collected.is_null() ? std::vector<Value>() : elements_of(Array(collected))) {
      check_for_interrupts();
      (context.arena = &arenas.at(turn % 2))->reset();
      for (size_t i = 0; i < arguments.size(); ++i)
        frame[i + 1] = convert_element(*arguments[i], input, context);
      if (is_strict && std::ranges::any_of(std::span(frame).subspan(has_begun ? 0 : 1), &Value::is_null))
        continue;
      state = (is_strict && !has_begun ? frame[1] : step->evaluate(context)).copy_to(*context.arena);
      has_begun = true;
      ++turn;
    }
    return (finish == nullptr ? state : finish->evaluate(context)).copy_to(*outer.arena);
  }

  std::vector<const Expression*> arguments;  // Each is over one input.
  const Expression* initial = nullptr;
  const Expression* step = nullptr;
  const Expression* finish = nullptr;
  bool is_strict = false;
};

void bind_parts(const StoredFunction& aggregate, Fold& fold, Planner& planner) {
  const AggregateParts& parts = aggregate.aggregate;
  const auto bind = [&](AggregatePart part, const std::string& name) {
    return bind_aggregate_part(aggregate, part, {"pg_catalog", name}, ParseTree::Origin::catalog, planner);
  };
  fold.step = bind(AggregatePart::step, parts.step);
  if (!parts.finish.empty()) fold.finish = bind(AggregatePart::finish, parts.finish);
  const Value initial = parts.has_initial ? Value::of_bytes(parts.initial) : Value::null();
  fold.initial = planner.binder().assign(make_constant(TypeId::unknown, initial, planner.arena()),
                                         parts.state.type, "state");
  const StoredCall* stored = StoredCall::of(*fold.step);
  fold.is_strict = stored != nullptr ? stored->function().is_strict : fold.step->is_strict;
  if (fold.step->type.unmodified() != parts.state.type ||
      (fold.is_strict && !parts.has_initial &&
       aggregate.parameters.front().declared.type != parts.state.type))
    fail(sqlstate::invalid_function_definition,
         "the transition function or the first input of {} does not fit its state", aggregate.name);
}

}  // namespace

const Expression* bind_aggregate_part(const StoredFunction& aggregate, AggregatePart part,
                                      const ast::ObjectName& function, ParseTree::Origin origin,
                                      Planner& outer) {
  ParameterTypes none{.may_grow = false};
  Planner planner(outer.plan(), none);
  NamedValues frame;
  std::vector<ast::Expr> arguments;
  const auto add = [&](const DeclaredType& declared) {
    const std::string_view name = planner.arena().copy(std::to_string(frame.size()));
    const Expression* value = make_column(frame.size(), declared.type, name, planner.arena());
    const Domains domains{static_cast<uint32_t>(declared.domain),
                          static_cast<uint32_t>(declared.element_domain)};
    frame.push_back(
        {std::string(name), with_domains(value, aggregate.element ? domains : Domains(), planner.arena())});
    arguments.push_back({{planner.arena().make(ast::ColumnRef{.column = name})}});
  };
  add(aggregate.aggregate.state);
  for (size_t i = 0; part == AggregatePart::step && i < aggregate.parameters.size(); ++i)
    add(aggregate.parameters[i].declared);
  const ast::FunctionCall call{.name = function,
                               .arguments = {arguments.data(), arguments.size()},
                               .is_in_stored_text = origin == ParseTree::Origin::catalog};
  return bind_over_names(ast::Expr{{&call}}, {{}, frame}, planner);
}

const Expression* bind_stored_aggregate(const ast::FunctionCall& call,
                                        absl::FunctionRef<const Expression*(const ast::Expr&)> bind,
                                        Planner& planner) {
  const std::vector<const StoredFunction*> candidates = stored_candidates(call, planner);
  const auto fits = [&](const StoredFunction* function) {
    return function->is_aggregate() && function->parameters.size() == call.arguments.size();
  };
  if (!call.is_positional() || std::ranges::none_of(candidates, fits)) return nullptr;
  // They are bound here only for their types. That doubles with each level of subqueries, whose number has a
  // limit.
  std::vector<const Expression*> given;
  for (const ast::Expr& argument : call.arguments) given.push_back(bind(argument));
  const StoredFunction* chosen = choose_stored_function(call, given, {}, planner);
  if (chosen == nullptr) no_such_routine(ExpressionKind::function, call.name.name, given);
  if (!chosen->is_aggregate()) return nullptr;
  const StoredFunction aggregate = instance_for_call(*chosen, call, given);
  planner.require(*chosen, Privileges::execute);
  note_call_in_view(aggregate, call, given, planner);

  const bool needs_row =
      given.size() > 1 || given.front()->type.is_array || given.front()->type.is(TypeId::unknown);
  const ast::RowExpr row{call.arguments};
  const ast::Expr packed{{&row}};
  ast::FunctionCall collecting = call;
  collecting.name = {"pg_catalog", "array_agg"};
  if (needs_row) collecting.arguments = {&packed, 1};
  const Expression* collected = bind(ast::Expr{{&collecting}});

  auto fold = std::make_unique<Fold>();
  const Expression* input = make_column(0, collected->type.element(), "", planner.arena());
  for (size_t i = 0; i < given.size(); ++i) {
    const Type type = given[i]->type.is(TypeId::unknown) ? TypeId::text : given[i]->type;
    fold->arguments.push_back(
        planner.binder().coerce(needs_row ? make_field(input, i, type, planner.arena()) : input,
                                aggregate.parameters[i].declared.type, Coercion::explicit_cast));
  }
  bind_parts(aggregate, *fold, planner);
  if (call.name.schema.empty() && planner.view_context().view == nullptr)
    planner.plan().found_by_path.insert(chosen);
  planner.note_stored_code(fold->step);
  if (fold->finish != nullptr) planner.note_stored_code(fold->finish);
  const Expression& last = fold->finish != nullptr ? *fold->finish : *fold->step;
  Expression node = *make_external(*planner.plan().externals.emplace_back(std::move(fold)), chosen->name,
                                   last.type, {&collected, 1}, planner.arena());
  node.index = static_cast<uint32_t>(chosen->id);
  node.stability = Stability::stable;
  planner.plan().calls_functions = true;
  return with_domains(make_node(node, {&collected, 1}, planner.arena()), last.domains(), planner.arena());
}

}  // namespace spillway::sql
