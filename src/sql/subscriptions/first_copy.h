// The first copy of a subscription's tables, in parallel and from one snapshot of the publisher.
//   FC1. A table counts as copied only with all the rows of a snapshot, whose position it then has.
//   FC2. A table that is empty, and that nothing else writes to, comes in parts which commit one by one (SB2 in
//        catalog/subscription.h). Any other comes in one transaction. So a copy that is broken off leaves no row
//        behind that the next would bring again, and that one loses no row of anybody else.
#pragma once

#include "sql/subscriptions/replica_session.h"

namespace spillway::sql {

// Copies the tables that `subscription` still lacks. It throws SqlError.
void copy_tables(Engine& engine, const Subscription& subscription, ReplicaSession& session);

}  // namespace spillway::sql
