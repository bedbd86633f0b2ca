#include "sql/ddl/sequence_users.h"

#include <algorithm>

#include "sql/parser/identifiers.h"
#include "sql/planner/table_rules.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

// Null unless it is a call of nextval or its kin with a quoted name. As in PostgreSQL, a cast to text asks
// for whichever sequence has that name at the time.
const ast::Literal* sequence_argument(const ast::Expr& node) {
  const auto* call = node.as<ast::FunctionCall>();
  if (call == nullptr || call->arguments.empty()) return nullptr;
  if (call->name.name != "nextval" && call->name.name != "currval" && call->name.name != "setval")
    return nullptr;
  const ast::Expr* argument = &call->arguments.front();
  const auto* cast = argument->as<ast::TypeCast>();
  if (cast != nullptr && cast->type.name.name == "regclass") argument = cast->operand;
  const auto* literal = argument->as<ast::Literal>();
  return literal != nullptr && literal->kind == ast::Literal::Kind::string ? literal : nullptr;
}

// Empty if no sequence can have that name.
std::string sequence_name_in(std::string_view text) {
  try {
    QualifiedName relation = read_qualified_name(text);
    return relation.schema.empty() || relation.schema == "public" ? std::move(relation.name) : std::string();
  } catch (const SqlError&) {
    return {};
  }
}

std::vector<std::string> sequences_in(const ast::Expr& definition) {
  std::vector<std::string> names;
  walk(definition, [&](const ast::Expr& node) {
    if (const ast::Literal* name = sequence_argument(node)) names.push_back(sequence_name_in(name->text));
    return true;
  });
  return names;
}

bool names_any(const std::string& definition, std::span<const std::string> sequences) {
  if (definition.find("val(") == std::string::npos) return false;  // Spares nearly all of them the parser.
  const std::vector<std::string> names = sequences_in(StoredExpression(definition).node());
  return std::ranges::find_first_of(names, sequences) != names.end();
}

bool default_names_any(const Column& column, std::span<const std::string> sequences) {
  const bool is_its_own = column.sequence && column.default_text == next_value_text(*column.sequence);
  return !is_its_own && names_any(column.default_text, sequences);
}

// One of the table's, in words. Empty if it has none.
std::string user_in(const Table& table, std::span<const std::string> sequences) {
  check_for_interrupts();
  for (const Column& column : table.columns) {
    if (default_names_any(column, sequences))
      return fmt::format("default value for column {} of table {}", column.name, table.name);
  }
  for (const Check& check : table.checks) {
    if (names_any(check.text, sequences))
      return fmt::format("constraint {} on table {}", check.name, table.name);
  }
  return {};
}

Table without_users(Table table, std::span<const std::string> sequences) {
  for (Column& column : table.columns) {
    if (default_names_any(column, sequences)) column.default_text.clear();
  }
  std::erase_if(table.checks, [&](const Check& check) { return names_any(check.text, sequences); });
  return table;
}

}  // namespace

void lock_sequences_in(const ast::Expr& definition, SessionState& session) {
  for (const std::string& name : sequences_in(definition)) {
    const std::shared_ptr<const Table> owner = session.catalog.lock_sequence(name);
    const Sequence* sequence = owner ? owner->find_sequence(name) : nullptr;
    if (sequence != nullptr && session.block.has_savepoints()) {
      session.catalog.keep_past_savepoints(*sequence->counter);
    }
    session.catalog.refresh();
  }
}

void settle_users_of(std::span<const std::string> sequences, bool cascade, SessionState& session) {
  while (!sequences.empty()) {
    session.catalog.refresh();
    const std::shared_ptr<const Schema> schema = session.catalog.schema();
    const std::vector<const Table*> tables = schema->tables();
    const auto found =
        std::ranges::find_if(tables, [&](const Table* table) { return !user_in(*table, sequences).empty(); });
    if (found == tables.end()) return;
    const std::string user = user_in(**found, sequences);
    if (!cascade)
      fail(sqlstate::dependent_objects_still_exist, "cannot drop a sequence because {} depends on it", user);
    if (const std::shared_ptr<const Table> table =
            session.catalog.lock_owner((*found)->name, LockMode::exclusive)) {
      session.notice(NoticeLevel::notice, sqlstate::successful_completion, "drop cascades to " + user);
      session.catalog.store(without_users(*table, sequences));
    }
  }
}

}  // namespace spillway::sql
