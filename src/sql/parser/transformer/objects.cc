// The statements about objects other than tables, and those that apply to objects of any kind.

#include "base/check.h"
#include "sql/parser/transformer/feature_names.h"
#include "sql/parser/transformer/transformer.h"

namespace spillway::sql {

namespace {

using ast::ObjectType;
using ast::Stmt;
using Property = ast::AlterObjectStmt::Property;

// Null unless it is a SELECT INTO.
const PgQuery__IntoClause* into_clause_of(const RawNode& node) {
  if (node.node_case != PG_QUERY__NODE__NODE_SELECT_STMT) return nullptr;
  const PgQuery__SelectStmt* leftmost = node.select_stmt;
  while (leftmost->larg != nullptr) leftmost = leftmost->larg;
  return leftmost->into_clause;
}

}  // namespace

ObjectType Transformer::object_type(PgQuery__ObjectType type, std::string_view verb, std::string_view rest) {
  switch (type) {
    case PG_QUERY__OBJECT_TYPE__OBJECT_TABLE:
      return ObjectType::table;
    case PG_QUERY__OBJECT_TYPE__OBJECT_INDEX:
      return ObjectType::index;
    case PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE:
      return ObjectType::sequence;
    case PG_QUERY__OBJECT_TYPE__OBJECT_VIEW:
      return ObjectType::view;
    case PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW:
      return ObjectType::materialized_view;
    case PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA:
      return ObjectType::schema;
    case PG_QUERY__OBJECT_TYPE__OBJECT_DATABASE:
      return ObjectType::database;
    case PG_QUERY__OBJECT_TYPE__OBJECT_TYPE:
      return ObjectType::type;
    case PG_QUERY__OBJECT_TYPE__OBJECT_DOMAIN:
      return ObjectType::domain;
    case PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION:
      return ObjectType::function;
    case PG_QUERY__OBJECT_TYPE__OBJECT_PROCEDURE:
      return ObjectType::procedure;
    case PG_QUERY__OBJECT_TYPE__OBJECT_ROUTINE:
      return ObjectType::routine;
    case PG_QUERY__OBJECT_TYPE__OBJECT_AGGREGATE:
      return ObjectType::aggregate;
    case PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN:
      return ObjectType::column;
    case PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT:
      return ObjectType::constraint;
    default:
      unsupported(fmt::format("{} {}{}", verb, feature_name(type), rest));
  }
}

Stmt Transformer::object_statement(const RawNode& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_RENAME_STMT:
      return rename(*node.rename_stmt);
    case PG_QUERY__NODE__NODE_DROP_STMT:
      if (const PgQuery__DropStmt& raw = *node.drop_stmt;
          raw.remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_EXTENSION && raw.n_objects == 1) {
        return make<Stmt>(
            ast::CreateExtensionStmt{any_name(*raw.objects[0]).name, "DROP EXTENSION", raw.missing_ok != 0});
      }
      if (const PgQuery__DropStmt& raw = *node.drop_stmt;
          raw.remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_RULE) {
        const RawNodes parts = items_of(*raw.objects[0]);
        return make<Stmt>(ast::RuleStmt{ast::RuleStmt::Action::drop,
                                        object_name(parts.first(parts.size() - 1)),
                                        text(string_of(*parts.back())), raw.missing_ok != 0});
      }
      return make<Stmt>(drop(*node.drop_stmt));
    case PG_QUERY__NODE__NODE_CREATE_ENUM_STMT:
    case PG_QUERY__NODE__NODE_ALTER_ENUM_STMT:
    case PG_QUERY__NODE__NODE_CREATE_DOMAIN_STMT:
      return type_statement(node);
    case PG_QUERY__NODE__NODE_RULE_STMT:
      return make<Stmt>(create_rule(*node.rule_stmt));
    case PG_QUERY__NODE__NODE_VIEW_STMT:
      return make<Stmt>(create_view(*node.view_stmt));
    case PG_QUERY__NODE__NODE_COMMENT_STMT:
      if (const PgQuery__CommentStmt& raw = *node.comment_stmt;
          raw.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_EXTENSION) {
        return make<Stmt>(ast::CreateExtensionStmt{any_name(*raw.object).name, "COMMENT"});
      }
      return make<Stmt>(comment(*node.comment_stmt));
    case PG_QUERY__NODE__NODE_ALTER_OBJECT_SCHEMA_STMT: {
      const PgQuery__AlterObjectSchemaStmt& raw = *node.alter_object_schema_stmt;
      const ObjectType type = object_type(raw.object_type, "ALTER", " ... SET SCHEMA");
      return make<Stmt>(ast::AlterObjectStmt{
          type, raw.relation != nullptr ? table_name(*raw.relation) : any_name(*raw.object), Property::schema,
          text(raw.newschema), raw.missing_ok != 0});
    }
    case PG_QUERY__NODE__NODE_ALTER_OWNER_STMT: {
      const PgQuery__AlterOwnerStmt& raw = *node.alter_owner_stmt;
      const ObjectType type = object_type(raw.object_type, "ALTER", " ... OWNER TO");
      return make<Stmt>(
          ast::AlterObjectStmt{type, any_name(*raw.object), Property::owner, role_name(raw.newowner), false});
    }
    case PG_QUERY__NODE__NODE_REINDEX_STMT:
      return reindex(*node.reindex_stmt);
    case PG_QUERY__NODE__NODE_CREATE_SEQ_STMT: {
      const PgQuery__CreateSeqStmt& raw = *node.create_seq_stmt;
      return make<Stmt>(ast::CreateSequenceStmt{new_relation_name(*raw.sequence),
                                                options(nodes(raw.options, raw.n_options)),
                                                raw.if_not_exists != 0});
    }
    case PG_QUERY__NODE__NODE_ALTER_SEQ_STMT: {
      const PgQuery__AlterSeqStmt& raw = *node.alter_seq_stmt;
      return make<Stmt>(ast::AlterSequenceStmt{
          table_name(*raw.sequence), options(nodes(raw.options, raw.n_options)), raw.missing_ok != 0});
    }
    case PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT: {
      const PgQuery__CreateTableAsStmt& raw = *node.create_table_as_stmt;
      const ast::CreateTableAsStmt made = create_table_as(*raw.into, *raw.query, raw.if_not_exists != 0);
      if (raw.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE) return make<Stmt>(made);
      return make<Stmt>(
          ast::CreateMaterializedViewStmt{{made.table, made.columns, text(view_query_()), false},
                                          made.storage_options,
                                          made.with_data,
                                          made.if_not_exists});
    }
    case PG_QUERY__NODE__NODE_REFRESH_MAT_VIEW_STMT: {
      const PgQuery__RefreshMatViewStmt& raw = *node.refresh_mat_view_stmt;
      return make<Stmt>(ast::RefreshStmt{table_name(*raw.relation), raw.skip_data == 0, raw.concurrent != 0});
    }
    case PG_QUERY__NODE__NODE_CREATE_SCHEMA_STMT: {
      const PgQuery__CreateSchemaStmt& raw = *node.create_schema_stmt;
      reject(raw.n_schema_elts > 0, "CREATE SCHEMA with statements inside it");
      return make<Stmt>(
          ast::CreateSchemaStmt{text(raw.schemaname), role_name(raw.authrole), raw.if_not_exists != 0});
    }
    case PG_QUERY__NODE__NODE_CREATEDB_STMT: {
      const PgQuery__CreatedbStmt& raw = *node.createdb_stmt;
      return make<Stmt>(
          ast::CreateDatabaseStmt{text(raw.dbname), options(nodes(raw.options, raw.n_options))});
    }
    case PG_QUERY__NODE__NODE_DROPDB_STMT: {
      const PgQuery__DropdbStmt& raw = *node.dropdb_stmt;  // The grammar has no option but FORCE.
      return make<Stmt>(ast::DropDatabaseStmt{text(raw.dbname), raw.missing_ok != 0, raw.n_options > 0});
    }
    default:
      into_ = into_clause_of(node);
      return into_ == nullptr ? data_statement(node, "") : make<Stmt>(create_table_as(*into_, node, false));
  }
}

