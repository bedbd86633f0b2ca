#include <absl/strings/ascii.h>

#include <vector>

#include "sql/parser/transformer/feature_names.h"
#include "sql/parser/transformer/transformer.h"

namespace spillway::sql {
namespace {

bool is_default_collation(RawNodes name) {
  const auto part = [&](size_t position) { return std::string_view(name[position]->string->sval); };
  return name.empty() ||
         (part(name.size() - 1) == "default" && (name.size() == 1 || part(0) == "pg_catalog"));
}

void require_default_collation(const PgQuery__ColumnDef& column) {
  const PgQuery__CollateClause* clause = column.coll_clause;
  reject(clause != nullptr && !is_default_collation(nodes(clause->collname, clause->n_collname)),
         "COLLATE on a column");
}

ast::ConstraintDef::Kind kind_of(PgQuery__ConstrType type) {
  switch (type) {
    case PG_QUERY__CONSTR_TYPE__CONSTR_CHECK:
      return ast::ConstraintDef::Kind::check;
    case PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY:
      return ast::ConstraintDef::Kind::primary_key;
    case PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE:
      return ast::ConstraintDef::Kind::unique;
    case PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN:
      return ast::ConstraintDef::Kind::foreign_key;
    case PG_QUERY__CONSTR_TYPE__CONSTR_EXCLUSION:
      unsupported("EXCLUDE");

    default:
      unsupported("DEFERRABLE");
  }
}

void declare_not_null(ast::ColumnDef& column, bool not_null) {
  if (column.not_null.value_or(not_null) != not_null) {
    fail(sqlstate::syntax_error, R"(conflicting NULL/NOT NULL declarations for column "{}")", column.name);
  }
  column.not_null = not_null;
}

void require_no_default(const ast::ColumnDef& column) {
  if (column.default_value == nullptr && column.identity == nullptr) return;
  fail(sqlstate::syntax_error, R"(multiple default values specified for column "{}")", column.name);
}

}  // namespace

ast::CreateTableStmt Transformer::create_table(const PgQuery__CreateStmt& raw) {
  reject(raw.n_inh_relations > 0 && raw.partbound == nullptr, "inheritance");
  reject(raw.partspec != nullptr && raw.partbound != nullptr, "a partition that is itself partitioned");
  reject(raw.of_typename != nullptr, "a typed table");
  reject(is_other_than(raw.tablespacename, "pg_default") || is_other_than(raw.access_method, "heap"),
         "TABLESPACE or USING");
  const auto element = [&](const RawNode& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_CONSTRAINT) {
      return make<ast::TableElement>(constraint(*node.constraint));
    }
    if (node.node_case == PG_QUERY__NODE__NODE_TABLE_LIKE_CLAUSE) {
      const auto has_bit = [&](int place) { return (node.table_like_clause->options >> place & 1) != 0; };
      return make<ast::TableElement>(ast::LikeClause{table_name(*node.table_like_clause->relation),
                                                     has_bit(0), has_bit(2), has_bit(3), has_bit(4),
                                                     has_bit(5), has_bit(6)});
    }
    return make<ast::TableElement>(column_definition(*node.column_def));
  };
  return {new_relation_name(*raw.relation),
          each(nodes(raw.table_elts, raw.n_table_elts), element),
          options(nodes(raw.options, raw.n_options)),
          raw.if_not_exists != 0,
          raw.partspec == nullptr ? nullptr : arena_.make(partition_key(*raw.partspec)),
          raw.partbound == nullptr
              ? nullptr
              : arena_.make(partition_clause(*raw.inh_relations[0]->range_var, raw.partbound)),
          on_commit(raw.oncommit)};
}

