#include "sql/planner/row_sources.h"

#include <array>

#include "sql/executor/function_runner.h"
#include "sql/executor/operators/presorted.h"
#include "sql/executor/operators/sort.h"
#include "sql/executor/operators/sources.h"
#include "sql/executor/operators/streaming.h"
#include "sql/expression/arrays.h"
#include "sql/expression/records.h"
#include "sql/expression/strict.h"
#include "sql/expression/tree.h"
#include "sql/planner/clause.h"
#include "sql/planner/estimator.h"
#include "sql/planner/set_calls.h"
#include "sql/planner/views.h"
#include "sql/types/json/json.h"

namespace spillway::sql {
namespace {

// Empty unless a user's function has one OUT parameter, and that has a name.
std::string_view name_of_sole_output(const Expression& call) {
  const Expression* bare = &call;  // Without what Planner::constrain_elements() adds.
  if (call.element_domain != 0 && is_checked(*bare)) bare = &bare->argument(0);
  if (call.element_domain != 0 && StoredCall::of(*bare) == nullptr &&
      (bare->kind == ExpressionKind::cast || bare->element != nullptr))
    bare = &bare->argument(0);
  const StoredCall* stored = StoredCall::of(*bare);
  if (stored == nullptr) return {};
  if (call.type == TypeId::record) {
    fail(sqlstate::syntax_error, R"(a column definition list is required for functions returning "record")");
  }
  const std::vector<FunctionParameter>& parameters = stored->function().parameters;
  const auto output = std::ranges::find_if(parameters, &FunctionParameter::is_output);
  return output == parameters.end() ? std::string_view() : output->name;
}

// json_to_record and its kin are read as the object, or the set of objects, whose members become the columns.
const Expression* bind_json_objects(const ast::Expr& written, Clause& clause, Planner& planner) {
  const auto* call = written.as<ast::FunctionCall>();
  if (call == nullptr || call->arguments.size() != 1 ||
      !(call->name.schema.empty() || call->name.schema == "pg_catalog"))
    return nullptr;
  const std::string_view name = call->name.name;
  const bool is_binary = name.starts_with("jsonb");
  if (name == "json_to_record" || name == "jsonb_to_record")
    return planner.binder().require(clause.bind(call->arguments.front()),
                                    is_binary ? TypeId::jsonb : TypeId::json, name);
  if (name != "json_to_recordset" && name != "jsonb_to_recordset") return nullptr;
  ast::FunctionCall elements = *call;
  elements.name = {"pg_catalog", is_binary ? "jsonb_array_elements" : "json_array_elements"};
  return clause.bind_value(ast::Expr{{&elements}});
}

// Its JSON, or else its text. A null has neither.
template <bool as_json>
Value member_of_object(Call call, std::string_view object, std::string_view key) {
  if (Json(object).kind() != Json::Kind::object)
    fail(sqlstate::invalid_parameter_value, "only a JSON object can become a record");
  const std::optional<Json> member = Json(object).member(key);
  if (!member || member->kind() == Json::Kind::null) return Value::null();
  return Value::of_bytes(as_json || member->kind() != Json::Kind::string
                             ? member->text()
                             : call.arena().copy(member->unquoted()));
}

// `row` is a record, or a JSON object.
NamedValues defined_columns(const ast::FunctionRef& function, const Expression* row, Clause& clause,
                            Planner& planner) {
  limit_list(function.column_types.size(), "a column definition list");
  NamedValues columns;
  for (const ast::TypeName& written : function.column_types) {
    const NamedType declared = planner.find_type(written);
    const Type type = declared.type;
    const std::string_view name = function.alias.columns[columns.size()];
    reject(is_json(row->type) && (type.is_array || type.is(TypeId::record)),
           "reading an array or a row from JSON");
    const Expression* value =
        !is_json(row->type)
            ? make_field(row, columns.size(), type.unmodified(), planner.arena())
            : make_node({.kind = ExpressionKind::function,
                         .is_strict = true,
                         .type = TypeId::text,
                         .evaluator =
                             is_json(type) ? strict<member_of_object<true>> : strict<member_of_object<false>>,
                         .name = "MEMBER"},
                        std::array{row, make_constant(TypeId::text, Value::of_bytes(name), planner.arena())},
                        planner.arena());
    value = planner.binder().assign(
        planner.binder().coerce(value, type.unmodified(), Coercion::explicit_cast), type, name);
    columns.push_back(
        {std::string(name), declared.domain == 0 ? value : clause.constrain(value, declared.domain)});
  }
  return columns;
}

// In FROM alone, unnest(a, b) stands for unnest(a) beside unnest(b).
std::vector<const Expression*> bind_calls(const ast::Expr& written, Clause& clause) {
  const auto* call = written.as<ast::FunctionCall>();
  if (call == nullptr || call->name.name != "unnest" || !call->name.schema.empty() ||
      call->arguments.size() < 2) {
    return {clause.bind_value(written)};
  }
  std::vector<const Expression*> values;
  for (const ast::Expr& array : call->arguments) {
    ast::FunctionCall single = *call;
    single.arguments = {&array, 1};
    values.push_back(clause.bind_value(ast::Expr{{&single}}));
  }
  return values;
}

std::array<BoundPointer, 2> with_common_outputs(const std::array<BoundPointer, 2>& sides, Planner& planner) {
  const size_t width = sides[0]->columns.size();
  if (sides[1]->columns.size() != width) {
    fail(sqlstate::syntax_error, "each UNION query must have the same number of columns");
  }
  const Slot first = planner.add_slots(width);
  std::vector<ResultColumn> columns;
  std::array<std::vector<Assignment>, 2> outputs;
  for (Slot i = 0; i < width; ++i) {
    const auto value_in = [&](const BoundQuery& side) {
      return side.untyped[i] != nullptr ? side.untyped[i] : side.column(i);
    };
    std::array values{value_in(*sides[0]), value_in(*sides[1])};
    const Domains domains = common_domains(values);
    const bool has_c_collation = std::ranges::any_of(values, &Expression::has_c_collation);
    columns.push_back({.name = sides[0]->columns[i].name,
                       .type = planner.binder().unify(values, "UNION"),
                       .domain = domains.own,
                       .element_domain = domains.of_elements,
                       .has_c_collation = has_c_collation});
    for (const size_t side : {0, 1}) outputs[side].push_back({first + i, planner.fold(values[side])});
  }
  return {with_outputs(sides[0], first, columns, outputs[0], planner),
          with_outputs(sides[1], first, columns, outputs[1], planner)};
}

class UnionAll final : public BoundQuery {
 public:
  UnionAll(std::array<BoundPointer, 2> sides, bool has_side_effects, Planner& planner)
      : BoundQuery(planner), sides_(std::move(sides)), has_side_effects_(has_side_effects) {
    first = sides_[0]->first;
    columns = sides_[0]->columns;
  }

