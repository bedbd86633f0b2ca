#include "sql/parser/transformer/feature_names.h"
#include "sql/parser/transformer/transformer.h"
#include "sql/types/datetime.h"

namespace spillway::sql {
namespace {

using ast::Stmt;

ast::TransactionStmt::Kind kind_of(PgQuery__TransactionStmtKind kind) {
  using enum ast::TransactionStmt::Kind;
  switch (kind) {
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_BEGIN:
      return begin;
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_START:
      return start;
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT:
      return commit;
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK:
      return rollback;
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_SAVEPOINT:
      return savepoint;
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_RELEASE:
      return release;
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK_TO:
      return rollback_to;
    default:
      unsupported("two-phase commit");
  }
}

ast::SetStmt::Kind kind_of(PgQuery__VariableSetKind kind, std::string_view name) {
  using enum ast::SetStmt::Kind;
  switch (kind) {
    case PG_QUERY__VARIABLE_SET_KIND__VAR_SET_VALUE:
      return to_value;
    case PG_QUERY__VARIABLE_SET_KIND__VAR_SET_DEFAULT:
      return to_default;
    case PG_QUERY__VARIABLE_SET_KIND__VAR_SET_CURRENT:
      return from_current;
    case PG_QUERY__VARIABLE_SET_KIND__VAR_RESET:
      return reset;
    case PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL:
      return reset_all;
    default:
      if (name == "TRANSACTION SNAPSHOT") return snapshot;
      return name == "TRANSACTION" ? transaction : session_characteristics;
  }
}

ast::DiscardStmt::Kind kind_of(PgQuery__DiscardMode mode) {
  using enum ast::DiscardStmt::Kind;
  if (mode == PG_QUERY__DISCARD_MODE__DISCARD_ALL) return all;
  if (mode == PG_QUERY__DISCARD_MODE__DISCARD_PLANS) return plans;
  return mode == PG_QUERY__DISCARD_MODE__DISCARD_SEQUENCES ? sequences : temporary;
}

}  // namespace

Stmt Transformer::statement_or_refusal(const RawNode& node) try {
  return statement(node);
} catch (const SqlError& error) {
  return make<Stmt>(ast::RefusedStmt{error.state, text(error.message)});
}

Stmt Transformer::statement(const RawNode& node) {
  if (const std::optional<Stmt> made = function_statement(node)) return *made;
  if (const auto made = subscription_statement(node)) return make<Stmt>(*made);
  if (const auto made = publication_statement(node)) return make<Stmt>(*made);
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_STMT:
      return make<Stmt>(create_table(*node.create_stmt));
    case PG_QUERY__NODE__NODE_INDEX_STMT:
      return make<Stmt>(create_index(*node.index_stmt));
    case PG_QUERY__NODE__NODE_ALTER_TABLE_STMT:
      return alter_table(*node.alter_table_stmt);
    case PG_QUERY__NODE__NODE_CONSTRAINTS_SET_STMT: {
      const PgQuery__ConstraintsSetStmt& raw = *node.constraints_set_stmt;
      return make<Stmt>(
          ast::SetConstraintsStmt{table_names(nodes(raw.constraints, raw.n_constraints)), raw.deferred != 0});
    }
    case PG_QUERY__NODE__NODE_TRUNCATE_STMT: {
      const PgQuery__TruncateStmt& raw = *node.truncate_stmt;
      return make<Stmt>(ast::TruncateStmt{table_names(nodes(raw.relations, raw.n_relations)),
                                          raw.restart_seqs != 0,
                                          raw.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE});
    }
    case PG_QUERY__NODE__NODE_COPY_STMT:
      return make<Stmt>(copy(*node.copy_stmt));
    case PG_QUERY__NODE__NODE_EXPLAIN_STMT: {
      const PgQuery__ExplainStmt& raw = *node.explain_stmt;
      return make<Stmt>(ast::ExplainStmt{arena_.make(data_statement(*raw.query, "EXPLAIN of ")),
                                         options(nodes(raw.options, raw.n_options))});
    }
    case PG_QUERY__NODE__NODE_TRANSACTION_STMT:
      return make<Stmt>(transaction(*node.transaction_stmt));
    case PG_QUERY__NODE__NODE_DECLARE_CURSOR_STMT:
      return make<Stmt>(declare(*node.declare_cursor_stmt));
    case PG_QUERY__NODE__NODE_FETCH_STMT:
      return make<Stmt>(fetch(*node.fetch_stmt));
    case PG_QUERY__NODE__NODE_CLOSE_PORTAL_STMT:
      return make<Stmt>(ast::CloseStmt{text(node.close_portal_stmt->portalname)});
    case PG_QUERY__NODE__NODE_VARIABLE_SET_STMT:
      return make<Stmt>(set(*node.variable_set_stmt));
    case PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT:
      return make<Stmt>(ast::ShowStmt{text(node.variable_show_stmt->name)});
    case PG_QUERY__NODE__NODE_VACUUM_STMT:
      return make<Stmt>(vacuum(*node.vacuum_stmt));
    case PG_QUERY__NODE__NODE_LOCK_STMT: {
      const PgQuery__LockStmt& raw = *node.lock_stmt;
      return make<Stmt>(ast::LockStmt{table_names(nodes(raw.relations, raw.n_relations)),
                                      static_cast<ast::LockStmt::Mode>(raw.mode), raw.nowait != 0});
    }
    case PG_QUERY__NODE__NODE_PREPARE_STMT: {
      const PgQuery__PrepareStmt& raw = *node.prepare_stmt;
      const auto type = [&](const RawNode& written) { return type_name(*written.type_name); };
      return make<Stmt>(ast::PrepareStmt{text(raw.name), each(nodes(raw.argtypes, raw.n_argtypes), type),
                                         arena_.make(data_statement(*raw.query, "PREPARE of "))});
    }
    case PG_QUERY__NODE__NODE_EXECUTE_STMT: {
      const PgQuery__ExecuteStmt& raw = *node.execute_stmt;
      return make<Stmt>(ast::ExecuteStmt{text(raw.name), expressions(nodes(raw.params, raw.n_params))});
    }
    case PG_QUERY__NODE__NODE_DEALLOCATE_STMT:
      return make<Stmt>(ast::DeallocateStmt{text(node.deallocate_stmt->name)});
    case PG_QUERY__NODE__NODE_DISCARD_STMT:
      return make<Stmt>(ast::DiscardStmt{kind_of(node.discard_stmt->target)});
    case PG_QUERY__NODE__NODE_UNLISTEN_STMT:
      return make<Stmt>(
          ast::ChannelStmt{ast::ChannelStmt::Kind::unlisten, text(node.unlisten_stmt->conditionname)});
    case PG_QUERY__NODE__NODE_LISTEN_STMT:
      return make<Stmt>(
          ast::ChannelStmt{ast::ChannelStmt::Kind::listen, text(node.listen_stmt->conditionname)});
    case PG_QUERY__NODE__NODE_NOTIFY_STMT:
      return make<Stmt>(ast::ChannelStmt{ast::ChannelStmt::Kind::notify,
                                         text(node.notify_stmt->conditionname),
                                         text(node.notify_stmt->payload)});
    case PG_QUERY__NODE__NODE_ALTER_ROLE_SET_STMT: {
      const PgQuery__AlterRoleSetStmt& raw = *node.alter_role_set_stmt;
      return make<Stmt>(ast::SetDefaultStmt{ast::SetDefaultStmt::Target::role, role_name(raw.role),
                                            text(raw.database), set(*raw.setstmt)});
    }
    case PG_QUERY__NODE__NODE_ALTER_DATABASE_SET_STMT: {
      const PgQuery__AlterDatabaseSetStmt& raw = *node.alter_database_set_stmt;
      return make<Stmt>(ast::SetDefaultStmt{ast::SetDefaultStmt::Target::database, "", text(raw.dbname),
                                            set(*raw.setstmt)});
    }
    case PG_QUERY__NODE__NODE_ALTER_SYSTEM_STMT:
      return make<Stmt>(ast::SetDefaultStmt{ast::SetDefaultStmt::Target::system, "", "",
                                            set(*node.alter_system_stmt->setstmt)});
    case PG_QUERY__NODE__NODE_CREATE_EXTENSION_STMT:
      return make<Stmt>(ast::CreateExtensionStmt{text(node.create_extension_stmt->extname)});
    default:
      return rights_statement(node);
  }
}