ast::PartitionKeyDef Transformer::partition_key(const PgQuery__PartitionSpec& raw) {
  const std::string strategy = absl::AsciiStrToLower(raw.strategy);
  reject(strategy == "hash", "PARTITION BY HASH");
  if (strategy != "range" && strategy != "list")
    fail(sqlstate::invalid_parameter_value, R"(unrecognized partitioning strategy "{}")", strategy);
  const auto column = [&](const RawNode& node) {
    const PgQuery__PartitionElem& element = *node.partition_elem;
    reject(element.expr != nullptr || !is_default_collation(nodes(element.collation, element.n_collation)) ||
               element.n_opclass > 0,
           "an expression, a collation or an operator class in a partition key");
    return text(element.name);
  };
  return {strategy == "list", each(nodes(raw.part_params, raw.n_part_params), column)};
}

ast::PartitionClause Transformer::partition_clause(const PgQuery__RangeVar& relation,
                                                   const PgQuery__PartitionBoundSpec* bound) {
  if (bound == nullptr) return {table_name(relation), nullptr};
  reject(*bound->strategy == 'h', "a hash partition");
  return {table_name(relation),
          arena_.make(ast::PartitionBoundDef{expressions(nodes(bound->lowerdatums, bound->n_lowerdatums)),
                                             expressions(nodes(bound->upperdatums, bound->n_upperdatums)),
                                             expressions(nodes(bound->listdatums, bound->n_listdatums))})};
}

ast::ColumnDef Transformer::column_definition(const PgQuery__ColumnDef& raw) {
  require_default_collation(raw);
  reject(is_given(raw.compression) || raw.n_fdwoptions > 0, "COMPRESSION or OPTIONS on a column");
  return with_clauses(
      {text(raw.colname), raw.type_name == nullptr ? ast::TypeName() : type_name(*raw.type_name)},
      nodes(raw.constraints, raw.n_constraints));
}

ast::ColumnDef Transformer::with_clauses(ast::ColumnDef made, RawNodes clauses) {
  std::vector<ast::ConstraintDef> constraints;
  for (const RawNode* node : clauses) {
    check_for_interrupts();
    const PgQuery__Constraint& clause = *node->constraint;
    switch (clause.contype) {
      case PG_QUERY__CONSTR_TYPE__CONSTR_NULL:
      case PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL:
        declare_not_null(made, clause.contype == PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL);
        break;
      case PG_QUERY__CONSTR_TYPE__CONSTR_GENERATED:
      case PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT:
        require_no_default(made);
        made.is_generated = clause.contype == PG_QUERY__CONSTR_TYPE__CONSTR_GENERATED;
        made.default_value = child(clause.raw_expr);
        break;
      case PG_QUERY__CONSTR_TYPE__CONSTR_IDENTITY:
        require_no_default(made);
        made.identity = arena_.make(identity(clause));
        break;
      case PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_NOT_DEFERRABLE:  // These two are the defaults.
      case PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_IMMEDIATE:
        break;
      case PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRABLE:
      case PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRED:
        reject(constraints.empty() || constraints.back().reference == nullptr,
               "DEFERRABLE on anything but a foreign key");
        constraints.back().is_deferrable = true;
        constraints.back().is_initially_deferred |=
            clause.contype == PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRED;
        break;
      default:
        constraints.push_back(constraint(clause, made.name));
    }
  }
  const std::span<const ast::ConstraintDef> kept =
      arena_.copy(std::span<const ast::ConstraintDef>(constraints));
  made.constraints = {kept.data(), kept.size()};
  return made;
}

