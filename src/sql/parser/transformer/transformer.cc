// The names and lists that statements of every kind share.
#include "sql/parser/transformer/transformer.h"

namespace spillway::sql {

ast::Identifiers Transformer::identifiers(RawNodes list) {
  return each(list, [&](const RawNode& node) {
    return node.node_case == PG_QUERY__NODE__NODE_ROLE_SPEC ? role_name(node.role_spec)
                                                            : text(string_of(node));
  });
}

ast::ObjectName Transformer::object_name(RawNodes parts) {
  reject(parts.size() > 2, "a name qualified by a database");
  return {text(parts.size() == 2 ? string_of(*parts.front()) : ""), text(string_of(*parts.back()))};
}

ast::ObjectName Transformer::table_name(const PgQuery__RangeVar& table) {
  reject(is_given(table.catalogname), "a name qualified by a database");
  return {text(table.schemaname), text(table.relname), table.location + 1, table.inh == 0};
}

ast::ObjectName Transformer::new_relation_name(const PgQuery__RangeVar& relation) {
  ast::ObjectName name = table_name(relation);
  name.is_unlogged = *relation.relpersistence == 'u';
  if (*relation.relpersistence != 't') return name;
  if (!name.schema.empty() && name.schema != "pg_temp")
    fail(sqlstate::invalid_table_definition, "cannot create temporary relation in non-temporary schema");
  name.schema = "pg_temp";
  return name;
}

std::optional<ast::OnCommit> Transformer::on_commit(PgQuery__OnCommitAction action) {
  if (action == PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_NOOP) return std::nullopt;
  if (action == PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_DROP) return ast::OnCommit::drop;
  return action == PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_DELETE_ROWS ? ast::OnCommit::delete_rows
                                                                    : ast::OnCommit::preserve_rows;
}

ast::List<ast::ObjectName> Transformer::table_names(RawNodes list) {
  return each(list, [&](const RawNode& node) { return table_name(*node.range_var); });
}

ast::TypeName Transformer::type_name(const PgQuery__TypeName& type) {
  reject(type.setof || type.pct_type, "SETOF or %TYPE");
  const auto modifier = [](const RawNode& node) {
    if (node.node_case != PG_QUERY__NODE__NODE_A_CONST ||
        node.a_const->val_case != PG_QUERY__A__CONST__VAL_IVAL) {
      fail(sqlstate::syntax_error, "type modifiers must be simple integer constants");
    }
    return node.a_const->ival->ival;
  };
  ast::ObjectName name = object_name(nodes(type.names, type.n_names));
  name.position = type.location + 1;
  return {name, each(nodes(type.typmods, type.n_typmods), modifier), type.n_array_bounds > 0};
}

ast::List<ast::Option> Transformer::options(RawNodes list) {
  return each(list, [&](const RawNode& node) -> ast::Option {
    const std::string_view name = text(node.def_elem->defname);
    const RawNode* value = node.def_elem->arg;
    if (value == nullptr) return {name};
    return {name, constant_text(*value), identifiers(items_of(*value)),
            value->node_case == PG_QUERY__NODE__NODE_A_STAR};
  });
}

// The grammar has many ways to give one word or number. Empty for anything else.
std::string_view Transformer::constant_text(const RawNode& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_BOOLEAN:
      return node.boolean->boolval ? "true" : "false";
    case PG_QUERY__NODE__NODE_INTEGER:
      return text(std::to_string(node.integer->ival));
    case PG_QUERY__NODE__NODE_FLOAT:
      return text(node.float_->fval);
    case PG_QUERY__NODE__NODE_TYPE_NAME:
      return text(string_of(*node.type_name->names[node.type_name->n_names - 1]));
    case PG_QUERY__NODE__NODE_A_CONST: {
      const ast::Literal& constant = *literal(*node.a_const).as<ast::Literal>();
      return constant.kind == ast::Literal::Kind::integer ? text(std::to_string(constant.integer))
                                                          : constant.text;
    }
    default:
      return text(string_of(node));
  }
}

}  // namespace spillway::sql
