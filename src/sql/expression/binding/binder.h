// Binder turns parse-tree expressions into Expressions, choosing types, operators and casts by
// PostgreSQL's rules (chapter 10 of its manual). One binder serves one statement.
//   B1. What it returns lives in its arena and refers to nothing in the parse tree.
//   B2. It folds no constants, so that GROUP BY can match what was written, and a DEFAULT that
//       would fail can be declared. The planner calls fold_constants on what it is about to run.
#pragma once

#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "sql/expression/binding/aggregate.h"
#include "sql/expression/binding/builtin_names.h"
#include "sql/expression/binding/routine.h"
#include "sql/expression/binding/window_call.h"
#include "sql/expression/casts.h"
#include "sql/expression/expression.h"
#include "sql/expression/order_key.h"
#include "sql/expression/subquery.h"
#include "sql/parser/ast/queries.h"
#include "sql/types/enumeration.h"
#include "sql/types/letter_case.h"

namespace spillway::sql {

// What the name of a type stands for. The values of a domain have the type that it is based on.
struct NamedType {
  Type type;
  uint32_t domain = 0;
  uint32_t element_domain = 0;
};

// A quoted literal that names an object of the catalog, as in 'mood'::regtype.
struct NameLiteral {
  uint32_t offset;
  Type type;
  std::string_view text;
};

struct RowMember {
  std::string_view name;
  const Expression* value;
};

// A named type must have just these fields.
const Expression* make_row_of(std::span<const RowMember> members, Type type, Arena& arena);
inline const Expression* make_anonymous_row(std::span<const RowMember> members, Arena& arena) {
  return make_row_of(members, TypeId::record, arena);
}

// What the names in an expression mean. Each method throws if its construct is not allowed here.
class Scope {
 public:
  virtual ~Scope() = default;

  // `table` is empty if the name was not qualified.
  virtual const Expression* column(std::string_view table, std::string_view name) = 0;
  // For each name that has no qualifier, after column().
  virtual void note_bare_name(const ast::ColumnRef& /*name*/) {}
  // For a name that includes its table's schema.
  virtual const Expression* qualified_column(const ast::ColumnRef& name) {
    return column(name.table, name.column);
  }
  // Before the arguments of a built-in aggregate are bound.
  virtual void begin_aggregate() {}
  // The arguments were bound in this same scope, and hold no aggregate.
  virtual const Expression* aggregate(const AggregateCall& call) = 0;
  virtual PlannedSubquery subquery(const ast::SubqueryExpr& link) = 0;
  virtual NamedType type(const ast::TypeName& written);
  // The value as one of a domain that type() has given: with its scale or length, and past its constraints.
  virtual const Expression* constrain(const Expression* value, uint32_t /*domain*/) { return value; }
  // The columns of the table that the node names as a whole, if it does.
  virtual std::optional<std::vector<RowMember>> whole_row(const ast::Expr& /*node*/) { return std::nullopt; }
  // Whether a star in a ROW that is compared stands for those columns. Otherwise it is one value.
  virtual bool expands_when_compared(const ast::Star& /*star*/) { return true; }
  // As whole_row(), for use as one value. It ignores aliases, and in a view follows the table's later
  // changes.
  virtual std::optional<std::vector<RowMember>> row_value(const ast::Expr& node) { return whole_row(node); }
  // That one value. Null if there is no such table.
  virtual const Expression* table_value(const ast::Star& /*table*/) { return nullptr; }
  // For selecting fields from `row`, which is the bound node. They go by the names of whole_row().
  virtual const Expression* with_written_fields(const ast::Expr& /*node*/, const Expression* row) {
    return row;
  }
  // Null unless an outer join may leave that table without a row. Then it is true where there is one.
  virtual const Expression* row_witness(const ast::Expr& /*node*/) { return nullptr; }
  virtual const Expression* set_call(const SetCall& call);
  virtual const Expression* window_call(const WindowCall& call);
  // The functions of this name that read the catalog or the server's state.
  virtual std::span<const Routine> system_routines(const ast::ObjectName& /*name*/) { return {}; }
  // Whether CREATE FUNCTION has made any that the call may mean.
  virtual bool has_stored_functions(const ast::FunctionCall& /*call*/) { return false; }
  // Whether one of those, be it an aggregate, fits better than the built-in `rivals`.
  virtual bool prefers_stored_function(const ast::FunctionCall& /*call*/, Expressions /*arguments*/,
                                       std::span<const Routine> /*rivals*/) {
    return false;
  }
  // Null if none of those fits, or one of the built-in `rivals` fits better. A set comes as its column.
  virtual const Expression* stored_call(const ast::FunctionCall& /*call*/, Expressions /*arguments*/,
                                        std::span<const Routine> /*rivals*/) {
    return nullptr;
  }
  // Null unless it is a call of a user's aggregate. `bind` is for its parts.
  virtual const Expression* stored_aggregate(
      const ast::FunctionCall& /*call*/, absl::FunctionRef<const Expression*(const ast::Expr&)> /*bind*/) {
    return nullptr;
  }
  // Asked before the built-in functions; null leaves the call to them.
  virtual const Expression* function(std::string_view /*name*/, Expressions /*arguments*/) { return nullptr; }
};

// What binding the rows of named types needs from the planner.
class RowTypes {
 public:
  virtual ~RowTypes() = default;

