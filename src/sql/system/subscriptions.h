// The relations that show subscriptions.
#pragma once

namespace spillway::sql::system {

class RowWriter;

void fill_subscriptions(RowWriter& writer);
void fill_subscribed_tables(RowWriter& writer);
void fill_subscription_workers(RowWriter& writer);
void fill_subscription_states(RowWriter& writer);

}  // namespace spillway::sql::system
