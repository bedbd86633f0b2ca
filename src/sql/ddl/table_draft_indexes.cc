// The methods of TableDraft that add or rebuild an index.
#include <fmt/ranges.h>

#include <algorithm>

#include "sql/ddl/columns.h"
#include "sql/ddl/lookup.h"
#include "sql/ddl/table_draft.h"
#include "sql/executor/function_runner.h"
#include "sql/executor/session_state.h"
#include "sql/expression/tree.h"
#include "sql/parser/ast/queries.h"
#include "sql/planner/indexes.h"
#include "sql/planner/inlined_calls.h"
#include "sql/planner/table_rules.h"

namespace spillway::sql {
namespace {

constexpr size_t max_index_columns = 32;

void check_index_method(const ast::CreateIndexStmt& statement) {
  constexpr std::array<std::string_view, 6> methods = {"btree", "hash", "gin", "gist", "spgist", "brin"};
  if (std::ranges::count(methods, statement.method) == 0)
    fail(sqlstate::undefined_object, R"(access method "{}" does not exist)", statement.method);
  if (statement.unique && statement.method != "btree") {
    fail(sqlstate::feature_not_supported, R"(access method "{}" does not support unique indexes)",
         statement.method);
  }
}

}  // namespace

std::string name_of_index_key(const ast::Expr& key) {
  const std::string name = ast::column_name({&key});
  return name == "?column?" ? "expr" : name;
}

bool TableDraft::add_index(const ast::CreateIndexStmt& statement) {
  check_index_method(statement);
  Index index{.name = std::string(statement.name),
              .kind = statement.unique ? IndexKind::unique : IndexKind::plain,
              .included = positions_of(statement.included),
              .method = std::string(statement.method),
              .equates_nulls = statement.equates_nulls};
  if (index.is_built()) check_storage_options(statement.storage_options);
  if (const ast::Expr* written = statement.predicate) {
    const Expression& bound = *bind_check(*written, table_, planner_);
    // A bare literal is a boolean only here.
    require_right_to_call(bound, execution_.session());
    index.predicate = stored_text(*written, bound, table_, execution_);
    if (written->is<ast::Literal>())
      index.predicate = fmt::format("CAST({} AS pg_catalog.bool)", index.predicate);
  }
  std::vector<std::string> names;
  for (const ast::IndexItem& item : statement.columns) {
    index.columns.push_back(read_index_part(item, index));
    names.push_back(name_of_index_key(item.key));
  }
  SessionState& session = execution_.session();
  if (statement.if_not_exists && !claim_name(session, table_.parent, statement.name, /*if_not_exists=*/true))
    return false;
  insert_index(std::move(index), std::move(names));
  const Index& added = table_.indexes.back();
  if (!added.is_built() && !can_be_inverted(table_, added)) {
    const std::string reason = added.method == "gin" ? "GIN serves only jsonb and arrays"
                                                     : "there is no access method " + added.method;
    session.notice(NoticeLevel::notice, sqlstate::successful_completion,
                   fmt::format(R"(index "{}" is recorded but not built, since {}: no query will use it)",
                               added.name, reason));
    return true;
  }
  // Keys are computed with the built-in function. No query that means the overload would read them, but
  // they could fail, or decide what is a duplicate.
  for_each_text_of(added, [&](const std::string& text) {
    sql::visit(*bind_over_row(StoredExpression(text).node(), table_, planner_), [&](const Expression& node) {
      const StoredCall* call = StoredCall::of(node);
      if (call != nullptr && may_be_inlined(call->function()) &&
          calls_an_overload(call->function(), scratch_))
        refuse_function_in_index();
      return true;
    });
  });
  return true;
}

void TableDraft::adopt_index(const ast::ConstraintDef& constraint) {
  reject(!old_ || table_.is_partitioned(), "USING INDEX in CREATE TABLE or for a partitioned table");
  const auto index = std::ranges::find(table_.indexes, constraint.index, &Index::name);
  if (index == table_.indexes.end())
    fail(sqlstate::undefined_object, R"(table "{}" has no index "{}")", table_.name, constraint.index);
  if (index->is_constraint())
    fail(sqlstate::object_not_in_prerequisite_state, R"(index "{}" is already associated with a constraint)",
         index->name);
  const auto is_plain = [](const IndexColumn& part) {
    return !part.descending && !part.nulls_first && part.operator_class.empty();
  };
  if (!index->is_unique() || !index->is_simple() || !std::ranges::all_of(index->columns, is_plain))
    fail(sqlstate::wrong_object_type, R"("{}" is not a unique index of plain columns in their default order)",
         index->name);
  const std::string name(constraint.name.empty() ? constraint.index : constraint.name);
  if (name != index->name) claim(name);
  if (has_constraint(name)) fail_duplicate_constraint(name);
  index->name = name;
  index->kind = IndexKind::unique_constraint;
  if (constraint.kind != ast::ConstraintDef::Kind::primary_key) return;
  reject(index->inherited_from != ObjectId{}, "making a primary key of a partition of an index");
  index->kind = IndexKind::primary_key;
  index->equates_nulls = false;
  for (const IndexColumn& part : index->columns) table_.columns[part.column].not_null = true;
  std::rotate(table_.indexes.begin(), index, index + 1);
}

void TableDraft::rebuild_indexes(std::string_view name) {
  for (Index& index : table_.indexes) {
    if (name.empty() ? !index.is_primary() : index.name == name)
      (index.is_primary() ? table_.tree : index.tree) = {};
  }
}

IndexColumn TableDraft::read_index_part(const ast::IndexItem& item, const Index& index) {
  // Text is ordered by its bytes anyway, which is what the classes for patterns ask for.
  const std::string_view operators = item.operator_class;
  if (index.is_built() && !operators.empty() && !operators.ends_with("_pattern_ops"))
    unsupported(fmt::format("the operator class {}", operators));
  IndexColumn part{.descending = item.descending,
                   .nulls_first = item.nulls_first,
                   .operator_class = std::string(operators)};
  const Expression& bound = *bind_over_row(item.key, table_, planner_);
  if (item.key.is<ast::ColumnRef>()) {
    part.column = static_cast<uint16_t>(bound.index);
  } else {
    part.column = IndexColumn::computed;
    require_right_to_call(bound, execution_.session());
    part.expression = stored_text(item.key, bound, table_, execution_);
  }
  return part;
}

std::vector<uint16_t> TableDraft::positions_of(ast::Identifiers columns) const {
  std::vector<uint16_t> positions;
  for (const std::string_view name : columns)
    positions.push_back(static_cast<uint16_t>(target_column(table_, name)));
  return positions;
}

void TableDraft::settle_key_types(Index& index) {
  follow_schema();
  if (!index.predicate.empty())
    planner_.binder().require(plan_index_expression(index.predicate, table_, scratch_), TypeId::boolean,
                              "WHERE");
  for (IndexColumn& part : index.columns) {
    if (part.is_computed())
      part.type = as_column_type(plan_index_expression(part.expression, table_, scratch_)->type);
    reject(type_of(table_, part).id == TypeId::record, "a key of a composite type");
    if (const TypeId type = type_of(table_, part).id; lacks_equality(type)) {
      fail(sqlstate::undefined_object, R"(data type {} has no default operator class for access method "{}")",
           internal_name(type), index.method);
    }
  }
}

void TableDraft::insert_index(Index index, std::vector<std::string> part_names) {
  if (index.columns.size() + index.included.size() > max_index_columns) {
    fail(sqlstate::too_many_columns, "cannot use more than {} columns in an index", max_index_columns);
  }
  settle_key_types(index);
  require_partition_key_in(index);
  index.is_valid = are_new_indexes_valid_;
  index.id = execution_.session().catalog.new_id(table_.parent);
  for (const IndexColumn& part : index.columns) {
    if (index.is_primary()) table_.columns[part.column].not_null = true;
  }
  for (const uint16_t column : index.included) part_names.push_back(table_.columns[column].name);
  std::vector<std::string> names;
  for (const std::string& first_choice : part_names) {
    std::string part = first_choice;
    for (int repeat = 1; std::ranges::count(names, part) > 0; ++repeat)
      part = first_choice + std::to_string(repeat);
    names.push_back(std::move(part));
  }

  if (!index.name.empty()) {
    claim(index.name);
    if (index.is_constraint() && has_constraint(index.name)) fail_duplicate_constraint(index.name);
  } else if (index.is_primary()) {
    index.name = choose_name({}, "pkey", true);
  } else {
    index.name =
        choose_name(fmt::format("{}", fmt::join(names, "_")), index.is_constraint() ? "key" : "idx", true);
  }
  const auto place = index.is_primary() ? table_.indexes.begin() : table_.indexes.end();
  table_.indexes.insert(place, std::move(index));
}

}  // namespace spillway::sql