ast::CopyStmt Transformer::copy(const PgQuery__CopyStmt& raw) {
  reject(is_given(raw.filename) || raw.is_program,
         R"(COPY with a file or program on the server (use psql's \copy))");
  reject(raw.where_clause != nullptr, "COPY with WHERE");
  reject(raw.query != nullptr && raw.query->node_case != PG_QUERY__NODE__NODE_SELECT_STMT,
         "COPY of anything but a SELECT");
  return {.table = raw.relation == nullptr ? ast::ObjectName() : table_name(*raw.relation),
          .columns = identifiers(nodes(raw.attlist, raw.n_attlist)),
          .query = raw.query == nullptr ? nullptr : select(*raw.query->select_stmt),
          .options = options(nodes(raw.options, raw.n_options)),
          .is_from = raw.is_from != 0};
}

ast::TransactionStmt Transformer::transaction(const PgQuery__TransactionStmt& raw) {
  return {kind_of(raw.kind), options(nodes(raw.options, raw.n_options)), text(raw.savepoint_name),
          raw.chain != 0};
}

ast::DeclareStmt Transformer::declare(const PgQuery__DeclareCursorStmt& raw) {
  constexpr int binary = 0x1;
  constexpr int scroll = 0x2;
  constexpr int with_hold = 0x20;
  reject((raw.options & binary) != 0, "a BINARY cursor");
  reject((raw.options & scroll) != 0, "a SCROLL cursor");
  return {text(raw.portalname), select(*raw.query->select_stmt), (raw.options & with_hold) != 0};
}

