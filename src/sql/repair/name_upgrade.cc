#include "sql/repair/name_upgrade.h"

#include <fmt/ranges.h>

#include <ranges>
#include <set>

#include "sql/catalog/references.h"
#include "sql/catalog/stored_texts.h"
#include "sql/ddl/name_literals.h"
#include "sql/ddl/unbound_names.h"
#include "sql/executor/system_catalog.h"
#include "sql/parser/deparse.h"
#include "sql/parser/identifiers.h"
#include "sql/parser/splice.h"
#include "sql/planner/views.h"
#include "sql/repair/repair_session.h"

namespace spillway::sql {
namespace {

class NameReplacer {
 public:
  explicit NameReplacer(SessionState& session) : session_(session) {}

  bool has_replaced_any() const { return has_replaced_any_; }

  void replace_in(std::string& text, std::span<const StoredName> names) {
    Respellings ids;
    AddedCasts casts;
    for (const StoredName& name : names) {
      const std::optional<ObjectId> id = id_for(name);
      if (!id) continue;
      ids[name.offset] = text_of(*id);
      if (!name.is_cast) casts[name.offset] = to_string(name.type);
    }
    if (!ids.empty()) text = deparse_expression(StoredExpression(text).node(), ids, {}, casts);
  }

  void replace_in(StoredView& view) {
    for (const auto names = names_stored_in(view, session_);
         const StoredName& name : std::views::reverse(names)) {
      const std::optional<ObjectId> id = id_for(name);
      if (!id) continue;
      Splicer splicer(view.query);
      splicer.replace_string(name.offset, text_of(*id));
      std::string query = splicer.result();
      const auto shift = [&](uint32_t& later) {
        later += later > name.offset ? query.size() - view.query.size() : 0;
      };
      std::ranges::for_each(view.bindings, shift, &RelationBinding::offset);
      std::ranges::for_each(view.types, shift, &TypeBinding::offset);
      std::ranges::for_each(view.id_offsets, shift);
      view.query = std::move(query);
      view.id_offsets.push_back(name.offset);
      view.dependencies.push_back({{view.id}, {*id}});
    }
  }

 private:
  // NU1.
  std::optional<ObjectId> id_for(const StoredName& name) try {
    const std::shared_ptr<const Schema> schema = session_.catalog.schema();
    std::vector<std::string> path{"pg_catalog"};
    for (const std::vector<const Object*>& meanings : possible_meanings(name, *schema, session_.database())) {
      const ObjectId parent = meanings.front()->parent;
      if (std::ranges::count(meanings, parent, &Object::parent) < std::ssize(meanings))
        return std::nullopt;  // NU2.
      if (const auto* space = schema->find<Namespace>(parent)) path.push_back(quote_identifier(space->name));
    }
    session_.set_setting("search_path", fmt::format("{}", fmt::join(path, ", ")), /*local=*/true);
    const std::optional<ObjectId> id = lock_named_by(session_, name.type, name.text);
    has_replaced_any_ |= id.has_value();
    return id;
  } catch (const SqlError& error) {
    if (!is_fault_of_query(error) && !is_for_missing_object(error)) throw;
    return std::nullopt;  // NU2.
  }

  SessionState& session_;
  bool has_replaced_any_ = false;
};

template <typename Kind>
void replace_and_store(Kind object, RepairSession& session) {
  NameReplacer replacer(session.execution().session());
  if constexpr (std::same_as<Kind, StoredView>) replacer.replace_in(object);
  for_each_text_with_names(
      object, session.execution().session(),
      [&](std::string& text, std::span<const StoredName> names) { replacer.replace_in(text, names); });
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

Result<std::vector<std::string>> describe_unbound_names(const RebuildTools& tools) {
  std::vector<std::string> notes;
  const std::shared_ptr<const Schema> schema = tools.catalog.current();
  const auto describe = [&](const Object& holder, ObjectId database) {
    if (!may_name_an_object(holder, *schema, database)) return;
    RepairSession session(tools, holder.id, LockMode::shared);
    for (const StoredName& name : all_names_stored_in(session.object(), session.execution().session())) {
      if (possible_meanings(name, *schema, database).empty()) continue;
      return notes.push_back(fmt::format(
          "{} {} in database {} looks {} up at each use. Until it is defined again, what that may mean "
          "cannot be renamed or dropped",
          name_of(holder.kind()), qualified_name(*schema, holder.parent, holder.name),
          quote_identifier(schema->holder_of(database)->name), quote_literal(name.text)));
    }
  };
  for (const Object* holder : schema->objects()) {
    if (const auto* space = schema->find<Namespace>(holder->parent))
      RETURN_IF_ERROR(run_guarded([&] { describe(*holder, space->parent); }));
  }
  return notes;
}

}  // namespace spillway::sql
