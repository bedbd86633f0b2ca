#include "sql/subscriptions/supervisor.h"

#include <algorithm>
#include <map>

#include "sql/subscriptions/subscriber.h"

namespace spillway::sql {
namespace {

constexpr io::Duration time_between_looks_at_subscriptions = std::chrono::milliseconds(50);

std::vector<const Subscription*> all_subscriptions(const Schema& schema) {
  std::vector<const Subscription*> all;
  for (const Object* database : schema.holders_by_prefix(cluster_id, {}))
    std::ranges::copy(subscriptions_of(schema, database->id), std::back_inserter(all));
  return all;
}

struct RunningSubscriber {
  RunningSubscriber(uint64_t its_revision, io::WorkerSet& workers) : revision(its_revision), task(workers) {}

  uint64_t revision;
  mutable io::TaskGroup task;
};

}  // namespace

void SubscriptionSupervisor::run() const {
  io::WorkerSet& workers = engine_.workspace().workers();
  std::map<ObjectId, RunningSubscriber> running;
  size_t next_worker = 1;
  for (std::optional<SchemaVersion> seen; io::sleep_for(time_between_looks_at_subscriptions).ok();) {
    if (seen == engine_.catalog().version()) continue;
    const std::shared_ptr<const Schema> schema = engine_.catalog().current();
    seen = schema->version();
    std::erase_if(running, [&](auto& entry) {
      const auto* subscription = schema->find<Subscription>(entry.first);
      if (subscription != nullptr && subscription->revision == entry.second.revision) return false;
      entry.second.task.cancel_and_join();
      if (subscription == nullptr) engine_.workspace().subscriptions().forget(entry.first);
      return true;
    });
    for (const Subscription* subscription : all_subscriptions(*schema)) {
      const auto [entry, is_new] = running.try_emplace(subscription->id, subscription->revision, workers);
      if (!is_new || !subscription->is_enabled) continue;
      entry->second.task.spawn_on(
          next_worker++,
          [this, id = subscription->id, revision = subscription->revision] {
            Subscriber(engine_, id, revision).run();
          },
          io::StackSize::large);
    }
  }
}

std::vector<SubscriptionOutlook> SubscriptionSupervisor::outlooks() const {
  std::vector<SubscriptionOutlook> outlooks;
  for (const auto schema = engine_.catalog().current();
       const Subscription* subscription : all_subscriptions(*schema)) {
    const SubscriptionProgress progress = engine_.workspace().subscriptions().of(subscription->id);
    const uint64_t copied =
        std::ranges::count(subscription->tables, SubscribedTable::State::copied, &SubscribedTable::state);
    outlooks.push_back({subscription->name, std::string(progress.state_of(*subscription)),
                        subscription->tables.size(), copied, progress.copied_rows,
                        to_string(progress.applied),
                        io::to_seconds(std::chrono::microseconds(progress.lag_micros))});
  }
  return outlooks;
}

std::string SubscriptionSupervisor::trouble() const {
  for (const auto schema = engine_.catalog().current();
       const Subscription* subscription : all_subscriptions(*schema)) {
    const std::string error = engine_.workspace().subscriptions().of(subscription->id).error;
    if (!error.empty() && (subscription->is_enabled || subscription->disables_on_error))
      return fmt::format(R"(has stopped subscription "{}", {})", subscription->name, error);
  }
  return {};
}

}  // namespace spillway::sql