  // The query of a view knows only the fields that the type had when the view was made, by their names of
  // then.
  virtual std::vector<CompositeField> written_fields(Type type) const = 0;
  // For the field that `selection` takes from a row of that type.
  virtual void note_selection(const ast::FieldSelect& selection, Type type, size_t position) = 0;
  // Over column 0, which has that type. It fails unless the value fits the domain. Null if all do.
  virtual const Expression* domain_check(Type type, uint32_t domain) = 0;
  // That of its table for the row of a partition. Any other type stays as it is.
  virtual Type parent_row_type(Type type) const = 0;
  // Before `source`, a literal or an anonymous row, gives that type's fields by their positions.
  virtual void note_built_row(const Expression& source, Type type) = 0;
  // For a ROW or a literal at that offset, which lacks fields that its type has gained.
  virtual void note_short_row(uint32_t offset, size_t missing) = 0;
  virtual void note_longer_literal(uint32_t offset, std::string_view text) = 0;
};

// The types of $1, $2 and so on. Those that are unknown are inferred from their first use.
struct ParameterTypes {
  std::vector<Type> types;
  bool may_grow = true;                    // Otherwise a parameter beyond `types` fails with 42P02.
  bool stand_for_literals = false;         // The Normalizer has made them.
  std::map<uint32_t, NamedType> domains;   // By index, for those that have one.
  std::vector<EnumLiteral> enum_literals;  // For a prepared statement, those of its earlier plan.

  void declare(uint32_t index, NamedType named);
  // For when the whole statement is bound: fails with 42P18 if a type is still unknown.
  void check_all_known() const;
};

class Binder {
 public:
  Binder(Arena& arena, ParameterTypes& parameters, const EnumCatalog* enums = nullptr,
         RowTypes* row_types = nullptr)
      : arena_(arena), parameters_(parameters), enums_(enums), row_types_(row_types) {}

  // The result has type unknown if it is a bare string, NULL or parameter, so pass it on to one of
  // the methods below.
  const Expression* bind(const ast::Expr& node, Scope& scope);

  // For an output column or a sort key: unknown becomes text.
  const Expression* resolve(const Expression* expression);
  // For WHERE (boolean) or LIMIT (bigint), which `clause` names in the error.
  const Expression* require(const Expression* expression, Type type, std::string_view clause);
  // For storing in a column, whose modifier is enforced.
  const Expression* assign(const Expression* expression, Type type, std::string_view column);
  const Expression* assign(const Expression* expression, NamedType named, std::string_view column) {
    return assign(infer_domain(expression, named), named.type, column);
  }
  // Null if there is no such cast.
  const Expression* coerce(const Expression* expression, Type type, Coercion coercion);
  // Brings them to a common type, which it returns, as for a column of VALUES or for JOIN USING.
  Type unify(std::span<const Expression*> expressions, std::string_view construct);