ast::FetchStmt Transformer::fetch(const PgQuery__FetchStmt& raw) {
  const bool advances = raw.direction == PG_QUERY__FETCH_DIRECTION__FETCH_FORWARD && raw.how_many > 0;
  const bool rewinds =
      raw.direction == PG_QUERY__FETCH_DIRECTION__FETCH_BACKWARD && raw.how_many == INT64_MAX && raw.ismove;
  reject(!advances && !rewinds, "moving a cursor other than forward or by MOVE BACKWARD ALL");
  return {text(raw.portalname), raw.how_many, raw.ismove != 0, rewinds};
}

ast::SetStmt Transformer::set(const PgQuery__VariableSetStmt& raw) {
  ast::SetStmt made{.kind = kind_of(raw.kind, raw.name), .name = text(raw.name), .local = raw.is_local != 0};
  const RawNodes arguments = nodes(raw.args, raw.n_args);
  if (raw.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_MULTI && made.kind != ast::SetStmt::Kind::snapshot) {
    made.modes = options(arguments);
    return made;
  }
  made.values = each(arguments, [&](const RawNode& value) {
    if (value.node_case == PG_QUERY__NODE__NODE_TYPE_CAST) {  // SET TIME ZONE INTERVAL, which points east.
      const Interval east = parse_interval(constant_text(*value.type_cast->arg));
      reject(east.months != 0 || east.days != 0 || value.type_cast->type_name->n_typmods > 1 ||
                 constant_text(*value.type_cast->arg).find(':') == std::string_view::npos,
             "a time zone that is an interval, but not hours:minutes");
      const auto seconds =
          static_cast<int32_t>(std::clamp<int64_t>(east.micros / micros_per_second, -1'000'000, 1'000'000));
      return text(TimeZone::name_of_offset(seconds));
    }
    return constant_text(value);
  });
  return made;
}

// Its options choose among kinds of work, none of which our tables need.
ast::VacuumStmt Transformer::vacuum(const PgQuery__VacuumStmt& raw) {
  const auto target = [&](const RawNode& node) {
    const PgQuery__VacuumRelation& relation = *node.vacuum_relation;
    return ast::VacuumStmt::Target{table_name(*relation.relation),
                                   identifiers(nodes(relation.va_cols, relation.n_va_cols))};
  };
  return {each(nodes(raw.rels, raw.n_rels), target), raw.is_vacuumcmd == 0};
}

}  // namespace spillway::sql
