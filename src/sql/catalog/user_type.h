// An enum, a domain or a composite type. Its name lies among those of the relations.
//   UT1. An enum takes two ids. The second is the OID of its array type.
//   UT2. The values of a domain have the type that it is based on. Only columns, casts and parameters know of
//        the domain.
//   UT3. Stored text names it by its id, as pg_catalog."16390", so it follows a rename (see references.h).
#pragma once

#include "sql/catalog/search_path.h"
#include "sql/catalog/table.h"
#include "sql/parser/ast/expressions.h"
#include "sql/types/enumeration.h"

namespace spillway::sql {

inline constexpr size_t max_enum_labels = 10'000;

// What the name of a type stands for.
struct DeclaredType {
  bool operator==(const DeclaredType&) const = default;
  static constexpr uint32_t any_element_oid = 2283;
  static constexpr uint32_t any_array_oid = 2277;

  // A function's anyelement or anyarray, which are spelled as for a Routine.
  bool is_polymorphic() const { return type.id == TypeId::unknown; }
  uint32_t oid() const {
    if (is_polymorphic()) return type.is_array ? any_array_oid : any_element_oid;
    return domain != ObjectId{} ? static_cast<uint32_t>(domain) : oid_of(type);
  }
  // Zero if it is built in. The type of a table's rows is defined by the table.
  ObjectId definition() const {
    const bool is_defined = type.id == TypeId::enumeration || type.has_named_rows();
    return domain != ObjectId{} || !is_defined ? domain : static_cast<ObjectId>(type.modifier);
  }

  Type type;
  ObjectId domain{};
  ObjectId element_domain{};  // Only for anyarray in the instance of a function. It is not stored.
};

struct UserType final : ObjectOfKind<UserType, ObjectKind::type> {
  struct Field {
    std::string name;
    Type type;
  };

  bool is_composite() const { return !is_domain && type.is(TypeId::record); }
  size_t bytes() const override;
  std::vector<ObjectId> ids() const override;

  Type type;  // Of its values.
  bool is_domain = false;
  std::vector<EnumLabel> labels;
  std::vector<Field> fields;

  // A domain over another has copies of that one's rules. Its checks call the value VALUE.
  bool not_null = false;
  std::string default_text;
  std::vector<Check> checks;
};

// Zero unless it is an enum or an array of one.
inline ObjectId enum_id_of(Type type) {
  return type.id == TypeId::enumeration ? static_cast<ObjectId>(type.modifier) : ObjectId{};
}

// As EnumCatalog::enum_of().
EnumCatalog::Definition enum_in(const Schema& schema, Type type);

// The label that its value has in this schema. Null if the value or its type is gone.
const EnumLabel* present_label(const Schema& schema, const EnumLiteral& literal);

// As EnumCatalog::row_fields().
std::vector<CompositeField> row_fields_in(const Schema& schema, Type type);
std::vector<CompositeField> row_fields_of(const Table& table);
// The type of the values of the enum, the row type, the array of either, or the domain that has this OID.
std::optional<Type> user_type_with_oid(const Schema& schema, uint32_t oid);

// Nothing unless the name is written as in UT3.
std::optional<ObjectId> stored_type_id(const ast::ObjectName& name);

// For such an id. Null unless it is that of an object in a namespace of the path's database.
const Object* find_in_database(const Schema& schema, const SearchPath& path, ObjectId id);
// A UserType, a table or a view. Null if the name is that of a built-in type. Fails with 42704 if it is that
// of none.
const Object* find_user_type(const Schema& schema, const SearchPath& path, const ast::ObjectName& name);

// What the name stands for, given what find_user_type() has found for it.
DeclaredType type_written_as(const ast::TypeName& written, const Object* found);

// With its namespace if the search path would not find it otherwise.
std::string name_of_user_type(const Schema& schema, const SearchPath& path, const Object& type);
// As to_string_as_cast(), but it knows the names of users' types.
std::string name_of_type(const Schema& schema, const SearchPath& path, const DeclaredType& declared);

}  // namespace spillway::sql
