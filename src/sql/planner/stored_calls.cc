#include "sql/planner/stored_calls.h"

#include <algorithm>
#include <memory>

#include "base/ids.h"
#include "sql/catalog/extensions.h"
#include "sql/catalog/schema.h"
#include "sql/executor/function_runner.h"
#include "sql/expression/arrays.h"
#include "sql/expression/tree.h"
#include "sql/planner/table_rules.h"
#include "sql/planner/views.h"

namespace spillway::sql {
namespace {

// The functions of extensions are built in here, but PostgreSQL has none of them in pg_catalog, where they
// would hide a user's.
bool may_mean_pg_catalog(const ast::ObjectName& name) {
  return may_be_builtin(name) &&
         (!is_extension_function(name.name) || name.name == "gen_random_uuid" || name.name == "uuid_send");
}

struct Overload {
  // For each argument, that of its parameter, or zero.
  std::vector<uint32_t> domains() const {
    std::vector<uint32_t> all;
    const std::vector<const FunctionParameter*> parameters = function->arguments();
    for (const size_t place : match.places)
      all.push_back(static_cast<uint32_t>(parameters[place]->declared.domain));
    return all;
  }

  bool has_domains() const {
    return std::ranges::any_of(domains(), [](uint32_t domain) { return domain != 0; });
  }

  bool fits_exactly(Expressions arguments) const {
    const auto type_of = [](const Expression* argument) { return argument->type.unmodified(); };
    return std::ranges::equal(arguments, domains(), {}, &Expression::domain) &&
           std::ranges::equal(arguments, match.types, {}, type_of, &Type::unmodified);
  }

  // Unless it fits exactly, an argument counts as its base type, which no domain equals.
  size_t inexact_domains(Expressions arguments) const {
    size_t count = 0;
    for (size_t i = 0; const uint32_t domain : domains()) {
      count += domain != 0 && arguments[i]->type.unmodified() == match.types[i].unmodified() ? 1 : 0;
      ++i;
    }
    return count;
  }

