#include "sql/ddl/columns.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>

#include "sql/planner/planner.h"

namespace spillway::sql {
namespace {

constexpr std::string_view system_columns[] = {"tableoid", "xmin", "cmin", "xmax", "cmax", "ctid"};

std::optional<TypeId> serial_type(const PgQuery__TypeName& type) {
  if (type.n_names != 1) return std::nullopt;
  const std::string_view name = string_of(*type.names[0]);
  if (name == "smallserial" || name == "serial2") return TypeId::int2;
  if (name == "serial" || name == "serial4") return TypeId::int4;
  if (name == "bigserial" || name == "serial8") return TypeId::int8;
  return std::nullopt;
}

int64_t integer_of(const Node& number) {
  if (number.node_case == PG_QUERY__NODE__NODE_INTEGER) return number.integer->ival;
  int64_t wide = 0;
  if (number.node_case == PG_QUERY__NODE__NODE_FLOAT && absl::SimpleAtoi(number.float_->fval, &wide)) {
    return wide;
  }
  fail(sqlstate::invalid_text_representation, "an option of a sequence must be a bigint");
}

Sequence read_sequence(Type type, NodeList options) {
  if (!is_integer(type)) {
    fail(sqlstate::invalid_parameter_value, "identity column type must be smallint, integer, or bigint");
  }
  std::map<std::string_view, int64_t> given;
  for (const Node* node : options) {
    const PgQuery__DefElem& option = *node->def_elem;
    const std::string_view name = option.defname;
    if (name != "start" && name != "increment" && name != "minvalue" && name != "maxvalue") {
      unsupported(fmt::format("the sequence option {}", name));
    }
    if (option.arg != nullptr && !given.emplace(name, integer_of(*option.arg)).second) {
      fail(sqlstate::syntax_error, "conflicting or redundant options");
    }
  }
  const auto option = [&](std::string_view name, int64_t otherwise) {
    return given.emplace(name, otherwise).first->second;
  };

  const int64_t largest = INT64_MAX >> (64 - 8 * declared_size(type));
  Sequence sequence{.increment = option("increment", 1)};
  const bool rises = sequence.increment > 0;
  sequence.minimum = option("minvalue", rises ? 1 : -largest - 1);
  sequence.maximum = option("maxvalue", rises ? largest : -1);
  sequence.start = option("start", rises ? sequence.minimum : sequence.maximum);
  if (sequence.increment == 0) fail(sqlstate::invalid_parameter_value, "INCREMENT must not be zero");
  if (sequence.minimum < -largest - 1 || sequence.maximum > largest || sequence.minimum >= sequence.maximum ||
      sequence.start < sequence.minimum || sequence.start > sequence.maximum) {
    fail(sqlstate::invalid_parameter_value, "START, MINVALUE and MAXVALUE must be in order, and fit type {}",
         to_string(type));
  }
  return sequence;
}

class ColumnReader {
 public:
  explicit ColumnReader(const PgQuery__ColumnDef& definition) : column_(read_.column) {
    column_.name = definition.colname;
    const std::optional<TypeId> serial = serial_type(*definition.type_name);
    column_.type = serial ? *serial : resolve_type(*definition.type_name);
    reject(column_.type.is_array || definition.type_name->n_array_bounds > 0, "a column of arrays");
    reject(column_.type.is(TypeId::unknown) || column_.type.is(TypeId::single_char), "a column of this type");
    if (serial) add_sequence({});
    for (const Node* constraint : nodes(definition.constraints, definition.n_constraints)) {
      read(*constraint->constraint);
    }
  }

  ColumnDefinition take() { return std::move(read_); }

 private:
  void read(const PgQuery__Constraint& constraint) {
    switch (constraint.contype) {
      case PG_QUERY__CONSTR_TYPE__CONSTR_NULL:
        return declare_not_null(false);
      case PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL:
        return declare_not_null(true);
      case PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT:
        require_no_default();
        read_.default_expression = constraint.raw_expr;
        return;
      case PG_QUERY__CONSTR_TYPE__CONSTR_IDENTITY:
        column_.identity = *constraint.generated_when == 'a' ? Identity::always : Identity::by_default;
        return add_sequence(nodes(constraint.options, constraint.n_options));
      default:
        read_.table_constraints.push_back(&constraint);
    }
  }

  void declare_not_null(bool not_null) {
    if (std::exchange(has_nullability_, true) && column_.not_null != not_null) {
      fail(sqlstate::syntax_error, R"(conflicting NULL/NOT NULL declarations for column "{}")", column_.name);
    }
    column_.not_null = not_null;
  }

  void require_no_default() const {
    if (read_.default_expression == nullptr && !column_.sequence) return;
    fail(sqlstate::syntax_error, R"(multiple default values specified for column "{}")", column_.name);
  }

  void add_sequence(NodeList options) {
    require_no_default();
    declare_not_null(true);
    column_.sequence = read_sequence(column_.type, options);
  }

  ColumnDefinition read_;
  Column& column_;
  bool has_nullability_ = false;
};

}  // namespace

ColumnDefinition read_column(const PgQuery__ColumnDef& definition) {
  reject(definition.coll_clause != nullptr, "COLLATE on a column");
  reject(is_given(definition.compression) || definition.n_fdwoptions > 0,
         "COMPRESSION or OPTIONS on a column");
  if (std::ranges::count(system_columns, definition.colname) > 0) {
    fail(sqlstate::duplicate_column, R"(column name "{}" conflicts with a system column name)",
         definition.colname);
  }
  return ColumnReader(definition).take();
}

}  // namespace spillway::sql
