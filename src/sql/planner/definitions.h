// The definitions of a table's parts, in the very words in which PostgreSQL 15 gives them.
// test/differential/test_catalog.py compares the two.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/catalog/table.h"
#include "sql/executor/execution.h"
#include "sql/expression/definition/printer.h"

namespace spillway::sql {

// Whether an earlier version has stored the name of a user's object there, which is looked up at each use. It must
// be shown as cast from text, or a dump would look it up as it is restored, without a search path.
bool is_unbound_name(TypeId kind, std::string_view literal, SessionState& session);

class DefinitionWriter {
 public:
  // For stored text that this version cannot make sense of. The catalog's relations are computed whole, so
  // one such definition would fail the queries about every table.
  enum class IfUnreadable : uint8_t { show_as_stored, fail };

  // The text depends on the session's time zone and search path.
  DefinitionWriter(const Execution& execution, const Table& table, Brackets brackets,
                   IfUnreadable if_unreadable = IfUnreadable::show_as_stored)
      : execution_(execution), table_(table), brackets_(brackets), if_unreadable_(if_unreadable) {}

  // Nothing if there is none. As in PostgreSQL, DEFAULT NULL is none.
  std::optional<std::string> default_of(const Column& column) const;
  std::string condition_of(const Check& check) const;
  std::string expression(const std::string& stored_text) const;
  // Without its order and its operator class.
  std::string index_part(const IndexColumn& part) const;
  // Positions in Table::columns, in the order in which the condition first reads them.
  std::vector<size_t> columns_of(const Check& check) const;

  std::string constraint(const Check& check) const;
  std::string constraint(const Index& index) const;
  std::string constraint(const ForeignKey& key) const;
  std::string create_index(const Index& index) const;
  std::string create_rule(const Rule& rule) const;
  std::string create_trigger(const Trigger& trigger) const;
  std::string condition_of(const Trigger& trigger) const;
  // What follows EXECUTE FUNCTION.
  std::string action_of(const Trigger& trigger) const;

 private:
  TermPointer analyze(const std::string& stored_text, Type type, bool keeps_qualifiers = false) const;
  std::string key_of(const Index& index) const;
  std::string table_name() const;
  // For a literal that holds an id (catalog/references.h). With its schema, if the search path would not find
  // it otherwise.
  // For text that cannot be analyzed: as it is stored, but with names in place of ids.
  std::string with_names(const std::string& stored_text) const;
  std::string relation_name(ObjectId id) const;
  std::string object_name(TypeId kind, std::string_view literal) const;

  const Execution& execution_;
  const Table& table_;
  const Brackets brackets_;
  const IfUnreadable if_unreadable_;
};

}  // namespace spillway::sql
