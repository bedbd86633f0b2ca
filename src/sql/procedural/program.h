// Program is the body of a function, parsed, with its variables and their types. It is immutable. The SQL in
// it stays text until it first runs, since an earlier statement may create the tables that it names.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "sql/catalog/stored_function.h"
#include "sql/planner/variables.h"

namespace spillway::sql::procedural {

// Places in Program::variables and Program::fragments.
using VariableId = uint32_t;
enum class FragmentId : uint32_t {};
// Tells a block or a loop from all others.
enum class LabelId : uint32_t {};

struct Variable {
  // Its fields are those of whatever row it holds.
  bool is_record() const { return declared.type == TypeId::record; }

  std::string name;
  DeclaredType declared;
  std::string shape = {};  // If it has a named row type.
  bool is_constant = false;
  bool not_null = false;
};

// The names that are visible in one place form a chain, from the innermost outward. The variables of a block
// come before its label.
struct Name {
  static constexpr int32_t none = -1;

  std::string text;
  std::optional<VariableId> variable;  // Nothing for a label, which may be empty.
  int32_t outer = none;
};

struct Target {
  VariableId variable = 0;
  std::string field = {};
  std::optional<FragmentId> subscript = {};
};

// An expression or a statement in SQL.
struct Fragment {
  // What becomes of each row that it gives.
  enum class Use : uint8_t {
    discard,
    value,     // Its one column is converted to `type`, unless that is unknown.
    into,      // Its columns go to the targets, or all of them to one that is a row.
    assign,    // Its one column goes to the one target.
    elements,  // Each element of its one column does.
    result,    // Its columns make a result of the function.
    cursor,    // They are fetched later.
  };

  std::string text;  // An expression follows SELECT. It is empty for EXECUTE, which computes its text.
  Use use = Use::discard;
  DeclaredType type = {};
  std::vector<Target> targets = {};
  int32_t names = Name::none;
  bool is_unconditional = false;  // No condition or loop encloses it.
  int32_t loop_start = 0;         // The first fragment in the body of the innermost loop around it.
  bool is_for_cursor = false;     // So it must be planned as a query, even if it is one expression.
};

// Fragments are numbered in the order of the text.
struct FragmentRange {
  int32_t first = 0;
  int32_t end = 0;
};

// A statement as it is written, or EXECUTE.
struct Source {
  FragmentId fragment{};
  std::optional<FragmentId> text = {};
  std::vector<FragmentId> arguments = {};
};

struct Step;
using Steps = std::vector<Step>;

struct Block {
  struct Declaration {
    VariableId variable;
    std::optional<FragmentId> value;
  };
  struct Handler {
    std::vector<std::string> states;  // An empty one stands for OTHERS.
    Steps steps;
  };

  LabelId label{};
  std::vector<Declaration> declarations = {};
  Steps steps;
  std::vector<Handler> handlers;
  VariableId error_variables = 0;  // SQLSTATE, and then SQLERRM.
};

struct Assign {
  FragmentId value;
};

// IF and CASE.
struct Choice {
  struct Branch {
    FragmentId condition;
    Steps steps;
  };

  std::optional<FragmentId> subject;  // It is assigned to a variable that the conditions read.
  std::vector<Branch> branches;
  std::optional<Steps> otherwise;  // Nothing for a CASE without ELSE, which fails.
};

struct Loop {
  struct While {
    std::optional<FragmentId> condition;
  };
  struct Range {
    VariableId counter;
    FragmentId from;
    FragmentId to;
    std::optional<FragmentId> step;
    bool is_reverse;
  };
  struct Elements {
    FragmentId array;
  };
  struct OverCursor {
    VariableId cursor;
    Source query;
  };

  LabelId label{};
  std::variant<While, Range, Source, Elements, OverCursor> control = {};
  std::vector<FragmentId> arguments = {};  // For a loop over a cursor. They assign to its parameters.
  Steps steps;
  FragmentRange body = {};
  bool may_end_transaction = false;  // As for a Program.
};

// EXIT and CONTINUE.
struct Jump {
  LabelId label;
  bool is_exit;
  std::optional<FragmentId> condition;
};

// RETURN and RETURN NEXT. Without a value they take that of the OUT parameters.
struct Return {
  std::optional<FragmentId> value;
  bool is_next = false;
};

struct RunSql {
  enum class Kind : uint8_t {
    plain,  // It must return no rows, unless it is a CALL or dynamic.
    perform,
    into,
    into_strict,
    return_query,
    return_first,  // The last statement of an SQL function.
    fetch,         // FETCH or MOVE. Their text is computed, since a variable holds the cursor's name.
  };

  Kind kind;
  Source source;
};

struct OpenCursor {
  VariableId cursor;
  std::vector<FragmentId> arguments;  // As in Loop.
  Source source;
};

// COMMIT and ROLLBACK.
struct EndTransaction {
  bool commits;
  bool chains;
};

// The fields of an error, and what else GET DIAGNOSTICS can ask for.
enum class Detail : uint8_t {
  state,
  message,
  detail,
  hint,
  column,
  constraint,
  table,
  schema,
  context,
  row_count
};

struct Raise {
  enum class Level : uint8_t { hidden, info, notice, warning, exception };

  Level level = Level::exception;
  bool is_again = false;
  std::string condition = {};  // A name or a SQLSTATE.
  std::optional<std::string> format = {};
  std::vector<FragmentId> arguments = {};
  std::vector<std::pair<Detail, FragmentId>> options = {};
};

struct Assert {
  FragmentId condition;
  std::optional<FragmentId> message;
};

struct Diagnostics {
  // The detail is put into a variable without a name, and the fragment takes it from there.
  struct Item {
    Detail detail;
    VariableId variable;
    FragmentId assignment;
  };

  bool is_stacked = false;
  std::vector<Item> items = {};
};

struct Step {
  using Action = std::variant<Block, Assign, Choice, Loop, Jump, Return, RunSql, Raise, Assert, Diagnostics,
                              OpenCursor, EndTransaction>;

  Action action;
  int line = 0;
  std::string_view title = {};  // A literal, for the context of an error.
};

// The variables of a trigger's function, in order.
enum class TriggerVariable : uint8_t {
  new_row,
  old_row,
  name,
  when,
  level,
  operation,
  table_oid,
  relation_name,
  table_name,
  table_schema,
  argument_count,
  arguments
};

struct Program {
  // What a name of one to three parts means: a variable, and the number of parts that name it.
  std::optional<std::pair<VariableId, size_t>> find(int32_t innermost,
                                                    std::span<const std::string_view> name) const;
  const Fragment& operator[](FragmentId id) const { return fragments[static_cast<size_t>(id)]; }

  // First come the parameters, as $1 and so on number them, or else the variables of a trigger.
  std::vector<Variable> variables;
  size_t parameters = 0;
  std::vector<VariableId> inputs;
  std::vector<VariableId> outputs;
  VariableId found = 0;
  std::vector<Name> names;
  Variables::Precedence precedence = Variables::Precedence::neither;
  std::vector<Fragment> fragments;
  FragmentId discarded{};  // For the statements of an EXECUTE that come before its last.
  Steps steps;
  bool may_end_transaction = false;  // It has a COMMIT, a ROLLBACK, a CALL or a DO.
  DeclaredType result;
  std::string result_shape;  // If the result is a row whose fields are known.
};

}  // namespace spillway::sql::procedural
