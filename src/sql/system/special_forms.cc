// Subqueries, regular expressions, casts to names, and aggregates, in catalog queries.
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <re2/re2.h>

#include <algorithm>

#include "base/check.h"
#include "base/memory_account.h"
#include "sql/expression/tree.h"
#include "sql/system/functions.h"
#include "sql/system/object_names.h"
#include "sql/system/select_scope.h"
#include "sql/types/array.h"
#include "sql/types/interrupts.h"

namespace spillway::sql::system {
namespace {

using Arguments = std::span<const Value>;

std::string_view name_of(const PgQuery__FuncCall& call) {
  return last_name(nodes(call.funcname, call.n_funcname));
}

Type array_of(Type element) { return (is_reference(element) ? element : element.unmodified()).array(); }

Value first_column_as_array(const Rows& rows, Arena& arena) {
  Row elements;
  for (const Row& row : rows) elements.push_back(row.front());
  return Array::pack(elements, arena);
}

Value only_value(const Rows& rows) {
  if (rows.size() > 1) {
    fail(sqlstate::cardinality_violation, "more than one row returned by a subquery used as an expression");
  }
  return rows.empty() ? Value::null() : rows.front().front();
}

// RE2 and PostgreSQL agree on plain patterns. Beyond those they give other meanings to the same text: \b is
// a backspace to PostgreSQL, and in the C collation only ASCII has case.
bool means_the_same_to_re2(std::string_view pattern, bool case_sensitive) {
  for (size_t at = 0; at < pattern.size(); ++at) {
    const std::string_view rest = pattern.substr(at);
    if (!case_sensitive && !absl::ascii_isascii(rest[0])) return false;
    if (rest.starts_with("(?") && !rest.starts_with("(?:")) return false;
    if (rest.starts_with("[[.") || rest.starts_with("[[=")) return false;
    if (rest[0] == '\\' && rest.size() > 1) {
      if (absl::ascii_isalnum(rest[1]) && !absl::StrContains("dDsSwWfnrt", rest[1])) return false;
      ++at;
    }
  }
  return true;
}

// RE2 cannot be interrupted. At worst it takes a step of some 20 ns for each byte of the text and each
// instruction of the pattern's program, so what could take it more than a moment is refused.
bool matches(std::string_view text, std::string_view pattern, bool case_sensitive) {
  constexpr size_t max_pattern_bytes = 4 * KiB;
  constexpr size_t max_steps = 10'000'000;
  if (pattern.size() > max_pattern_bytes) {
    fail(sqlstate::program_limit_exceeded, "regular expression is longer than {} bytes", max_pattern_bytes);
  }
  if (!means_the_same_to_re2(pattern, case_sensitive)) unsupported("this regular expression");
  // A short pattern has a short program, unless it repeats something a number of times.
  constexpr size_t short_pattern_bytes = 256;
  constexpr size_t short_text_bytes = 1 * KiB;
  if (pattern.size() > short_pattern_bytes || text.size() > short_text_bytes ||
      pattern.find('{') != std::string_view::npos) {
    give_way_before_long_step();
  }
  RE2::Options options(RE2::Quiet);
  options.set_case_sensitive(case_sensitive);
  options.set_dot_nl(true);
  options.set_max_mem(1 * MiB);
  const auto refusal = MemoryRefusal::forbidden();  // RE2 is not written for exceptions.
  const RE2 expression({pattern.data(), pattern.size()}, options);
  if (!expression.ok()) unsupported(fmt::format("this regular expression ({})", expression.error()));
  if (text.size() * expression.ProgramSize() > max_steps) {
    fail(sqlstate::program_limit_exceeded, "regular expression is too complex for a text of {} bytes",
         text.size());
  }
  return RE2::PartialMatch({text.data(), text.size()}, expression);
}

}  // namespace

const Expression* SelectScope::intercept(const ast::Expr& expr) {
  const Node& node = raw_of(expr.raw);
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_SUB_LINK:
      return sublink(*node.sub_link);
    case PG_QUERY__NODE__NODE_A_EXPR:
      return special_operator(*node.a_expr);
    case PG_QUERY__NODE__NODE_TYPE_CAST:
      return special_cast(*node.type_cast);
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return special_call(*node.func_call);
    case PG_QUERY__NODE__NODE_A_INDIRECTION:
      return element(*node.a_indirection);
    default:
      return nullptr;
  }
}

