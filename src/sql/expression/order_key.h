#pragma once

#include "sql/expression/expression.h"

namespace spillway::sql {

// An entry of an ORDER BY.
struct OrderKey {
  const Expression* value = nullptr;
  bool descending = false;
  bool nulls_first = false;
};

}  // namespace spillway::sql
