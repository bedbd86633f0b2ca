#pragma once

#include <cstdint>
#include <string>

namespace spillway::sql {

// What `spillway status` says of a subscription.
struct SubscriptionOutlook {
  std::string name;
  std::string state;  // As in the view spillway_subscriptions.
  uint64_t tables = 0;
  uint64_t copied_tables = 0;
  uint64_t copied_rows = 0;
  std::string position;
  double lag_s = 0;
};

}  // namespace spillway::sql
