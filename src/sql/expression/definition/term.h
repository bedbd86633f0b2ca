// Term is an expression in the shape in which PostgreSQL keeps a default or a check: typed, with every
// cast spelt out, and with BETWEEN, IN and their kin rewritten as PostgreSQL rewrites them. An
// Expression cannot serve, since it is shaped for running: it has no NULLIF, and omits needless casts.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sql/types/type.h"

namespace spillway::sql {

enum class TermKind : uint8_t {
  literal,      // `text` is the value as its type prints it.
  null,         // A literal too.
  column,       // `text` is its name.
  word,         // `text` is printed as it is: a keyword such as CURRENT_DATE.
  operation,    // `text` is the symbol, before one argument or between two.
  quantified,   // `text` is a symbol with ANY or ALL.
  distinction,  // IS DISTINCT FROM.
  row_order,    // `text` is the symbol. The fields of the left row come first.
  conjunction,
  disjunction,
  negation,
  null_test,   // `text` is IS NULL or IS NOT NULL.
  truth_test,  // `text` is IS TRUE or the like.
  call,        // `text` is the name as it is printed, also for COALESCE and its kin.
  sql_call,    // A call with a syntax of its own, such as EXTRACT. `text` is the function's name.
  labelled,    // An argument, after `text`: its name or VARIADIC.
  list,        // ARRAY[...].
  subscript,   // An array and a position in it, or the two ends of a slice.
  choice,      // CASE: condition, result, ..., and the result of ELSE. With an even count, a subject leads.
  collation,   // `text` is its quoted name.
  // For both, `text` is the type. PostgreSQL brackets a cast that calls a function differently.
  function_cast,
  other_cast,
  domain_cast,
};

struct Term;
using TermPointer = std::shared_ptr<const Term>;  // BETWEEN and IN use their subject several times.
using Terms = std::vector<TermPointer>;

struct Term {
  bool is_literal() const { return kind == TermKind::literal || kind == TermKind::null; }

  TermKind kind;
  Type type;
  std::string text = {};
  Terms arguments = {};
  bool is_implicit = false;  // Of a cast.
  // Of the AND or OR that stands for an IN list: it prints as ((a OR b) OR c), but a long list adds no depth.
  bool nests_to_the_left = false;
  std::string type_name =
      {};  // Of a literal, a list or a ROW of a user's type, which the printer cannot look up.
  std::string domain = {};  // Its name, if the value has one.
};

}  // namespace spillway::sql