  bool accepts(const Expression& condition) override {
    return !has_side_effects_ && !condition.depends_on.is_volatile;
  }

  std::optional<double> distinct_values(size_t position) override {
    return std::max(sides_[0]->distinct_values(position), sides_[1]->distinct_values(position));
  }

  void drop_unused_outputs() override {
    for (const BoundPointer& side : sides_) side->drop_unused_outputs();
  }

 private:
  // Only a LIMIT makes it worth reading each side in order.
  static RowRequest of_each_side(const RowRequest& request) {
    return request.is_limited() ? request : RowRequest{request.conditions};
  }

  // A side that has no order is sorted if that takes less than reading all of the other, which has one.
  std::optional<size_t> side_to_sort(const RowRequest& each) const {
    for (size_t side = 0; side < 2 && !each.order.empty() && !has_side_effects_; ++side) {
      const Estimate own = sides_[side]->estimate(each);
      const Estimate other = sides_[1 - side]->estimate(each);
      if (own.ordered_keys == 0 && other.ordered_keys > 0 &&
          own.rows * cost::sorted_row < other.rows * cost::scanned_row)
        return side;
    }
    return std::nullopt;
  }

  Estimate estimate_accepted(const RowRequest& request) override {
    const RowRequest each = of_each_side(request);
    Estimate left = sides_[0]->estimate(each);
    Estimate right = sides_[1]->estimate(each);
    if (const std::optional<size_t> side = side_to_sort(each)) {
      Estimate& sorted = *side == 0 ? left : right;
      sorted.startup = sorted.total += sorted.rows * cost::sorted_row;
      sorted.ordered_keys = all_keys;
    }
    return {left.rows + right.rows, left.startup + right.startup, left.total + right.total,
            std::min({left.ordered_keys, right.ordered_keys, each.order.size()})};
  }

