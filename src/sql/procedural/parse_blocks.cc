// The outline of a body: its parameters, blocks, labels and declarations.
#include <fmt/format.h>

#include <algorithm>

#include "sql/catalog/references.h"
#include "sql/ddl/functions.h"
#include "sql/planner/planner.h"
#include "sql/procedural/conditions.h"
#include "sql/procedural/parser.h"

namespace spillway::sql::procedural {

Program Parser::parse(const StoredFunction& function, const Table* table, const SessionState& session) {
  Parser parser(function, session);
  parser.declare_parameters(table);
  function.language == Language::sql ? parser.parse_sql_body() : parser.parse_plpgsql_body();
  return std::move(parser.program_);
}

void Parser::declare_parameters(const Table* table) {
  add_name(function_.name, std::nullopt);
  program_.result = {function_.type_of_call(), function_.result.domain};
  for (const FunctionParameter& parameter : function_.parameters) {
    const bool is_sql = function_.language == Language::sql;
    if (is_sql && !parameter.is_input()) continue;
    const VariableId id = declare(parameter.name, parameter.declared);
    add_name(fmt::format("${}", ++program_.parameters), id);
    if (parameter.is_input()) program_.inputs.push_back(id);
    if (parameter.is_output() && !is_sql) program_.outputs.push_back(id);
  }
  if (function_.returns_trigger) {
    using enum TypeId;
    program_.result = {Type(record, table == nullptr ? Type::no_modifier : static_cast<int32_t>(table->id))};
    program_.inputs = {declare("new", program_.result), declare("old", program_.result)};
    // In the order of TriggerVariable.
    constexpr std::pair<const char*, Type> others[] = {
        {"tg_name", name},       {"tg_when", text},
        {"tg_level", text},      {"tg_op", text},
        {"tg_relid", oid},       {"tg_relname", name},
        {"tg_table_name", name}, {"tg_table_schema", name},
        {"tg_nargs", int4},      {"tg_argv", Type(text).array()}};
    for (const auto& [variable, type] : others) declare(variable, {type});
  }
  if (function_.element || function_.is_polymorphic()) declare("$0", program_.result);
  const Type result = program_.result.type;
  if (result.is(TypeId::record) && result != TypeId::record)
    program_.result_shape = RowShape::encode(session_.catalog.row_fields(result));
  program_.found = function_.language == Language::sql ? declare_hidden(TypeId::boolean)
                                                       : declare("found", {TypeId::boolean});
}

void Parser::parse_sql_body() {
  program_.precedence = Variables::Precedence::column;
  while (!tokens_.is_at_end()) {
    if (tokens_.skip(";")) continue;
    const Source source{add({std::string(tokens_.text_until({}))})};
    program_.steps.push_back(
        {RunSql{RunSql::Kind::perform, source}, static_cast<int>(program_.steps.size()) + 1});
  }
  if (function_.result.type.is(TypeId::void_type)) return;
  if (program_.steps.empty())
    fail(sqlstate::invalid_function_definition, "a function that returns a value needs a statement");
  program_.fragments.back().use = Fragment::Use::result;
  std::get<RunSql>(program_.steps.back().action).kind =
      function_.returns_set ? RunSql::Kind::return_query : RunSql::Kind::return_first;
}

void Parser::parse_plpgsql_body() {
  while (tokens_.skip("#")) {
    reject(!tokens_.skip("variable_conflict"), "an option other than #variable_conflict");
    if (tokens_.skip("use_variable")) {
      program_.precedence = Variables::Precedence::variable;
    } else if (tokens_.skip("use_column")) {
      program_.precedence = Variables::Precedence::column;
    } else {
      tokens_.expect("error");
    }
  }
  program_.discarded = add({});
  const int line = tokens_.line();
  program_.steps.push_back({block(label()), line, "statement block"});
  tokens_.skip(";");
  if (!tokens_.is_at_end()) tokens_.fail_syntax();
}

Block Parser::block(const std::string& label) {
  const int32_t outer_names = names_;
  Block made{enter(label, /*is_loop=*/false)};
  for (bool is_declaring = tokens_.is_at("declare"); is_declaring && !tokens_.is_at("begin");) {
    if (!tokens_.skip("declare")) declaration(made);
  }
  tokens_.expect("begin");
  made.steps = steps({"end", "exception"});
  if (tokens_.skip("exception")) {
    made.error_variables = declare("sqlstate", {TypeId::text});
    declare("sqlerrm", {TypeId::text});
    do {
      made.handlers.push_back(handler());
    } while (tokens_.is_at("when"));
  }
  tokens_.expect("end");
  leave(outer_names);
  return made;
}

void Parser::declaration(Block& block) {
  std::string name = tokens_.name();
  for (int32_t place = names_; program_.names[place].variable; place = program_.names[place].outer) {
    check_for_interrupts();
    if (program_.names[place].text == name)
      fail(sqlstate::syntax_error, R"(duplicate declaration at or near "{}")", name);
  }
  if (tokens_.is_at_any({"cursor", "scroll", "no"})) return cursor_declaration(std::move(name), block);
  if (tokens_.skip("alias")) {
    tokens_.expect("for");
    const std::vector<std::string> other = tokens_.dotted_name();
    const auto found = find(other);
    if (!found || found->second != other.size())
      fail(sqlstate::undefined_object, R"(variable "{}" does not exist)", other.back());
    add_name(std::move(name), found->first);
    return tokens_.expect(";");
  }
  const bool is_constant = tokens_.skip("constant");
  const DeclaredType declared = declared_type();
  reject(tokens_.is_at("collate"), "COLLATE on a variable");
  const bool not_null = tokens_.skip("not");
  if (not_null) tokens_.expect("null");
  // The value cannot yet name the variable.
  Block::Declaration made{static_cast<VariableId>(program_.variables.size())};
  if (tokens_.skip("default") || tokens_.skip_assignment()) {
    made.value = add({.text = select_text({}), .use = Fragment::Use::assign, .targets = {{made.variable}}});
  } else if (not_null) {
    fail(sqlstate::null_value_not_allowed,
         R"(variable "{}" must have a default value, since it's declared NOT NULL)", name);
  } else if (declared.domain != ObjectId{}) {  // Its rules may forbid the NULL.
    made.value = add({.text = "SELECT NULL", .use = Fragment::Use::assign, .targets = {{made.variable}}});
  }
  tokens_.expect(";");
  declare(std::move(name), declared);
  program_.variables.back().is_constant = is_constant;
  program_.variables.back().not_null = not_null;
  block.declarations.push_back(made);
}

DeclaredType Parser::declared_type() {
  const size_t start = tokens_.position();
  const std::vector<std::string> name = tokens_.dotted_name();
  if (tokens_.skip("%")) return type_copied_from(name);
  tokens_.go_back_to(start);
  const StoredExpression cast(
      fmt::format("CAST(NULL AS {})", tokens_.text_until({"collate", "not", "default", ":", "=", ",", ")"})));
  return find_declared_type(session_, {cast.node().as<ast::TypeCast>()->type});
}

// name%ROWTYPE or name%TYPE.
DeclaredType Parser::type_copied_from(std::span<const std::string> name) {
  const bool is_row = tokens_.skip("rowtype");
  if (!is_row) {
    tokens_.expect("type");
    if (const auto found = find(name); found && found->second == name.size())
      return program_.variables[found->first].declared;
  }
  const std::span<const std::string> relation = name.first(name.size() - (is_row ? 0 : 1));
  if (relation.empty() || relation.size() > 2)
    fail(sqlstate::syntax_error, R"(invalid type name "{}%TYPE")", fmt::join(name, "."));
  const ast::ObjectName written{relation.size() == 2 ? std::string_view(relation.front()) : "",
                                relation.back()};
  if (!session_.namespace_of(written.schema, written.name)) fail_undefined_table(written);
  return find_declared_type(session_, {{written}, is_row ? std::string_view() : name.back()});
}

Block::Handler Parser::handler() {
  tokens_.expect("when");
  Block::Handler made;
  do {
    if (tokens_.skip("others")) {
      made.states.emplace_back();
    } else if (tokens_.skip("sqlstate")) {
      made.states.push_back(state_code());
    } else {
      for (const std::string_view state : states_named(tokens_.name())) made.states.emplace_back(state);
    }
  } while (tokens_.skip("or"));
  tokens_.expect("then");
  made.steps = conditional_steps({"when", "end"});
  return made;
}

// Empty if none comes.
std::string Parser::label() {
  if (!tokens_.skip("<")) return {};
  tokens_.expect("<");
  std::string name = tokens_.name();
  tokens_.expect(">");
  tokens_.expect(">");
  return name;
}

LabelId Parser::enter(const std::string& label, bool is_loop) {
  add_name(label, std::nullopt);
  return enclosing_.emplace_back(label, LabelId{labels_++}, is_loop).label;
}

// It reads the label that may follow END.
void Parser::leave(int32_t outer_names) {
  if (tokens_.is_at_name()) {
    const std::string name = tokens_.name();
    if (name != enclosing_.back().name)
      fail(sqlstate::syntax_error, R"(end label "{}" differs from the label of its block)", name);
  }
  enclosing_.pop_back();
  names_ = outer_names;
}

VariableId Parser::declare(std::string name, DeclaredType declared) {
  const auto id = static_cast<VariableId>(program_.variables.size());
  Variable& made = program_.variables.emplace_back(name, declared);
  if (declared.type.has_named_rows() && !declared.type.is_array)
    made.shape = RowShape::encode(session_.catalog.row_fields(declared.type));
  if (!name.empty()) add_name(std::move(name), id);
  return id;
}

VariableId Parser::declare_hidden(Type type) {
  return declare(fmt::format(" {} ", program_.variables.size()), {type});
}

void Parser::add_name(std::string text, std::optional<VariableId> variable) {
  program_.names.push_back({std::move(text), variable, names_});
  names_ = static_cast<int32_t>(program_.names.size()) - 1;
}

std::optional<std::pair<VariableId, size_t>> Parser::find(std::span<const std::string> name) const {
  return program_.find(names_, std::vector<std::string_view>(name.begin(), name.end()));
}

}  // namespace spillway::sql::procedural
