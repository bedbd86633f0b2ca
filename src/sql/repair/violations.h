// A row of a quarantined leaf may lack any change, so it need not obey the constraints that its table has.
#pragma once

#include <optional>
#include <string>

#include "sql/repair/repair_session.h"

namespace spillway::sql {

struct Violation {
  std::string key;
  std::string constraint;  // For the operator.
};

// The first of these rows that breaks a NOT NULL, a valid CHECK or the rules of a domain.
std::optional<Violation> find_violation(RepairSession& session, ChangeFeed::Scan rows);

}  // namespace spillway::sql