PlannedSubquery SelectScope::subquery(const ast::SelectStmt&) { UNREACHABLE(); }  // intercept() took it.

const Expression* SelectScope::function(std::string_view name, Expressions arguments) {
  return call_catalog_function(compiler_, name, arguments);
}

const Expression* SelectScope::sublink(const PgQuery__SubLink& link) {
  const Query query = compiler_.query(*link.subselect->select_stmt, this);
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK) {
    return compiler_.computed(TypeId::boolean, {}, [=](Evaluation& evaluation, Arguments) {
      return Value::of_bool(!query.run(evaluation)->empty());
    });
  }
  if (query.columns.size() != 1) fail(sqlstate::syntax_error, "subquery must return only one column");
  const Type type = query.columns.front().type;
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK) {
    return compiler_.computed(
        type, {}, [=](Evaluation& evaluation, Arguments) { return only_value(*query.run(evaluation)); });
  }
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ARRAY_SUBLINK && !type.is_array) {
    return compiler_.computed(array_of(type), {}, [=](Evaluation& evaluation, Arguments) {
      return first_column_as_array(*query.run(evaluation), evaluation.arena());
    });
  }
  if (link.sub_link_type != PG_QUERY__SUB_LINK_TYPE__ANY_SUBLINK) unsupported("this kind of subquery");

  const Slot candidate = compiler_.add_slots(1);
  const Expression* test = compiler_.binder().apply_operator(
      link.n_oper_name == 0 ? "=" : last_name(nodes(link.oper_name, link.n_oper_name)), bind(*link.testexpr),
      make_column(candidate, type, "", compiler_.arena()));
  test = compiler_.binder().require(test, TypeId::boolean, "ANY");
  return compiler_.computed(TypeId::boolean, {}, [=](Evaluation& evaluation, Arguments) {
    Value verdict = Value::of_bool(false);
    const SharedRows rows = query.run(evaluation);
    for (const Row& row : *rows) {
      evaluation.frame()[candidate] = row.front();
      const Value outcome = evaluation.value_of(*test);
      if (outcome.is_true()) return outcome;
      if (outcome.is_null()) verdict = outcome;
    }
    return verdict;
  });
}

const Expression* SelectScope::special_operator(const PgQuery__AExpr& operation) {
  if (operation.kind != PG_QUERY__A__EXPR__KIND__AEXPR_OP || operation.lexpr == nullptr) return nullptr;
  const std::string_view symbol = last_name(nodes(operation.name, operation.n_name));
  const bool has_rows = operation.lexpr->node_case == PG_QUERY__NODE__NODE_ROW_EXPR;
  if ((symbol == "=" || symbol == "||") && !has_rows) {
    const Expression* left = bind(*operation.lexpr);
    const Expression* right = bind(*operation.rexpr);
    if (symbol == "||" && !left->type.is_array && !right->type.is_array) {
      left = spelt_out(compiler_, left);
      right = spelt_out(compiler_, right);
    }
    return left->type.is_array ? array_operator(symbol, left, right)
                               : compiler_.binder().apply_operator(symbol, left, right);
  }
  if (symbol != "~" && symbol != "!~" && symbol != "~*" && symbol != "!~*") return nullptr;
  const Expression* sides[] = {compiler_.coerced(bind(*operation.lexpr), TypeId::text),
                               compiler_.coerced(bind(*operation.rexpr), TypeId::text)};
  const bool negated = symbol.starts_with('!');
  const bool case_sensitive = !symbol.ends_with('*');
  return compiler_.computed(TypeId::boolean, sides, [=](Evaluation&, Arguments values) {
    if (values[0].is_null() || values[1].is_null()) return Value::null();
    return Value::of_bool(matches(values[0].bytes(), values[1].bytes(), case_sensitive) != negated);
  });
}

