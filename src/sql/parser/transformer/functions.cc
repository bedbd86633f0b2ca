// The statements about functions, procedures, triggers and composite types.
#include <optional>
#include <vector>

#include "sql/parser/transformer/feature_names.h"
#include "sql/parser/transformer/transformer.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

// Empty if the action is not about triggers.
std::string_view enabled_letter(PgQuery__AlterTableType action) {
  switch (action) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrig:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrigAll:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrigUser:
      return "O";
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableAlwaysTrig:
      return "A";
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableReplicaTrig:
      return "R";
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrig:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrigAll:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrigUser:
      return "D";
    default:
      return {};
  }
}

}  // namespace

std::optional<ast::Stmt> Transformer::function_statement(const RawNode& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_FUNCTION_STMT:
      return make<ast::Stmt>(create_function(*node.create_function_stmt));
    case PG_QUERY__NODE__NODE_ALTER_FUNCTION_STMT: {
      const PgQuery__AlterFunctionStmt& raw = *node.alter_function_stmt;
      return make<ast::Stmt>(ast::AlterFunctionStmt{object_type(raw.objtype, "ALTER"),
                                                    function_name(*raw.func),
                                                    function_options(nodes(raw.actions, raw.n_actions))});
    }
    case PG_QUERY__NODE__NODE_DEFINE_STMT:
      return make<ast::Stmt>(create_aggregate(*node.define_stmt));
    case PG_QUERY__NODE__NODE_DO_STMT:
      return make<ast::Stmt>(ast::DoStmt{options(nodes(node.do_stmt->args, node.do_stmt->n_args))});
    case PG_QUERY__NODE__NODE_CALL_STMT:
      return make<ast::Stmt>(ast::CallStmt{call(*node.call_stmt->funccall).as<ast::FunctionCall>()});
    case PG_QUERY__NODE__NODE_CREATE_TRIG_STMT:
      return make<ast::Stmt>(create_trigger(*node.create_trig_stmt));
    case PG_QUERY__NODE__NODE_COMPOSITE_TYPE_STMT: {
      const PgQuery__CompositeTypeStmt& raw = *node.composite_type_stmt;
      const auto field = [&](const RawNode& written) { return column_definition(*written.column_def); };
      return make<ast::Stmt>(ast::CreateCompositeStmt{table_name(*raw.typevar),
                                                      each(nodes(raw.coldeflist, raw.n_coldeflist), field)});
    }
    default:
      const std::optional<ast::AlterTriggerStmt> change = trigger_change(node);
      return change ? std::optional(make<ast::Stmt>(*change)) : std::nullopt;
  }
}

std::optional<ast::AlterTriggerStmt> Transformer::trigger_change(const RawNode& node) {
  using Action = ast::AlterTriggerStmt::Action;
  constexpr auto trigger = PG_QUERY__OBJECT_TYPE__OBJECT_TRIGGER;
  // The trigger's name follows that of its table.
  const auto by_path = [&](Action action, const RawNode& path, std::string_view value, bool if_exists) {
    const RawNodes parts = items_of(path);
    return ast::AlterTriggerStmt{action, object_name(parts.first(parts.size() - 1)),
                                 text(string_of(*parts.back())), text(value), if_exists};
  };
  if (node.node_case == PG_QUERY__NODE__NODE_DROP_STMT && node.drop_stmt->remove_type == trigger)
    return by_path(Action::drop, *node.drop_stmt->objects[0], {}, node.drop_stmt->missing_ok != 0);
  if (node.node_case == PG_QUERY__NODE__NODE_COMMENT_STMT && node.comment_stmt->objtype == trigger)
    return by_path(Action::comment, *node.comment_stmt->object, node.comment_stmt->comment, false);
  if (node.node_case == PG_QUERY__NODE__NODE_RENAME_STMT && node.rename_stmt->rename_type == trigger) {
    const PgQuery__RenameStmt& raw = *node.rename_stmt;
    return {{Action::rename, table_name(*raw.relation), text(raw.subname), text(raw.newname)}};
  }
  if (node.node_case != PG_QUERY__NODE__NODE_ALTER_TABLE_STMT || node.alter_table_stmt->n_cmds != 1)
    return std::nullopt;
  const PgQuery__AlterTableStmt& raw = *node.alter_table_stmt;
  const PgQuery__AlterTableCmd& command = *raw.cmds[0]->alter_table_cmd;
  const std::string_view letter = enabled_letter(command.subtype);
  if (letter.empty()) return std::nullopt;
  const bool is_all = command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrigAll ||
                      command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrigAll;
  return {
      {Action::enable, table_name(*raw.relation), text(command.name), letter, raw.missing_ok != 0, is_all}};
}

ast::CreateFunctionStmt Transformer::create_function(const PgQuery__CreateFunctionStmt& raw) {
  reject(raw.sql_body != nullptr, "a function body that is not in quotes");
  return {.name = object_name(nodes(raw.funcname, raw.n_funcname)),
          .parameters = parameters(nodes(raw.parameters, raw.n_parameters)),
          .result = raw.return_type == nullptr ? nullptr : arena_.make(type_source(*raw.return_type)),
          .options = function_options(nodes(raw.options, raw.n_options)),
          .returns_set = raw.return_type != nullptr && raw.return_type->setof != 0,
          .is_procedure = raw.is_procedure != 0,
          .or_replace = raw.replace != 0};
}

