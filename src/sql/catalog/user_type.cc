#include "sql/catalog/user_type.h"

#include "base/memory_account.h"
#include "sql/catalog/references.h"
#include "sql/catalog/schema.h"
#include "sql/catalog/stored_function.h"
#include "sql/catalog/stored_view.h"
#include "sql/parser/identifiers.h"

namespace spillway::sql {
namespace {

// The holder, unless the name is that of a sequence or an index.
const Object* as_type(const Object* holder, std::string_view name) {
  if (holder == nullptr || holder->name != name) return nullptr;
  const ObjectKind kind = holder->kind();
  return kind == ObjectKind::type || kind == ObjectKind::table || kind == ObjectKind::view ? holder : nullptr;
}

const Object* type_with_id(const Schema& schema, uint32_t id) {
  const Object* found = find_in_database(schema, {}, ObjectId{id});
  return found == nullptr ? nullptr : as_type(found, found->name);
}

DeclaredType type_defined_by(const Object& object) {
  const auto* type = object.as<UserType>();
  if (type == nullptr) return {{TypeId::record, static_cast<int32_t>(object.id)}};
  return {type->type, type->is_domain ? type->id : ObjectId{}};
}

const Object* first_type_on_path(const Schema& schema, const SearchPath& path, std::string_view name) {
  if (is_builtin_type_name(name)) return nullptr;
  for (const ObjectId space : path.searched()) {
    if (const Object* type = as_type(schema.holder_of(space, name), name)) return type;
  }
  return nullptr;
}

}  // namespace

size_t UserType::bytes() const {
  size_t bytes = TreelessObject::bytes() + sizeof(UserType) + with_rounding(default_text.size()) +
                 labels.size() * (sizeof(EnumLabel) + name_bytes);
  for (const Check& check : checks)
    bytes += sizeof check + name_bytes + entry_bytes + with_rounding(check.text.size());
  return bytes;
}

std::vector<ObjectId> UserType::ids() const {
  std::vector<ObjectId> all{id};
  for (const Check& check : checks) all.push_back(check.id);
  return all;
}

const EnumLabel* present_label(const Schema& schema, const EnumLiteral& literal) {
  const auto* defined = schema.find<UserType>(ObjectId{static_cast<uint32_t>(literal.type.modifier)});
  if (defined == nullptr) return nullptr;
  const auto found = std::ranges::find(defined->labels, literal.label.rank, &EnumLabel::rank);
  return found == defined->labels.end() ? nullptr : &*found;
}

EnumCatalog::Definition enum_in(const Schema& schema, Type type) {
  const auto* found = schema.find<UserType>(enum_id_of(type));
  if (found == nullptr) fail(sqlstate::undefined_object, "type with OID {} does not exist", type.modifier);
  return {found->name, found->labels};
}

std::vector<CompositeField> row_fields_in(const Schema& schema, Type type) {
  std::vector<CompositeField> fields;
  if (std::cmp_less(std::abs(type.modifier), first_user_oid)) return fields;
  const auto id = static_cast<ObjectId>(std::abs(type.modifier));
  if (const auto* function = schema.find<StoredFunction>(id)) return function->outputs();
  if (const auto* table = schema.find<Table>(id)) return row_fields_of(*table);
  if (const auto* view = schema.find<StoredView>(id)) {
    for (const auto& [name, own, domain] : view->columns)
      fields.push_back({name, own, static_cast<uint32_t>(domain)});
  }
  if (const auto* composite = schema.find<UserType>(id)) {
    for (const auto& field : composite->fields) fields.push_back({field.name, field.type});
  }
  return fields;
}

std::vector<CompositeField> row_fields_of(const Table& table) {
  std::vector<CompositeField> fields;
  for (const Column& column : table.columns)
    fields.push_back({column.name, column.type, static_cast<uint32_t>(column.domain)});
  return fields;
}

std::optional<Type> user_type_with_oid(const Schema& schema, uint32_t oid) {
  if (const Object* type = type_with_id(schema, oid)) return type_defined_by(*type).type;
  for (const uint32_t id : {oid - 1, oid & ~row_array_oid_bit}) {
    const Object* element = type_with_id(schema, id);
    if (element != nullptr && oid_of(type_defined_by(*element).type.array()) == oid)
      return type_defined_by(*element).type.array();
  }
  return std::nullopt;
}

const Object* find_in_database(const Schema& schema, const SearchPath& path, ObjectId id) {
  const Object* found = schema.holder_of(id);
  const auto* space = found == nullptr || found->id != id ? nullptr : schema.find<Namespace>(found->parent);
  return space != nullptr && (!path.database() || space->parent == path.database()) ? found : nullptr;
}

std::optional<ObjectId> stored_type_id(const ast::ObjectName& name) {
  return name.schema == "pg_catalog" ? id_in(name.name) : std::nullopt;
}

const Object* find_user_type(const Schema& schema, const SearchPath& path, const ast::ObjectName& name) {
  const Object* found = nullptr;
  if (const std::optional<ObjectId> id = stored_type_id(name)) {
    if (const Object* object = find_in_database(schema, path, *id)) found = as_type(object, object->name);
  } else if (name.schema == "pg_catalog" || (name.schema.empty() && is_builtin_type_name(name.name))) {
    return nullptr;
  } else if (name.schema.empty()) {
    found = first_type_on_path(schema, path, name.name);
  } else {
    const ObjectId space = path.require_namespace(schema, name.schema);
    reject(is_system_namespace(space), fmt::format(R"(a type of schema "{}")", name.schema));
    found = as_type(schema.holder_of(space, name.name), name.name);
  }
  if (found == nullptr) fail(sqlstate::undefined_object, R"(type "{}" does not exist)", name.name);
  return found;
}

DeclaredType type_written_as(const ast::TypeName& written, const Object* found) {
  if (found == nullptr) {
    const Type type = type_named(written.name.name, written.modifiers);
    return {written.is_array ? type.array() : type};
  }
  if (!written.modifiers.empty())
    fail(sqlstate::syntax_error, R"(type modifier is not allowed for type "{}")", found->name);
  const DeclaredType declared = type_defined_by(*found);
  reject(written.is_array && declared.domain != ObjectId{}, "an array of a domain");
  return written.is_array ? DeclaredType{declared.type.array()} : declared;
}

std::string name_of_user_type(const Schema& schema, const SearchPath& path, const Object& type) {
  return first_type_on_path(schema, path, type.name) == &type
             ? quote_identifier(type.name)
             : qualified_name(schema, type.parent, type.name);
}

std::string name_of_type(const Schema& schema, const SearchPath& path, const DeclaredType& declared) {
  if (declared.is_polymorphic()) return declared.type.is_array ? "anyarray" : "anyelement";
  const Object* found = schema.holder_of(declared.definition());
  if (found == nullptr) return to_string_as_cast(declared.type);
  return name_of_user_type(schema, path, *found) +
         (declared.type.is_array && declared.domain == ObjectId{} ? "[]" : "");
}

}  // namespace spillway::sql
