// The statements about roles and privileges.
#include "sql/parser/ast/privileges.h"

#include "sql/parser/transformer/feature_names.h"
#include "sql/parser/transformer/transformer.h"

namespace spillway::sql {
namespace {

ast::GrantStmt::Target target_of_grant(PgQuery__ObjectType raw) {
  using enum ast::GrantStmt::Target;
  switch (raw) {
    case PG_QUERY__OBJECT_TYPE__OBJECT_TABLE:
      return table;
    case PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE:
      return sequence;
    case PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA:
      return schema;
    case PG_QUERY__OBJECT_TYPE__OBJECT_DATABASE:
      return database;
    case PG_QUERY__OBJECT_TYPE__OBJECT_TYPE:
      return type;
    case PG_QUERY__OBJECT_TYPE__OBJECT_DOMAIN:
      return domain;
    case PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION:
      return function;
    case PG_QUERY__OBJECT_TYPE__OBJECT_PROCEDURE:
      return procedure;
    case PG_QUERY__OBJECT_TYPE__OBJECT_ROUTINE:
      return routine;
    default:
      unsupported(fmt::format("a privilege on a {}", feature_name(raw)));
  }
}

}  // namespace

ast::Stmt Transformer::rights_statement(const RawNode& node) {
  using ast::Stmt;
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_ROLE_STMT: {
      const PgQuery__CreateRoleStmt& raw = *node.create_role_stmt;
      return make<Stmt>(ast::CreateRoleStmt{text(raw.role), options(nodes(raw.options, raw.n_options)),
                                            raw.stmt_type == PG_QUERY__ROLE_STMT_TYPE__ROLESTMT_USER});
    }
    case PG_QUERY__NODE__NODE_ALTER_ROLE_STMT: {
      const PgQuery__AlterRoleStmt& raw = *node.alter_role_stmt;
      const ast::AlterRoleStmt made{role_name(raw.role), options(nodes(raw.options, raw.n_options))};
      if (std::ranges::count(made.options, "rolemembers", &ast::Option::name) == 0) return make<Stmt>(made);
      reject(made.options.size() > 1, "ALTER ROLE with members beside other options");
      return make<Stmt>(ast::GrantRoleStmt{{arena_.make(made.role), 1},
                                           made.options.front().names,
                                           raw.action > 0,
                                           false,
                                           {},
                                           /*alters_group=*/true});
    }
    case PG_QUERY__NODE__NODE_DROP_ROLE_STMT: {
      const PgQuery__DropRoleStmt& raw = *node.drop_role_stmt;
      return make<Stmt>(ast::DropRoleStmt{identifiers(nodes(raw.roles, raw.n_roles)), raw.missing_ok != 0});
    }
    case PG_QUERY__NODE__NODE_GRANT_ROLE_STMT:
      return make<Stmt>(grant_role(*node.grant_role_stmt));
    case PG_QUERY__NODE__NODE_GRANT_STMT:
      return make<Stmt>(grant(*node.grant_stmt));
    case PG_QUERY__NODE__NODE_ALTER_DEFAULT_PRIVILEGES_STMT: {
      const PgQuery__AlterDefaultPrivilegesStmt& raw = *node.alter_default_privileges_stmt;
      return make<Stmt>(
          ast::DefaultPrivilegesStmt{options(nodes(raw.options, raw.n_options)), grant(*raw.action)});
    }
    case PG_QUERY__NODE__NODE_REASSIGN_OWNED_STMT: {
      const PgQuery__ReassignOwnedStmt& raw = *node.reassign_owned_stmt;
      return make<Stmt>(
          ast::ReassignOwnedStmt{identifiers(nodes(raw.roles, raw.n_roles)), role_name(raw.newrole)});
    }
    case PG_QUERY__NODE__NODE_DROP_OWNED_STMT: {
      const PgQuery__DropOwnedStmt& raw = *node.drop_owned_stmt;
      return make<Stmt>(ast::DropOwnedStmt{identifiers(nodes(raw.roles, raw.n_roles)),
                                           raw.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE});
    }
    default:
      return object_statement(node);
  }
}

ast::GrantRoleStmt Transformer::grant_role(const PgQuery__GrantRoleStmt& raw) {
  const auto role = [&](const RawNode& node) {
    if (node.access_priv->n_cols > 0)
      fail(sqlstate::invalid_grant_operation, "column names cannot be included in GRANT/REVOKE ROLE");
    return text(node.access_priv->priv_name);
  };
  return {each(nodes(raw.granted_roles, raw.n_granted_roles), role),
          identifiers(nodes(raw.grantee_roles, raw.n_grantee_roles)), raw.is_grant != 0, raw.admin_opt != 0,
          role_name(raw.grantor)};
}

ast::GrantStmt Transformer::grant(const PgQuery__GrantStmt& raw) {
  const auto privilege = [&](const RawNode& node) {
    const PgQuery__AccessPriv& item = *node.access_priv;
    return ast::GrantStmt::Privilege{text(item.priv_name), identifiers(nodes(item.cols, item.n_cols))};
  };
  ast::GrantStmt made{.target = target_of_grant(raw.objtype),
                      .privileges = each(nodes(raw.privileges, raw.n_privileges), privilege),
                      .grantees = identifiers(nodes(raw.grantees, raw.n_grantees)),
                      .grantor = role_name(raw.grantor),
                      .is_grant = raw.is_grant != 0,
                      .grant_option = raw.grant_option != 0,
                      .cascade = raw.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE};
  const RawNodes objects = nodes(raw.objects, raw.n_objects);
  if (raw.targtype != PG_QUERY__GRANT_TARGET_TYPE__ACL_TARGET_OBJECT) {
    made.schemas = identifiers(objects);

  } else {
    made.objects = each(objects, [&](const RawNode& node) {
      return node.node_case == PG_QUERY__NODE__NODE_RANGE_VAR ? table_name(*node.range_var) : any_name(node);
    });
  }
  return made;
}

std::string_view Transformer::role_name(const PgQuery__RoleSpec* role) {
  if (role == nullptr) return {};
  if (role->roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_CSTRING) return text(role->rolename);
  if (role->roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_PUBLIC) return ast::public_role;
  return role->roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_SESSION_USER ? ast::session_role
                                                                           : ast::current_role;
}

}  // namespace spillway::sql
