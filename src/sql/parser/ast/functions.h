// The statements about functions, procedures and triggers.
#pragma once

#include <optional>
#include <string_view>

#include "sql/parser/ast/statements.h"

namespace spillway::sql::ast {

// With a column it is table.column%TYPE, and the type's name is that of the table.
struct TypeSource {
  TypeName type;
  std::string_view column;
};

struct ParameterDef {
  std::string_view name;
  TypeSource type;
  char mode;  // As in pg_proc.proargmodes.
  const Expr* default_value;
};

// The brackets after the name of a function that exists.
struct Signature {
  List<ParameterDef> parameters;
};

struct FunctionOptions {
  List<Option> properties;
  List<SetStmt> settings;
};

struct CreateFunctionStmt {
  ObjectName name;
  List<ParameterDef> parameters;
  const TypeSource* result;
  FunctionOptions options;  // With the language and the body.
  bool returns_set;
  bool is_procedure;
  bool or_replace;
};

struct CreateAggregateStmt {
  ObjectName name;
  List<ParameterDef> parameters;
  bool or_replace;
  const TypeSource* state = nullptr;
  ObjectName step = {};
  ObjectName finish = {};
  std::optional<std::string_view> initial = {};
  std::string_view parallel = {};
};

struct AlterFunctionStmt {
  ObjectType type;
  ObjectName function;
  FunctionOptions options;
};

struct DoStmt {
  List<Option> options;
};

struct CallStmt {
  const FunctionCall* call;
};

struct CreateCompositeStmt {
  ObjectName type;
  List<ColumnDef> fields;
};

struct CreateTriggerStmt {
  std::string_view name;
  ObjectName table;
  ObjectName function;
  List<std::string_view> arguments;
  Identifiers columns;  // Of UPDATE OF.
  const Expr* condition;
  uint8_t type;  // The bits of pg_trigger.tgtype.
  bool is_constraint;
  bool is_deferrable;
  bool is_initially_deferred;
  bool or_replace;
  std::string_view old_table;
  std::string_view new_table;
};

// Any statement about a trigger that exists.
struct AlterTriggerStmt {
  enum class Action : uint8_t { drop, rename, comment, enable };

  Action action;
  ObjectName table;
  std::string_view trigger;  // Empty for all.
  std::string_view value;    // The new name, the comment, or the letter of pg_trigger.tgenabled.
  bool if_exists = false;
  bool includes_foreign_keys = false;  // ALL, as opposed to USER.
};

}  // namespace spillway::sql::ast