  Joined plan_accepted(const RowRequest& request) override {
    RowRequest each = of_each_side(request);
    if (!each.order.empty() && estimate_accepted(each).ordered_keys == 0) each = {each.conditions};
    std::array rows{sides_[0]->plan(each), sides_[1]->plan(each)};
    if (const std::optional<size_t> side = side_to_sort(each)) add_sort(rows[*side], each.order);
    const size_t ordered_keys = std::min({rows[0].ordered_keys, rows[1].ordered_keys, each.order.size()});
    if (ordered_keys == 0)
      return {UnionSides{std::move(rows[0].root), std::move(rows[1].root)}.concatenated().root};

    auto merge = std::make_unique<MergeAppend>();
    merge->inputs = {std::move(rows[0].root), std::move(rows[1].root)};
    merge->slots = slots();
    merge->key = key_of(each.order.first(ordered_keys));
    return {.root = std::move(merge), .ordered_keys = ordered_keys};
  }

  // By as many keys as are its own columns. The others may belong to relations that are joined later.
  [[gnu::noinline]] void add_sort(Joined& rows, std::span<const OrderKey> order) const {
    const auto is_own = [&](const OrderKey& key) {
      return key.value->kind == ExpressionKind::column && holds(key.value->index);
    };
    const size_t keys = std::ranges::find_if_not(order, is_own) - order.begin();
    auto sort = std::make_unique<Sort>();
    sort->input = std::move(rows.root);
    sort->slots = slots();
    sort->key = key_of(order.first(keys));
    rows = {.root = std::move(sort), .ordered_keys = keys};
  }

  std::vector<Slot> slots() const {
    std::vector<Slot> all;
    for (Slot slot = first; holds(slot); ++slot) all.push_back(slot);
    return all;
  }

  static std::vector<KeyPart> key_of(std::span<const OrderKey> order) {
    std::vector<KeyPart> key;
    for (const auto& [value, descending, nulls_first] : order)
      key.push_back({{value->type, true, descending, nulls_first}, value});
    return key;
  }

