#include "sql/parser/transformer/feature_names.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace spillway::sql {
namespace {

// Where the library's name, split into its words, is not what SQL says.
constexpr std::pair<std::string_view, std::string_view> sql_words[] = {

    {"CHANGE OWNER", "OWNER TO beside other actions"},
    {"CHECK POINT", "CHECKPOINT"},
    {"COMPOSITE TYPE", "CREATE TYPE ... AS (...)"},

    {"CREATE AM", "CREATE ACCESS METHOD"},

    {"CREATE EVENT TRIG", "CREATE EVENT TRIGGER"},
    {"CREATE FDW", "CREATE FOREIGN DATA WRAPPER"},
    {"CREATE PLANG", "CREATE LANGUAGE"},
    {"CREATE RANGE", "CREATE TYPE ... AS RANGE"},
    {"CREATE STATS", "CREATE STATISTICS"},
    {"CREATE TABLE SPACE", "CREATE TABLESPACE"},
    {"CREATE TRIG", "CREATE TRIGGER"},
    {"CURRENT OF EXPR", "WHERE CURRENT OF"},

    {"MATVIEW", "MATERIALIZED VIEW"},
    {"NAMED ARG EXPR", "a named argument"},
    {"RANGE TABLE FUNC", "XMLTABLE"},
    {"RANGE TABLE SAMPLE", "TABLESAMPLE"},
    {"RULE", "CREATE RULE"},
    {"SEC LABEL", "SECURITY LABEL"},
    {"SET REL OPTIONS", "SET (...)"},
    {"XML EXPR", "XML"},
    {"XML SERIALIZE", "XML"},
};

// "CreateFunction" and "FOREIGN_TABLE" each have two.
std::string words_of(std::string_view name) {
  std::string words;
  for (size_t i = 0; i < name.size(); ++i) {
    if (i > 0 && absl::ascii_isupper(name[i]) && absl::ascii_islower(name[i - 1])) words += ' ';
    words += name[i] == '_' ? ' ' : absl::ascii_toupper(name[i]);
  }
  return words;
}

std::string in_sql(const std::string& words) {
  const auto* found = std::ranges::find(sql_words, words, [](const auto& entry) { return entry.first; });
  return found == std::end(sql_words) ? words : std::string(found->second);
}

// Without its prefix, such as OBJECT_.
std::string words_of(const ProtobufCEnumDescriptor& enumeration, int value) {
  const std::string_view name = protobuf_c_enum_descriptor_get_value(&enumeration, value)->name;
  return words_of(name.substr(name.find('_') + 1));
}

}  // namespace

std::string feature_name(const RawNode& node) {
  constexpr std::string_view suffix = "Stmt";
  std::string_view name = kind_name(node);
  if (name.ends_with(suffix)) name.remove_suffix(suffix.size());
  return in_sql(words_of(name));
}

std::string feature_name(PgQuery__ObjectType object) {
  const std::string words = words_of(pg_query__object_type__descriptor, object);
  // The statement of this name creates such an object.
  return words == "RULE" ? words : in_sql(words);
}

std::string feature_name(PgQuery__AlterTableType action) {
  return in_sql(words_of(pg_query__alter_table_type__descriptor, action));
}

}  // namespace spillway::sql