Stmt Transformer::reindex(const PgQuery__ReindexStmt& raw) {
  const ast::List<ast::Option> given = options(nodes(raw.params, raw.n_params));
  reject(raw.relation == nullptr, "REINDEX of a schema or a database");
  reject(std::ranges::any_of(
             given, [](const ast::Option& option) { return option.name != "concurrently" || option.value; }),
         "REINDEX with options");
  return make<Stmt>(ast::ReindexStmt{table_name(*raw.relation),
                                     raw.kind == PG_QUERY__REINDEX_OBJECT_TYPE__REINDEX_OBJECT_TABLE,
                                     !given.empty()});
}

Stmt Transformer::type_statement(const RawNode& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_ENUM_STMT: {
      const PgQuery__CreateEnumStmt& raw = *node.create_enum_stmt;
      return make<Stmt>(ast::CreateEnumStmt{object_name(nodes(raw.type_name, raw.n_type_name)),
                                            identifiers(nodes(raw.vals, raw.n_vals))});
    }
    case PG_QUERY__NODE__NODE_ALTER_ENUM_STMT: {
      const PgQuery__AlterEnumStmt& raw = *node.alter_enum_stmt;
      // The library gives an empty label like an absent one. Only a RENAME is neither after nor before any.
      const bool has_neighbour = is_given(raw.new_val_neighbor);
      if (is_given(raw.old_val) || (!has_neighbour && !raw.new_val_is_after))
        return make<Stmt>(ast::RenameLabelStmt{object_name(nodes(raw.type_name, raw.n_type_name)),
                                               text(raw.old_val), text(raw.new_val)});
      return make<Stmt>(
          ast::AlterEnumStmt{object_name(nodes(raw.type_name, raw.n_type_name)), text(raw.new_val),
                             has_neighbour ? std::optional(text(raw.new_val_neighbor)) : std::nullopt,
                             raw.new_val_is_after != 0, raw.skip_if_new_val_exists != 0});
    }
    case PG_QUERY__NODE__NODE_CREATE_DOMAIN_STMT: {
      const PgQuery__CreateDomainStmt& raw = *node.create_domain_stmt;
      reject(raw.coll_clause != nullptr, "COLLATE on a domain");
      return make<Stmt>(ast::CreateDomainStmt{
          object_name(nodes(raw.domainname, raw.n_domainname)),
          with_clauses({"value", type_name(*raw.type_name)}, nodes(raw.constraints, raw.n_constraints))});
    }
    default:
      UNREACHABLE();
  }
}

