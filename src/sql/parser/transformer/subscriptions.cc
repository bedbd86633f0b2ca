#include "sql/parser/transformer/transformer.h"

namespace spillway::sql {
namespace {

ast::SubscriptionStmt::Action subscription_action(PgQuery__AlterSubscriptionType kind) {
  using enum ast::SubscriptionStmt::Action;
  switch (kind) {
    case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_CONNECTION:
      return set_connection;
    case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_SET_PUBLICATION:
      return set_publications;
    case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_ADD_PUBLICATION:
      return add_publications;
    case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_DROP_PUBLICATION:
      return drop_publications;
    case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_REFRESH:
      return refresh;
    case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_ENABLED:
      return enable;
    case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_SKIP:
      return skip;
    default:
      return set_options;
  }
}

}  // namespace

std::optional<ast::SubscriptionStmt> Transformer::subscription_statement(const RawNode& node) {
  using Action = ast::SubscriptionStmt::Action;
  const auto definition = [&](Action action, const auto& raw) {
    return ast::SubscriptionStmt{action, text(raw.subname), text(raw.conninfo),
                                 identifiers(nodes(raw.publication, raw.n_publication)),
                                 options(nodes(raw.options, raw.n_options))};
  };
  constexpr PgQuery__ObjectType subscription = PG_QUERY__OBJECT_TYPE__OBJECT_SUBSCRIPTION;

  if (node.node_case == PG_QUERY__NODE__NODE_CREATE_SUBSCRIPTION_STMT)
    return definition(Action::create, *node.create_subscription_stmt);
  if (node.node_case == PG_QUERY__NODE__NODE_ALTER_SUBSCRIPTION_STMT)
    return definition(subscription_action(node.alter_subscription_stmt->kind), *node.alter_subscription_stmt);
  if (node.node_case == PG_QUERY__NODE__NODE_DROP_SUBSCRIPTION_STMT) {
    const PgQuery__DropSubscriptionStmt& raw = *node.drop_subscription_stmt;
    return {{.action = Action::drop, .name = text(raw.subname), .if_exists = raw.missing_ok != 0}};
  }
  if (node.node_case == PG_QUERY__NODE__NODE_RENAME_STMT && node.rename_stmt->rename_type == subscription)
    return {{Action::rename, text(string_of(*node.rename_stmt->object)), text(node.rename_stmt->newname)}};
  if (node.node_case == PG_QUERY__NODE__NODE_ALTER_OWNER_STMT &&
      node.alter_owner_stmt->object_type == subscription) {
    const PgQuery__AlterOwnerStmt& raw = *node.alter_owner_stmt;
    return {{Action::set_owner, text(string_of(*raw.object)), role_name(raw.newowner)}};
  }
  return std::nullopt;
}

}  // namespace spillway::sql
