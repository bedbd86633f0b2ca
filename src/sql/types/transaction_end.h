#pragma once

#include <cstdint>

namespace spillway::sql {

// What the parts of a transaction are told when it ends (sql/state/transaction_parts.h).
enum class TransactionEnd : uint8_t { committed, rolled_back, in_doubt };

}  // namespace spillway::sql
