// The definition of a trigger, which is a part of its table.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "sql/catalog/object.h"

namespace spillway::sql {

// The numbers are bits of pg_trigger.tgtype.
enum class TriggerEvent : uint8_t { insert = 4, erase = 8, update = 16, truncate = 32 };

constexpr std::string_view keyword_of(TriggerEvent event) {
  using enum TriggerEvent;
  return event == insert ? "INSERT" : event == erase ? "DELETE" : event == update ? "UPDATE" : "TRUNCATE";
}

struct Trigger {
  bool operator==(const Trigger&) const = default;

  bool is_for_rows() const { return (type & 1) != 0; }
  bool is_before() const { return (type & 2) != 0; }
  bool is_for(TriggerEvent event) const { return (type & static_cast<uint8_t>(event)) != 0; }
  bool has_transition_tables() const { return !old_table.empty() || !new_table.empty(); }

  ObjectId id{};
  std::string name;
  ObjectId function{};
  uint8_t type = 0;  // These two are as in pg_trigger.
  char enabled = 'O';
  std::vector<int16_t> columns;  // Of UPDATE OF, by their numbers.
  std::string condition;         // SQL.
  std::vector<int16_t> condition_columns;
  std::vector<std::string> arguments;
  bool is_constraint = false;
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  std::string old_table;  // The names of its transition tables, or empty.
  std::string new_table;
};

constexpr bool fires_in_state(char enabled, bool is_replica) {
  return enabled == 'A' || enabled == (is_replica ? 'R' : 'O');
}

// A row trigger of a partitioned table that is enabled otherwise in one of its partitions.
struct InheritedTrigger {
  bool operator==(const InheritedTrigger&) const = default;

  ObjectId id{};
  ObjectId inherited_from{};
  char enabled = 'O';
};

}  // namespace spillway::sql
