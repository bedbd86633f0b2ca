#include "sql/ddl/relation_rows.h"

#include <algorithm>
#include <set>
#include <vector>

#include "sql/catalog/partitions.h"
#include "sql/catalog/stored_function.h"
#include "sql/catalog/user_type.h"
#include "sql/ddl/lookup.h"
#include "sql/expression/tree.h"
#include "sql/planner/table_rules.h"
#include "sql/planner/views.h"

namespace spillway::sql {
namespace {

using Relations = std::set<ObjectId>;

// The fields of a composite type cannot change.
void add_if_relation(Relations& relations, ObjectId definition, const Schema& schema) {
  if (schema.find<UserType>(definition) == nullptr) relations.insert(definition);
}

Relations relations_with_values_in(const Expression& bound, const Schema& schema) {
  Relations relations;
  sql::visit(bound, [&](const Expression& node) {
    if (node.type.has_named_rows()) add_if_relation(relations, DeclaredType{node.type}.definition(), schema);
    return true;
  });
  return relations;
}

Relations relations_with_fixed_rows(const Planner& planner, const StoredView* view) {
  Relations relations;
  for (const auto& [user, definition] : planner.fixed_rows()) {
    if (user == view) add_if_relation(relations, definition, planner.schema());
  }
  return relations;
}

// The bound tree need not show it: the row of a new table has no type yet, and to_json(t) makes no row.
bool reads_whole_row(const std::string& text, const Table& table) {
  if (table.id == ObjectId{}) return false;
  bool does = false;
  walk(StoredExpression(text).node(), [&](const ast::Expr& node) {
    const auto* name = node.as<ast::ColumnRef>();
    does |= node.is<ast::Star>() || (name != nullptr && !table.find_column(name->column));
    return !does;
  });
  return does;
}

[[noreturn]] void refuse_relation_rows() {
  SqlError error(sqlstate::feature_not_supported,
                 "the row type of a table or a view is not supported in an index, a check, a default, a "
                 "generated column or a domain");
  error.hint = "Pass the columns one by one, or use a composite type.";
  throw error;
}

// A stored definition that breaks RW1 or RW2.
struct OldDefinition {
  std::string title;
  Relations relations;
};

class OldDefinitionFinder {
 public:
  explicit OldDefinitionFinder(const SessionState& session) : session_(session) {}

  std::vector<OldDefinition> find_in(const Object& holder) && {
    if (const StoredView* view = view_in(holder)) examine(*view, holder.name);
    if (const auto* table = holder.as<Table>()) examine(*table);
    if (const auto* domain = holder.as<UserType>()) examine(*domain);
    if (const auto* function = holder.as<StoredFunction>()) examine(*function);
    return std::move(found_);
  }

 private:
  // It gives the tree that RW1 is for, or null if only RW2 applies.
  using Bind = absl::FunctionRef<const Expression*(Planner&)>;

  void add(std::string title, Bind bind, Relations relations = {}, const StoredView* view = nullptr) {
    DefinitionPlanner scratch(session_);
    session_.set_context_of(scratch.plan);
    try {
      if (const Expression* bound = bind(scratch.planner))
        relations.merge(relations_with_values_in(*bound, scratch.planner.schema()));
    } catch (const SqlError& error) {
      // A row that no longer fits its type has been noted by then. A damaged definition holds nothing up.
      if (!is_fault_of_query(error) && error.state != sqlstate::data_corrupted) throw;
    }
    relations.merge(relations_with_fixed_rows(scratch.planner, view));
    if (!relations.empty()) found_.push_back({std::move(title), std::move(relations)});
  }

  void examine(const StoredView& view, std::string_view name) {
    const auto bind = [&](Planner& planner) {
      const ViewScope scope(planner, view);
      bind_query(scope.query(), planner);
      return nullptr;
    };
    add(fmt::format("view {}", name), bind, {}, &view);
  }

