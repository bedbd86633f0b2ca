#include "sql/parser/transformer/transformer.h"

namespace spillway::sql {

std::optional<ast::PublicationStmt> Transformer::publication_statement(const RawNode& node) {
  using Action = ast::PublicationStmt::Action;
  const auto one = [&](std::string_view name) { return ast::Identifiers(arena_.make(text(name)), 1); };
  const auto table = [&](const RawNode& item) {
    const PgQuery__PublicationTable* listed = item.publication_obj_spec->pubtable;
    reject(listed == nullptr, "TABLES IN SCHEMA");
    reject(listed->where_clause != nullptr, "a row filter in a publication");
    return ast::PublicationStmt::ListedTable{table_name(*listed->relation),
                                             identifiers(nodes(listed->columns, listed->n_columns))};
  };
  const auto definition = [&](Action action, const auto& raw) {
    return ast::PublicationStmt{action, one(raw.pubname),
                                each(nodes(raw.pubobjects, raw.n_pubobjects), table),
                                options(nodes(raw.options, raw.n_options)), raw.for_all_tables != 0};
  };
  constexpr PgQuery__ObjectType publication = PG_QUERY__OBJECT_TYPE__OBJECT_PUBLICATION;

  if (node.node_case == PG_QUERY__NODE__NODE_CREATE_PUBLICATION_STMT)
    return definition(Action::create, *node.create_publication_stmt);
  if (node.node_case == PG_QUERY__NODE__NODE_ALTER_PUBLICATION_STMT) {
    const PgQuery__AlterPublicationStmt& raw = *node.alter_publication_stmt;
    return definition(raw.action == PG_QUERY__ALTER_PUBLICATION_ACTION__AP_AddObjects    ? Action::add_tables
                      : raw.action == PG_QUERY__ALTER_PUBLICATION_ACTION__AP_DropObjects ? Action::drop_tables
                                                                                         : Action::set,
                      raw);
  }
  if (node.node_case == PG_QUERY__NODE__NODE_DROP_STMT && node.drop_stmt->remove_type == publication) {
    const PgQuery__DropStmt& raw = *node.drop_stmt;
    return {{.action = Action::drop,
             .names = identifiers(nodes(raw.objects, raw.n_objects)),
             .if_exists = raw.missing_ok != 0}};
  }
  if (node.node_case == PG_QUERY__NODE__NODE_ALTER_OWNER_STMT &&
      node.alter_owner_stmt->object_type == publication) {
    const PgQuery__AlterOwnerStmt& raw = *node.alter_owner_stmt;
    return {{.action = Action::set_owner,
             .names = one(string_of(*raw.object)),
             .owner = role_name(raw.newowner)}};
  }
  return std::nullopt;
}

}  // namespace spillway::sql
