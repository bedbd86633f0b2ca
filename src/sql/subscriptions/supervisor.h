// SubscriptionSupervisor keeps one Subscriber running for each subscription that is enabled. Only the primary has one.
#pragma once

#include <string>
#include <vector>

#include "sql/feed/subscription_outlook.h"

namespace spillway::sql {

class Engine;

class SubscriptionSupervisor {
 public:
  explicit SubscriptionSupervisor(Engine& engine) : engine_(engine) {}

  // Returns when the task is cancelled.
  void run() const;

  // For `spillway status`. Any thread may call them. The second is the rest of a sentence about the primary, or empty.
  std::vector<SubscriptionOutlook> outlooks() const;
  std::string trouble() const;

 private:
  Engine& engine_;
};

}  // namespace spillway::sql
