#include "sql/system/extensions.h"

#include <set>

#include "sql/catalog/extensions.h"
#include "sql/catalog/stored_texts.h"
#include "sql/executor/session_state.h"
#include "sql/parser/lexer.h"
#include "sql/system/relations.h"
#include "sql/system/row_writer.h"
#include "sql/types/interrupts.h"

namespace spillway::sql::system {
namespace {

struct BuiltInExtension {
  uint32_t oid;
  std::string_view name;
  std::string_view version;
  std::string_view comment;
};

constexpr auto built_in_extensions = std::to_array<BuiltInExtension>({
    {12'029, "pg_stat_statements", "1.10", "statistics of statements"},
    {UINT32_MAX - 5, "btree_gin", "1.3", "scalars in GIN indexes, which are only recorded"},
    {UINT32_MAX - 4, "btree_gist", "1.7", "scalars in GiST indexes, which are only recorded"},
    {UINT32_MAX - 3, "pg_trgm", "1.6", "trigram indexes, which are only recorded"},
    {UINT32_MAX - 2, "pgcrypto", "1.3", "random bytes"},
    {UINT32_MAX - 1, "uuid-ossp", "1.1", "random UUIDs"},
});

std::optional<Value> available_extensions(const Expression& call, std::span<const Value> /*arguments*/,
                                          uint64_t position, Arena& arena) {
  if (position >= built_in_extensions.size()) return std::nullopt;
  const auto& [oid, name, version, comment] = built_in_extensions.at(position);
  return Composite::pack(
      call.type, std::array{Value::of_bytes(name), Value::of_bytes(version), Value::of_bytes(comment)},
      arena);
}

void note_extensions_of(const Index& index, const Table& table, std::set<std::string_view>& used) {
  if (index.method != "gin" && index.method != "gist") return;
  for (const IndexColumn& part : index.columns) {
    if (part.operator_class.ends_with("_trgm_ops")) {
      used.insert("pg_trgm");
    } else if (const Type type = type_of(table, part); !type.is_array && !type.is(TypeId::jsonb)) {
      used.insert(index.method == "gin" ? "btree_gin" : "btree_gist");
    }
  }
}

void note_extensions_in(std::string_view text, std::set<std::string_view>& used) {
  check_for_interrupts();
  Lexer lexer(text);
  for (Token token = lexer.next(); token.kind != TokenKind::end; token = lexer.next()) {
    if (const auto extension = extension_of_function(name_in(token))) used.insert(*extension);
  }
}

}  // namespace

void fill_extensions(RowWriter& writer) {
  std::set<std::string_view> used{"pg_stat_statements"};
  for (const Object* object : writer.objects()) {
    for_each_sql_text(*object, [&](const std::string& text) { note_extensions_in(text, used); });
    if (const auto* table = object->as<Table>())
      for (const Index& index : table->indexes) note_extensions_of(index, *table, used);
  }
  const SearchPath& path = writer.execution().session().search_path();
  for (const BuiltInExtension& extension : built_in_extensions) {
    if (!used.contains(extension.name)) continue;
    const bool has_functions = extension.name == "pgcrypto" || extension.name == "uuid-ossp";
    writer.add({{"oid", extension.oid},
                {"extname", extension.name},
                {"extowner", oids::administrator},
                {"extnamespace", has_functions ? namespace_of_extension(writer.schema(), path, extension.name)
                                               : pg_catalog_id},
                {"extversion", extension.version}});
  }
}

Routines extension_routines() {
  using enum TypeId;
  return {{.name = "pg_available_extensions",
           .result = record,
           .generator = available_extensions,
           .outputs = {{"name", name}, {"default_version", text}, {"comment", text}}}};
}

}  // namespace spillway::sql::system
