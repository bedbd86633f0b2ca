#include "sql/planner/definitions.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <set>

#include "sql/catalog/extensions.h"
#include "sql/catalog/stored_function.h"
#include "sql/catalog/user_type.h"
#include "sql/executor/reference.h"
#include "sql/executor/session_state.h"
#include "sql/expression/definition/analyzer.h"
#include "sql/parser/identifiers.h"
#include "sql/parser/splice.h"
#include "sql/planner/table_rules.h"

namespace spillway::sql {

std::optional<std::string> DefinitionWriter::default_of(const Column& column) const {
  if (column.default_text.empty()) return std::nullopt;
  if (const std::optional<ObjectId> sequence = sequence_of_default(column.default_text)) {
    return fmt::format("nextval({}::regclass)", quote_literal(relation_name(*sequence)));
  }
  const TermPointer term = analyze(column.default_text, column.type);
  if (term->kind == TermKind::null && !column.is_generated && column.domain == ObjectId{})
    return std::nullopt;
  return print_term(*term, brackets_);
}

std::string DefinitionWriter::condition_of(const Check& check) const {
  return print_term(*analyze(check.text, TypeId::boolean), brackets_);
}

std::string DefinitionWriter::expression(const std::string& stored_text) const {
  return print_term(*analyze(stored_text, TypeId::unknown), brackets_);
}

std::string DefinitionWriter::index_part(const IndexColumn& part) const {
  if (!part.is_computed()) return quote_identifier(table_.columns[part.column].name);
  const TermPointer term = analyze(part.expression, TypeId::unknown);
  const std::string text = print_term(*term, brackets_);
  return term->kind == TermKind::call || term->kind == TermKind::sql_call ? text : "(" + text + ")";
}

std::vector<size_t> DefinitionWriter::columns_of(const Check& check) const {
  std::vector<size_t> positions;
  std::set<const Term*> visited;
  const std::function<void(const Term&)> collect = [&](const Term& term) {
    if (!visited.insert(&term).second) return;
    if (term.kind == TermKind::column) {
      const size_t position = target_column(table_, term.text);
      if (std::ranges::count(positions, position) == 0) positions.push_back(position);
    }
    for (const TermPointer& argument : term.arguments) collect(*argument);
  };
  collect(*analyze(check.text, TypeId::boolean));
  return positions;
}

std::string DefinitionWriter::constraint(const Check& check) const {
  return fmt::format("CHECK ({}){}", condition_of(check), check.is_valid ? "" : " NOT VALID");
}

std::string DefinitionWriter::constraint(const Index& index) const {
  return fmt::format("{} {}",
                     index.is_primary()    ? "PRIMARY KEY"
                     : index.equates_nulls ? "UNIQUE NULLS NOT DISTINCT"
                                           : "UNIQUE",
                     key_of(index));
}

std::string DefinitionWriter::constraint(const ForeignKey& key) const {
  const Reference reference(table_, key, execution_.schema().find<Table>(key.parent));
  const auto names = [](const Table& table, std::span<const uint16_t> columns) {
    std::string list;
    for (const uint16_t column : columns)
      list += (list.empty() ? "" : ", ") + quote_identifier(table.columns[column].name);
    return list;
  };
  const auto rule = [](std::string_view event, ReferentialRule given) -> std::string {
    using enum ReferentialRule;
    if (given == no_action) return "";
    return fmt::format(" ON {} {}", event,
                       given == restrict   ? "RESTRICT"
                       : given == cascade  ? "CASCADE"
                       : given == set_null ? "SET NULL"
                                           : "SET DEFAULT");
  };
  std::vector<uint16_t> set;
  for (const uint16_t place : key.set_on_delete) {
    if (place < key.columns.size()) set.push_back(reference.child_columns[place]);
  }
  return fmt::format("FOREIGN KEY ({}) REFERENCES {}({}){}{}{}{}{}{}", names(table_, reference.child_columns),
                     relation_name(key.parent), names(reference.parent, reference.parent_columns),
                     key.matches_full ? " MATCH FULL" : "", rule("UPDATE", key.on_update),
                     rule("DELETE", key.on_delete) + (set.empty() ? "" : " (" + names(table_, set) + ")"),
                     key.is_deferrable ? " DEFERRABLE" : "",
                     key.is_initially_deferred ? " INITIALLY DEFERRED" : "",
                     key.is_valid ? "" : " NOT VALID");
}

std::string DefinitionWriter::create_index(const Index& index) const {
  return fmt::format("CREATE {}INDEX {} ON {}{} USING {} {}{}", index.is_unique() ? "UNIQUE " : "",
                     quote_identifier(index.name), table_.is_partitioned() ? "ONLY " : "", table_name(),
                     index.method, key_of(index) + (index.equates_nulls ? " NULLS NOT DISTINCT" : ""),
                     index.predicate.empty() ? "" : " WHERE " + expression(index.predicate));
}

std::string DefinitionWriter::create_rule(const Rule& rule) const {
  return fmt::format("CREATE RULE {} AS\n    ON {} TO {} DO INSTEAD NOTHING;", quote_identifier(rule.name),
                     keyword_of(rule.event), table_name());
}

std::string DefinitionWriter::create_trigger(const Trigger& trigger) const {
  std::vector<std::string> events;
  for (const TriggerEvent event :
       {TriggerEvent::insert, TriggerEvent::erase, TriggerEvent::update, TriggerEvent::truncate}) {
    if (!trigger.is_for(event)) continue;
    events.emplace_back(keyword_of(event));
    if (event != TriggerEvent::update) continue;
    for (std::string_view separator = " OF "; const int16_t number : trigger.columns) {
      if (const std::optional<size_t> position = table_.position_of_column(number))
        events.back()
            .append(std::exchange(separator, ", "))
            .append(quote_identifier(table_.columns[*position].name));
    }
  }
  const std::string timing = fmt::format(" {}DEFERRABLE INITIALLY {}", trigger.is_deferrable ? "" : "NOT ",
                                         trigger.is_initially_deferred ? "DEFERRED" : "IMMEDIATE");
  std::string referencing = trigger.has_transition_tables() ? " REFERENCING" : "";
  if (!trigger.old_table.empty()) referencing += " OLD TABLE AS " + quote_identifier(trigger.old_table);
  if (!trigger.new_table.empty()) referencing += " NEW TABLE AS " + quote_identifier(trigger.new_table);
  return fmt::format(
      "CREATE {}TRIGGER {} {} {} ON {}{} FOR EACH {}{} EXECUTE FUNCTION {}",
      trigger.is_constraint ? "CONSTRAINT " : "", quote_identifier(trigger.name),
      trigger.is_before() ? "BEFORE" : "AFTER", fmt::join(events, " OR "), table_name(),
      trigger.is_constraint ? timing : referencing, trigger.is_for_rows() ? "ROW" : "STATEMENT",
      trigger.condition.empty() ? "" : " WHEN (" + condition_of(trigger) + ")", action_of(trigger));
}

std::string DefinitionWriter::condition_of(const Trigger& trigger) const {
  return print_term(*analyze(trigger.condition, TypeId::boolean, /*keeps_qualifiers=*/true), brackets_);
}

std::string DefinitionWriter::action_of(const Trigger& trigger) const {
  std::vector<std::string> arguments;
  for (const std::string& argument : trigger.arguments) arguments.push_back(quote_literal(argument));
  return fmt::format(
      "{}({})", execution_.session().object_name(TypeId::regproc, static_cast<uint32_t>(trigger.function)),
      fmt::join(arguments, ", "));
}

std::string DefinitionWriter::table_name() const {
  if (brackets_ == Brackets::fewer) return relation_name(table_.id);
  return qualified_name(execution_.schema(), table_.parent, table_.name);
}

bool is_unbound_name(TypeId kind, std::string_view literal, SessionState& session) try {
  return kind != TypeId::regrole && !id_in(literal) && session.find_object(kind, literal) >= first_user_oid;
} catch (const SqlError& error) {
  if (!error.state.code.starts_with("42") && !error.state.code.starts_with("3F")) throw;
  return true;
}

TermPointer DefinitionWriter::analyze(const std::string& stored_text, Type type,
                                      bool keeps_qualifiers) const {
  const Schema& schema = execution_.schema();
  const SearchPath& path = execution_.session().search_path();
  const auto shown = [&](const DeclaredType& declared) {
    return DefinitionContext::Declared{
        declared.type, declared.domain == ObjectId{} ? "" : name_of_type(schema, path, declared)};
  };
  DefinitionContext context{
      .type_of_column =
          [&](std::string_view name) {
            const Column& column = table_.columns[target_column(table_, name)];
            return shown({column.type, column.domain});
          },
      .name_of_row = table_.find_column(table_.name) ? std::string_view() : table_.name,
      .name_of_object = [&](TypeId kind, std::string_view text) { return object_name(kind, text); },
      .is_looked_up_late =
          [&](TypeId kind, std::string_view text) {
            return is_unbound_name(kind, text, execution_.session());
          },
      .find_type =
          [&](const ast::TypeName& written) {
            return shown(type_written_as(written, find_user_type(schema, path, written.name)));
          },
      .name_of_type = [&](Type named) { return name_of_type(schema, path, {named}); },
      .find_function = [&](const ast::FunctionCall& call) -> std::optional<DefinitionContext::Callee> {
        const auto* function = schema.find<StoredFunction>(stored_type_id(call.name).value_or(ObjectId{}));
        const auto match = function == nullptr ? std::nullopt : ArgumentMatch::of(*function, call);
        if (!match) return std::nullopt;
        DefinitionContext::Callee callee{name_of_function(schema, path, *function),
                                         {},
                                         0,
                                         shown({function->type_of_call(), function->result.domain})};
        const std::vector<const FunctionParameter*> parameters = function->arguments();
        for (size_t i = 0; i < match->types.size(); ++i) {
          const FunctionParameter& parameter = *parameters[match->places[i]];
          const bool is_spread = match->is_spread && parameter.mode == ParameterMode::variadic;
          callee.arguments.push_back(
              shown({match->types[i], is_spread ? ObjectId{} : parameter.declared.domain}));
          callee.spread += is_spread ? 1 : 0;
        }
        return callee;
      },
      .name_of_extension_function =
          [&](std::string_view name) { return name_of_extension_function(schema, path, name); },
      .time = execution_.time(),
      .keeps_qualifiers = keeps_qualifiers};
  context.time.is_stored_text = true;
  try {
    return Analyzer(context).analyze_as(StoredExpression(stored_text).node(), type);
  } catch (const SqlError& error) {
    if (if_unreadable_ == IfUnreadable::fail || error.state == sqlstate::out_of_memory) throw;
    return std::make_shared<Term>(Term{TermKind::word, type, with_names(stored_text)});
  }
}

std::string DefinitionWriter::with_names(const std::string& stored_text) const try {
  const Schema& schema = execution_.schema();
  const SearchPath& path = execution_.session().search_path();
  const std::string query = std::string(StoredExpression::prefix) + stored_text;
  Splicer splicer(query);
  const auto spell = [&](const ast::ObjectName& name) {
    const Object* named = schema.holder_of(stored_type_id(name).value_or(ObjectId{}));
    if (named == nullptr) return;
    const auto* function = named->as<StoredFunction>();
    splicer.replace(name.position - 1, splicer.end_of_name(name.position - 1),
                    function != nullptr ? name_of_function(schema, path, *function)
                                        : name_of_user_type(schema, path, *named));
  };
  const StoredExpression stored(stored_text);
  walk(stored.node(), [&](const ast::Expr& node) {
    if (const auto* call = node.as<ast::FunctionCall>()) spell(call->name);
    if (const auto* cast = node.as<ast::TypeCast>()) spell(cast->type.name);
    return true;
  });
  for_each_name_literal(stored.node(), [&](const ast::Literal& literal, TypeId kind) {
    splicer.replace_string(literal.offset, object_name(kind, literal.text));
  });
  return splicer.result().substr(StoredExpression::prefix.size());
} catch (const SqlError& error) {
  if (error.state == sqlstate::out_of_memory) throw;
  return stored_text;
}

std::string DefinitionWriter::key_of(const Index& index) const {
  std::string list;
  for (const IndexColumn& column : index.columns) {
    list += (list.empty() ? "" : ", ") + index_part(column);
    if (!column.operator_class.empty()) list += " " + quote_identifier(column.operator_class);
    if (column.descending) list += " DESC";
    if (column.nulls_first != column.descending) list += column.nulls_first ? " NULLS FIRST" : " NULLS LAST";
  }
  for (std::string_view separator = ") INCLUDE ("; const uint16_t column : index.included) {
    list.append(std::exchange(separator, ", ")).append(quote_identifier(table_.columns[column].name));
  }
  return "(" + list + ")";
}

std::string DefinitionWriter::relation_name(ObjectId id) const {
  return object_name(TypeId::regclass, text_of(id));
}

std::string DefinitionWriter::object_name(TypeId kind, std::string_view literal) const {
  const std::optional<ObjectId> id = id_in(literal);
  return id ? execution_.session().object_name(kind, static_cast<uint32_t>(*id)) : std::string(literal);
}

}  // namespace spillway::sql
