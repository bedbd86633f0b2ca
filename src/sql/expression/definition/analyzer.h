// Analyzer turns the parse tree of a default or a check into a Term. The Binder must have accepted the
// same tree, so the errors of a wrong expression are not repeated here.
#pragma once

#include <functional>
#include <string_view>

#include "sql/expression/definition/term.h"
#include "sql/parser/nodes.h"
#include "sql/types/time_zone.h"

namespace spillway::sql {

// What the text of a definition depends on, besides the definition.
struct DefinitionContext {
  std::function<Type(std::string_view column)> type_of_column;
  // How a sequence is to be named, given how the definition names it.
  std::function<std::string(std::string_view written)> name_of_sequence;
  TimeContext time;
};

class Analyzer {
 public:
  explicit Analyzer(const DefinitionContext& context) : context_(context) {}

  // As it is stored in a column of this type.
  TermPointer analyze_as(const Node& node, Type type);

 private:
  TermPointer analyze(const Node& node);
  Terms analyze_all(NodeList list);
  TermPointer analyze_cast(const PgQuery__TypeCast& cast);
  TermPointer analyze_connective(const PgQuery__BoolExpr& connective);
  TermPointer analyze_case(const PgQuery__CaseExpr& choice);
  TermPointer analyze_operation(const PgQuery__AExpr& operation);
  TermPointer analyze_binary(std::string_view symbol, const Node& left, const Node& right);
  TermPointer analyze_distinction(const PgQuery__AExpr& operation);
  TermPointer analyze_between(const PgQuery__AExpr& between);
  TermPointer analyze_in(std::string_view symbol, const Node& left, NodeList items);
  TermPointer analyze_call(const PgQuery__FuncCall& call);
  TermPointer sequence_call(std::string_view name, Terms arguments);

  TermPointer apply_operator(std::string_view symbol, Terms operands);
  TermPointer quantify(std::string_view symbol, bool is_any, TermPointer left, TermPointer array);
  // Brings them to a common type.
  Term unified(TermKind kind, std::string text, Terms arguments);
  // The first leaves the type's modifier alone, and the second enforces it.
  TermPointer converted(TermPointer term, Type type, bool is_implicit = true);
  TermPointer coerced(TermPointer term, Type type, bool is_implicit);

  const DefinitionContext& context_;
  Arena arena_;
};

}  // namespace spillway::sql
