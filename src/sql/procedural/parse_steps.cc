// The statements of PL/pgSQL.
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "sql/executor/operator.h"
#include "sql/parser/identifiers.h"
#include "sql/procedural/conditions.h"
#include "sql/procedural/parser.h"

namespace spillway::sql::procedural {
namespace {

using Use = Fragment::Use;

struct DetailName {
  Detail detail;
  std::string_view in_raise;
  std::string_view in_diagnostics;
};

constexpr DetailName detail_names[] = {
    {Detail::state, "errcode", "returned_sqlstate"},
    {Detail::message, "message", "message_text"},
    {Detail::detail, "detail", "pg_exception_detail"},
    {Detail::hint, "hint", "pg_exception_hint"},
    {Detail::column, "column", "column_name"},
    {Detail::constraint, "constraint", "constraint_name"},
    {Detail::table, "table", "table_name"},
    {Detail::schema, "schema", "schema_name"},
    {Detail::context, "", "pg_exception_context"},
    {Detail::row_count, "", "row_count"},
};

Detail detail_named(const std::string& name, std::string_view DetailName::* usage) {
  reject(name == "datatype" || name == "pg_datatype_name" || name == "pg_context",
         fmt::format("the item {} of RAISE or GET DIAGNOSTICS", name));
  const auto* found = std::ranges::find(detail_names, name, usage);
  if (found == std::end(detail_names)) fail(sqlstate::syntax_error, R"(unrecognized item "{}")", name);
  return found->detail;
}

}  // namespace

Steps Parser::steps(Stops stops) {
  check_stack_depth();
  Steps made;
  while (!tokens_.is_at_any(stops)) {
    if (!tokens_.is_at(";", 1) || !tokens_.skip("null")) made.push_back(step());
    tokens_.expect(";");
  }
  return made;
}

Steps Parser::conditional_steps(Stops stops) {
  ++conditions_;
  Steps made = steps(stops);
  --conditions_;
  return made;
}

Step Parser::step() {
  const std::string name = label();
  Step made{.line = tokens_.line()};
  const bool assigns = is_at_assignment();
  if (!assigns && tokens_.is_at_any({"declare", "begin"})) {
    made.title = "statement block";
    made.action = block(name);
  } else if (!assigns && tokens_.is_at_any({"loop", "while", "for", "foreach"})) {
    made.action = loop(name, made.title);
  } else if (!name.empty()) {
    tokens_.fail_syntax();
  } else if (assigns) {
    made.title = "assignment";
    Target assigned = target();
    if (tokens_.skip("[")) {
      assigned.subscript = expression(TypeId::int4, {"]", ":"});
      reject(!tokens_.skip("]") || tokens_.is_at_any({"[", "."}),
             "assigning to a slice or to part of an element");
    }
    if (!tokens_.skip_assignment()) tokens_.fail_syntax();
    made.action = Assign{add({.text = select_text({}), .use = Use::assign, .targets = {assigned}})};
  } else {
    made.action = simple_action(made.title);
  }
  return made;
}

Step::Action Parser::simple_action(std::string_view& title) {
  const auto begins = [&](std::string_view word, std::string_view its_title) {
    title = its_title;
    return tokens_.skip(word);
  };
  program_.may_end_transaction |= tokens_.is_at_any({"commit", "rollback", "call", "do"});
  if (const bool commits = begins("commit", "COMMIT"); commits || begins("rollback", "ROLLBACK")) {
    if (!tokens_.skip("and")) return EndTransaction{commits, false};
    const bool chains = !tokens_.skip("no");
    tokens_.expect("chain");
    return EndTransaction{commits, chains};
  }
  if (begins("open", "OPEN")) return open_statement();
  if (begins("fetch", "FETCH") || begins("move", "MOVE")) return fetch_statement(title);
  if (begins("close", "CLOSE"))
    return RunSql{RunSql::Kind::plain, command_for_cursor("'CLOSE '", cursor_variable(), {})};
  if (begins("if", "IF")) return if_statement();
  if (begins("case", "CASE")) return case_statement();
  if (begins("return", "RETURN")) return return_statement(title);
  if (begins("raise", "RAISE")) return raise();
  if (begins("execute", "EXECUTE")) return execute_statement();
  if (begins("get", "GET DIAGNOSTICS")) return diagnostics();
  if (begins("perform", "PERFORM")) return RunSql{RunSql::Kind::perform, {add({select_text({})})}};
  if (begins("assert", "ASSERT")) {
    const FragmentId condition = expression(TypeId::boolean, {","});
    return Assert{condition, tokens_.skip(",") ? std::optional(expression({})) : std::nullopt};
  }
  if (tokens_.is_at_any({"exit", "continue"})) {
    title = tokens_.is_at("exit") ? "EXIT" : "CONTINUE";
    return jump();
  }
  title = tokens_.is_at("call") ? "CALL" : "SQL statement";
  return sql_statement();
}

Choice Parser::if_statement() {
  Choice made;
  do {
    const FragmentId condition = expression(TypeId::boolean, {"then"});
    tokens_.expect("then");
    made.branches.push_back({condition, conditional_steps({"elsif", "elseif", "else", "end"})});
  } while (tokens_.skip("elsif") || tokens_.skip("elseif"));
  made.otherwise = tokens_.skip("else") ? conditional_steps({"end"}) : Steps();
  tokens_.expect("end");
  tokens_.expect("if");
  return made;
}

Choice Parser::case_statement() {
  Choice made;
  const int32_t outer_names = names_;
  std::string subject;
  if (!tokens_.is_at("when")) {
    // A record takes a value of any type.
    const VariableId holder = declare_hidden(TypeId::record);
    made.subject = add({.text = fmt::format("SELECT ROW(({}))", tokens_.text_until({"when"})),
                        .use = Use::assign,
                        .targets = {{holder}}});
    subject = quote_identifier(program_.variables[holder].name);
  }
  do {
    tokens_.expect("when");
    const FragmentId condition =
        made.subject ? add({fmt::format("SELECT {}.f1 IN ({})", subject, tokens_.text_until({"then"})),
                            Use::value,
                            {TypeId::boolean}})
                     : expression(TypeId::boolean, {"then"});
    tokens_.expect("then");
    made.branches.push_back({condition, conditional_steps({"when", "else", "end"})});
  } while (tokens_.is_at("when"));
  if (tokens_.skip("else")) made.otherwise = conditional_steps({"end"});
  tokens_.expect("end");
  tokens_.expect("case");
  names_ = outer_names;
  return made;
}

Loop Parser::loop(const std::string& label, std::string_view& title) {
  const int32_t outer_names = names_;
  Loop made{enter(label, /*is_loop=*/true)};
  title = "LOOP";
  if (tokens_.skip("while")) {
    title = "WHILE";
    made.control = Loop::While{expression(TypeId::boolean, {"loop"})};
  } else if (tokens_.skip("for")) {
    title = "FOR over cursor";
    if (!try_cursor_loop(made)) made.control = for_control(title);
  } else if (tokens_.skip("foreach")) {
    title = "FOREACH over array";
    std::vector<Target> assigned = targets();
    reject(tokens_.is_at("slice"), "FOREACH with SLICE");
    tokens_.expect("in");
    tokens_.expect("array");
    made.control = Loop::Elements{
        add({.text = select_text({"loop"}), .use = Use::elements, .targets = std::move(assigned)})};
  }
  tokens_.expect("loop");
  const bool may_end_earlier = std::exchange(program_.may_end_transaction, false);
  made.body.first = static_cast<int32_t>(program_.fragments.size());
  const int32_t outer_start = std::exchange(loop_start_, made.body.first);
  made.steps = conditional_steps({"end"});
  loop_start_ = outer_start;
  made.body.end = static_cast<int32_t>(program_.fragments.size());
  made.may_end_transaction = program_.may_end_transaction;
  program_.may_end_transaction |= may_end_earlier;
  tokens_.expect("end");
  tokens_.expect("loop");
  leave(outer_names);
  return made;
}

decltype(Loop::control) Parser::for_control(std::string_view& title) {
  const size_t start = tokens_.position();
  tokens_.text_until({"..", "loop"});
  const bool is_range = tokens_.is_at("..");
  tokens_.go_back_to(start);
  if (!is_range) {
    Fragment rows{.use = Use::into, .targets = targets()};
    tokens_.expect("in");
    title = tokens_.is_at("execute") ? "FOR over EXECUTE statement" : "FOR over SELECT rows";
    return query(std::move(rows), {"loop"});
  }
  title = "FOR with integer loop variable";
  std::string counter = tokens_.name();
  tokens_.expect("in");
  Loop::Range range{.is_reverse = tokens_.skip("reverse")};
  range.from = expression(TypeId::int4, {".."});
  tokens_.expect("..");
  range.to = expression(TypeId::int4, {"by", "loop"});
  if (tokens_.skip("by")) range.step = expression(TypeId::int4, {"loop"});
  range.counter = declare(std::move(counter), {TypeId::int4});
  return range;
}

Jump Parser::jump() {
  const bool is_exit = tokens_.take().is("exit");
  const std::string name = tokens_.is_at_name() && !tokens_.is_at("when") ? tokens_.name() : "";
  const auto target = std::find_if(enclosing_.rbegin(), enclosing_.rend(), [&](const Enclosing& each) {
    return name.empty() ? each.is_loop : each.name == name;
  });
  if (target == enclosing_.rend() && !name.empty()) {
    fail(sqlstate::syntax_error,
         R"(there is no label "{}" attached to any block or loop enclosing this statement)", name);
  }
  if (target == enclosing_.rend() || (!is_exit && !target->is_loop))
    fail(sqlstate::syntax_error, "{} cannot be used outside a loop", is_exit ? "EXIT" : "CONTINUE");
  return {target->label, is_exit,
          tokens_.skip("when") ? std::optional(expression(TypeId::boolean)) : std::nullopt};
}

Step::Action Parser::return_statement(std::string_view& title) {
  const bool is_next = tokens_.skip("next");
  const bool is_query = !is_next && tokens_.skip("query");
  if (is_next || is_query) {
    title = is_next ? "RETURN NEXT" : "RETURN QUERY";
    if (!function_.returns_set)
      fail(sqlstate::datatype_mismatch, "cannot use {} in a non-SETOF function", title);
  }
  if (is_query) return RunSql{RunSql::Kind::return_query, query({.use = Use::result}, {})};
  const bool takes_value = program_.outputs.empty() && function_.returns_set == is_next &&
                           !program_.result.type.is(TypeId::void_type);
  if (takes_value) return Return{add({select_text({}), Use::value, program_.result}), is_next};
  if (!tokens_.is_at(";")) {
    fail(function_.is_procedure ? sqlstate::syntax_error : sqlstate::datatype_mismatch,
         "{} cannot have a parameter in this function", title);
  }
  return Return{std::nullopt, is_next};
}

RunSql Parser::sql_statement() {
  if (tokens_.is_at_any({";", "end", "else", "elsif", "when", "exception"})) tokens_.fail_syntax();
  RunSql::Kind kind = RunSql::Kind::plain;
  Fragment fragment;
  const char* copied_to = tokens_.peek().text.data();
  for (bool may_be_into = true; !tokens_.is_at(";");) {
    if (!may_be_into || !tokens_.skip("into")) {
      may_be_into = !tokens_.is_at_any({"insert", "merge"});
      const std::string_view text = tokens_.take().text;
      fragment.text.append(std::exchange(copied_to, text.data() + text.size()), text.data() + text.size());
      continue;
    }
    if (kind != RunSql::Kind::plain) fail(sqlstate::syntax_error, "INTO specified more than once");
    kind = tokens_.skip("strict") ? RunSql::Kind::into_strict : RunSql::Kind::into;
    fragment.use = Use::into;
    fragment.targets = targets();
    fragment.text += ' ';
    copied_to = tokens_.peek().text.data();
  }
  return {kind, {add(std::move(fragment))}};
}

RunSql Parser::execute_statement() {
  RunSql made{RunSql::Kind::plain, {.text = expression(TypeId::text, {"into", "using"})}};
  Fragment fragment;
  while (!tokens_.is_at(";")) {
    if (fragment.targets.empty() && tokens_.skip("into")) {
      made.kind = tokens_.skip("strict") ? RunSql::Kind::into_strict : RunSql::Kind::into;
      fragment = {.use = Use::into, .targets = targets()};
    } else {
      if (!made.source.arguments.empty()) tokens_.fail_syntax();
      tokens_.expect("using");
      made.source.arguments = arguments({",", "into"});
    }
  }
  made.source.fragment = add(std::move(fragment));
  return made;
}

// Of FOR or RETURN QUERY.
Source Parser::query(Fragment fragment, Stops stops) {
  Source made;
  if (tokens_.skip("execute")) {
    made.text = expression(TypeId::text, {"using", "loop"});
    if (tokens_.skip("using")) made.arguments = arguments({",", "loop"});
  } else {
    fragment.text = tokens_.text_until(stops);
    if (fragment.text.empty()) tokens_.fail_syntax();
  }
  made.fragment = add(std::move(fragment));
  return made;
}

std::vector<FragmentId> Parser::arguments(Stops stops) {
  std::vector list{expression({}, stops)};
  while (tokens_.skip(",")) list.push_back(expression({}, stops));
  return list;
}

Raise Parser::raise() {
  using enum Raise::Level;
  constexpr std::pair<std::string_view, Raise::Level> levels[] = {
      {"debug", hidden},  {"log", hidden},      {"info", info},
      {"notice", notice}, {"warning", warning}, {"exception", exception}};
  Raise made{.is_again = tokens_.is_at(";")};
  if (made.is_again) return made;
  const auto* level =
      std::ranges::find_if(levels, [&](const auto& each) { return tokens_.skip(each.first); });
  if (level != std::end(levels)) made.level = level->second;
  if (tokens_.is_at_string()) {
    made.format = tokens_.string();
    if (tokens_.skip(",")) made.arguments = arguments({",", "using"});
    const auto places = std::ranges::count(absl::StrReplaceAll(*made.format, {{"%%", ""}}), '%');
    if (places != std::ssize(made.arguments))
      fail(sqlstate::syntax_error, "too {} parameters specified for RAISE",
           places > std::ssize(made.arguments) ? "few" : "many");
  } else if (tokens_.skip("sqlstate")) {
    made.condition = state_code();
  } else if (!tokens_.is_at("using")) {
    made.condition = tokens_.name();
    states_named(made.condition);
  }
  for (bool has_more = tokens_.skip("using"); has_more; has_more = tokens_.skip(",")) {
    const Detail detail = detail_named(tokens_.name(), &DetailName::in_raise);
    if (!tokens_.skip_assignment()) tokens_.fail_syntax();
    made.options.emplace_back(detail, expression({}, {","}));
  }
  return made;
}

std::string Parser::state_code() {
  std::string code = tokens_.string();
  if (!is_state_code(code)) fail(sqlstate::syntax_error, R"(invalid SQLSTATE code "{}")", code);
  return code;
}

Diagnostics Parser::diagnostics() {
  Diagnostics made{.is_stacked = !tokens_.skip("current") && tokens_.skip("stacked")};
  tokens_.expect("diagnostics");
  const int32_t outer_names = names_;
  do {
    const Target assigned = target();
    if (!tokens_.skip_assignment()) tokens_.fail_syntax();
    const std::string name = tokens_.name();
    const Detail detail = detail_named(name, &DetailName::in_diagnostics);
    if ((detail == Detail::row_count) == made.is_stacked) {
      fail(sqlstate::syntax_error, "diagnostics item {} is not allowed in GET {} DIAGNOSTICS", name,
           made.is_stacked ? "STACKED" : "CURRENT");
    }
    const VariableId holder = declare_hidden(made.is_stacked ? TypeId::text : TypeId::int8);
    made.items.push_back({detail, holder,
                          add({.text = "SELECT " + quote_identifier(program_.variables[holder].name),
                               .use = Use::assign,
                               .targets = {assigned}})});
  } while (tokens_.skip(","));
  names_ = outer_names;
  return made;
}

// Few of the language's keywords are reserved, so it is the variable that tells.
bool Parser::is_at_assignment() const {
  size_t after = 1;
  while (tokens_.is_at(".", after) && tokens_.is_at_name(after + 1)) after += 2;
  return tokens_.is_at_name() && (tokens_.is_at("=", after) || tokens_.is_at("[", after) ||
                                  (tokens_.is_at(":", after) && tokens_.is_at("=", after + 1)));
}

Target Parser::target() {
  const std::vector<std::string> name = tokens_.dotted_name();
  const auto found = find(name);
  if (!found) fail(sqlstate::syntax_error, R"("{}" is not a known variable)", fmt::join(name, "."));
  const Variable& variable = program_.variables[found->first];
  if (variable.is_constant)
    fail(conditions::error_in_assignment, R"(variable "{}" is declared CONSTANT)", variable.name);
  return {found->first, found->second < name.size() ? name.back() : ""};
}

std::vector<Target> Parser::targets() {
  std::vector list{target()};
  while (tokens_.skip(",")) list.push_back(target());
  const auto is_row = [&](const Target& each) {
    return each.field.empty() && program_.variables[each.variable].declared.type.is(TypeId::record);
  };
  if (list.size() > 1 && std::ranges::any_of(list, is_row))
    fail(sqlstate::syntax_error, "record variable cannot be part of multiple-item INTO list");
  return list;
}

std::string Parser::select_text(Stops stops) {
  const std::string_view text = tokens_.text_until(stops);
  if (text.empty()) tokens_.fail_syntax();
  return fmt::format("SELECT {}", text);
}

FragmentId Parser::expression(Type type, Stops stops) {
  return add({select_text(stops), Use::value, {type}});
}

FragmentId Parser::add(Fragment fragment) {
  fragment.names = names_;
  fragment.is_unconditional = conditions_ == 0;
  fragment.loop_start = loop_start_;
  program_.fragments.push_back(std::move(fragment));
  return static_cast<FragmentId>(program_.fragments.size() - 1);
}

}  // namespace spillway::sql::procedural
