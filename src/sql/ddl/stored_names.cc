#include "sql/ddl/stored_names.h"

#include <map>
#include <ranges>

#include "sql/catalog/references.h"
#include "sql/catalog/stored_function.h"
#include "sql/catalog/user_type.h"
#include "sql/ddl/lookup.h"
#include "sql/executor/session_state.h"
#include "sql/expression/tree.h"
#include "sql/planner/table_rules.h"
#include "sql/planner/views.h"

namespace spillway::sql {
namespace {

using NamesByOffset = std::map<uint32_t, StoredName>;

std::vector<StoredName> with_names_that_are_bound(NamesByOffset names, const SessionState& session,
                                                  absl::FunctionRef<void(Planner&)> bind) {
  DefinitionPlanner definition(session);
  session.set_context_of(definition.plan);
  try {
    bind(definition.planner);
  } catch (const SqlError& error) {
    if (!is_fault_of_query(error)) throw;
  }
  for (const auto& [offset, type, text] : definition.planner.binder().name_literals())
    names.emplace(offset, StoredName{offset, type, std::string(text)});
  std::vector<StoredName> listed;
  for (auto& [offset, name] : names) {
    if (!id_in(name.text)) listed.push_back(std::move(name));
  }
  return listed;
}

}  // namespace

std::vector<StoredName> names_stored_in(const StoredView& view, const SessionState& session) {
  return with_names_that_are_bound({}, session, [&](Planner& planner) {
    ViewUses uses;
    const ViewScope scope(planner, view);
    planner.view_context().uses = &uses;
    bind_query(scope.query(), planner);
  });
}

void for_each_text_with_names(Object& object, const SessionState& session,
                              absl::FunctionRef<void(std::string&, std::vector<StoredName>)> visit) {
  const auto read = [&](std::string& text, absl::FunctionRef<void(const StoredExpression&, Planner&)> bind) {
    if (text.find('\'') == std::string::npos) return;
    // As a client's, since the binder lists no literal of the definitions that it reads on its way.
    const StoredExpression stored(text, ParseTree::Origin::client);
    NamesByOffset cast;
    for_each_name_literal(stored.node(), [&](const ast::Literal& literal, TypeId kind) {
      cast.emplace(literal.offset,
                   StoredName{literal.offset, kind, std::string(literal.text), /*is_cast=*/true});
    });
    visit(text, with_names_that_are_bound(std::move(cast), session,
                                          [&](Planner& planner) { bind(stored, planner); }));
  };
  const auto read_default = [&](std::string& text, Type type) {
    read(text, [&](const StoredExpression& stored, Planner& planner) {
      bind_default(stored, {.type = type}, planner);
    });
  };

  if (auto* table = dynamic_cast<Table*>(&object)) {
    const auto read_over_row = [&](std::string& text) {
      read(text, [&](const StoredExpression& stored, Planner& planner) {
        bind_over_row(stored.node(), *table, planner);
      });
    };
    for (Column& column : table->columns)
      column.is_generated ? read_over_row(column.default_text)
                          : read_default(column.default_text, column.type);
    for (Check& check : table->checks)
      read(check.text,
           [&](const StoredExpression& stored, Planner& planner) { bind_check(stored, *table, planner); });
    for (Trigger& trigger : table->triggers) {
      read(trigger.condition, [&](const StoredExpression& stored, Planner& planner) {
        bind_trigger_condition(stored.node(), *table, planner);
      });
    }
    for (Index& index : table->indexes) for_each_text_of(index, read_over_row);
  } else if (auto* domain = dynamic_cast<UserType*>(&object)) {
    read_default(domain->default_text, domain->type);
    for (Check& check : domain->checks) {
      read(check.text, [&](const StoredExpression& stored, Planner& planner) {
        bind_domain_check(stored.node(), make_column(0, domain->type, "value", planner.arena()), planner);
      });
    }
  } else if (auto* function = dynamic_cast<StoredFunction*>(&object)) {
    for (FunctionParameter& parameter : function->parameters)
      read_default(parameter.default_text, parameter.declared.type);
  }
}

std::vector<StoredName> all_names_stored_in(const Object& object, const SessionState& session) {
  const StoredView* const view = view_in(object);
  std::vector<StoredName> all = view == nullptr ? std::vector<StoredName>() : names_stored_in(*view, session);
  for_each_text_with_names(*object.copy(), session,
                           [&](std::string& /*text*/, std::vector<StoredName> names) {
                             std::ranges::move(names, std::back_inserter(all));
                           });
  return all;
}

}  // namespace spillway::sql