const Expression* SelectScope::special_cast(const PgQuery__TypeCast& cast) {
  const PgQuery__TypeName& type = *cast.type_name;
  if (type.n_array_bounds > 0 || type.n_typmods > 0) return nullptr;
  const std::string_view name = last_name(nodes(type.names, type.n_names));
  if (const std::optional<Type> reference = reference_type_named(name)) {
    return as_reference(compiler_, bind(*cast.arg), *reference);
  }
  // There is no pg_proc, and typinput is text. Clients name just this function, to tell arrays by it.
  if (name == "regproc" && cast.arg->node_case == PG_QUERY__NODE__NODE_A_CONST &&
      cast.arg->a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL) {
    const std::string_view written = cast.arg->a_const->sval->sval;
    if (written != "array_in" && written != "pg_catalog.array_in") return nullptr;
    return make_constant(TypeId::text, Value::of_bytes("array_in"), compiler_.arena());
  }
  if (name != "text" && name != "varchar" && name != "name") return nullptr;
  return compiler_.coerced(spelt_out(compiler_, bind(*cast.arg)), type_named(name), Coercion::explicit_cast);
}

const Expression* SelectScope::special_call(const PgQuery__FuncCall& call) {
  const std::string_view name = name_of(call);
  if (call.agg_distinct || call.agg_filter != nullptr || call.agg_within_group) return nullptr;
  if (call.over != nullptr) {
    return name == "row_number" && call.n_args == 0 ? row_number(*call.over) : nullptr;
  }
  if (name == "array_agg" && call.n_args == 1) return collected(call, false);
  if (name == "string_agg" && call.n_args == 2) return collected(call, true);
  if (name == "_pg_expandarray" && call.n_args == 1) return expanded(bind(*call.args[0]));
  return nullptr;
}

const Expression* SelectScope::row_number(const PgQuery__WindowDef& window) {
  if (!past_where_ || select_->numbering || *window.name != '\0' || *window.refname != '\0') {
    unsupported("this use of a window");
  }
  RowNumbering& numbering = select_->numbering.emplace(RowNumbering{.slot = compiler_.add_slots(1)});
  for (const Node* key : nodes(window.partition_clause, window.n_partition_clause)) {
    numbering.partition.push_back({bind_value(*key)});
  }
  numbering.order = ordering(nodes(window.order_clause, window.n_order_clause), false);
  return make_column(numbering.slot, TypeId::int8, "row_number", compiler_.arena());
}

const Expression* SelectScope::aggregate(const AggregateCall& call) {
  if (call.distinct) unsupported("an aggregate with DISTINCT on the catalog");
  if (reads_only_outer_columns(*call.argument)) unsupported("an aggregate of the columns of an outer query");
  return over_group(
      is_reference(call.argument->type) && call.type.is(TypeId::oid) ? call.argument->type : call.type,
      [call](Evaluation& evaluation, Arguments) {
        Accumulator accumulator;
        evaluation.for_each_in_group([&] {
          if (call.filter == nullptr || evaluation.value_of(*call.filter).is_true()) {
            call.add(accumulator, evaluation.value_of(*call.argument));
          }
        });
        return call.result(accumulator, evaluation.arena());
      });
}

// array_agg and string_agg.
const Expression* SelectScope::collected(const PgQuery__FuncCall& call, bool as_string) {
  const Expression* value =
      as_string ? compiler_.coerced(bind(*call.args[0]), TypeId::text) : bind_value(*call.args[0]);
  if (value->type.is_array) unsupported("an array of arrays");
  const Ordering order = ordering(nodes(call.agg_order, call.n_agg_order), false);
  const Expression* array = over_group(array_of(value->type), [=](Evaluation& evaluation, Arguments) {
    Rows rows;
    evaluation.for_each_in_group([&] {
      rows.push_back(key_values(evaluation, order));
      rows.back().push_back(evaluation.value_of(*value));
      if (as_string && rows.back().back().is_null()) rows.pop_back();
    });
    sort_rows(rows, order);
    for (Row& row : rows) row = {row.back()};
    return rows.empty() ? Value::null() : first_column_as_array(rows, evaluation.arena());
  });
  if (!as_string) return array;
  const Expression* separator = bind(*call.args[1]);
  if (separator->kind == ExpressionKind::constant && separator->constant.is_null()) {
    separator = make_constant(TypeId::text, Value::of_bytes(""), compiler_.arena());
  }
  const Expression* arguments[] = {array, separator};
  return function("array_to_string", arguments);
}

const Expression* SelectScope::over_group(Type type, Compiler::Computation computation) {
  if (!past_where_) fail(sqlstate::grouping_error, "aggregate functions are not allowed here");
  select_->is_grouped = true;
  return compiler_.computed(type, {}, std::move(computation));
}

}  // namespace spillway::sql::system
