#include "sql/session/engine.h"

#include <spdlog/spdlog.h>

#include "io/environment.h"
#include "sql/activity/monitor.h"
#include "sql/catalog/catalog.h"
#include "sql/catalog/catalog_follower.h"
#include "sql/catalog/engine_errors.h"
#include "sql/executor/workspace.h"
#include "sql/procedural/function_plans.h"
#include "sql/procedural/runner.h"
#include "sql/repair/repairs.h"
#include "sql/session/plan_cache.h"
#include "sql/settings/parameters.h"
#include "sql/settings/settings.h"
#include "sql/users/accounts.h"
#include "txn/api/read_replica.h"

namespace spillway::sql {
namespace {

// Unless the operator says otherwise, a slot gives way while the disks still have room for four times its
// changes. But a consumer may always be a GiB behind, which it needs for a failover (journal/change-feed.md).
uint64_t limit_of_feed(Catalog& catalog, uint64_t room_bytes) {
  const Parameter& parameter = *find_parameter("max_slot_wal_keep_size");
  for (const auto& [name, value] : catalog.server_defaults().current()) {
    if (name == parameter.name) return memory_setting(value);
  }
  const uint64_t most_bytes = memory_setting(parameter.default_value);
  return room_bytes == 0 ? most_bytes : std::clamp<uint64_t>(room_bytes / 4, GiB, most_bytes);
}

}  // namespace

Result<std::unique_ptr<Engine>> Engine::open(io::Environment& environment, Database& database,
                                             const EngineOptions& options) {
  try {
    std::unique_ptr<Engine> engine(new Engine(environment, database, options));
    engine->load(environment, options);
    return engine;
  } catch (const SqlError& failure) {
    const Code code = failure.state == sqlstate::data_corrupted ? Code::corrupt : Code::unavailable;
    return error(code, "cannot read the catalog: {}", failure.message);
  }
}

Engine::Engine(io::Environment& environment, Database& database, const EngineOptions& options)
    : database_(database),
      catalog_(std::make_unique<Catalog>(database, environment.credentials())),
      plans_(std::make_unique<PlanCache>()),
      functions_(std::make_unique<procedural::FunctionCache>()),
      workspace_(std::make_unique<Workspace>(environment, options.temporary_directory,
                                             options.temporary_file_bytes, options.total_memory_bytes)),
      sessions_(std::make_unique<ActivityRegistry>(environment.worker_count())),
      monitor_(std::make_unique<ActivityMonitor>(environment, *sessions_, *catalog_)) {}

Engine::Engine(io::Environment& environment, txn::ReadReplica& replica, ReadBarrier& barrier,
               const EngineOptions& options)
    : Engine(environment, replica.database(), options) {
  follower_ =
      std::make_unique<CatalogFollower>(*catalog_, replica, barrier, [this](const Seal::RowChange& change) {
        if (const std::optional<std::string> user = user_revoked_by(change)) revocations().announce(*user);
      });
}

Status Engine::catch_up() const {
  if (follower_) RETURN_IF_ERROR(follower_->barrier().await(follower_->barrier().request()));
  return follow_replay();
}

Status Engine::follow_replay() const try {
  if (!follower_) return {};
  Transaction transaction(database_);
  RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed, .read_only = true}));
  follower_->advance(transaction, catalog_->version());
  return {};
} catch (const SqlError& failure) {
  return error(Code::unavailable, "cannot read the catalog: {}", failure.message);
} catch (const Interrupted& interrupted) {
  return interrupted.reason;
}

void Engine::load(io::Environment& environment, const EngineOptions& options) {
  catalog_->load();
  const auto new_runner = [this](SessionState& session) {
    return std::make_unique<procedural::Runner>(session, *functions_);
  };
  repairs_ = std::make_unique<Repairs>(RebuildTools{*catalog_, *workspace_, *sessions_, new_runner});
  or_fail(catalog_->server_defaults().reload(database_));
  workspace_->replication_slots().open(database_);
  if (!options.has_witnesses || !environment.credentials().keyring) or_fail(seal().settle({}));
}

Engine::~Engine() = default;

bool Engine::has_database(std::string_view name) const {
  return catalog_->as_of(LogPosition{}).schema->find<DatabaseEntry>(cluster_id, name) != nullptr;
}

void Engine::upgrade_roles() const {
  if (!follower_) catalog_->upgrade_roles();
}

User Engine::user_of(const Role& role) const {
  const bool may_write = catalog_->authorities().may_write_anything(seal(), role.name);
  return {role.name, may_write ? Access::read_write : Access::read_only, role.is_superuser,
          role.is_superuser ? -1 : role.connection_limit, role.password_id()};
}

bool Engine::may_connect(const User& user, std::string_view database) const {
  if (user.is_superuser) return true;
  const std::shared_ptr<const Schema> schema = catalog_->as_of(LogPosition{}).schema;
  const auto* entry = schema->find<DatabaseEntry>(cluster_id, database);
  if (entry != nullptr) entry = schema->find<DatabaseEntry>(entry->database());
  if (entry == nullptr) return false;
  const SealedChanges no_changes;
  const Acl acl = Rights(seal(), no_changes, nullptr).acl_of(*entry);
  const auto shared = catalog_->authorities().get(seal(), seal().version(), user.name, entry);
  return overlap(shared->authority.privileges(acl, Securable::database), Privileges::connect);
}

bool Engine::may_begin_with_role_of(const Settings& settings) const {
  const User& user = settings.user();
  if (user.is_superuser || user.is_administrator()) return true;
  if (settings.session_user() != user.name) return false;
  if (!settings.role()) return true;
  const auto shared = catalog_->authorities().get(seal(), seal().version(), user.name, nullptr);
  return shared->authority.may_become(*settings.role());
}

bool Engine::may_stop(std::string_view role, const User& user) const {
  return catalog_->authorities().get(seal(), seal().version(), role, nullptr)->authority.may_stop(user);
}

void Engine::tend_change_feed() {
  ReplicationSlots& slots = workspace_->replication_slots();
  while (io::sleep_for(std::chrono::seconds(1)).ok()) {
    workspace_->notifications().expire();
    if (!slots.has_record()) continue;
    const auto exists = [this](ObjectId id) {
      return catalog_->as_of(LogPosition{}).schema->find<DatabaseEntry>(id) != nullptr;
    };
    try {
      slots.tidy(limit_of_feed(*catalog_, slots.disk_room().bytes()), exists);
    } catch (const SqlError& error) {
      spdlog::debug("cannot record the replication slots for now: {}", error.message);
    }
  }
}

void Engine::set_room_for_data(uint64_t bytes) { workspace_->replication_slots().disk_room().note(bytes); }

bool Engine::has_replication_slots() const { return !workspace_->replication_slots().all().empty(); }

std::vector<SlotOutlook> Engine::slot_outlooks() const {
  const ReplicationSlots& slots = workspace_->replication_slots();
  std::vector<SlotOutlook> outlooks;
  for (const ReplicationSlot& slot : slots.all()) {
    const std::optional<uint64_t> seconds = slots.seconds_left(slot);
    outlooks.push_back({slot.name, slot.is_lost(), !slot.claim.expired(),
                        slot.is_lost() ? 0 : slots.stored_bytes_after(slot.confirmed),
                        seconds ? static_cast<int64_t>(*seconds) : -1});
  }
  return outlooks;
}

Seal& Engine::seal() const { return catalog_->seal(); }

Revocations& Engine::revocations() const { return catalog_->revocations(); }

}  // namespace spillway::sql
