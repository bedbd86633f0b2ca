#include "sql/system/object_names.h"

#include <algorithm>
#include <array>

#include "sql/catalog/counter.h"
#include "sql/expression/binding/builtin_names.h"
#include "sql/parser/identifiers.h"
#include "sql/parser/parser.h"
#include "sql/system/contents.h"
#include "sql/system/relations.h"

namespace spillway::sql::system {
namespace {

struct KnownFunction {
  uint32_t oid;
  std::string_view name;
};

// There is no pg_proc. These are the functions to which pg_type refers, with PostgreSQL's numbers.
constexpr auto known_functions = std::to_array<KnownFunction>({
    {34, "namein"},    {38, "int2in"},           {40, "int2vectorin"},   {42, "int4in"},
    {44, "regprocin"}, {46, "textin"},           {54, "oidvectorin"},    {214, "float8in"},
    {460, "int8in"},   {750, "array_in"},        {1044, "bpcharin"},     {1046, "varcharin"},
    {1084, "date_in"}, {1150, "timestamptz_in"}, {1160, "interval_in"},  {1242, "boolin"},
    {1244, "byteain"}, {1245, "charin"},         {1312, "timestamp_in"}, {1701, "numeric_in"},
    {1798, "oidin"},   {2218, "regclassin"},     {2220, "regtypein"},    {2290, "record_in"},
    {2952, "uuid_in"}, {4084, "regnamespacein"},
});

std::optional<uint32_t> find_function(std::string_view name) {
  const auto* found = std::ranges::find(known_functions, name, &KnownFunction::name);
  return found == known_functions.end() ? std::nullopt : std::optional(found->oid);
}

struct ClassName {
  Namespace space;
  std::string_view name;
};

std::optional<ClassName> name_of_class(const SessionState& session, uint32_t oid) {
  const auto id = static_cast<ObjectId>(oid);
  const Table* table = session.catalog.schema()->owner_of(id);
  if (table == nullptr) {
    const auto found = std::ranges::find(all_relations(), oid, &SystemRelation::oid);
    return found == all_relations().end() ? std::nullopt
                                          : std::optional<ClassName>({found->space, found->name});
  }
  const auto in_public = [](std::string_view name) { return ClassName{Namespace::public_schema, name}; };
  if (table->id == id) return in_public(table->name);
  for (const Index& index : table->indexes) {
    if (index.id == id) return in_public(index.name);
  }
  for (const Column& column : table->columns) {
    if (column.sequence && column.sequence->counter->id() == id) return in_public(column.sequence->name);
  }
  return std::nullopt;
}

std::optional<Namespace> namespace_of(const SessionState& session, std::string_view qualifier,
                                      std::string_view name) {
  return session.system_catalog.namespace_of(qualifier, name, session.settings.search_path(),
                                             *session.catalog.schema());
}

std::optional<uint32_t> find_class(const SessionState& session, const QualifiedName& wanted) {
  const std::optional<Namespace> space = namespace_of(session, wanted.schema, wanted.name);
  if (!space) return std::nullopt;
  if (space != Namespace::public_schema)
    return session.system_catalog.find_relation(*space, wanted.name)->oid;
  const Table& table = *session.catalog.schema()->owner_of(wanted.name);
  if (const Index* index = table.find_index(wanted.name)) return static_cast<uint32_t>(index->id);
  const Sequence* sequence = table.find_sequence(wanted.name);
  return static_cast<uint32_t>(sequence != nullptr ? sequence->counter->id() : table.id);
}

// The grammar knows best how to read the name of a type, so it is parsed as that of a cast.
Type read_type_name(std::string_view text) {
  const ParseTree tree(fmt::format("SELECT CAST(NULL AS {})", text));
  const ast::Stmt& statement = tree.statements().front();
  if (const auto* refused = statement.as<ast::RefusedStmt>()) refused->raise();
  const auto* select = statement.as<ast::SelectStmt>();
  const bool is_plain = tree.statements().size() == 1 && select != nullptr && select->targets.size() == 1 &&
                        select->targets[0].value->is<ast::TypeCast>();
  if (!is_plain) fail(sqlstate::invalid_name, "invalid name syntax");
  return resolve_type(select->targets[0].value->as<ast::TypeCast>()->type);
}

Namespace require_namespace(std::string_view name) {
  if (const std::optional<Namespace> space = namespace_named(name)) return *space;
  fail(sqlstate::invalid_schema_name, R"(schema "{}" does not exist)", name);
}

}  // namespace

uint32_t oid_of_object(const SessionState& session, TypeId kind, std::string_view text) {
  if (kind == TypeId::regtype) return oid_of(read_type_name(text));
  const QualifiedName wanted = read_qualified_name(text);
  if (!wanted.database.empty()) unsupported("a name that includes its database");
  if (kind == TypeId::regnamespace) {
    if (!wanted.schema.empty()) fail(sqlstate::invalid_name, "invalid name syntax");
    return oid_of_namespace(require_namespace(wanted.name));
  }
  const Namespace space = wanted.schema.empty() ? Namespace::pg_catalog : require_namespace(wanted.schema);
  if (kind == TypeId::regproc) {
    if (const auto oid = find_function(wanted.name); oid && space == Namespace::pg_catalog) return *oid;
    unsupported(fmt::format("a reference to the function {}", text));
  }
  if (const std::optional<uint32_t> oid = find_class(session, wanted)) return *oid;
  fail(sqlstate::undefined_table, R"(relation "{}{}{}" does not exist)", wanted.schema,
       wanted.schema.empty() ? "" : ".", wanted.name);
}

std::string name_of_object(const SessionState& session, TypeId kind, uint32_t oid) {
  if (oid == 0) return "-";
  if (kind == TypeId::regtype) {
    if (const std::optional<Type> type = described_type(oid)) return to_string(*type);
  } else if (kind == TypeId::regproc) {
    const auto* found = std::ranges::find(known_functions, oid, &KnownFunction::oid);
    if (found != known_functions.end()) return std::string(found->name);
  } else if (kind == TypeId::regnamespace) {
    for (const Namespace space :
         {Namespace::public_schema, Namespace::pg_catalog, Namespace::information_schema}) {
      if (oid_of_namespace(space) == oid) return std::string(name_of(space));
    }
  } else if (const std::optional<ClassName> relation = name_of_class(session, oid)) {
    const bool is_visible = namespace_of(session, "", relation->name) == relation->space;
    return (is_visible ? "" : fmt::format("{}.", name_of(relation->space))) +
           quote_identifier(relation->name);
  }
  return std::to_string(oid);
}

std::optional<uint32_t> find_class(const SessionState& session, std::string_view text) {
  return find_class(session, read_qualified_name(text));
}

std::optional<bool> is_class_visible(const SessionState& session, uint32_t oid) {
  const std::optional<ClassName> relation = name_of_class(session, oid);
  if (!relation) return std::nullopt;
  return namespace_of(session, "", relation->name) == relation->space;
}

uint32_t input_function_of(Type type) {
  const std::string name = is_vector(type) ? to_string(type)
                           : type.is_array ? "array"
                                           : std::string(internal_name(type.id));
  return find_function(name + "in").value_or(find_function(name + "_in").value_or(0));
}

}  // namespace spillway::sql::system
