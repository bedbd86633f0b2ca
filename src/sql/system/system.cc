#include "sql/system/system.h"

#include "sql/system/compiler.h"
#include "sql/system/functions.h"
#include "sql/system/object_names.h"
#include "sql/system/relations.h"

namespace spillway::sql::system {
namespace {

class CatalogQuery final : public Command {
 public:
  CatalogQuery(Query query, size_t slots) : Command(query.columns), query_(std::move(query)), slots_(slots) {}

  Completion run(Execution& execution, RowSink& sink) const override {
    Evaluation evaluation(execution, slots_);
    const SharedRows rows = query_.run(evaluation);
    for (const Row& row : *rows) sink.row(row);
    return {"SELECT", rows->size()};
  }

 private:
  Query query_;
  size_t slots_;
};

}  // namespace

bool is_catalog_query(const ast::Stmt& statement, const Plan& plan) {
  if (!statement.is<ast::SelectStmt>()) return false;
  bool found = false;
  walk(raw_of(statement.raw), [&](const Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_RANGE_VAR) {
      found |= !catalog_schema_of(*node.range_var, plan).empty();
    } else if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL) {
      found |= is_catalog_function(last_name(nodes(node.func_call->funcname, node.func_call->n_funcname)));
    } else if (node.node_case == PG_QUERY__NODE__NODE_TYPE_CAST) {
      const PgQuery__TypeName& type = *node.type_cast->type_name;
      found |= reference_type_named(last_name(nodes(type.names, type.n_names))).has_value();
    }
    return !found;
  });
  return found;
}

std::unique_ptr<Command> plan_catalog_query(const ast::Stmt& statement, Planner& planner) {
  // The view is never read. Taking it makes the answer wait for a confirmation like any other (R6).
  planner.plan().needs_view = true;
  planner.plan().is_query = true;
  Compiler compiler(planner);
  Query query = compiler.statement(*raw_of(statement.raw).select_stmt);
  return std::make_unique<CatalogQuery>(std::move(query), compiler.slots());
}

}  // namespace spillway::sql::system
