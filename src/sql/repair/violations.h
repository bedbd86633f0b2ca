// A row need not obey the constraints that its table has: one of a quarantined leaf may lack any change, and
// an earlier version may have read a constraint otherwise.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/repair/repair_session.h"

namespace spillway::sql {

bool reads_clock(const Check& check);

// Some of the rules of one table. Columns go by their positions.
struct RuleChoice {
  // Its NOT NULLs, valid CHECKs and domains.
  static RuleChoice constraints_of(const Table& table);
  bool empty() const { return required.empty() && checks.empty() && domains.empty() && generations.empty(); }

  std::vector<size_t> required;
  std::vector<const Check*> checks;
  std::vector<size_t> domains;
  std::vector<size_t> generations;
};

struct Violation {
  std::string key;
  std::string value;
  std::string constraint;  // For the operator.
  ObjectId check{};        // Zero unless it is a CHECK of the table.
  // Why the rule could not be computed, if so. Its function may need a writer's rights or search path.
  std::string obstacle;
  std::optional<size_t> generation = {};  // The column's position, if the rule is its generation expression.
  std::optional<size_t> domain = {};      // Likewise, if it is its domain.
};

// For each of those rules that is broken, the first of these rows that breaks it.
std::vector<Violation> find_violations(RepairSession& session, const RuleChoice& choice,
                                       ChangeFeed::Scan rows);

}  // namespace spillway::sql
