#include "sql/system/subscriptions.h"

#include "sql/catalog/subscription.h"
#include "sql/executor/session_state.h"
#include "sql/replication/publisher.h"
#include "sql/system/row_writer.h"
#include "sql/types/array.h"

namespace spillway::sql::system {
namespace {

std::vector<const Subscription*> own_subscriptions(const RowWriter& writer) {
  return subscriptions_of(writer.schema(), writer.execution().session().database());
}

SubscriptionProgress progress_of(const Subscription& subscription, const RowWriter& writer) {
  return writer.execution().workspace().subscriptions().of(subscription.id);
}

bool may_see_details(const RowWriter& writer) {
  return writer.execution().session().rights.authority_to("read subscriptions").is_superuser;
}

template <typename Number>
Value null_if_zero(Number number) {
  return number == Number{} ? Value::null() : Value::of_integer(static_cast<int64_t>(number));
}

}  // namespace

void fill_subscriptions(RowWriter& writer) {
  for (const Subscription* subscription : own_subscriptions(writer)) {
    std::vector<Value> publications;
    for (const std::string& name : subscription->publications) publications.push_back(Value::of_bytes(name));
    const bool has_skipped = subscription->skipped < progress_of(*subscription, writer).applied;
    writer.add({{"oid", subscription->id},
                {"subdbid", subscription->parent},
                {"subskiplsn", has_skipped ? SourcePosition{} : subscription->skipped},
                {"subname", subscription->name},
                {"subowner", oid_of_role(writer.execution().session().rights.owner_of(*subscription))},
                {"subenabled", subscription->is_enabled},
                {"subtwophasestate", "d"},
                {"subdisableonerr", subscription->disables_on_error},
                {"subsynccommit", "off"},
                {"subpublications", Array::pack(publications, writer.arena())}});
    if (!subscription->slot.empty()) writer.amend({{"subslotname", subscription->slot}});
    if (may_see_details(writer)) writer.amend({{"subconninfo", without_passwords(subscription->connection)}});
  }
}

void fill_subscribed_tables(RowWriter& writer) {
  for (const Subscription* subscription : own_subscriptions(writer)) {
    const SourcePosition applied = progress_of(*subscription, writer).applied;
    for (const SubscribedTable& table : subscription->tables) {
      if (writer.schema().find<Table>(table.id) == nullptr) continue;
      // Until the stream has reached its copy, it may be ahead of other tables.
      const bool is_ahead = applied != SourcePosition{} && applied < table.start;
      const std::string state(1, is_ahead ? 's' : static_cast<char>(table.state));
      writer.add({{"srsubid", subscription->id},
                  {"srrelid", table.id},
                  {"srsubstate", state},
                  {"srsublsn", null_if_zero(table.start)}});
    }
  }
}

void fill_subscription_workers(RowWriter& writer) {
  for (const Subscription* subscription : own_subscriptions(writer)) {
    writer.add({{"subid", subscription->id}, {"subname", subscription->name}});
    const SubscriptionProgress progress = progress_of(*subscription, writer);
    if (progress.backend_id == 0) continue;
    writer.amend({{"pid", progress.backend_id},
                  {"received_lsn", null_if_zero(progress.received)},
                  {"last_msg_send_time", null_if_zero(progress.sent_at)},
                  {"last_msg_receipt_time", null_if_zero(progress.received_at)},
                  {"latest_end_lsn", null_if_zero(progress.applied)},
                  {"latest_end_time", null_if_zero(progress.applied_at)}});
  }
}

void fill_subscription_states(RowWriter& writer) {
  for (const Subscription* subscription : own_subscriptions(writer)) {
    const SubscriptionProgress progress = progress_of(*subscription, writer);
    writer.add({{"subname", subscription->name},
                {"state", progress.state_of(*subscription)},
                {"copied_rows", progress.copied_rows}});
    if (progress.is_streaming)
      writer.amend({{"lag", Value::of_interval({.micros = progress.lag_micros}, writer.arena())}});
    if (!may_see_details(writer)) continue;
    if (!progress.error.empty()) writer.amend({{"error", progress.error}});
    if (!progress.detail.empty()) writer.amend({{"detail", progress.detail}});
  }
}

}  // namespace spillway::sql::system
