#include "sql/parser/ast/queries.h"

#include <absl/strings/ascii.h>

#include "sql/parser/ast/statements.h"

namespace spillway::sql::ast {
namespace {

struct OutputName {
  std::string text = "?column?";
  bool is_firm = false;  // A name that is taken from a type or from CASE yields to an outer cast.
};

OutputName firm(std::string_view text) { return {std::string(text), true}; }
OutputName from_keyword(std::string_view keyword) {
  return {absl::AsciiStrToLower(std::string(keyword)), true};
}

OutputName unless_firm(OutputName inner, std::string_view text) {
  return inner.is_firm ? inner : OutputName{std::string(text)};
}

OutputName name_of(const SubqueryExpr& subquery) {
  if (subquery.kind == SubqueryExpr::Kind::exists) return firm("exists");
  if (subquery.kind == SubqueryExpr::Kind::array) return firm("array");
  if (subquery.kind != SubqueryExpr::Kind::scalar || subquery.select->targets.empty()) return {};
  return {column_name(subquery.select->targets.front()), true};
}

OutputName name_of(const Expr* expr) {
  if (expr == nullptr) return {};
  if (const auto* column = expr->as<ColumnRef>()) return firm(column->column);
  if (const auto* call = expr->as<FunctionCall>()) return firm(call->name.name);
  if (const auto* field = expr->as<FieldSelect>()) return firm(field->field);
  if (const auto* cast = expr->as<TypeCast>())
    return unless_firm(name_of(cast->operand), cast->type.name.name);
  if (const auto* choice = expr->as<CaseExpr>()) return unless_firm(name_of(choice->otherwise), "case");
  if (const auto* element = expr->as<Subscript>()) return name_of(element->array);
  if (const auto* collate = expr->as<Collate>()) return name_of(collate->operand);
  if (const auto* first = expr->as<FirstOf>()) return from_keyword(first->keyword());
  if (const auto* function = expr->as<KeywordFunction>()) return from_keyword(function->keyword());
  if (const auto* subquery = expr->as<SubqueryExpr>()) return name_of(*subquery);
  if (expr->is<RowExpr>()) return firm("row");
  if (expr->is<NullIf>()) return firm("nullif");
  return expr->is<ArrayExpr>() ? firm("array") : OutputName{};
}

}  // namespace

const Expr* sole_expression(const Stmt& statement) {
  const auto* select = statement.as<SelectStmt>();
  if (select == nullptr || select->targets.size() != 1 || !select->from.empty() || select->with != nullptr ||
      select->where != nullptr || select->having != nullptr || select->limit != nullptr ||
      select->offset != nullptr || select->distinct || select->has_group_by() || !select->order_by.empty()) {
    return nullptr;
  }
  const Expr* value = select->targets.front().value;
  return value->is<Star>() ? nullptr : value;
}

std::string column_name(const SelectItem& item) {
  return item.alias.empty() ? name_of(item.value).text : std::string(item.alias);
}

}  // namespace spillway::sql::ast
