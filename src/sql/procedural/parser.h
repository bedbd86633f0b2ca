// Parser reads the blocks, declarations and control structures of a body. It only finds where each piece of
// SQL ends, and leaves the rest to the grammar. Its library has a parser for PL/pgSQL too, which refuses
// valid bodies (journal/functions-and-triggers.md).
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/table.h"
#include "sql/executor/session_state.h"
#include "sql/procedural/program.h"
#include "sql/procedural/tokens.h"

namespace spillway::sql::procedural {

class Parser {
 public:
  // `table` is that of the trigger which calls the function. Without one, NEW and OLD are records.
  static Program parse(const StoredFunction& function, const Table* table, const SessionState& session);

 private:
  using Stops = Tokens::Stops;

  struct Enclosing {
    std::string name;
    LabelId label;
    bool is_loop;
  };

  // A variable that was declared with its query.
  struct BoundCursor {
    std::vector<VariableId> parameters;
    std::string query;
    int32_t names = Name::none;
  };

  Parser(const StoredFunction& function, const SessionState& session)
      : function_(function), session_(session), tokens_(function.body) {}

  // parse_blocks.cc
  void declare_parameters(const Table* table);
  void parse_sql_body();
  void parse_plpgsql_body();
  Block block(const std::string& label);
  void declaration(Block& block);
  DeclaredType declared_type();
  DeclaredType type_copied_from(std::span<const std::string> name);
  Block::Handler handler();
  std::string label();
  LabelId enter(const std::string& label, bool is_loop);
  void leave(int32_t outer_names);
  VariableId declare(std::string name, DeclaredType declared);
  // Its name is none that a body would use.
  VariableId declare_hidden(Type type);
  void add_name(std::string text, std::optional<VariableId> variable);
  std::optional<std::pair<VariableId, size_t>> find(std::span<const std::string> name) const;

  // parse_cursors.cc
  void cursor_declaration(std::string name, Block& block);
  void skip_scroll_option();
  VariableId cursor_variable();
  std::vector<FragmentId> cursor_arguments(const BoundCursor& cursor);
  Source query_of(const BoundCursor& cursor, Fragment fragment);
  bool try_cursor_loop(Loop& loop);
  OpenCursor open_statement();
  RunSql fetch_statement(std::string_view verb);
  Source command_for_cursor(const std::string& beginning, VariableId cursor, Fragment fragment);

  // parse_steps.cc
  Steps steps(Stops stops);
  Steps conditional_steps(Stops stops);
  Step step();
  Step::Action simple_action(std::string_view& title);
  Choice if_statement();
  Choice case_statement();
  Loop loop(const std::string& label, std::string_view& title);
  decltype(Loop::control) for_control(std::string_view& title);
  Jump jump();
  Step::Action return_statement(std::string_view& title);
  RunSql sql_statement();
  RunSql execute_statement();
  Source query(Fragment fragment, Stops stops);
  std::vector<FragmentId> arguments(Stops stops);
  Raise raise();
  std::string state_code();
  Diagnostics diagnostics();
  bool is_at_assignment() const;
  Target target();
  std::vector<Target> targets();
  std::string select_text(Stops stops);
  FragmentId expression(Type type, Stops stops = {});
  FragmentId add(Fragment fragment);

  const StoredFunction& function_;
  const SessionState& session_;
  Tokens tokens_;
  Program program_;
  int32_t names_ = Name::none;
  std::vector<Enclosing> enclosing_;
  std::map<VariableId, BoundCursor> bound_cursors_;
  uint32_t labels_ = 0;
  int32_t loop_start_ = 0;
  size_t conditions_ = 0;  // Those around the statement that is being read.
};

}  // namespace spillway::sql::procedural
