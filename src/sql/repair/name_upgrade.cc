#include "sql/repair/name_upgrade.h"

#include <spdlog/spdlog.h>

#include <map>
#include <ranges>
#include <set>

#include "sql/catalog/references.h"
#include "sql/catalog/stored_texts.h"
#include "sql/ddl/name_literals.h"
#include "sql/executor/system_catalog.h"
#include "sql/parser/deparse.h"
#include "sql/parser/identifiers.h"
#include "sql/parser/splice.h"
#include "sql/planner/views.h"
#include "sql/repair/repair_session.h"
#include "sql/types/object_reference.h"

namespace spillway::sql {
namespace {

class NameReplacer {
 public:
  NameReplacer(SessionState& session, const Object& holder)
      : session_(session),
        holder_(holder.name),
        own_namespace_(quote_identifier(name_of_namespace(*session.catalog.schema(), holder.parent))) {}

  bool has_replaced_any() const { return has_replaced_any_; }

  // The text is converted to the type `wanted`, if that is known.
  void replace_in(std::string& text, Type wanted = {}) {
    if (text.find('\'') == std::string::npos) return;
    const StoredExpression stored(text);
    Respellings ids;
    AddedCasts casts;
    const auto replace = [&](const ast::Literal& literal, Type type) {
      const std::optional<ObjectId> id = id_for(type, literal.text);
      if (id) ids[literal.offset] = text_of(*id);
      return id.has_value();
    };
    const auto replace_if_name = [&](const ast::Expr& value, Type type) {
      const auto* literal = value.as<ast::Literal>();
      if (literal == nullptr || literal->kind != ast::Literal::Kind::string) return;
      if (is_object_reference(type) && replace(*literal, type)) casts[literal->offset] = to_string(type);
    };
    for_each_name_literal(stored.node(), replace);
    for_each_argument(stored.node(), replace_if_name);
    replace_if_name(stored.node(), wanted);
    if (!ids.empty()) text = deparse_expression(stored.node(), ids, {}, casts);
  }

  void replace_in(StoredView& view) {
    for (const auto ids = ids_by_offset(view); const auto& [offset, id] : std::views::reverse(ids)) {
      Splicer splicer(view.query);
      splicer.replace_string(offset, text_of(id));
      std::string query = splicer.result();
      const auto shift = [&](uint32_t& later) {
        later += later > offset ? query.size() - view.query.size() : 0;
      };
      std::ranges::for_each(view.bindings, shift, &RelationBinding::offset);
      std::ranges::for_each(view.types, shift, &TypeBinding::offset);
      std::ranges::for_each(view.id_offsets, shift);
      view.query = std::move(query);
      view.id_offsets.push_back(offset);
      view.dependencies.push_back({{view.id}, {id}});
    }
  }

 private:
  // NU1.
  std::optional<ObjectId> id_for(Type type, std::string_view name) {
    if (id_in(name)) return std::nullopt;
    const std::optional<ObjectId> id = find_under(own_namespace_ + ", public", type, name);
    if (id != find_under("public, " + own_namespace_, type, name)) {
      spdlog::warn(
          R"(a name in the definition of {}.{} means an object in that schema and another in public, )"
          "so its use is an error. Define it again with the schema's name",
          own_namespace_, quote_identifier(holder_));
      return std::nullopt;  // NU2.
    }
    has_replaced_any_ |= id.has_value();
    return id;
  }

  std::optional<ObjectId> find_under(const std::string& search_path, Type type, std::string_view name) try {
    session_.set_setting("search_path", search_path, /*local=*/true);
    return lock_named_by(session_, type, name);
  } catch (const SqlError& error) {
    if (!is_fault_of_query(error) && !is_for_missing_object(error)) throw;
    return std::nullopt;  // NU2.
  }

