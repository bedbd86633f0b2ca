#include "sql/planner/inlined_calls.h"

#include <algorithm>

#include "sql/catalog/references.h"
#include "sql/executor/function_runner.h"
#include "sql/expression/logic.h"
#include "sql/expression/records.h"
#include "sql/expression/tree.h"
#include "sql/planner/table_rules.h"
#include "sql/settings/parameters.h"

namespace spillway::sql {
namespace {

// An enum's text changes only by RENAME VALUE, which rebuilds the indexes.
const Expression* with_immutable_labels(const Expression& body, Arena& arena) {
  return rewrite(body, arena, [&](const Expression& node) -> const Expression* {
    if (node.kind != ExpressionKind::cast || !node.argument(0).type.is(TypeId::enumeration)) return nullptr;
    Expression cast = node;
    cast.stability = Stability::immutable;
    return make_node(cast, node.arguments, arena);
  });
}

// Over the function's parameters. Null if it will not do. In the catalog's text, a name means only a built-in
// function.
const Expression* bind_body(const StoredFunction& function, ParseTree::Origin origin, Planner& outer) try {
  const ParseTree tree(function.body, origin);
  const ast::Expr* written =
      tree.statements().size() == 1 ? ast::sole_expression(tree.statements().front()) : nullptr;
  if (written == nullptr) return nullptr;
  for_each_type_name(*written, [](const ast::TypeName& type) {
    reject(type.name.schema != "pg_catalog" &&
               !(type.name.schema.empty() && is_builtin_type_name(type.name.name)),
           "a name that depends on the search path");
  });
  ParameterTypes types{.may_grow = false};
  Planner planner(outer.plan(), types);
  planner.binder().set_case_rules(outer.binder().case_rules());
  NamedValues parameters;
  for (const FunctionParameter* input : function.inputs()) {
    const ObjectId domain = origin == ParseTree::Origin::client ? input->declared.domain : ObjectId{};
    types.declare(types.types.size(), {input->declared.type, static_cast<uint32_t>(domain),
                                       static_cast<uint32_t>(input->declared.element_domain)});
    parameters.push_back({input->name, planner.binder().parameter(static_cast<int32_t>(types.types.size()))});
  }
  const Expression* body = planner.binder().coerce(bind_over_names(*written, {{}, parameters}, planner),
                                                   function.result.type, Coercion::assignment);
  if (body != nullptr) body = with_immutable_labels(*body, planner.arena());
  if (body == nullptr || body->depends_on.statement || body->depends_on.is_volatile) return nullptr;
  if (const auto* domain = planner.schema().find<UserType>(function.result.domain);
      domain != nullptr && ObjectId{body->domain} != domain->id) {
    body = make_cast(body, domain->type, Coercion::assignment, planner.arena());
    if (const Expression* check = planner.domain_check(domain->type, static_cast<uint32_t>(domain->id)))
      body = make_checked(body, check, planner.arena());
  }
  if (!function.is_strict || parameters.empty()) return body;
  std::vector<const Expression*> tests;
  for (const NamedValue& parameter : parameters)
    tests.push_back(make_null_test(ExpressionKind::is_not_null, parameter.value, planner.arena()));
  return make_case(
      body->type,
      std::array{planner.all_of(tests), body, make_constant(body->type, Value::null(), planner.arena())},
      planner.arena());
} catch (const SqlError& error) {
  if (!error.state.code.starts_with("42") && error.state != sqlstate::feature_not_supported) throw;
  return nullptr;
}

}  // namespace

bool may_be_inlined(const StoredFunction& function) {
  return function.language == Language::sql && function.volatility == Volatility::immutable &&
         !function.returns_set && function.result.type.id != TypeId::record &&
         (function.result.domain == ObjectId{} || function.element.has_value());
}

bool calls_an_overload(const StoredFunction& function, const Plan& caller) {
  Plan trial;
  trial.schema = caller.schema;
  trial.search_path = caller.search_path;
  for (const auto& [name, value] : function.settings) {
    if (name == "search_path")
      trial.search_path = {*caller.schema, caller.search_path.database(), list_setting(value)};
  }
  ParameterTypes none{.may_grow = false};
  Planner planner(trial, none);
  StoredFunction unchecked = function;
  unchecked.result.domain = {};  // Its checks may call whatever they like.
  bind_body(unchecked, ParseTree::Origin::client, planner);
  return trial.calls_functions;
}

bool is_misread(const Table& table, const Index& index, const Plan& caller) {
  if (!index.is_unique() || index.is_simple()) return false;
  return std::ranges::any_of(table.dependencies, [&](const ObjectDependency& each) {
    const auto* function =
        each.from.id == index.id ? caller.schema->find<StoredFunction>(each.on.id) : nullptr;
    return function != nullptr && may_be_inlined(*function) && calls_an_overload(*function, caller);
  });
}

bool is_used_by_index(const Schema& schema, const StoredFunction& function) {
  return std::ranges::any_of(schema.dependents_of(function.id), [&](const Object* dependent) {
    const auto* table = dependent->as<Table>();
    return table != nullptr && std::ranges::any_of(table->dependencies, [&](const ObjectDependency& each) {
             return each.on.id == function.id &&
                    std::ranges::count(table->indexes, each.from.id, &Index::id) > 0;
           });
  });
}

void refuse_function_in_index() {
  unsupported("a user's function in an index, other than one expression in SQL of built-in parts,");
}

const Expression* inline_calls(const Expression& root, Planner& planner,
                               absl::FunctionRef<bool(const StoredFunction&)> wants) {
  const auto is_candidate = [&](const Expression& node) {
    const StoredCall* call = StoredCall::of(node);
    return call != nullptr && !node.depends_on.is_volatile && may_be_inlined(call->function()) &&
           wants(call->function());
  };
  bool has_any = false;
  sql::visit(root, [&](const Expression& node) { return !(has_any |= is_candidate(node)); });
  if (!has_any) return &root;
  return rewrite(root, planner.arena(), [&](const Expression& call) -> const Expression* {
    const Expression* body =
        is_candidate(call) ? bind_body(StoredCall::of(call)->function(), ParseTree::Origin::catalog, planner)
                           : nullptr;
    if (body == nullptr) return nullptr;
    std::vector<const Expression*> arguments;
    for (const Expression* argument : call.arguments)
      arguments.push_back(inline_calls(*argument, planner, wants));
    return rewrite(*body, planner.arena(), [&](const Expression& node) {
      return node.kind == ExpressionKind::parameter ? arguments[node.index] : nullptr;
    });
  });
}

}  // namespace spillway::sql
