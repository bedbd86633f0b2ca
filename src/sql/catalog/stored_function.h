// A function or procedure that CREATE has made (journal/functions-and-triggers.md).
//   SF1. Its body is text, whose names mean what they mean when it runs. Only its parameters and its result
//        depend on other objects.
//   SF2. An id keeps its parameters' types and names, its defaults and its result type, whatever replaces the
//        body. So a call that was bound once stays valid.
//   SF3. Stored text calls it by its id, as pg_catalog."16390"(...), and so follows a rename.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/catalog/object.h"
#include "sql/catalog/user_type.h"
#include "sql/parser/ast/expressions.h"

namespace spillway::sql {

inline constexpr size_t max_function_parameters = 100;

// The letters of these two are those of pg_proc.
enum class ParameterMode : char { in = 'i', out = 'o', in_out = 'b', variadic = 'v', table = 't' };
enum class Volatility : char { immutable = 'i', stable = 's', is_volatile = 'v' };
enum class Language : uint8_t { sql, plpgsql };

struct FunctionParameter {
  bool is_input() const { return mode != ParameterMode::out && mode != ParameterMode::table; }
  bool is_output() const { return mode != ParameterMode::in && mode != ParameterMode::variadic; }

  std::string name;
  DeclaredType declared;
  ParameterMode mode = ParameterMode::in;
  std::string default_text;  // SQL.
};

struct FunctionSetting {
  std::string name;
  std::string value;
};

// Each of the two functions is given by its id, or by its name if it is built in.
struct AggregateParts {
  std::string step;
  std::string finish;  // It may be empty.
  DeclaredType state;
  bool has_initial = false;
  std::string initial;
};

struct StoredFunction final : ObjectOfKind<StoredFunction, ObjectKind::function> {
  std::vector<std::string_view> names() const override { return {key}; }
  size_t bytes() const override;

  // After its name or parameters have changed.
  void make_key();
  std::vector<const FunctionParameter*> inputs() const;
  // Those that a call gives: the inputs, and a procedure's outputs too.
  std::vector<const FunctionParameter*> arguments() const;
  std::vector<CompositeField> outputs() const;
  // Whether its outputs are the fields of its result. Otherwise the one that it may have is the result.
  bool returns_outputs_as_row() const { return outputs().size() > (is_procedure ? 0U : 1U); }
  // What a call gives. Unlike `result`, it tells the fields of such a row.
  Type type_of_call() const;
  bool is_aggregate() const { return !aggregate.step.empty(); }
  bool is_polymorphic() const;
  // A copy in which anyelement is that type.
  StoredFunction instance_for(DeclaredType element_type) const;

  // Overloads share a name, so this is the name, a zero byte, and the types of the inputs.
  std::string key;
  std::vector<FunctionParameter> parameters;
  DeclaredType result = {TypeId::void_type};
  bool returns_set = false;
  bool returns_trigger = false;
  bool is_procedure = false;
  Language language = Language::plpgsql;
  std::string body;
  Volatility volatility = Volatility::is_volatile;
  bool is_strict = false;
  bool is_security_definer = false;
  std::vector<FunctionSetting> settings;
  // These are only shown. An empty one has its default.
  bool is_leakproof = false;
  std::string parallel;
  std::string cost;
  std::string rows;
  AggregateParts aggregate;
  std::optional<DeclaredType> element;  // Only of an instance, so it is not stored.
};

// Fails with 0A000 or 42704.
Language language_named(std::string_view name);

// All that the name may mean, in the order of the search path. It may be an id (SF3).
std::vector<const StoredFunction*> find_functions(const Schema& schema, const SearchPath& path,
                                                  const ast::ObjectName& name);
// With its namespace if the search path would not find it otherwise.
std::string name_of_function(const Schema& schema, const SearchPath& path, const StoredFunction& function);
// The same with the types of its inputs, as a regprocedure is printed.
std::string signature_of(const Schema& schema, const SearchPath& path, const StoredFunction& function);

// How the arguments of a call meet the arguments() of a function.
struct ArgumentMatch {
  // Nothing if their number or names do not fit.
  static std::optional<ArgumentMatch> of(const StoredFunction& function, const ast::FunctionCall& call);

  std::vector<size_t> places;  // These two have an entry for each argument of the call.
  std::vector<Type> types;
  bool is_spread = false;  // The last arguments are the elements of a VARIADIC array.
};

}  // namespace spillway::sql
