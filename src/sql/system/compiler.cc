#include "sql/system/compiler.h"

#include <algorithm>

#include "sql/expression/tree.h"
#include "sql/system/object_names.h"
#include "sql/system/relations.h"
#include "sql/system/select_scope.h"

namespace spillway::sql::system {
namespace {

// Each source is a level of recursion when the query runs.
constexpr size_t max_sources = 200;

class ComputedExternal final : public External {
 public:
  explicit ComputedExternal(Compiler::Computation computation) : computation_(std::move(computation)) {}

  Value evaluate(const Expression& call, EvaluationContext& context) const override {
    Evaluation& evaluation = Evaluation::of(context);
    return computation_(evaluation, evaluation.values_of(call.arguments));
  }

 private:
  Compiler::Computation computation_;
};

void check_same_width(const Query& left, const Query& right) {
  if (left.columns.size() != right.columns.size()) {
    fail(sqlstate::syntax_error, "each UNION query must have the same number of columns");
  }
}

}  // namespace

Query Compiler::statement(const PgQuery__SelectStmt& statement) {
  return converted(query(statement, nullptr),
                   [&](size_t, const Expression* column) { return spelt_out(*this, column); });
}

Query Compiler::query(const PgQuery__SelectStmt& statement, SelectScope* outer) {
  const size_t outer_tables = common_tables_.size();
  if (const PgQuery__WithClause* with = statement.with_clause) {
    for (const Node* node : nodes(with->ctes, with->n_ctes)) {
      define(*node->common_table_expr, with->recursive, outer);
    }
  }
  SelectScope scope(*this, outer);
  Query result;
  if (statement.op == PG_QUERY__SET_OPERATION__SETOP_NONE) {
    result = scope.compile(statement);
  } else if (statement.op == PG_QUERY__SET_OPERATION__SETOP_UNION) {
    result =
        scope.compile_union(statement, united(query(*statement.larg, outer), query(*statement.rarg, outer)));
  } else {
    unsupported("INTERSECT or EXCEPT");
  }
  common_tables_.resize(outer_tables);
  return result;
}

void Compiler::define(const PgQuery__CommonTableExpr& definition, bool recursive, SelectScope* outer) {
  if (definition.ctequery->node_case != PG_QUERY__NODE__NODE_SELECT_STMT) {
    unsupported("WITH that changes data");
  }
  if (definition.search_clause != nullptr || definition.cycle_clause != nullptr) {
    unsupported("SEARCH or CYCLE");
  }
  bool names_itself = false;
  walk(*definition.ctequery, [&](const Node& node) {
    names_itself |= node.node_case == PG_QUERY__NODE__NODE_RANGE_VAR &&
                    std::string_view(node.range_var->relname) == definition.ctename;
    return true;
  });
  Query table = recursive && names_itself ? recursion(definition, outer)
                                          : query(*definition.ctequery->select_stmt, outer);
  rename_columns(table, nodes(definition.aliascolnames, definition.n_aliascolnames));
  common_tables_.emplace_back(definition.ctename, std::move(table));
}

Query Compiler::recursion(const PgQuery__CommonTableExpr& definition, SelectScope* outer) {
  const PgQuery__SelectStmt& body = *definition.ctequery->select_stmt;
  if (body.op != PG_QUERY__SET_OPERATION__SETOP_UNION || !body.all || body.n_sort_clause > 0 ||
      body.limit_count != nullptr || body.limit_offset != nullptr || body.with_clause != nullptr) {
    unsupported("a recursive query other than a plain UNION ALL");
  }
  Query seed = query(*body.larg, outer);
  rename_columns(seed, nodes(definition.aliascolnames, definition.n_aliascolnames));

  const void* const newest_rows = arena().allocate(1);
  common_tables_.emplace_back(definition.ctename, Query{seed.columns, [=](Evaluation& evaluation) {
                                                          return evaluation.rows_of(newest_rows);
                                                        }});
  Query step = query(*body.rarg, outer);
  common_tables_.pop_back();
  check_same_width(seed, step);
  step = converted(step,
                   [&](size_t i, const Expression* column) { return coerced(column, seed.columns[i].type); });

  return {seed.columns, [=](Evaluation& evaluation) {
            auto all = std::make_shared<Rows>();
            for (SharedRows newest = seed.run(evaluation); !newest->empty(); newest = step.run(evaluation)) {
              for (const Row& row : *newest) evaluation.add(*all, row);
              evaluation.rows_of(newest_rows) = newest;
            }
            return all;
          }};
}

Query Compiler::united(Query left, Query right) {
  check_same_width(left, right);
  std::vector<Type> types;
  for (size_t i = 0; i < left.columns.size(); ++i) {
    const Expression* sides[] = {make_column(0, left.columns[i].type, "", arena()),
                                 make_column(0, right.columns[i].type, "", arena())};
    types.push_back(binder().unify(sides, "UNION"));
  }
  const auto convert = [&](size_t i, const Expression* column) { return coerced(column, types[i]); };
  left = converted(std::move(left), convert);
  right = converted(std::move(right), convert);
  return {left.columns, [=](Evaluation& evaluation) {
            auto all = std::make_shared<Rows>(*left.run(evaluation));
            const SharedRows more = right.run(evaluation);
            for (const Row& row : *more) evaluation.add(*all, row);
            return all;
          }};
}

Query Compiler::converted(Query query,
                          const std::function<const Expression*(size_t, const Expression*)>& convert) {
  std::vector<ResultColumn> columns = query.columns;
  auto select = std::make_shared<Select>();
  select->outputs = columns_of(select->sources.emplace_back(source("", std::move(query))));
  for (size_t i = 0; i < columns.size(); ++i) {
    select->outputs[i] = convert(i, select->outputs[i]);
    columns[i].type = select->outputs[i]->type;
  }
  return {std::move(columns), [select](Evaluation& evaluation) { return select->run(evaluation); }};
}

Query Compiler::relation(const PgQuery__RangeVar& name) {
  const std::string_view schema = name.schemaname;
  const auto common = std::find_if(common_tables_.rbegin(), common_tables_.rend(),
                                   [&](const auto& table) { return table.first == name.relname; });
  if (schema.empty() && common != common_tables_.rend()) return common->second;

  if (const std::string_view home = catalog_schema_of(name, planner_.plan()); !home.empty()) {
    if (const Relation* relation = find_relation(home, name.relname)) {
      return {relation->columns(), [relation](Evaluation& evaluation) { return relation->rows(evaluation); }};
    }
    const std::string_view view = find_view(home, name.relname);
    if (view.empty()) unsupported(fmt::format("the catalog relation {}", name.relname));
    return query(*raw_of(ParseTree(view).statements().front().node->raw).select_stmt, nullptr);
  }
  planner_.use_table(
      Transformer(planner_.arena()).table_name(name));  // Fails if there is no such table either.
  unsupported("a query on both the catalog and a table");
}

Source Compiler::source(std::string alias, Query query) {
  if (++sources_ > max_sources) {
    fail(sqlstate::statement_too_complex, "a query on the catalog has too many parts");
  }
  const Slot first_slot = add_slots(query.columns.size());
  return {.alias = std::move(alias), .query = std::move(query), .first_slot = first_slot};
}

ExpressionList Compiler::columns_of(const Source& source) {
  ExpressionList columns;
  for (const ResultColumn& column : source.query.columns) {
    columns.push_back(make_column(source.first_slot + columns.size(), column.type, column.name, arena()));
  }
  return columns;
}

const Expression* Compiler::computed(Type type, Expressions arguments, Computation computation) {
  auto& external =
      planner_.plan().externals.emplace_back(std::make_unique<ComputedExternal>(std::move(computation)));
  // It may read the frame, but unlike other externals it can be evaluated twice.
  Expression call = *make_external(*external, "catalog", type, arguments, arena());
  call.stability = Stability::stable;
  call.depends_on.is_volatile =
      std::ranges::any_of(arguments, [](const Expression* each) { return each->depends_on.is_volatile; });
  call.depends_on.columns = true;
  return arena().make(call);
}

const Expression* Compiler::coerced(const Expression* expression, Type type, Coercion coercion) {
  if (expression->type == type) return expression;
  const Expression* result = binder().coerce(expression, type.unmodified(), coercion);
  if (result == nullptr) {
    fail(sqlstate::cannot_coerce, "cannot cast type {} to {}", to_string(expression->type.unmodified()),
         to_string(type.unmodified()));
  }
  return result;
}

void rename_columns(Query& query, NodeList names) {
  if (names.size() > query.columns.size()) {
    fail(sqlstate::invalid_column_reference, "too many column names specified");
  }
  for (size_t i = 0; i < names.size(); ++i) query.columns[i].name = string_of(*names[i]);
}

}  // namespace spillway::sql::system