Stmt Transformer::rename(const PgQuery__RenameStmt& raw) {
  const ObjectType type = object_type(raw.rename_type, "ALTER", " ... RENAME");
  const ast::ObjectName object = raw.relation != nullptr ? table_name(*raw.relation)
                                 : raw.object != nullptr ? any_name(*raw.object)
                                                         : ast::ObjectName{.name = text(raw.subname)};
  const bool is_column = type == ObjectType::column;
  if (!is_column && type != ObjectType::constraint) {
    return make<Stmt>(
        ast::AlterObjectStmt{type, object, Property::name, text(raw.newname), raw.missing_ok != 0});
  }
  const auto action = make<ast::AlterAction>(
      ast::Rename{is_column ? ast::Rename::Kind::column : ast::Rename::Kind::constraint, text(raw.subname),
                  text(raw.newname)});
  return make<Stmt>(ast::AlterTableStmt{
      object,
      {arena_.make(action), 1},
      raw.missing_ok != 0,
      is_column ? object_type(raw.relation_type, "ALTER", " ... RENAME") : ObjectType::table});
}

ast::DropStmt Transformer::drop(const PgQuery__DropStmt& raw) {
  const ObjectType type = object_type(raw.remove_type, "DROP");
  const auto name = [&](const RawNode& node) { return any_name(node); };
  return {type, each(nodes(raw.objects, raw.n_objects), name), raw.missing_ok != 0, raw.concurrent != 0,
          raw.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE};
}

ast::RuleStmt Transformer::create_rule(const PgQuery__RuleStmt& raw) {
  using enum ast::RuleStmt::Action;
  const bool is_update = raw.event == PG_QUERY__CMD_TYPE__CMD_UPDATE;
  reject(!raw.instead || raw.n_actions > 0 || raw.where_clause != nullptr ||
             (!is_update && raw.event != PG_QUERY__CMD_TYPE__CMD_DELETE),
         "a rule other than ON UPDATE or ON DELETE ... DO INSTEAD NOTHING");
  return {is_update ? ignore_updates : ignore_deletes, table_name(*raw.relation), text(raw.rulename),
          raw.replace != 0};
}

ast::CreateViewStmt Transformer::create_view(const PgQuery__ViewStmt& raw) {
  reject(*raw.view->relpersistence != 'p', "a temporary view");
  reject(raw.with_check_option != PG_QUERY__VIEW_CHECK_OPTION__NO_CHECK_OPTION, "WITH CHECK OPTION");
  select(*raw.query->select_stmt);  // For its refusals.
  return {table_name(*raw.view), identifiers(nodes(raw.aliases, raw.n_aliases)), text(view_query_()),
          raw.replace != 0, options(nodes(raw.options, raw.n_options))};
}

ast::CreateTableAsStmt Transformer::create_table_as(const PgQuery__IntoClause& into, const RawNode& query,
                                                    bool if_not_exists) {
  reject(query.node_case != PG_QUERY__NODE__NODE_SELECT_STMT, "CREATE TABLE AS EXECUTE");
  reject(is_other_than(into.table_space_name, "pg_default") || is_other_than(into.access_method, "heap"),
         "TABLESPACE or USING");
  return {new_relation_name(*into.rel),
          identifiers(nodes(into.col_names, into.n_col_names)),
          options(nodes(into.options, into.n_options)),
          select(*query.select_stmt),
          into.skip_data == 0,
          if_not_exists,
          on_commit(into.on_commit)};
}

ast::CommentStmt Transformer::comment(const PgQuery__CommentStmt& raw) {
  const ObjectType type = object_type(raw.objtype, "COMMENT ON");
  if (type != ObjectType::column && type != ObjectType::constraint)
    return {type, any_name(*raw.object), {}, text(raw.comment)};
  const RawNodes parts = items_of(*raw.object);
  if (parts.size() < 2) fail(sqlstate::syntax_error, "column name must be qualified");
  return {type, object_name(parts.first(parts.size() - 1)), text(string_of(*parts.back())),
          text(raw.comment)};
}

// That of a schema or a database comes as one word, and that of a relation as a list.
ast::ObjectName Transformer::any_name(const RawNode& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_OBJECT_WITH_ARGS) return function_name(*node.object_with_args);
  if (node.node_case == PG_QUERY__NODE__NODE_STRING) return {.name = text(string_of(node))};
  if (node.node_case == PG_QUERY__NODE__NODE_TYPE_NAME) {
    reject(node.type_name->n_array_bounds > 0, "changing an array type");
    return type_name(*node.type_name).name;
  }
  return object_name(items_of(node));
}

}  // namespace spillway::sql
