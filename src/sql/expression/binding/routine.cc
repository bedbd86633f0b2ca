#include "sql/expression/binding/routine.h"

#include <algorithm>

#include "base/memory_account.h"
#include "sql/expression/binding/binder.h"
#include "sql/expression/tree.h"
#include "sql/types/error.h"
#include "sql/types/hash_table.h"

namespace spillway::sql {
namespace {

using Candidates = std::vector<const Routine*>;

bool is_unknown(const Expression* argument) { return argument->type.is(TypeId::unknown); }

// "operator integer + text" or "function abs(text)".
std::string describe(ExpressionKind kind, std::string_view name, Expressions arguments) {
  std::vector<std::string> types;
  for (const Expression* argument : arguments) types.push_back(to_string(argument->type.unmodified()));
  if (kind == ExpressionKind::function) return fmt::format("function {}({})", name, fmt::join(types, ", "));
  return fmt::format("operator {}{} {}", types.size() == 2 ? types[0] + " " : "", name, types.back());
}

// Keeps the candidates for which most of the arguments pass the test.
template <typename Test>
void keep_best(Candidates& candidates, Expressions arguments, Test test) {
  const auto score = [&](const Routine* routine) {
    size_t passed = 0;
    for (size_t position = 0; position < arguments.size(); ++position) {
      passed += test(arguments[position]->type, routine->parameters[position]) ? 1 : 0;
    }
    return passed;
  };
  const size_t best = score(*std::ranges::max_element(candidates, {}, score));
  std::erase_if(candidates, [&](const Routine* routine) { return score(routine) < best; });
}

// A literal is taken for a string if any candidate wants one, and otherwise for the one category
// that they all want; and then for that category's preferred type, if possible.
void guess_categories(Candidates& candidates, Expressions arguments) {
  Candidates kept = candidates;
  for (size_t position = 0; position < arguments.size(); ++position) {
    if (!is_unknown(arguments[position])) continue;
    const auto category_at = [&](const Routine* routine) {
      return category_of(routine->parameters[position]);
    };
    TypeCategory category = TypeCategory::string;
    if (std::ranges::count(candidates, category, category_at) == 0) {
      category = category_at(candidates[0]);
      if (std::ranges::count(candidates, category, category_at) < std::ssize(candidates)) return;
    }
    const auto is_best = [&](const Routine* routine) {
      return category_at(routine) == category && is_preferred(routine->parameters[position]);
    };
    const bool has_best = std::ranges::any_of(candidates, is_best);
    std::erase_if(kept, [&](const Routine* routine) {
      return has_best ? !is_best(routine) : category_at(routine) != category;
    });
  }
  if (!kept.empty()) candidates = kept;
}

// The type of all the arguments that have one, if that is a single type.
std::optional<Type> only_known_type(Expressions arguments) {
  std::optional<Type> known;
  for (const Expression* argument : arguments) {
    if (is_unknown(argument)) continue;
    if (known && known != argument->type.unmodified()) return std::nullopt;
    known = argument->type.unmodified();
  }
  return known;
}

bool accepts(const Routine& routine, Expressions arguments) {
  return std::ranges::equal(arguments, routine.parameters, [&](const Expression* argument, Type parameter) {
    return (routine.is_stand_in && parameter == any_value) ||
           can_cast(argument->type, parameter, Coercion::implicit);
  });
}

bool is_polymorphic(Type type) { return type == any_element || type == any_array; }

// What any_element stands for in this call, if the arguments agree on anything.
std::optional<Type> deduce_element(ExpressionKind kind, const Routine& routine, Expressions arguments) {
  Arena arena;
  std::vector<const Expression*> elements;
  bool has_array = false;
  for (size_t position = 0; position < arguments.size(); ++position) {
    const Type parameter = routine.parameters[position];
    const Type given = arguments[position]->type;
    if (!is_polymorphic(parameter) || is_unknown(arguments[position])) continue;
    if (given.is_array != parameter.is_array) return std::nullopt;
    has_array |= given.is_array;
    elements.push_back(make_column(0, given.element(), "", arena));
  }
  // The literal in 1 || 'a' is text, and not an array of integers.
  if (elements.empty() || (kind == ExpressionKind::operation && !has_array)) return std::nullopt;
  return common_type(elements);
}

std::optional<Routine> instantiate(ExpressionKind kind, const Routine& declared, Expressions arguments) {
  if (declared.parameters.size() != arguments.size()) return std::nullopt;
  Routine routine = declared;
  if (std::ranges::any_of(declared.parameters, is_polymorphic)) {
    const std::optional<Type> element = deduce_element(kind, declared, arguments);
    if (!element) return std::nullopt;
    const auto settle = [&](Type& type) {
      if (is_polymorphic(type)) type = type.is_array ? element->array() : *element;
    };
    std::ranges::for_each(routine.parameters, settle);
    std::ranges::for_each(routine.outputs, settle, &CompositeField::type);
    settle(routine.result);
    // Nothing has checked the literal in array_append(amounts, '-1') against the domain.
    if (is_polymorphic(declared.result) && std::ranges::none_of(arguments, is_unknown)) {
      (declared.result.is_array ? routine.result_domains.of_elements : routine.result_domains.own) =
          deduce_domain(declared.parameters, arguments);
    }
  }
  if (!accepts(routine, arguments)) return std::nullopt;
  if (!routine.outputs.empty()) routine.result = composite_type(routine.outputs);
  return routine;
}

}  // namespace

uint32_t deduce_domain(std::span<const Type> parameters, Expressions arguments) {
  std::optional<uint32_t> domain;
  for (size_t i = 0; i < parameters.size(); ++i) {
    if (!is_polymorphic(parameters[i]) || is_unknown(arguments[i])) continue;
    const uint32_t given = parameters[i].is_array ? arguments[i]->element_domain : arguments[i]->domain;
    if (domain.value_or(given) != given) return 0;
    domain = given;
  }
  return domain.value_or(0);
}

Routines builtin_routines() {
  Routines all;
  for (const Routines& group : {number_routines(),
                                string_routines(),
                                pattern_routines(),
                                datetime_routines(),
                                calendar_routines(),
                                session_routines(),
                                array_routines(),
                                regular_expression_routines(),
                                set_routines(),
                                text_conversion_routines(),
                                datetime_format_routines(),
                                number_format_routines(),
                                exponential_routines(),
                                json_routines(),
                                jsonb_routines(),
                                network_routines(),
                                identifier_routines(),
                                time_of_day_routines(),
                                binary_string_routines(),
                                bit_string_routines(),
                                trigonometric_routines(),
                                bucket_routines(),
                                period_routines()}) {
    all.insert(all.end(), group.begin(), group.end());
  }
  return all;
}

std::span<const Routine> routines_named(std::string_view name) {
  static const auto by_name = [] {
    const ChargedTo nobody(nullptr);  // It outlives the connection that happens to need it first.
    HashMap<std::string_view, Routines> all;
    for (const Routine& routine : builtin_routines()) all[routine.name].push_back(routine);
    return all;
  }();
  const auto found = by_name.find(name);
  return found == by_name.end() ? std::span<const Routine>() : found->second;
}

std::optional<Routine> choose_routine(ExpressionKind kind, std::string_view name,
                                      std::span<const Routine> candidates, Expressions arguments) {
  const std::optional<Type> known = only_known_type(arguments);
  Routines fitting;
  for (const Routine& declared : candidates) {
    std::optional<Routine> routine = instantiate(kind, declared, arguments);
    if (!routine) continue;
    // Beside an operator, a literal is first taken to have the type of the other side.
    const auto is_known = [&](Type parameter) { return known == parameter; };
    if (kind == ExpressionKind::operation && std::ranges::all_of(routine->parameters, is_known))
      return routine;
    fitting.push_back(std::move(*routine));
  }
  if (fitting.empty()) return std::nullopt;

  Candidates remaining;
  for (const Routine& routine : fitting) remaining.push_back(&routine);
  keep_best(remaining, arguments,
            [](Type argument, Type parameter) { return argument.unmodified() == parameter; });
  keep_best(remaining, arguments, [](Type argument, Type parameter) {
    return argument.unmodified() == parameter ||
           (is_preferred(parameter) && category_of(parameter) == category_of(argument));
  });
  guess_categories(remaining, arguments);
  if (remaining.size() > 1 && known && std::ranges::any_of(arguments, is_unknown)) {
    std::erase_if(remaining, [&](const Routine* routine) {
      return !std::ranges::all_of(routine->parameters, [&](Type parameter) {
        return can_cast(*known, parameter, Coercion::implicit);
      });
    });
  }
  if (remaining.size() != 1) {
    fail(sqlstate::ambiguous_function, "{} is not unique", describe(kind, name, arguments));
  }
  return *remaining[0];
}

void no_such_routine(ExpressionKind kind, std::string_view name, Expressions arguments) {
  SqlError error(sqlstate::undefined_function, describe(kind, name, arguments) + " does not exist");
  error.hint = "An explicit cast of an argument may help.";
  throw error;
}

const Expression* pass_as(const Expression* argument, Type parameter, Binder& binder) {
  return is_subtype(argument->type, parameter) ? argument
                                               : binder.coerce(argument, parameter, Coercion::implicit);
}

const Expression* make_call(ExpressionKind kind, const Routine& routine, Expressions arguments,
                            Binder& binder) {
  if (routine.evaluator == nullptr && routine.generator == nullptr)
    unsupported(describe(kind, routine.name, arguments));
  std::vector<const Expression*> passed;
  for (const Expression* argument : arguments) {
    passed.push_back(pass_as(argument, routine.parameters[passed.size()], binder));
  }
  const Evaluator evaluator = binder.case_rules() == CaseRules::unicode && !binder.has_c_collation() &&
                                      routine.unicode_evaluator != nullptr
                                  ? routine.unicode_evaluator
                                  : routine.evaluator;
  if (routine.evaluator != nullptr && routine.generator != nullptr) {
    const Expression* whole = make_node({.kind = kind,
                                         .stability = routine.stability,
                                         .is_strict = true,
                                         .type = routine.result.array(),
                                         .evaluator = evaluator,
                                         .name = routine.name},
                                        passed, binder.arena());
    return make_node({.kind = kind, .type = routine.result, .name = "unnest"}, {&whole, 1}, binder.arena());
  }
  return make_node({.kind = kind,
                    .stability = routine.stability,
                    .is_strict = routine.stability != Stability::volatile_call && !routine.accepts_nulls,
                    .type = routine.result,
                    .domain = routine.result_domains.own,
                    .element_domain = routine.result_domains.of_elements,
                    .evaluator = evaluator,
                    .name = routine.name},
                   passed, binder.arena());
}

}  // namespace spillway::sql