ast::ConstraintDef Transformer::constraint(const PgQuery__Constraint& raw, std::string_view beside_column) {
  const ast::ConstraintDef::Kind kind = kind_of(raw.contype);
  const bool refers = kind == ast::ConstraintDef::Kind::foreign_key;
  reject(raw.deferrable && !refers, "DEFERRABLE on anything but a foreign key");
  reject(raw.is_no_inherit, "NO INHERIT");
  reject(is_other_than(raw.indexspace, "pg_default"), "TABLESPACE");
  return {
      .kind = kind,
      .name = text(raw.conname),
      .columns = beside_column.empty()
                     ? identifiers(refers ? nodes(raw.fk_attrs, raw.n_fk_attrs) : nodes(raw.keys, raw.n_keys))
                     : ast::Identifiers(arena_.make(beside_column), 1),
      .included = identifiers(nodes(raw.including, raw.n_including)),
      .condition = child(raw.raw_expr),
      .storage_options = options(nodes(raw.options, raw.n_options)),
      .not_valid = raw.skip_validation != 0,
      .reference = !refers ? nullptr
                           : arena_.make(ast::ReferenceDef{
                                 table_name(*raw.pktable), identifiers(nodes(raw.pk_attrs, raw.n_pk_attrs)),
                                 *raw.fk_upd_action, *raw.fk_del_action, *raw.fk_matchtype == 'f',
                                 identifiers(nodes(raw.fk_del_set_cols, raw.n_fk_del_set_cols))}),
      .is_deferrable = raw.deferrable != 0,
      .is_initially_deferred = raw.initdeferred != 0,
      .equates_nulls = raw.nulls_not_distinct != 0,
      .index = text(raw.indexname)};
}

ast::Expr Transformer::index_key(const PgQuery__IndexElem& element) {
  return element.expr != nullptr ? expression(*element.expr)
                                 : make<ast::Expr>(ast::ColumnRef{.column = text(element.name)});
}

ast::CreateIndexStmt Transformer::create_index(const PgQuery__IndexStmt& raw) {
  reject(is_other_than(raw.table_space, "pg_default"), "TABLESPACE");
  const auto item = [&](const RawNode& node) {
    const PgQuery__IndexElem& element = *node.index_elem;
    reject(!is_default_collation(nodes(element.collation, element.n_collation)) || element.n_opclassopts > 0,
           "a collation, or options of an operator class, in an index");
    return ast::IndexItem{
        index_key(element),
        element.n_opclass == 0 ? "" : object_name(nodes(element.opclass, element.n_opclass)).name,
        is_descending(element.ordering), has_nulls_first(element.ordering, element.nulls_ordering)};
  };
  const auto included = [&](const RawNode& node) {
    reject(node.index_elem->expr != nullptr, "an expression in INCLUDE");
    return text(node.index_elem->name);
  };
  return {.name = text(raw.idxname),
          .table = table_name(*raw.relation),
          .method = text(raw.access_method),
          .columns = each(nodes(raw.index_params, raw.n_index_params), item),
          .included = each(nodes(raw.index_including_params, raw.n_index_including_params), included),
          .predicate = child(raw.where_clause),
          .storage_options = options(nodes(raw.options, raw.n_options)),
          .unique = raw.unique != 0,
          .concurrently = raw.concurrent != 0,
          .if_not_exists = raw.if_not_exists != 0,
          .equates_nulls = raw.nulls_not_distinct != 0};
}

ast::Stmt Transformer::alter_table(const PgQuery__AlterTableStmt& raw) {
  const ast::ObjectType type = object_type(raw.objtype, "ALTER");
  const PgQuery__AlterTableCmd& first = *raw.cmds[0]->alter_table_cmd;
  if (raw.n_cmds == 1 && first.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ChangeOwner) {
    return make<ast::Stmt>(ast::AlterObjectStmt{type, table_name(*raw.relation),
                                                ast::AlterObjectStmt::Property::owner,
                                                role_name(first.newowner), raw.missing_ok != 0});
  }
  const bool finalizes = first.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DetachPartitionFinalize;
  if (finalizes || first.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AttachPartition ||
      first.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DetachPartition) {
    const PgQuery__PartitionCmd& command = *first.def->partition_cmd;
    ast::PartitionClause clause = partition_clause(*command.name, command.bound);
    clause.concurrently = command.concurrent != 0;
    clause.finalizes = finalizes;
    return make<ast::Stmt>(
        ast::AlterTableStmt{table_name(*raw.relation), {}, raw.missing_ok != 0, type, arena_.make(clause)});
  }
  const bool sets_options = first.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions ||
                            first.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ResetRelOptions;
  if (type != ast::ObjectType::table && !(type == ast::ObjectType::view && sets_options)) {
    unsupported(fmt::format("ALTER {} ... {}", feature_name(raw.objtype), feature_name(first.subtype)));
  }
  if (raw.n_cmds == 1 && first.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ReplicaIdentity) {
    const std::string_view identity = first.def->replica_identity_stmt->identity_type;
    reject(identity != "d" && identity != "f", "a replica identity other than DEFAULT or FULL");
    return make<ast::Stmt>(
        ast::ReplicaIdentityStmt{table_name(*raw.relation), identity == "f", raw.missing_ok != 0});
  }
  const auto action = [&](const RawNode& node) { return alter_action(*node.alter_table_cmd); };
  return make<ast::Stmt>(ast::AlterTableStmt{
      table_name(*raw.relation), each(nodes(raw.cmds, raw.n_cmds), action), raw.missing_ok != 0, type});
}

