#include "sql/ddl/name_literals.h"

#include "sql/catalog/references.h"
#include "sql/catalog/user_type.h"
#include "sql/executor/session_state.h"
#include "sql/parser/identifiers.h"
#include "sql/types/array.h"
#include "sql/types/codecs/codec.h"

namespace spillway::sql {

namespace {

ObjectId lock_relation_named_by(SessionState& session, std::string_view literal) {
  CatalogView& catalog = session.catalog;
  const std::optional<ObjectId> given = literal == "-" ? ObjectId{} : id_in(literal);
  if (!given) session.require_usage_of(read_qualified_name(literal).schema);
  // Each further round needs another committed DROP.
  while (true) {
    catalog.refresh();
    const ObjectId id = given ? *given : ObjectId{session.find_object(TypeId::regclass, literal)};
    if (given && id_in(session.object_name(TypeId::regclass, static_cast<uint32_t>(id)))) {
      fail(sqlstate::undefined_table, "relation with OID {} does not exist", literal);
    }
    if (catalog.schema()->holder_of(id) == nullptr) return id;  // One of the system's, or zero.
    if (catalog.schema()->find<Sequence>(id) == nullptr) {
      if (catalog.lock(id, LockMode::shared)) return id;
    } else if (const Sequence* sequence = catalog.use_sequence(id)) {
      if (session.block.has_savepoints()) catalog.keep_past_savepoints(*sequence);
      catalog.refresh();
      return id;
    }
  }
}

// Null if it is built in.
const Object* find_named_by(SessionState& session, TypeId kind, std::string_view literal) {
  if (literal == "-") return nullptr;
  const std::optional<ObjectId> given = id_in(literal);
  const uint32_t oid = given ? static_cast<uint32_t>(*given) : session.find_object(kind, literal);
  const Schema& schema = *session.catalog.schema();
  const Object* found = session.find_holder(ObjectId{oid});
  reject(kind == TypeId::regtype && found == nullptr && user_type_with_oid(schema, oid).has_value(),
         "the name of an array of a user's type as a constant in a view or a stored expression");
  return found;
}

// Tools name functions of PostgreSQL that we lack, in conditions that no row reaches.
const Object* find_function_named_by(SessionState& session, TypeId kind, std::string_view literal) try {
  return find_named_by(session, kind, literal);
} catch (const SqlError& error) {
  if (error.state != sqlstate::undefined_function) throw;
  return nullptr;
}

void require_only_built_in_names(SessionState& session, Type element, std::string_view literal) {
  Arena arena;
  const Array names(parse_text(Type(TypeId::text).array(), literal, {}, arena));
  for (size_t i = 0; i < names.size(); ++i) {
    const auto id = names[i].is_null() ? std::nullopt : lock_named_by(session, element, names[i].bytes());
    reject(id && session.find_holder(*id) != nullptr,
           "an array literal that names a user's object in a view or a stored expression");
  }
}

}  // namespace

std::optional<ObjectId> lock_named_by(SessionState& session, Type type, std::string_view literal) {
  if (type.is_array) {
    require_only_built_in_names(session, type.element(), literal);
    return std::nullopt;
  }
  if (type.is(TypeId::regclass)) return lock_relation_named_by(session, literal);
  if (type.is(TypeId::regoper) || type.is(TypeId::regoperator)) return std::nullopt;
  reject(type.is(TypeId::regrole), "a constant of the type regrole in a view or a stored expression");
  const bool names_function = type.is(TypeId::regproc) || type.is(TypeId::regprocedure);
  const auto find = [&] {
    return (names_function ? find_function_named_by : find_named_by)(session, type.id, literal);
  };
  const std::shared_ptr<const Object> locked = session.catalog.lock(find, LockMode::shared);
  return locked ? std::optional(locked->id) : std::nullopt;
}

}  // namespace spillway::sql