  const std::array<BoundPointer, 2> sides_;
  const bool has_side_effects_;
};

}  // namespace

void fail_for_uneven_values() { fail(sqlstate::syntax_error, "VALUES lists must all be the same length"); }

PlannedQuery plan_values(ast::List<ast::Exprs> rows, Planner& planner) {
  const Names none;
  Clause clause(planner, none, "VALUES");
  std::vector<std::vector<const Expression*>> columns;
  for (const ast::Exprs& row : rows) {
    std::vector<const Expression*> bound;
    for (const ast::Expr& item : row) {
      const auto* star = item.as<ast::Star>();
      const bool expands = star != nullptr && planner.has_standard_rows();
      if (ViewUses* uses = planner.view_context().uses; uses != nullptr && star != nullptr && !expands)
        uses->unexpanded_stars.insert(star->position - 1);
      if (const auto members = expands ? clause.whole_row(item) : std::nullopt) {
        for (const RowMember& member : *members) bound.push_back(member.value);
        limit_list(bound.size(), "VALUES lists");
      } else {
        bound.push_back(clause.bind(item));
      }
    }
    if (&row == &rows.front()) columns.resize(bound.size());
    if (bound.size() != columns.size()) fail_for_uneven_values();
    for (size_t i = 0; i < bound.size(); ++i) columns[i].push_back(bound[i]);
  }

  PlannedQuery query{.first = planner.add_slots(columns.size())};
  auto values = std::make_unique<Values>();
  values->rows.resize(rows.size());
  for (Slot i = 0; i < columns.size(); ++i) {
    const Domains domains = common_domains(columns[i]);
    const bool has_c_collation = std::ranges::any_of(columns[i], &Expression::has_c_collation);
    query.columns.push_back({.name = fmt::format("column{}", i + 1),
                             .type = planner.binder().unify(columns[i], "VALUES"),
                             .domain = domains.own,
                             .element_domain = domains.of_elements,
                             .has_c_collation = has_c_collation});
    for (size_t row = 0; row < rows.size(); ++row) {
      values->rows[row].push_back({query.first + i, planner.fold(columns[i][row])});
    }
  }
  query.root = std::move(values);
  query.estimate = [count = rows.size()] { return listed_rows(static_cast<double>(count)); };
  return query;
}

BoundPointer bind_union(const ast::SetOperation& operation, Planner& planner) {
  const size_t earlier_side_effects = planner.side_effects();
  const BoundPointer left = bind_operand(*operation.left, planner);
  auto sides = with_common_outputs({left, bind_operand(*operation.right, planner)}, planner);
  return std::make_shared<UnionAll>(std::move(sides), planner.side_effects() > earlier_side_effects, planner);
}

PlannedQuery UnionSides::concatenated() && {
  std::vector<OperatorPointer> inputs;
  inputs.push_back(std::move(left));
  inputs.push_back(std::move(right));
  return {concatenate(std::move(inputs)), first, std::move(columns)};
}

UnionSides align_for_union(const BoundPointer& left, const BoundPointer& right, Planner& planner) {
  const auto sides = with_common_outputs({left, right}, planner);
  return {sides[0]->plan({}).root, sides[1]->plan({}).root, sides[0]->first, sides[0]->columns};
}

TableFunction plan_table_function(const ast::FunctionRef& function, Planner& planner) {
  const Names none;
  SetCalls sets(planner);
  Clause clause(planner, none, "functions in FROM");
  clause.allow(sets);
  const bool is_defined = !function.column_types.empty();
  const Expression* objects = is_defined ? bind_json_objects(*function.call, clause, planner) : nullptr;
  const std::vector<const Expression*> values =
      objects != nullptr ? std::vector{objects} : bind_calls(*function.call, clause);
  if (is_defined && objects == nullptr && (values.size() > 1 || values.front()->type != TypeId::record))
    fail(sqlstate::syntax_error,
         R"(a column definition list is only allowed for functions returning "record")");

  NamedValues outputs;
  const bool takes_alias = values.size() == 1 && !function.alias.name.empty();
  std::vector<Assignment> assignments;
  bool has_fields = is_defined;
  Type row_type;
  std::vector<Type> call_types;
  for (const Expression* value : values) {
    call_types.push_back(value->type);
    if (!sets.empty() && value->kind != ExpressionKind::column) {
      fail(sqlstate::feature_not_supported, "set-returning functions must appear at top level of FROM");
    }
    const std::string_view output =
        is_defined ? "" : name_of_sole_output(sets.empty() ? *value : sets.first_call());
    // It must be called once, not once for each field.
    if (sets.empty() && (is_defined || value->type.is(TypeId::record))) {
      assignments.push_back({planner.add_slots(1), planner.fold(value)});
      value = make_column(assignments.back().slot, value->type, value->name, planner.arena());
    }
    if (is_defined) {
      outputs = defined_columns(function, value, clause, planner);
      break;
    }
    if (values.size() == 1 && value->type.is(TypeId::record)) row_type = value->type;
    const std::vector<CompositeField> fields = row_type.has_named_rows() ? planner.row_fields(row_type)
                                               : value->type.is(TypeId::record)
                                                   ? planner.binder().fields_in(*value)
                                                   : std::vector<CompositeField>();
    for (size_t i = 0; i < fields.size(); ++i)
      outputs.push_back({std::string(fields[i].name), make_field(value, i, fields[i], planner.arena())});
    has_fields |= !fields.empty();
    if (!fields.empty()) continue;
    const std::string name = ast::column_name({function.call});
    // In PostgreSQL these functions have an OUT parameter, which names the column.
    const bool is_named_value = name.starts_with("json") && name.find("_array_elements") != std::string::npos;
    outputs.push_back({is_named_value                     ? "value"
                       : !output.empty()                  ? std::string(output)
                       : name == "pg_partition_ancestors" ? "relid"
                       : takes_alias                      ? std::string(function.alias.name)
                                                          : name,
                       value});
  }
  if (function.with_ordinality) {
    outputs.push_back({"ordinality", sets.empty()
                                         ? make_constant(TypeId::int8, Value::of_integer(1), planner.arena())
                                         : sets.ordinality()});
  }

  PlannedQuery query{.first = planner.add_slots(outputs.size())};
  for (const NamedValue& output : outputs) {
    assignments.push_back(
        {query.first + static_cast<Slot>(query.columns.size()), planner.fold(output.value)});
    query.columns.push_back(output.describe());
  }
  query.root = with_projection(sets.empty() ? one_empty_row() : sets.plan(), std::move(assignments));
  query.estimate = [&planner, calls = sets.calls()] {
    return listed_rows(calls.empty() ? 1 : planner.estimator().set_size(*calls.front()));
  };
  return {std::move(query), outputs.size() == 1 && !has_fields, has_fields ? row_type : Type(),
          std::move(call_types)};
}

}  // namespace spillway::sql
