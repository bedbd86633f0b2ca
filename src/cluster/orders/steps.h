// How each kind of order is checked and carried out. A step looks at the database as it is now, asks again
// for what the order wants, and does not wait. So it needs no memory of earlier steps, and a new primary
// goes on with an order just by taking its next step.
#pragma once

#include <span>

#include "cluster/orders/order.h"
#include "spillway/database.h"

namespace spillway::cluster {

struct StepOutcome {
  OrderState state;
  std::string progress;
};

// The memory nodes of one database node, as that last saw them.
struct PoolReport {
  std::vector<memory::MemberStatus> nodes;
  Statistics statistics;
};

// `outstanding` are the other orders that have not ended.
Status check_replacement(io::Environment& environment, ClusterId cluster, const Database& database,
                         const Order& order, std::span<const Order> outstanding);
Status check_storage_addition(const Database& database, const Order& order);
Status check_storage_drain(const Database& database, const Order& order, std::span<const Order> outstanding);
Status check_dismissal(const Database& database, const Order& order);
Status check_storage_abort(const Database& database, const Order& order, std::span<const Order> outstanding);
Status check_memory_drain(std::span<const PoolReport> pools, const Order& order);

StepOutcome step_replacement(Database& database, const Order& order);
StepOutcome step_storage_addition(Database& database, const Order& order);
StepOutcome step_storage_drain(Database& database, const Order& order);
// These two only watch. A pool's owner learns what they want with its list of memory nodes.
StepOutcome step_memory_addition(std::span<const PoolReport> pools, const Order& order);
StepOutcome step_memory_drain(std::span<const PoolReport> pools, const Order& order);

}  // namespace spillway::cluster
