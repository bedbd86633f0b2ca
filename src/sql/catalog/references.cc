#include "sql/catalog/references.h"

#include <algorithm>
#include <charconv>
#include <set>

#include "sql/catalog/user_type.h"
#include "sql/parser/deparse.h"

namespace spillway::sql {

namespace {

struct NameOperand {
  const ast::Expr* value = nullptr;  // Null unless the node takes an operand as regclass or one of its kin.
  TypeId kind = TypeId::regclass;
};

NameOperand name_operand(const ast::Expr& node) {
  if (const auto* cast = node.as<ast::TypeCast>(); cast != nullptr && !cast->type.is_array) {
    for (const TypeId kind :
         {TypeId::regclass, TypeId::regtype, TypeId::regnamespace, TypeId::regproc, TypeId::regprocedure}) {
      if (cast->type.name.name == to_string(Type(kind))) return {cast->operand, kind};
    }
  }
  const auto* call = node.as<ast::FunctionCall>();
  if (call == nullptr || call->arguments.empty()) return {};
  const std::string_view name = call->name.name;
  return {name == "nextval" || name == "currval" || name == "setval" ? &call->arguments.front() : nullptr};
}

}  // namespace

StoredExpression::StoredExpression(const std::string& text, ParseTree::Origin origin)
    : tree_(std::string(prefix) + text, origin) {
  const ast::Stmt& statement = tree_.statements().front();
  if (const auto* refused = statement.as<ast::RefusedStmt>()) refused->raise();
  const auto* select = statement.as<ast::SelectStmt>();
  if (select == nullptr || select->targets.size() != 1) {
    fail(sqlstate::data_corrupted, "a stored default or check is not an expression");
  }
}

void for_each_name_literal(const ast::Expr& expression,
                           absl::FunctionRef<void(const ast::Literal&, TypeId)> visit) {
  walk(expression, [&](const ast::Expr& node) {
    const auto [operand, kind] = name_operand(node);
    const auto* literal = operand == nullptr ? nullptr : operand->as<ast::Literal>();
    if (literal != nullptr && literal->kind == ast::Literal::Kind::string) visit(*literal, kind);
    return true;
  });
}

bool may_have_name_literals(std::string_view text) {
  return std::ranges::any_of(std::array{"val('", " reg", ".reg"},
                             [&](const char* sign) { return text.find(sign) != std::string_view::npos; });
}

std::string text_of(ObjectId id) { return std::to_string(static_cast<uint32_t>(id)); }

std::optional<ObjectId> id_in(std::string_view text) {
  uint32_t id = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), id);
  return error == std::errc() && end == text.end() ? std::optional(ObjectId{id}) : std::nullopt;
}

std::string next_value_text(ObjectId sequence) { return fmt::format("nextval('{}')", text_of(sequence)); }

std::optional<ObjectId> sequence_of_default(std::string_view text) {
  // As deparse_expression() writes the call without a cast and with one.
  constexpr std::pair<std::string_view, std::string_view> forms[] = {{"nextval('", "')"},
                                                                     {"nextval(CAST('", "' AS regclass))"}};
  for (const auto& [before, after] : forms) {
    if (text.starts_with(before) && text.substr(before.size()).ends_with(after)) {
      return id_in(text.substr(before.size(), text.size() - before.size() - after.size()));
    }
  }
  return std::nullopt;
}

std::vector<std::string_view> names_of_columns(const Table& table) {
  std::vector<std::string_view> names;
  names.reserve(table.columns.size());
  for (const Column& column : table.columns) names.emplace_back(column.name);
  return names;
}

std::string requalified(const std::string& text, const Table& table) {
  return deparse_renamed(StoredExpression(text).node(), {table.name, names_of_columns(table)});
}

bool mentions_column(const std::string& text, std::string_view column) {
  bool is_found = false;
  walk(StoredExpression(text).node(), [&](const ast::Expr& node) {
    is_found |= node.is<ast::ColumnRef>() && node.as<ast::ColumnRef>()->column == column;
    return !is_found;
  });
  return is_found;
}

void for_each_type_name(const ast::Expr& expression, absl::FunctionRef<void(const ast::TypeName&)> visit) {
  walk(expression, [&](const ast::Expr& node) {
    if (const auto* cast = node.as<ast::TypeCast>()) visit(cast->type);
    return true;
  });
}

void add_dependencies(ObjectAddress from, const std::string& text, std::set<ObjectDependency>& found) {
  const auto add = [&](std::optional<ObjectId> id) {
    if (id) found.insert({from, {*id}});
  };
  if (const std::optional<ObjectId> sequence = sequence_of_default(text)) return add(sequence);
  if (!may_have_name_literals(text) && text.find("pg_catalog.\"") == std::string::npos) return;
  const StoredExpression stored(text);
  for_each_name_literal(stored.node(),
                        [&](const ast::Literal& literal, TypeId /*kind*/) { add(id_in(literal.text)); });
  for_each_type_name(stored.node(), [&](const ast::TypeName& type) { add(stored_type_id(type.name)); });
  walk(stored.node(), [&](const ast::Expr& node) {
    if (const auto* call = node.as<ast::FunctionCall>()) add(stored_type_id(call->name));
    return true;
  });
}

void record_dependencies(Table& table) {
  std::set<ObjectDependency> found;
  for (size_t position = 0; const Column& column : table.columns) {
    const ObjectAddress address{table.id, table.number_of_column(position++)};
    add_dependencies(address, column.default_text, found);
    for (const ObjectId type : {column.domain, DeclaredType{column.type}.definition()}) {
      if (type != ObjectId{}) found.insert({address, {type}});
    }
  }
  for (const Check& check : table.checks) add_dependencies({check.id}, check.text, found);
  for (const Index& index : table.indexes) {
    for_each_text_of(index, [&](const std::string& text) { add_dependencies({index.id}, text, found); });
  }
  for (const Trigger& trigger : table.triggers) {
    found.insert(ObjectDependency{.from = {trigger.id}, .on = {trigger.function}});
    add_dependencies({trigger.id}, trigger.condition, found);
    for (const std::vector<int16_t>* numbers : {&trigger.columns, &trigger.condition_columns}) {
      for (const int16_t number : *numbers)
        found.insert(ObjectDependency{.from = {trigger.id}, .on = {table.id, number}});
    }
  }
  for (const ForeignKey& key : table.foreign_keys) {
    for (const ObjectId needed : {key.parent, key.parent_index})
      found.insert(ObjectDependency{.from = {key.id}, .on = {needed}});
  }
  if (table.is_partition()) found.insert({{table.id}, {table.partition_of.table}, DependencyKind::automatic});
  if (table.definition)
    found.insert(table.definition->dependencies.begin(), table.definition->dependencies.end());
  table.dependencies.assign(found.begin(), found.end());
}

}  // namespace spillway::sql
