#include "sql/catalog/catalog.h"

#include <algorithm>

#include "base/memory_account.h"
#include "io/tasks/preemption.h"
#include "spillway/transaction.h"
#include "sql/catalog/engine_errors.h"
#include "sql/catalog/stored_catalog.h"
#include "txn/api/database_parts.h"

namespace spillway::sql {

void Catalog::load() {
  const LoadedCatalog loaded = load_catalog(database_);
  ids_ = loaded.ids;
  is_stored_ = loaded.is_stored;
  publish_loaded(loaded.objects, LogPosition{});
}

void Catalog::publish_loaded(const ObjectChanges& changes, LogPosition position) {
  const std::lock_guard held(mutex_);
  for (const auto& [id, object] : changes) {
    bytes_of_loaded_.erase(id);
    if (!object) continue;
    const auto* table = object->as<Table>();
    bytes_of_loaded_[id] = table != nullptr ? table->bytes_held() : object->bytes();
  }
  make_current(changes, position);
}

uint64_t Catalog::begin_ddl() {
  const auto store = [this]() -> Status {
    if (is_stored_) return {};
    const auto finish = io::InterruptScope::uninterruptible();  // Others may be waiting for this attempt.
    const auto refusal = MemoryRefusal::forbidden();
    const Status stored = store_catalog(database_, current()->objects());
    is_stored_ = stored.ok();
    return as_side_commit(stored);
  };
  // Unbounded: each attempt ends, and an outage ends all that wait (AQ1).
  if (!is_stored_) or_fail(storing_.run(io::no_deadline, store));
  return ++ddl_clock_;
}

CommittedSchema Catalog::latest() const {
  const std::lock_guard held(mutex_);
  return history_.latest();
}

CommittedSchema Catalog::as_of(LogPosition position) {
  const std::lock_guard held(mutex_);
  history_.forget_before(LogPosition{raw(txn::DatabaseParts::durable_end_of(database_))});
  return history_.as_of(position);
}

std::shared_ptr<const Schema> Catalog::exactly_as_of(LogPosition position) const {
  const std::lock_guard held(mutex_);
  return history_.exactly_as_of(position);
}

std::shared_ptr<const Schema> Catalog::overlay(std::shared_ptr<const Schema> committed,
                                               const ObjectChanges& changes,
                                               std::vector<ObjectId> hidden_indexes) {
  return std::make_shared<Schema>(SchemaVersion{++schemas_made_}, std::move(committed), changes,
                                  std::move(hidden_indexes));
}

std::shared_ptr<const Schema> Catalog::extend(const Schema& overlay, const ObjectChanges& changes) {
  return std::make_shared<Schema>(SchemaVersion{++schemas_made_}, overlay, changes);
}

void Catalog::publish(const ObjectChanges& changes, LogPosition commit) {
  const std::lock_guard held(mutex_);
  for (const auto& [id, object] : changes) bytes_of_loaded_.erase(id);
  make_current(changes, commit);
}

ObjectId Catalog::new_id() {
  const int64_t id = ids_->take();
  if (id >= static_cast<int64_t>(temporary_namespace_id))
    fail(sqlstate::program_limit_exceeded, "the database has run out of object ids");
  return static_cast<ObjectId>(id);
}

std::shared_ptr<Counter> Catalog::new_counter(const Object& holder, int64_t first) {
  return std::make_shared<Counter>(database_, is_temporary(holder.parent) ? temporary_namespace_id : new_id(),
                                   first);
}

bool Catalog::have_rights_changed_since(SchemaVersion outdated) const {
  const std::lock_guard held(mutex_);
  return seal_version_ != seal_.version() || outdated < first_under_seal_;
}

void Catalog::make_current(const ObjectChanges& changes, LogPosition commit) {
  if (commit < history_.latest().position) {
    seal_version_.reset();  // Its schema will never have been the latest.
  } else if (const uint64_t now = seal_.version(); seal_version_ != now) {
    seal_version_ = now;
    first_under_seal_ = history_.latest().schema->version();
  }
  history_.add(commit, [&](const Schema& previous) {
    return std::make_shared<Schema>(SchemaVersion{++schemas_made_}, previous, changes);
  });
  const Schema* const schema = history_.latest().schema.get();
  version_.store(schema->version(), std::memory_order_release);
  committed_room_.resize(schema->bytes());
  count_loaded();
}

void Catalog::count_loaded() {
  size_t bytes = 0;
  for (const auto& [id, of_object] : bytes_of_loaded_) bytes += of_object;
  const ChargedTo nobody(nullptr);
  loaded_.resize(std::min(bytes, max_schema_bytes));
}

}  // namespace spillway::sql
