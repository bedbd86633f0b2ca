// CREATE, ALTER and DROP SUBSCRIPTION. They change the definition and the publisher's slot, and leave the rest to
// sql/subscriptions. Only a superuser may run them, since they make the primary call out.
#pragma once

#include <string_view>

#include "sql/executor/execution.h"
#include "sql/parser/ast/statements.h"

namespace spillway::sql {

std::string_view tag_of(const ast::SubscriptionStmt& statement);
void change_subscription(const ast::SubscriptionStmt& statement, Execution& execution);

}  // namespace spillway::sql