  std::map<uint32_t, ObjectId> ids_by_offset(const StoredView& view) try {
    Plan plan;
    session_.set_context_of(plan);
    ParameterTypes none{.may_grow = false};
    Planner planner(plan, none);
    ViewUses uses;
    const ViewScope scope(planner, view);
    planner.view_context().uses = &uses;
    bind_query(scope.query(), planner);
    std::map<uint32_t, ObjectId> ids;
    for (const auto& [offset, type, name] : planner.binder().name_literals()) {
      if (const std::optional<ObjectId> id = id_for(type, name)) ids[offset] = *id;
    }
    return ids;
  } catch (const SqlError& error) {
    if (!is_fault_of_query(error)) throw;
    return {};  // Nobody can read that view.
  }

  // Of the calls of users' functions, each with the type of its parameter.
  void for_each_argument(const ast::Expr& root, absl::FunctionRef<void(const ast::Expr&, Type)> visit) {
    const std::shared_ptr<const Schema> schema = session_.catalog.schema();
    walk(root, [&](const ast::Expr& node) {
      const auto* call = node.as<ast::FunctionCall>();
      const auto* function =
          call == nullptr ? nullptr
                          : schema->find<StoredFunction>(stored_type_id(call->name).value_or(ObjectId{}));
      const auto match = function == nullptr ? std::nullopt : ArgumentMatch::of(*function, *call);
      for (size_t i = 0; match && i < call->arguments.size(); ++i) visit(call->arguments[i], match->types[i]);
      return true;
    });
  }

  SessionState& session_;
  const std::string holder_;
  const std::string own_namespace_;
  bool has_replaced_any_ = false;
};

template <typename Kind>
void replace_and_store(Kind object, RepairSession& session) {
  NameReplacer replacer(session.execution().session(), object);
  if constexpr (std::same_as<Kind, StoredView>) {
    replacer.replace_in(object);
  } else if constexpr (std::same_as<Kind, StoredFunction>) {
    for (FunctionParameter& parameter : object.parameters)
      replacer.replace_in(parameter.default_text, parameter.declared.type);
  } else {
    for_each_stored_expression(object, [&](std::string& text) { replacer.replace_in(text); });
  }
  if constexpr (std::same_as<Kind, Table>) {
    if (object.definition) {
      StoredView definition = *object.definition;
      replacer.replace_in(definition);
      object.definition = std::make_shared<const StoredView>(std::move(definition));
    }
    record_dependencies(object);
  } else if constexpr (!std::same_as<Kind, StoredView>) {
    std::set<ObjectDependency> needed(object.dependencies.begin(), object.dependencies.end());
    for_each_stored_expression(object,
                               [&](const std::string& text) { add_dependencies({object.id}, text, needed); });
    object.dependencies.assign(needed.begin(), needed.end());
  }
  if (!replacer.has_replaced_any()) return;
  session.catalog().store(std::move(object));
  session.commit();
}

bool has_quoted_literal(const Object& object) {
  bool has = false;
  for_each_sql_text(object, [&](const std::string& text) { has |= text.find('\'') != std::string::npos; });
  return has;
}

void replace_names_in(const RebuildTools& tools, ObjectId id) {
  RepairSession session(tools, id);
  const Object& object = session.object();
  if (const auto* view = object.as<StoredView>()) replace_and_store(*view, session);
  if (const auto* table = object.as<Table>()) replace_and_store(*table, session);
  if (const auto* type = object.as<UserType>()) replace_and_store(*type, session);
  if (const auto* function = object.as<StoredFunction>()) replace_and_store(*function, session);
}

}  // namespace

Status replace_names_by_ids(const RebuildTools& tools) {
  for (const auto schema = tools.catalog.current(); const Object* object : schema->objects()) {
    if (!has_quoted_literal(*object)) continue;
    const Status replaced = run_guarded([&] { replace_names_in(tools, object->id); });
    if (!replaced.ok() && tools.catalog.current()->object(object->id))
      return error(replaced.code(), R"(has yet to upgrade the definition of "{}": {})", object->name,
                   replaced.message());
  }
  return {};
}

}  // namespace spillway::sql
