// Cursors in PL/pgSQL. They are the session's own, so a function can return one to its client.
#include <fmt/format.h>

#include <algorithm>

#include "sql/parser/identifiers.h"
#include "sql/procedural/parser.h"
#include "sql/types/error.h"

namespace spillway::sql::procedural {

void Parser::cursor_declaration(std::string name, Block& block) {
  skip_scroll_option();
  tokens_.expect("cursor");
  const int32_t outer_names = names_;
  add_name(name, std::nullopt);
  BoundCursor bound;
  if (tokens_.skip("(")) {
    do {
      std::string parameter = tokens_.name();
      bound.parameters.push_back(declare(std::move(parameter), declared_type()));
    } while (tokens_.skip(","));
    tokens_.expect(")");
  }
  if (!tokens_.skip("is")) tokens_.expect("for");
  bound.query = tokens_.text_until({});
  bound.names = std::exchange(names_, outer_names);
  tokens_.expect(";");
  const std::string own_name = "SELECT " + quote_literal(name);
  const VariableId cursor = declare(std::move(name), {TypeId::refcursor});
  block.declarations.push_back(
      {cursor, add({.text = own_name, .use = Fragment::Use::assign, .targets = {{cursor}}})});
  bound_cursors_.emplace(cursor, std::move(bound));
}

// Every cursor refuses to go backward, whatever it says here.
void Parser::skip_scroll_option() {
  tokens_.skip("no") ? tokens_.expect("scroll") : void(tokens_.skip("scroll"));
}

VariableId Parser::cursor_variable() {
  const std::vector<std::string> name = tokens_.dotted_name();
  const auto found = find(name);
  if (!found) fail(sqlstate::syntax_error, R"("{}" is not a known variable)", name.back());
  if (program_.variables[found->first].declared.type != TypeId::refcursor)
    fail(sqlstate::datatype_mismatch, R"(variable "{}" must be of type cursor or refcursor)", name.back());
  return found->first;
}

std::vector<FragmentId> Parser::cursor_arguments(const BoundCursor& cursor) {
  std::vector<FragmentId> assignments;
  std::vector<VariableId> missing = cursor.parameters;
  for (const VariableId positional : cursor.parameters) {
    tokens_.expect(assignments.empty() ? "(" : ",");
    auto given = std::ranges::find(missing, positional);
    if (tokens_.is_at(":", 1) && tokens_.is_at("=", 2)) {
      given = std::ranges::find(missing, tokens_.name(),
                                [&](VariableId id) { return program_.variables[id].name; });
      tokens_.skip_assignment();
    }
    if (given == missing.end()) tokens_.fail_syntax();
    assignments.push_back(
        add({.text = select_text({",", ")"}), .use = Fragment::Use::assign, .targets = {{*given}}}));
    missing.erase(given);
  }
  if (!assignments.empty()) tokens_.expect(")");
  return assignments;
}

Source Parser::query_of(const BoundCursor& cursor, Fragment fragment) {
  fragment.text = cursor.query;
  const FragmentId added = add(std::move(fragment));
  program_.fragments.back().names = cursor.names;
  return {added};
}

// After FOR.
bool Parser::try_cursor_loop(Loop& loop) {
  if (!tokens_.is_at("in", 1) || !tokens_.is_at_name(2) ||
      !(tokens_.is_at("(", 3) || tokens_.is_at("loop", 3)))
    return false;
  const size_t start = tokens_.position();
  std::string row = tokens_.name();
  tokens_.expect("in");
  const auto found = find(tokens_.dotted_name());
  const auto bound = found ? bound_cursors_.find(found->first) : bound_cursors_.end();
  if (bound == bound_cursors_.end()) {
    tokens_.go_back_to(start);
    return false;
  }
  loop.arguments = cursor_arguments(bound->second);
  const VariableId record = declare(std::move(row), {TypeId::record});
  loop.control = Loop::OverCursor{
      bound->first,
      query_of(bound->second, {.use = Fragment::Use::into, .targets = {{record}}, .is_for_cursor = true})};
  return true;
}

OpenCursor Parser::open_statement() {
  const VariableId cursor = cursor_variable();
  if (const auto bound = bound_cursors_.find(cursor); bound != bound_cursors_.end())
    return {cursor, cursor_arguments(bound->second), query_of(bound->second, {.use = Fragment::Use::cursor})};
  skip_scroll_option();
  tokens_.expect("for");
  return {cursor, {}, query({.use = Fragment::Use::cursor}, {})};
}

RunSql Parser::fetch_statement(std::string_view verb) {
  std::string beginning = fmt::format("'{} '", verb);
  const auto add_word = [&] { beginning += fmt::format(" || '{} '", tokens_.take().text); };
  if (!tokens_.is_at(";", 1) && !tokens_.is_at("into", 1)) {
    if (tokens_.is_at_any({"next", "prior", "first", "last", "absolute", "relative", "forward", "backward"}))
      add_word();
    reject(verb == "FETCH" && !tokens_.is_at_any({"from", "in"}), "FETCH with a count in a function");
    if (tokens_.is_at("all")) add_word();
    if (!tokens_.is_at_any({"from", "in"}))
      beginning += fmt::format(" || CAST(({}) AS pg_catalog.int8)", tokens_.text_until({"from", "in"}));
    if (!tokens_.skip("in")) tokens_.expect("from");
  }
  const VariableId cursor = cursor_variable();
  Fragment fragment;
  if (verb == "FETCH") {
    tokens_.expect("into");
    fragment = {.use = Fragment::Use::into, .targets = targets()};
  }
  return {RunSql::Kind::fetch, command_for_cursor(beginning + " || ' FROM '", cursor, std::move(fragment))};
}

Source Parser::command_for_cursor(const std::string& beginning, VariableId cursor, Fragment fragment) {
  // Its own name may be hidden here, or absent.
  const int32_t outer_names = names_;
  add_name(" cursor ", cursor);
  const FragmentId text =
      add({fmt::format(R"(SELECT {} || pg_catalog.quote_ident(" cursor "::pg_catalog.text))", beginning),
           Fragment::Use::value,
           {TypeId::text}});
  names_ = outer_names;
  return {add(std::move(fragment)), text};
}

}  // namespace spillway::sql::procedural
