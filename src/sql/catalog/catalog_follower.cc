#include "sql/catalog/catalog_follower.h"

#include <algorithm>
#include <utility>

#include "base/memory_account.h"
#include "sql/catalog/engine_errors.h"
#include "sql/catalog/index_withdrawal.h"
#include "sql/catalog/records.h"
#include "sql/catalog/stored_catalog.h"
#include "txn/api/read_replica.h"

namespace spillway::sql {

using txn::ReadReplica;

CatalogFollower::CatalogFollower(Catalog& catalog, ReadReplica& replica, ReadBarrier& barrier,
                                 OnSealedChange on_sealed_change)
    : catalog_(catalog),
      replica_(replica),
      barrier_(barrier),
      on_sealed_change_(std::move(on_sealed_change)) {
  catalog.set_follower(*this);
}

std::optional<CommittedSchema> CatalogFollower::advance(Transaction& transaction, SchemaVersion known) {
  // In this order: the position is not before the load, and no change lies between the two.
  const Lsn loaded_at = loaded_at_;
  ReadReplica::fix_position(transaction);
  if (catalog_.version() == known && replica_.last_change_of_first_tree() <= loaded_at &&
      barrier_.changes_of_least_head() == changes_of_least_head_) [[likely]] {
    return std::nullopt;
  }

  CommittedSchema schema;
  const auto load = [&] {
    const uint64_t changes = barrier_.changes_of_least_head();
    const auto least_head =
        changes == changes_of_least_head_ ? std::nullopt : std::optional(barrier_.least_head());
    const Lsn position = ReadReplica::fix_position(transaction);
    if (least_head || position > loaded_at_) load_at(position, least_head);
    changes_of_least_head_ = changes;
    loaded_at_ = position;
    schema = catalog_.as_of(LogPosition{raw(position)});
    return Status();
  };
  or_fail(loading_.run(io::no_deadline,
                       load));  // Unbounded: each load ends, and the wait is interruptible (AQ2).
  return schema.schema->version() == known ? std::nullopt : std::optional(schema);
}

// If it fails halfway, the next load repeats all of it.
void CatalogFollower::load_at(Lsn position, std::optional<HeadCounter> new_least_head) {
  const ChargedTo nobody(nullptr);
  const auto refusal = MemoryRefusal::forbidden();
  const auto has_changed = [this](auto initial) {
    return replica_.last_change_of_first_tree(static_cast<char>(initial)) > loaded_at_;
  };
  Transaction transaction(replica_.database());
  or_fail(transaction.begin({.isolation = Isolation::read_committed, .read_only = true}));
  ReadReplica::fix_position(transaction, position);

  const bool have_objects_changed = std::ranges::any_of(
      std::array{RecordKind::object, RecordKind::old_table, RecordKind::version}, has_changed);
  if (have_objects_changed) {
    if (const ObjectChanges changes = read_changed_objects(transaction, position); !changes.empty())
      catalog_.publish_loaded(changes, LogPosition{raw(position)});
  }
  if (have_objects_changed || has_changed(RecordKind::counter)) follow_counters(transaction);
  if (has_changed(RecordKind::server_defaults))
    or_fail(catalog_.server_defaults().reload(replica_.database()));
  if (new_least_head || has_changed(head_keys.begin.front())) {  // SE4.
    least_head_ = new_least_head.value_or(least_head_);
    std::ranges::for_each(or_fail(catalog_.seal().follow(transaction, least_head_)), on_sealed_change_);
  }
}

ObjectChanges CatalogFollower::read_changed_objects(Transaction& transaction, Lsn position) {
  const auto counter_of = [this](ObjectId id, int64_t first) {
    std::shared_ptr<Counter> counter = counters_[id].lock();
    if (!counter) counters_[id] = counter = std::make_shared<Counter>(replica_.database(), id, first);
    return counter;
  };
  ObjectChanges changes;
  std::map<ObjectId, io::Digest> digests;
  if (is_catalog_stored(transaction)) {
    for_each_record(transaction, RecordKind::object, [&](ObjectId id, Bytes record) {
      const auto known = digests_.find(id);
      digests[id] = io::sha256(record);
      if (known == digests_.end() || known->second != digests[id])
        changes[id] = decode_object_at(id, record, counter_of);
    });
  } else {
    changes = implied_objects(transaction, counter_of);
    for (const auto& [id, object] : changes) digests[id] = {};
  }
  const UpgradeStage stage = or_fail(read_upgrade_stage(replica_.database(), position));
  for (auto& [id, object] : changes) {
    const std::shared_ptr<const Object> stored = std::exchange(object, with_indexes_withdrawn(object, stage));
    if (object != stored)
      digests[id] = {};  // Once its indexes are back in use, its record is the same again.
  }
  for (const auto& [id, digest] : digests_) {
    if (!digests.contains(id)) changes[id] = nullptr;
  }
  digests_ = std::move(digests);
  return changes;
}

void CatalogFollower::follow_counters(Transaction& transaction) {
  std::erase_if(counters_, [](const auto& counter) { return counter.second.expired(); });
  for (const auto& [id, position] : read_counters(transaction)) {
    const auto known = counters_.find(id);
    if (const auto counter = known == counters_.end() ? nullptr : known->second.lock())
      counter->follow(position);
  }
}

}  // namespace spillway::sql
