// ALTER TYPE ... RENAME VALUE. A value holds its label (EN1), and stored text spells it out. So the tables
// that have such values are rewritten, and their texts respelled.
#include <algorithm>
#include <set>

#include "sql/catalog/partitions.h"
#include "sql/catalog/references.h"
#include "sql/catalog/stored_function.h"
#include "sql/catalog/stored_view.h"
#include "sql/ddl/lookup.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_draft.h"
#include "sql/executor/session_state.h"
#include "sql/expression/arrays.h"
#include "sql/expression/strict.h"
#include "sql/expression/tree.h"
#include "sql/parser/deparse.h"
#include "sql/parser/identifiers.h"
#include "sql/parser/lexer.h"
#include "sql/planner/table_rules.h"
#include "sql/types/name.h"

namespace spillway::sql {
namespace {

// The arguments are a value, and the one with the new label.
Value relabelled(Value value, Value renamed) {
  return EnumValue(value).rank() == EnumValue(renamed).rank() ? renamed : value;
}

class LabelChange {
 public:
  LabelChange(const ast::RenameLabelStmt& statement, Execution& execution, const UserType& type)
      : statement_(statement),
        execution_(execution),
        session_(execution.session()),
        type_(type),
        before_(session_) {}

  // Before the type is stored.
  std::vector<std::shared_ptr<const Table>> lock_tables() {
    reject(!session_.catalog.dependents_in_other_sessions(type_.id).empty(),
           "renaming a value of an enum that another session's temporary object uses");
    std::vector<std::shared_ptr<const Table>> tables;
    const std::shared_ptr<const Schema> schema = session_.catalog.schema();
    for (const Object* dependent : schema->dependents_of(type_.id)) {
      reject(dependent->kind() == ObjectKind::type,
             "renaming a value of an enum that another type is made of");
      if (dependent->kind() != ObjectKind::table) continue;
      if (const auto table = session_.catalog.lock(dependent->id, LockMode::alter))
        tables.push_back(std::static_pointer_cast<const Table>(table));
    }
    before_.plan.schema = session_.catalog.schema();
    std::set<ObjectId> visited;
    require_unmentioned_by_dependents_of(type_.id, visited);
    return tables;
  }

  // Afterwards.
  void convert(const std::shared_ptr<const Table>& old, const EnumLabel& label) {
    require_no_open_query(session_, *old);
    TableDraft draft(execution_, old);
    Arena& arena = before_.planner.arena();
    const Expression* renamed = make_constant(type_.type, EnumValue::pack(label, arena), arena);
    const auto conversion = [&](const Expression* value) {
      return make_node({.kind = ExpressionKind::function,
                        .is_strict = true,
                        .type = type_.type,
                        .evaluator = strict<relabelled>,
                        .name = "RENAME VALUE"},
                       std::array{value, renamed}, arena);
    };
    for (uint32_t position = 0; position < old->columns.size(); ++position) {
      const Type type = old->columns[position].type;
      if (type.element() != type_.type) continue;
      reject(std::ranges::count(partition_columns(*old), position) > 0,
             "renaming a value of an enum in a partition key");
      const Expression* value = make_column(position, type, "", arena);
      draft.convert_values(
          position, type.is_array
                        ? make_array_cast(value, conversion(make_column(0, type_.type, "", arena)), arena)
                        : conversion(value));
    }
    draft.respell_texts([&](std::string& text, TableDraft::TextBinder bind) { respell(text, bind); });
    draft.alter("ALTER TYPE", LockMode::exclusive);
  }

 private:
  void require_unmentioned_by_dependents_of(ObjectId id, std::set<ObjectId>& visited) const {
    const std::string quoted = quote_literal(statement_.old_label);
    const auto mentions = [&](const std::string& text) {
      Lexer lexer(text);
      for (Token token = lexer.next(); token.kind != TokenKind::end; token = lexer.next()) {
        if ((token.kind == TokenKind::plain_string || token.kind == TokenKind::other_string) &&
            token.text.find(quoted.substr(1, quoted.size() - 2)) != std::string_view::npos)
          return true;
      }
      return false;
    };
    check_stack_depth();
    for (const Object* dependent : execution_.schema().dependents_of(id)) {
      if (!visited.insert(dependent->id).second) continue;
      const auto* view = view_in(*dependent);
      const auto* function = dependent->as<StoredFunction>();
      if ((view != nullptr && mentions(view->query)) ||
          (function != nullptr &&
           std::ranges::any_of(function->parameters, mentions, &FunctionParameter::default_text)))
        unsupported(fmt::format("renaming a value of an enum that {} {} may mention",
                                name_of(dependent->kind()), dependent->name));
      if (id == type_.id || view != nullptr) require_unmentioned_by_dependents_of(dependent->id, visited);
    }
  }

  // Only the binder knows which literals are of the enum. So it is shown each in turn with a label that is
  // too long.
  void respell(std::string& text, TableDraft::TextBinder bind) {
    const auto has_unknown_label = [&](const std::string& tried, Planner& planner) {
      try {
        bind(StoredExpression(tried).node(), planner);
        return false;
      } catch (const SqlError& error) {
        if (error.state.code.substr(0, 2) != "22") throw;
        return error.message.find(fmt::format("enum {}:", type_.name)) != std::string::npos;
      }
    };
    const StoredExpression stored(text);
    Respellings respellings;
    walk(stored.node(), [&](const ast::Expr& node) {
      const auto* literal = node.as<ast::Literal>();
      if (literal != nullptr && literal->kind == ast::Literal::Kind::string &&
          literal->text == statement_.old_label &&
          has_unknown_label(
              deparse_expression(stored.node(), {{literal->offset, std::string(max_name_bytes + 1, '?')}}),
              before_.planner))
        respellings[literal->offset] = statement_.new_label;
      return true;
    });
    if (!respellings.empty()) text = deparse_expression(stored.node(), respellings);
    DefinitionPlanner after(session_);
    reject(has_unknown_label(text, after.planner),
           "renaming a value of an enum that a table's definition has in an array literal");
  }

  const ast::RenameLabelStmt& statement_;
  Execution& execution_;
  SessionState& session_;
  const UserType& type_;
  DefinitionPlanner before_;
};

}  // namespace

void rename_label(const ast::RenameLabelStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  UserType type =
      *lock_named(session, ast::ObjectType::type, statement.type, LockMode::exclusive)->as<UserType>();
  if (type.is_domain || type.is_composite())
    fail(sqlstate::wrong_object_type, "{} is not an enum", type.name);
  const auto label = std::ranges::find(type.labels, statement.old_label, &EnumLabel::text);
  if (label == type.labels.end())
    fail(sqlstate::invalid_parameter_value, R"("{}" is not an existing enum label)", statement.old_label);
  if (std::ranges::count(type.labels, statement.new_label, &EnumLabel::text) > 0)
    fail(sqlstate::duplicate_object, R"(enum label "{}" already exists)", statement.new_label);
  if (statement.new_label.size() > max_name_bytes)
    fail(sqlstate::invalid_name, R"(invalid enum label "{}")", statement.new_label);
  LabelChange change(statement, execution, type);
  const std::vector<std::shared_ptr<const Table>> tables = change.lock_tables();
  label->text = statement.new_label;
  session.catalog.store(type);
  for (const auto& table : tables) change.convert(table, *label);
}

}  // namespace spillway::sql