  const StoredFunction* function;
  ArgumentMatch match;
};

// Of those that take the same types, the first on the search path hides the others. Within one schema, a
// plain one hides a variadic or polymorphic one. If only their domains differ, the arguments decide.
bool is_hidden_among(const Overload& overload, std::span<const Overload> all, Expressions arguments) {
  const auto hides = [&](const Overload& other) {
    if (other.match.types != overload.match.types) return false;
    if (other.domains() != overload.domains()) {
      return std::pair(!overload.fits_exactly(arguments), overload.inexact_domains(arguments)) >
             std::pair(!other.fits_exactly(arguments), other.inexact_domains(arguments));
    }
    if (other.function->parent != overload.function->parent) return &other < &overload;
    return std::pair(overload.function->is_polymorphic(), overload.match.is_spread) >
           std::pair(other.function->is_polymorphic(), other.match.is_spread);
  };
  return std::ranges::any_of(all, hides);
}

bool precedes_builtins(const StoredFunction& function, const SearchPath& path) {
  const std::vector<ObjectId> order = path.searched();
  return std::ranges::find(order, function.parent) < std::ranges::find(order, pg_catalog_id);
}

// What anyelement stands for. Unlike for built-in routines, the arguments must agree exactly, and it may be
// an array.
std::optional<Type> element_among(std::span<const Type> parameters, Expressions arguments) {
  std::optional<Type> element;
  for (size_t i = 0; i < parameters.size(); ++i) {
    const Type given = arguments[i]->type.unmodified();
    if (parameters[i].id != TypeId::unknown || given.is(TypeId::unknown)) continue;
    const Type own = parameters[i].is_array ? given.element() : given;
    if ((parameters[i].is_array && !given.is_array) || element.value_or(own) != own) return std::nullopt;
    element = own;
  }
  return element && element->is_array && std::ranges::count(parameters, any_array) > 0 ? std::nullopt
                                                                                       : element;
}

}  // namespace

StoredFunction instance_for_call(const StoredFunction& function, const ast::FunctionCall& call,
                                 Expressions arguments) {
  if (!function.is_polymorphic()) return function;
  const std::vector<Type> parameters = ArgumentMatch::of(function, call).value().types;
  return function.instance_for(
      {element_among(parameters, arguments).value(), ObjectId{deduce_domain(parameters, arguments)}});
}

std::vector<const StoredFunction*> stored_candidates(const ast::FunctionCall& call, Planner& planner) {
  if (call.is_in_stored_text && !stored_type_id(call.name)) return {};
  const StoredView* view = planner.view_context().view;
  if (view == nullptr) {
    const SearchPath& path = planner.plan().search_path;
    if (!call.name.schema.empty() && !is_extension_function(call.name.name))
      path.require_namespace(planner.schema(), call.name.schema);
    std::vector<const StoredFunction*> found = find_functions(planner.schema(), path, call.name);
    // A client that writes an id gets no further than with the name.
    if (!found.empty() && !call.name.schema.empty() && !call.is_in_stored_text)
      planner.require_usage_of(name_of_namespace(planner.schema(), found.front()->parent));
    return found;
  }
  const auto binding =
      std::ranges::find(view->types, static_cast<uint32_t>(call.name.position - 1), &TypeBinding::offset);
  const auto* bound =
      binding == view->types.end() ? nullptr : planner.schema().find<StoredFunction>(binding->type);
  if (ViewUses* uses = planner.view_context().uses;
      uses != nullptr && binding == view->types.end() && call.name.position > 0 &&
      (call.name.schema.empty() || extension_of_function(call.name.name)))
    uses->builtin_calls[call.name.position - 1] = call.name.name;
  return bound == nullptr ? std::vector<const StoredFunction*>() : std::vector{bound};
}

const StoredFunction* choose_stored_function(const ast::FunctionCall& call, Expressions arguments,
                                             std::span<const Routine> rivals, Planner& planner) {
  if (arguments.size() > max_function_parameters) return nullptr;
  // The choice was made when that text was stored.
  if (call.is_in_stored_text || planner.view_context().view != nullptr) rivals = {};
  std::vector<Overload> overloads;
  for (const StoredFunction* function : stored_candidates(call, planner)) {
    std::optional<ArgumentMatch> match = ArgumentMatch::of(*function, call);
    if (match && function->is_polymorphic()) {
      const std::optional<Type> element = element_among(match->types, arguments);
      match = element ? ArgumentMatch::of(function->instance_for({*element}), call) : std::nullopt;
    }
    if (match) overloads.push_back({function, *std::move(match)});
  }
  Routines candidates(rivals.begin(), rivals.end());
  for (const Overload& overload : overloads) {
    check_for_interrupts(static_cast<int32_t>(overloads.size()));
    if (is_hidden_among(overload, overloads, arguments)) continue;
    // A stand-in takes any type too, so an overload that does in the same places is no closer.
    const std::vector<Type> declared = ArgumentMatch::of(*overload.function, call).value().types;
    const auto is_as_close = [&](const Routine& rival) {
      const auto takes_any = [](Type type) { return type.id == TypeId::unknown || type == TypeId::record; };
      return rival.is_stand_in && std::ranges::any_of(declared, takes_any) &&
             std::ranges::equal(rival.parameters, declared,
                                [&](Type theirs, Type own) { return theirs != any_value || takes_any(own); });
    };
    if (std::ranges::count(rivals, overload.match.types, &Routine::parameters) > 0 ||
        std::ranges::any_of(rivals, is_as_close)) {
      const bool wins = overload.has_domains()
                            ? overload.fits_exactly(arguments)
                            : precedes_builtins(*overload.function, planner.plan().search_path);
      if (may_mean_pg_catalog(call.name) && (!call.name.schema.empty() || !wins)) continue;
      std::erase_if(candidates, [&](const Routine& rival) {
        return rival.stored_function == 0 && rival.parameters == overload.match.types;
      });
    }
    candidates.push_back({.parameters = overload.match.types,
                          .stored_function = static_cast<uint32_t>(overload.function->id)});
  }
  std::optional<Routine> chosen =
      choose_routine(ExpressionKind::function, call.name.name, candidates, arguments);
  if (!chosen) {
    std::vector<const Expression*> widened;
    for (const Expression* argument : arguments) widened.push_back(planner.binder().as_parent_row(argument));
    chosen = choose_routine(ExpressionKind::function, call.name.name, candidates, widened);
  }
  const auto* function =
      chosen ? planner.schema().find<StoredFunction>(ObjectId{chosen->stored_function}) : nullptr;
  const auto is_displaced = [&](const Routine& rival) {
    return rival.is_stand_in || rival.parameters == chosen->parameters;
  };
  if (function != nullptr && std::ranges::any_of(rivals, is_displaced))
    planner.plan().displacing_functions.push_back(function);
  return function;
}

void note_call_in_view(const StoredFunction& instance, const ast::FunctionCall& call, Expressions arguments,
                       Planner& planner) {
  ViewUses* uses = planner.view_context().uses;
  if (uses == nullptr) return;
  const ArgumentMatch match = ArgumentMatch::of(instance, call).value();
  const std::vector<const FunctionParameter*> parameters = instance.arguments();
  ViewUses::Call noted;
  for (size_t i = 0; i < arguments.size(); ++i) {
    const FunctionParameter& parameter = *parameters[match.places[i]];
    const bool is_spread = match.is_spread && parameter.mode == ParameterMode::variadic;
    const DeclaredType wanted{match.types[i], is_spread ? ObjectId{} : parameter.declared.domain};
    const bool is_exact = arguments[i]->type.unmodified() == wanted.type.unmodified() &&
                          arguments[i]->domain == static_cast<uint32_t>(wanted.domain);
    noted.conversions.push_back(is_exact ? std::nullopt : std::optional(wanted));
    noted.spread += is_spread ? 1 : 0;
  }
  const auto offset = static_cast<uint32_t>(call.name.position - 1);
  uses->types.push_back({offset, instance.id});
  if (instance.name != call.name.name) ++uses->changed_names;
  uses->stored_calls[offset] = std::move(noted);
}

const Expression* make_stored_call(const StoredFunction& function, const ast::FunctionCall& call,
                                   Expressions arguments, Scope& scope, Planner& planner) {
  reject(function.is_aggregate(), "a named argument of an aggregate");
  if (function.is_polymorphic()) {
    const auto instance =
        std::make_shared<const StoredFunction>(instance_for_call(function, call, arguments));
    planner.plan().function_instances.push_back(instance);
    return make_stored_call(*instance, call, arguments, scope, planner);
  }
  const ArgumentMatch match = ArgumentMatch::of(function, call).value();
  std::vector<const Expression*> inputs;
  for (size_t place = 0; const FunctionParameter* parameter : function.arguments()) {
    const Type type = parameter->declared.type;
    const ObjectId domain = parameter->declared.domain;
    const auto element_domain = static_cast<uint32_t>(parameter->declared.element_domain);
    const bool is_spread = match.is_spread && parameter->mode == ParameterMode::variadic;
    std::vector<const Expression*> given;
    for (size_t i = 0; i < arguments.size(); ++i) {
      if (match.places[i] != place) continue;
      const Expression* argument = planner.binder().infer_domain(
          arguments[i], {type, parameter->is_input() ? static_cast<uint32_t>(domain) : 0});
      given.push_back(planner.binder().coerce(argument, match.types[i], Coercion::implicit));
      if (is_spread && element_domain != 0 && argument->domain != element_domain)
        given.back() = scope.constrain(given.back(), element_domain);
    }
    ++place;
    if (!parameter->is_input()) continue;
    const Expression* value =
        is_spread ? make_array(type.element(), given, planner.arena())
        : given.empty()
            ? plan_default({.name = parameter->name, .type = type, .default_text = parameter->default_text},
                           planner)
            : given.front();
    if (!is_spread) value = planner.constrain_elements(value, element_domain);
    // One that has the domain may be the NULL of an outer join.
    const bool fits = domain == ObjectId{} || value->domain == static_cast<uint32_t>(domain);
    inputs.push_back(fits ? value : scope.constrain(value, static_cast<uint32_t>(domain)));
  }

  Plan& plan = planner.plan();
  plan.calls_functions = true;
  plan.needs_view |= function.volatility == Volatility::stable;
  note_call_in_view(function, call, arguments, planner);
  planner.hint_call(function, inputs);
  // PostgreSQL computes such a call when it plans it, and keeps the plans of a function for the session.
  const bool is_constant =
      function.volatility == Volatility::immutable && !function.returns_set &&
      planner.variables() != nullptr &&
      std::ranges::all_of(inputs, [](const Expression* input) { return input->depends_on.none(); });
  const bool is_own_text = !call.is_in_stored_text && planner.view_context().view == nullptr;
  const bool is_qualified = is_own_text && !call.name.schema.empty();
  if (is_own_text && !is_qualified &&
      std::ranges::any_of(function.parameters, [](const FunctionParameter& each) {
        return !each.default_text.empty() || each.declared.domain != ObjectId{};
      }))
    plan.found_by_path.insert(&function);
  const External& external = *plan.externals.emplace_back(std::make_unique<StoredCall>(
      function, call.is_in_stored_text ? 0 : call.name.position, is_constant, is_qualified));
  Expression node = *make_external(external, function.name, function.type_of_call(), inputs, planner.arena());
  node.index = static_cast<uint32_t>(function.id);
  node.domain = static_cast<uint32_t>(function.result.domain);
  // Even an immutable one needs the session, which the planner's folding of constants lacks.
  if (function.volatility != Volatility::is_volatile) node.stability = Stability::stable;
  const Expression* result = make_node(node, inputs, planner.arena());
  if (function.returns_set || function.is_procedure) return result;  // Their callers need the bare call.
  return planner.constrain_elements(result, static_cast<uint32_t>(function.result.element_domain));
}

}  // namespace spillway::sql