  void examine(const Table& table) {
    const auto add_part = [&](std::string_view kind, std::string_view name, const std::string& text,
                              const Column* column = nullptr) {
      if (text.empty()) return;
      const auto bind = [&](Planner& planner) {
        const StoredExpression stored(text);
        return column != nullptr ? bind_conversion(stored.node(), table, *column, planner)
                                 : bind_over_row(stored.node(), table, planner);
      };
      add(fmt::format("{} {} of table {}", kind, name, table.name), bind,
          reads_whole_row(text, table) ? Relations{table.id} : Relations());
    };
    for (const Column& column : table.columns)
      add_part("the expression for column", column.name, column.default_text, &column);
    for (const Check& check : table.checks) add_part("constraint", check.name, check.text);
    for (const Index& index : table.indexes)
      for_each_text_of(index, [&](const std::string& text) { add_part("index", index.name, text); });
    for (const Trigger& trigger : table.triggers) {
      if (trigger.condition.empty()) continue;
      add(fmt::format("trigger {} of table {}", trigger.name, table.name), [&](Planner& planner) {
        bind_trigger_condition(StoredExpression(trigger.condition).node(), table, planner);
        return nullptr;
      });
    }
  }

  void examine(const UserType& domain) {
    const std::string title = "domain " + domain.name;
    if (!domain.default_text.empty()) {
      add(title, [&](Planner& planner) {
        return bind_default(StoredExpression(domain.default_text), {.type = domain.type}, planner);
      });
    }
    for (const Check& check : domain.checks) {
      add(title, [&](Planner& planner) {
        return bind_domain_check(StoredExpression(check.text).node(),
                                 make_column(0, domain.type, "value", planner.arena()), planner);
      });
    }
  }

  void examine(const StoredFunction& function) {
    for (const FunctionParameter& parameter : function.parameters) {
      if (parameter.default_text.empty()) continue;
      add("a default of function " + function.name, [&](Planner& planner) {
        bind_default(StoredExpression(parameter.default_text), {.type = parameter.declared.type}, planner);
        return nullptr;
      });
    }
  }

  const SessionState& session_;
  std::vector<OldDefinition> found_;
};

}  // namespace

void require_no_relation_rows(const std::string& text, const Expression& bound, const Table& table,
                              const Schema& schema) {
  if (reads_whole_row(text, table) || !relations_with_values_in(bound, schema).empty())
    refuse_relation_rows();
}

void require_no_relation_rows(const Table& table, const SessionState& session) {
  if (!OldDefinitionFinder(session).find_in(table).empty()) refuse_relation_rows();
}

void require_no_fixed_rows(const Planner& planner) {
  if (relations_with_fixed_rows(planner, nullptr).empty()) return;
  SqlError error(sqlstate::feature_not_supported,
                 "building a row of a table's or a view's type is not supported in a definition, nor is "
                 "selecting a field of one outside a view");
  error.hint = "Pass the columns one by one, or use a composite type.";
  throw error;
}

// No column has such a type. So a definition gets a value of it only by naming the relation, or by calling a
// function that depends on that.
void require_changeable_columns(const Object& relation, const SessionState& session) {
  const std::shared_ptr<const Schema> schema = session.catalog.schema();
  std::vector<const Object*> waiting{&relation};
  if (const auto* table = relation.as<Table>())
    std::ranges::copy(partitions_of(*schema, *table), std::back_inserter(waiting));
  Relations changing;
  for (const Object* each : waiting) changing.insert(each->id);
  const auto is_changing = [&](ObjectId id) { return changing.contains(id); };
  for (std::set<ObjectId> seen = changing; !waiting.empty();) {
    const Object& holder = *waiting.back();
    waiting.pop_back();
    for (const auto& [title, relations] : OldDefinitionFinder(session).find_in(holder)) {
      if (std::ranges::none_of(relations, is_changing)) continue;
      SqlError error(sqlstate::feature_not_supported,
                     fmt::format(R"(cannot change the columns of "{}" because {} uses its row type)",
                                 relation.name, title));
      error.hint = "Drop that definition, and make it again with the columns passed one by one.";
      throw error;
    }
    if (!is_changing(holder.id) && holder.kind() != ObjectKind::function) continue;
    for (const Object* dependent : schema->dependents_of(holder.id)) {
      if (seen.insert(dependent->id).second) waiting.push_back(dependent);
    }
  }
}

}  // namespace spillway::sql
