// pg_identify_object, which puts into words either end of a row of pg_depend.
#include <algorithm>
#include <limits>

#include "sql/catalog/stored_view.h"
#include "sql/catalog/user_type.h"
#include "sql/executor/execution.h"
#include "sql/executor/session_state.h"
#include "sql/expression/strict.h"
#include "sql/parser/identifiers.h"
#include "sql/system/dependencies.h"
#include "sql/system/describing.h"
#include "sql/system/functions.h"
#include "sql/system/relations.h"

namespace spillway::sql::system {
namespace {

// What is empty is shown as NULL.
struct ObjectIdentity {
  std::string type = {};
  std::string schema = {};
  std::string name = {};
  std::string identity = {};
};

ObjectIdentity identify_member(const SessionState& session, const Object& holder, std::string_view type,
                               std::string_view name) {
  const std::string schema = quote_identifier(name_of_namespace(*session.catalog.schema(), holder.parent));
  return {std::string(type), schema, quote_identifier(name), schema + "." + quote_identifier(name)};
}

ObjectIdentity identify_whole(const SessionState& session, const Object& object) {
  return identify_member(session, object, name_of(object.kind()), object.name);
}

ObjectIdentity identify_column(const SessionState& session, const Object& relation, int64_t number) {
  const auto* table = relation.as<Table>();
  const auto* view = relation.as<StoredView>();
  reject(table == nullptr && view == nullptr, "identifying a column of a sequence");
  std::string_view name;
  if (view != nullptr && number > 0 && number <= std::ssize(view->columns))
    name = view->columns[number - 1].name;
  if (table != nullptr && number > 0 && number <= std::numeric_limits<int16_t>::max()) {
    if (const auto position = table->position_of_column(static_cast<int16_t>(number)))
      name = table->columns[*position].name;
  }
  ObjectIdentity column = identify_whole(session, relation);
  column.type += " column";
  if (name.empty()) return {.type = column.type};
  column.identity += "." + quote_identifier(name);
  return column;
}

ObjectIdentity identify_class(const SessionState& session, const Object& holder, ObjectId id,
                              int64_t column) {
  if (holder.id == id)
    return column == 0 ? identify_whole(session, holder) : identify_column(session, holder, column);
  reject(column != 0, "identifying a column of an index");
  const std::vector<Index>& indexes = holder.as<Table>()->indexes;
  const auto index = std::ranges::find(indexes, id, &Index::id);
  return index == indexes.end() ? ObjectIdentity{} : identify_member(session, holder, "index", index->name);
}

ObjectIdentity identify_constraint(const SessionState& session, const Object& holder, ObjectId id) {
  std::string_view name;
  const auto search = [&](const auto& constraints) {
    for (const auto& constraint : constraints) {
      if (constraint.id == id) name = constraint.name;
    }
  };
  const auto* table = holder.as<Table>();
  if (const auto* domain = holder.as<UserType>()) search(domain->checks);
  if (table != nullptr) {
    search(table->checks);
    search(table->foreign_keys);
    for (const Index& index : table->indexes) {
      if (index.id == id && index.is_constraint()) name = index.name;
    }
  }
  if (name.empty()) return {};
  const ObjectIdentity whole = identify_whole(session, holder);
  return {.type = table != nullptr ? "table constraint" : "domain constraint",
          .schema = whole.schema,
          .identity = fmt::format("{} on {}", quote_identifier(name), whole.identity)};
}

ObjectIdentity identify_default(const SessionState& session, uint32_t oid) {
  // The reverse of oid_of_default(), which keeps only the low half of its number.
  for (uint64_t high = 0; high < max_columns; ++high) {
    const uint64_t number = high << 32 | oid;
    const Object* holder = session.find_holder(static_cast<ObjectId>(number / max_columns));
    const Table* table = holder == nullptr ? nullptr : holder->as<Table>();
    const size_t position = number % max_columns;
    if (table == nullptr || position >= table->columns.size() ||
        table->columns[position].default_text.empty())
      continue;
    const int16_t column = table->number_of_column(position);
    if (oid_of_default(*table, column) == oid)
      return {.type = "default value",
              .identity = "for " + identify_column(session, *table, column).identity};
  }
  return {};
}

ObjectIdentity identify(const SessionState& session, int64_t catalog, uint32_t oid, int64_t column) {
  if (catalog == oids::pg_attrdef) return identify_default(session, oid);
  constexpr std::array<int64_t, 5> catalogs = {oids::pg_class, oids::pg_constraint, oids::pg_namespace,
                                               oids::pg_rewrite, oids::pg_type};
  reject(std::ranges::count(catalogs, catalog) == 0, "identifying an object of this kind");
  const ObjectId id{oid};
  const Object* holder = session.find_holder(id);
  constexpr uint32_t first_user_oid = 16384;
  reject(holder == nullptr && oid != 0 && oid < first_user_oid, "identifying a built-in object");
  reject(holder == nullptr && catalog == oids::pg_type &&
             user_type_with_oid(*session.catalog.schema(), oid).has_value(),
         "identifying an array type");
  if (holder == nullptr) return {};
  if (catalog == oids::pg_constraint) return identify_constraint(session, *holder, id);
  const ObjectKind kind = holder->kind();
  if (catalog == oids::pg_class &&
      (kind == ObjectKind::table || kind == ObjectKind::view || kind == ObjectKind::sequence))
    return identify_class(session, *holder, id, column);
  if (holder->id != id) return {};
  if (catalog == oids::pg_type && kind == ObjectKind::type) return identify_whole(session, *holder);
  if (catalog == oids::pg_rewrite && kind == ObjectKind::view)
    return {.type = "rule", .identity = R"("_RETURN" on )" + identify_whole(session, *holder).identity};
  if (catalog == oids::pg_namespace && kind == ObjectKind::name_space)
    return {
        .type = "schema", .name = quote_identifier(holder->name), .identity = quote_identifier(holder->name)};
  return {};
}

// As in PostgreSQL, an object that does not exist still has the type that its catalog implies.
std::string_view type_of_missing(int64_t catalog) {
  if (catalog == oids::pg_attrdef) return "default value";
  if (catalog == oids::pg_class) return "relation";
  if (catalog == oids::pg_constraint) return "constraint";
  if (catalog == oids::pg_namespace) return "schema";
  return catalog == oids::pg_rewrite ? "rule" : "type";
}

Value identity_of_object(Call call, int64_t catalog, int64_t oid, int64_t column) {
  ObjectIdentity found =
      identify(Execution::of(call.context).session(), catalog, static_cast<uint32_t>(oid), column);
  if (found.type.empty()) found.type = type_of_missing(catalog);
  const auto field = [](const std::string& text) {
    return text.empty() ? Value::null() : Value::of_bytes(text);
  };
  return Composite::pack(
      call.node.type,
      std::array{field(found.type), field(found.schema), field(found.name), field(found.identity)},
      call.arena());
}

}  // namespace

Routines object_identity_routines() {
  using enum TypeId;
  return {{.name = "pg_identify_object",
           .parameters = {oid, oid, int4},
           .result = record,
           .evaluator = describing<identity_of_object>,
           .stability = Stability::stable,
           .outputs = {{"type", text}, {"schema", text}, {"name", text}, {"identity", text}}}};
}

}  // namespace spillway::sql::system
