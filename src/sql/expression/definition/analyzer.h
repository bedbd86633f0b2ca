// Analyzer turns the parse tree of a default or a check into a Term. The Binder must have accepted the
// same tree, so the errors of a wrong expression are not repeated here. A forged one gives some Term, or
// XX001.
#pragma once

#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "sql/expression/definition/term.h"
#include "sql/parser/ast/expressions.h"
#include "sql/types/arena.h"
#include "sql/types/error.h"
#include "sql/types/time_zone.h"

namespace spillway::sql {

// What the text of a definition depends on, besides the definition.
struct DefinitionContext {
  struct Declared {
    Type type;
    std::string domain;  // Its name, if it is one.
  };

  struct Callee {
    std::string name;
    std::vector<Declared> arguments;
    size_t spread;  // How many of the last ones make up a variadic parameter.
    Declared result;
  };

  std::function<Declared(std::string_view column)> type_of_column;
  std::string_view name_of_row = {};  // That of the table, unless a column has it too.
  // How an object is to be named, given how a literal of regclass or its kin names it.
  std::function<std::string(TypeId kind, std::string_view written)> name_of_object;
  std::function<bool(TypeId kind, std::string_view written)> is_looked_up_late;
  std::function<Declared(const ast::TypeName&)> find_type;
  std::function<std::string(Type)> name_of_type;
  // Nothing for a built-in function.
  std::function<std::optional<Callee>(const ast::FunctionCall&)> find_function;
  // Nothing unless PostgreSQL has that built-in function only with an extension.
  std::function<std::optional<std::string>(std::string_view)> name_of_extension_function;
  TimeContext time;
  bool keeps_qualifiers = false;  // For OLD and NEW.
};

class Analyzer {
 public:
  explicit Analyzer(const DefinitionContext& context) : context_(context) {}

  // As it is stored in a column of this type. Type unknown leaves it as it is.
  TermPointer analyze_as(const ast::Expr& node, Type type);

 private:
  TermPointer analyze(const ast::Expr& node);
  TermPointer analyze(const ast::ColumnRef& reference);
  static TermPointer analyze(const ast::Star& star);
  TermPointer analyze(const ast::TypeCast& cast);
  TermPointer analyze(const ast::ArrayExpr& written);
  TermPointer analyze(const ast::RowExpr& row);
  TermPointer analyze(const ast::FieldSelect& selection);
  TermPointer analyze(const ast::Collate& clause);
  TermPointer analyze(const ast::Connective& connective);
  TermPointer analyze(const ast::IsTest& test);
  TermPointer analyze(const ast::CaseExpr& written);
  TermPointer analyze(const ast::FirstOf& first);
  TermPointer analyze(const ast::OperatorCall& written);
  TermPointer analyze(const ast::AnyOrAll& written);
  TermPointer analyze(const ast::NullIf& written);
  TermPointer analyze(const ast::IsDistinct& written);
  TermPointer analyze(const ast::Between& between);
  TermPointer analyze(const ast::InList& written);
  TermPointer analyze(const ast::Subscript& written);
  TermPointer analyze(const ast::FunctionCall& written);
  static TermPointer analyze(const ast::Literal& constant);
  static TermPointer analyze(const ast::KeywordFunction& function);
  template <typename Other>
  static TermPointer analyze(const Other& /*content*/) {
    unsupported("showing an expression of this form");
  }

  Terms analyze_all(ast::Exprs list);
  TermPointer analyze_distinction(const ast::Expr& left, const ast::Expr& right);
  TermPointer analyze_binary(std::string_view symbol, const ast::Expr& left, const ast::Expr& right);
  TermPointer stored_call(const ast::FunctionCall& written, const DefinitionContext::Callee& callee,
                          Terms arguments);
  TermPointer passed_as(TermPointer argument, const DefinitionContext::Declared& parameter);
  TermPointer interval_call(const ast::FunctionCall& written, Terms arguments);
  TermPointer sequence_call(std::string_view name, Terms arguments);

  TermPointer apply_operator(std::string_view symbol, Terms operands);
  TermPointer quantify(std::string_view symbol, bool is_any, TermPointer left, TermPointer array);
  // Brings them to a common type.
  Term unified(TermKind kind, std::string text, Terms arguments);
  TermPointer row_of_type(Term row, Type type);
  // The first leaves the type's modifier alone, and the second enforces it.
  TermPointer converted(TermPointer term, Type type, bool is_implicit = true);
  TermPointer coerced(TermPointer term, Type type, bool is_implicit);

  const DefinitionContext& context_;
  Arena arena_;
};

}  // namespace spillway::sql
