#include "sql/parser/nodes.h"

#include <array>
#include <vector>

#include "sql/parser/messages.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

void walk_message(const ProtobufCMessage& message, absl::FunctionRef<bool(const Node&)> visit) {
  if (message.descriptor == &pg_query__node__descriptor && !visit(reinterpret_cast<const Node&>(message))) {
    return;
  }
  for_each_child(message, [&](const ProtobufCMessage& child) { walk_message(child, visit); });
}

struct ColumnName {
  std::string_view text = "?column?";
  bool is_firm = false;  // A name taken from a type or from CASE yields to an outer cast.
};

std::string_view name_of_value_function(PgQuery__SQLValueFunctionOp function) {
  constexpr std::array<std::string_view, 16> names = {"",
                                                      "current_date",
                                                      "current_time",
                                                      "current_time",
                                                      "current_timestamp",
                                                      "current_timestamp",
                                                      "localtime",
                                                      "localtime",
                                                      "localtimestamp",
                                                      "localtimestamp",
                                                      "current_role",
                                                      "current_user",
                                                      "user",
                                                      "session_user",
                                                      "current_catalog",
                                                      "current_schema"};
  return names.at(function);
}

ColumnName name_of(const Node* node);

ColumnName name_of_subquery(const PgQuery__SubLink& link) {
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK) return {"exists", true};
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ARRAY_SUBLINK) return {"array", true};
  const PgQuery__SelectStmt& select = *link.subselect->select_stmt;
  if (link.sub_link_type != PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK || select.n_target_list == 0) return {};
  const PgQuery__ResTarget& target = *select.target_list[0]->res_target;
  return {*target.name != '\0' ? target.name : name_of(target.val).text, true};
}

ColumnName name_of(const Node* node) {
  const auto unless_firm = [](ColumnName inner, std::string_view text) {
    return inner.is_firm ? inner : ColumnName{text};
  };
  switch (node == nullptr ? PG_QUERY__NODE__NODE__NOT_SET : node->node_case) {
    case PG_QUERY__NODE__NODE_COLUMN_REF: {
      const std::string_view name = last_name(nodes(node->column_ref->fields, node->column_ref->n_fields));
      return name.empty() ? ColumnName{} : ColumnName{name, true};
    }
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return {last_name(nodes(node->func_call->funcname, node->func_call->n_funcname)), true};
    case PG_QUERY__NODE__NODE_TYPE_CAST: {
      const PgQuery__TypeName& type = *node->type_cast->type_name;
      return unless_firm(name_of(node->type_cast->arg), last_name(nodes(type.names, type.n_names)));
    }
    case PG_QUERY__NODE__NODE_CASE_EXPR:
      return unless_firm(name_of(node->case_expr->defresult), "case");
    case PG_QUERY__NODE__NODE_A_EXPR:
      return node->a_expr->kind == PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF ? ColumnName{"nullif", true}
                                                                         : ColumnName{};
    case PG_QUERY__NODE__NODE_A_ARRAY_EXPR:
      return {"array", true};
    case PG_QUERY__NODE__NODE_A_INDIRECTION:
      return name_of(node->a_indirection->arg);
    case PG_QUERY__NODE__NODE_COALESCE_EXPR:
      return {"coalesce", true};
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE:
      return name_of(node->collate_clause->arg);
    case PG_QUERY__NODE__NODE_MIN_MAX_EXPR:
      return {node->min_max_expr->op == PG_QUERY__MIN_MAX_OP__IS_GREATEST ? "greatest" : "least", true};
    case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION:
      return {name_of_value_function(node->sqlvalue_function->op), true};
    case PG_QUERY__NODE__NODE_SUB_LINK:
      return name_of_subquery(*node->sub_link);
    default:
      return {};
  }
}

}  // namespace

NodeList items_of(const Node& list) {
  return list.node_case == PG_QUERY__NODE__NODE_LIST ? nodes(list.list->items, list.list->n_items)
                                                     : NodeList();
}

std::string_view string_of(const Node& node) {
  return node.node_case == PG_QUERY__NODE__NODE_STRING ? node.string->sval : "";
}

std::string_view kind_name(const Node& node) {
  std::string_view name = "nothing";
  for_each_child(node.base, [&](const ProtobufCMessage& content) { name = content.descriptor->short_name; });
  return name;
}

void walk(const Node& node, absl::FunctionRef<bool(const Node&)> visit) { walk_message(node.base, visit); }

std::string_view builtin_name(NodeList name) {
  if (name.size() > 2) unsupported("a name in another database");
  if (name.size() == 2 && string_of(*name[0]) != "pg_catalog") {
    unsupported(fmt::format("a type, function or operator of schema \"{}\"", string_of(*name[0])));
  }
  return last_name(name);
}

Type resolve_type(const PgQuery__TypeName& name) {
  if (name.setof || name.pct_type) unsupported("SETOF or %TYPE");
  std::vector<int32_t> modifiers;
  for (const Node* modifier : nodes(name.typmods, name.n_typmods)) {
    if (modifier->node_case != PG_QUERY__NODE__NODE_A_CONST ||
        modifier->a_const->val_case != PG_QUERY__A__CONST__VAL_IVAL) {
      fail(sqlstate::syntax_error, "type modifiers must be simple integer constants");
    }
    modifiers.push_back(modifier->a_const->ival->ival);
  }
  const Type type = type_named(builtin_name(nodes(name.names, name.n_names)), modifiers);
  return name.n_array_bounds > 0 ? type.array() : type;
}

std::string default_column_name(const Node& expression) { return std::string(name_of(&expression).text); }

}  // namespace spillway::sql