ast::CreateAggregateStmt Transformer::create_aggregate(const PgQuery__DefineStmt& raw) {
  if (raw.kind != PG_QUERY__OBJECT_TYPE__OBJECT_AGGREGATE)
    unsupported("this form of CREATE " + feature_name(raw.kind));
  reject(raw.oldstyle || items_of(*raw.args[0]).empty() || raw.args[1]->integer->ival >= 0,
         "an aggregate with BASETYPE, with ORDER BY or without arguments");
  ast::CreateAggregateStmt made{object_name(nodes(raw.defnames, raw.n_defnames)),
                                parameters(items_of(*raw.args[0])), raw.replace != 0};
  for (const RawNode* node : nodes(raw.definition, raw.n_definition)) {
    const std::string_view option = node->def_elem->defname;
    const RawNode* value = node->def_elem->arg;
    const bool is_name = value != nullptr && value->node_case == PG_QUERY__NODE__NODE_TYPE_NAME;
    if (is_name && option == "stype") {
      made.state = arena_.make(type_source(*value->type_name));
    } else if (is_name && (option == "sfunc" || option == "finalfunc")) {
      (option == "sfunc" ? made.step : made.finish) = type_name(*value->type_name).name;
    } else if (value != nullptr && option == "initcond") {
      made.initial = constant_text(*value);
    } else if (value != nullptr && option == "parallel") {
      made.parallel = constant_text(*value);
    } else {
      unsupported(fmt::format("the option {} of an aggregate", option));
    }
  }
  return made;
}

ast::CreateTriggerStmt Transformer::create_trigger(const PgQuery__CreateTrigStmt& raw) {
  constexpr int instead_of = 64;
  reject(raw.timing == instead_of, "an INSTEAD OF trigger");
  std::array<std::string_view, 2> tables;
  for (const RawNode* node : nodes(raw.transition_rels, raw.n_transition_rels)) {
    const PgQuery__TriggerTransition& named = *node->trigger_transition;
    reject(!named.is_table, "naming a ROW in REFERENCING");
    if (!std::exchange(tables.at(named.is_new ? 1 : 0), text(named.name)).empty() || tables[0] == tables[1])
      fail(sqlstate::invalid_object_definition, "a transition table or its name is given more than once");
  }
  reject(raw.constrrel != nullptr, "FROM in a constraint trigger");
  return {.name = text(raw.trigname),
          .table = table_name(*raw.relation),
          .function = object_name(nodes(raw.funcname, raw.n_funcname)),
          .arguments = identifiers(nodes(raw.args, raw.n_args)),
          .columns = identifiers(nodes(raw.columns, raw.n_columns)),
          .condition = child(raw.when_clause),
          .type = static_cast<uint8_t>(raw.timing | raw.events | (raw.row != 0 ? 1 : 0)),
          .is_constraint = raw.isconstraint != 0,
          .is_deferrable = raw.deferrable != 0,
          .is_initially_deferred = raw.initdeferred != 0,
          .or_replace = raw.replace != 0,
          .old_table = tables[0],
          .new_table = tables[1]};
}

ast::ObjectName Transformer::function_name(const PgQuery__ObjectWithArgs& raw) {
  ast::ObjectName name = object_name(nodes(raw.objname, raw.n_objname));
  if (!raw.args_unspecified)
    name.signature = arena_.make(ast::Signature{parameters(nodes(raw.objfuncargs, raw.n_objfuncargs))});
  return name;
}

ast::List<ast::ParameterDef> Transformer::parameters(RawNodes list) {
  return each(list, [&](const RawNode& node) {
    constexpr std::string_view modes = "iobvti";  // In the library's order.
    const PgQuery__FunctionParameter& raw = *node.function_parameter;
    if (raw.arg_type->setof)
      fail(sqlstate::invalid_function_definition, "functions cannot accept set arguments");
    return ast::ParameterDef{text(raw.name), type_source(*raw.arg_type),
                             modes.at(raw.mode - PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_IN),
                             child(raw.defexpr)};
  });
}

ast::TypeSource Transformer::type_source(const PgQuery__TypeName& raw) {
  PgQuery__TypeName plain = raw;
  plain.setof = plain.pct_type = 0;
  const std::string_view column = raw.pct_type ? text(string_of(*raw.names[--plain.n_names])) : "";
  return {type_name(plain), column};
}

ast::FunctionOptions Transformer::function_options(RawNodes list) {
  std::vector<const RawNode*> properties;
  std::vector<const RawNode*> settings;
  for (const RawNode* node : list)
    (std::string_view(node->def_elem->defname) == "set" ? settings : properties).push_back(node);
  return {options(properties),
          each(settings, [&](const RawNode& node) { return set(*node.def_elem->arg->variable_set_stmt); })};
}

}  // namespace spillway::sql