ast::AlterAction Transformer::alter_action(const PgQuery__AlterTableCmd& command) {
  using ast::AlterAction;
  const std::string_view name = text(command.name);
  const bool missing_ok = command.missing_ok != 0;
  const bool cascade = command.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE;
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn:
      return make<AlterAction>(ast::AddColumn{column_definition(*command.def->column_def), missing_ok});
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint:
      return make<AlterAction>(ast::AddConstraint{constraint(*command.def->constraint)});
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn:
      return make<AlterAction>(ast::DropColumn{name, missing_ok, cascade});
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropConstraint:
      return make<AlterAction>(ast::DropConstraint{name, missing_ok, cascade});
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ValidateConstraint:
      return make<AlterAction>(ast::ValidateConstraint{name});
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType: {
      const PgQuery__ColumnDef& wanted = *command.def->column_def;
      require_default_collation(wanted);
      return make<AlterAction>(
          ast::SetColumnType{name, type_name(*wanted.type_name), child(wanted.raw_default)});
    }
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault:
      return make<AlterAction>(ast::SetColumnDefault{name, child(command.def)});
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetNotNull:
      return make<AlterAction>(ast::SetColumnNotNull{name, true});
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropNotNull:
      return make<AlterAction>(ast::SetColumnNotNull{name, false});
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddIdentity:
      return make<AlterAction>(ast::AddIdentity{name, identity(*command.def->constraint)});
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetIdentity:
      return make<AlterAction>(set_identity(name, items_of(*command.def)));
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropIdentity:
      return make<AlterAction>(ast::DropIdentity{name, missing_ok});
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterConstraint: {
      const PgQuery__Constraint& raw = *command.def->constraint;
      return make<AlterAction>(
          ast::SetDeferrable{text(raw.conname), raw.deferrable != 0, raw.initdeferred != 0});
    }
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropExpression:
      return make<AlterAction>(ast::DropExpression{name, missing_ok});
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetLogged:
      return make<AlterAction>(ast::SetStorageOptions{{}, /*is_unlogged=*/false});
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetUnLogged:
      return make<AlterAction>(ast::SetStorageOptions{{}, /*is_unlogged=*/true});
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions:
      return make<AlterAction>(ast::SetStorageOptions{options(items_of(*command.def))});
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ResetRelOptions:
      return make<AlterAction>(
          ast::SetStorageOptions{.options = options(items_of(*command.def)), .resets = true});
    default:
      unsupported("ALTER TABLE ... " + feature_name(command.subtype));
  }
}

ast::IdentityDef Transformer::identity(const PgQuery__Constraint& raw) {
  return {*raw.generated_when == 'a', options(nodes(raw.options, raw.n_options))};
}

ast::SetIdentity Transformer::set_identity(std::string_view column, RawNodes list) {
  ast::SetIdentity made{column};
  std::vector<const RawNode*> of_sequence;
  for (const RawNode* node : list) {
    if (std::string_view(node->def_elem->defname) != "generated") {
      of_sequence.push_back(node);
    } else if (std::exchange(made.always, node->def_elem->arg->integer->ival == 'a')) {
      fail(sqlstate::syntax_error, "conflicting or redundant options");
    }
  }
  made.sequence_options = options(of_sequence);
  return made;
}

}  // namespace spillway::sql