  const Expression* apply_operator(std::string_view symbol, const Expression* left, const Expression* right);

  const Expression* parameter(int32_t number);
  // Before a conversion to `named`. If that is a domain, a parameter that has no type yet gets it.
  const Expression* infer_domain(const Expression* operand, NamedType named);
  // As far as they are known before it is evaluated. Fails with 42809 if it is no row.
  std::vector<CompositeField> fields_in(const Expression& row) const;
  // The row, or array of rows, once its fields have been found to fit their domains.
  enum class NullFields : bool { pass, are_checked };
  const Expression* check_fields(const Expression* rows, NullFields nulls);

  // Those of the database whose rows the expressions are for. An index depends on them.
  void set_case_rules(CaseRules rules) { case_rules_ = rules; }
  CaseRules case_rules() const { return case_rules_; }
  // Whether an operand of the node that is being bound says COLLATE "C", whose only letters are ASCII's.
  bool has_c_collation() const { return has_c_collation_; }
  void set_has_c_collation(bool has) { has_c_collation_ = has; }
  void set_in_view(bool is_in_view) { is_in_view_ = is_in_view; }
  // The literals that it has taken for regclass or its kin, apart from those of stored expressions.
  std::vector<NameLiteral>& name_literals() { return name_literals_; }
  // The casts of the statement's own literals and parameters to those types.
  const std::vector<const Expression*>& name_lookups() const { return name_lookups_; }

  // See TimeContext::is_stored_text.
  void set_reads_stored_text(bool reads) { reads_stored_text_ = reads; }
  // Such a ROW may be older than the last fields of the type that it is cast to, which are then NULL.
  void note_stored_row(const Expression& row) { stored_rows_.insert(row.arguments.data()); }

  // A string, whose type is still unknown.
  const Expression* quoted(const ast::Literal& literal);

  Arena& arena() { return arena_; }
  const EnumCatalog* enums() const { return enums_; }
  RowTypes* row_types() const { return row_types_; }
  // Whether it has made a cast that reads the catalog, as one to regclass does.
  bool looks_up_objects() const { return looks_up_objects_; }
  // Whether it has read a literal whose meaning depends on the time or its zone.
  bool has_time_literals() const { return !time_literals_.empty(); }
  std::vector<const Expression*>& time_literals() { return time_literals_; }
  bool is_in_view() const { return is_in_view_; }
  // The row of a partition as one of its table. Anything else stays as it is.
  const Expression* as_parent_row(const Expression* value);

 private:
  // There is such a cast.
  const Expression* convert(const Expression* expression, Type type, Coercion coercion);
  const Expression* coerce_unknown(const Expression& expression, Type type);
  const Expression* with_present_labels(const Expression* value);
  // row_casts.cc
  const Expression* with_present_fields(const Expression& literal, Type type);
  const Expression* coerce_row(const Expression& row, Type type, Coercion coercion);

  Arena& arena_;
  ParameterTypes& parameters_;
  const EnumCatalog* enums_;
  RowTypes* row_types_;
  std::vector<NameLiteral> name_literals_;
  std::vector<const Expression*> name_lookups_;
  std::map<int32_t, const Expression*> enum_values_;  // An array of all, by the modifier of their type.
  bool is_in_view_ = false;
  bool looks_up_objects_ = false;
  std::vector<const Expression*> time_literals_;
  std::set<const char*> stored_strings_;  // Where the values of those begin that come from the catalog.
  std::set<const Expression* const*> stored_rows_;  // Where their arguments begin.
  bool reads_stored_text_ = false;
  bool has_c_collation_ = false;
  CaseRules case_rules_ = CaseRules::ascii;
};

}  // namespace spillway::sql
