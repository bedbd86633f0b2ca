#include "sql/subscriptions/replica_session.h"

#include <atomic>

#include "sql/catalog/engine_errors.h"
#include "sql/users/accounts.h"

namespace spillway::sql {
namespace {

// Clients' ids count upward, and those of repairs downward from the very end.
int32_t next_replica_id() {
  constexpr uint32_t ids = 1 << 20;
  static std::atomic<uint32_t> given = 0;
  return static_cast<int32_t>(INT32_MAX - ids - given++ % ids);
}

Settings settings_for(Engine& engine, const Subscription& subscription) {
  const SealedChanges no_changes;
  const std::string owner = Rights(engine.seal(), no_changes, nullptr).acl_of(subscription).owner;
  User user{owner, Access::administrator};
  if (owner != administrator_name) {
    const std::optional<Role> role = or_fail(find_account(engine.database(), engine.seal(), owner));
    if (!role || !role->is_superuser)
      fail(sqlstate::insufficient_privilege, R"(its owner "{}" is no superuser)", owner);
    user = engine.user_of(*role);
  }
  const std::shared_ptr<const Schema> schema = engine.catalog().current();
  const auto* database = schema->find<DatabaseEntry>(subscription.parent);
  if (database == nullptr) fail(sqlstate::serialization_failure, "the subscription has been dropped");
  Settings settings(user, database->name);
  // The defaults of ALTER SYSTEM are for clients. A database is often kept read-only until its cutover.
  constexpr std::pair<std::string_view, std::string_view> own[] = {
      {"client_encoding", "UTF8"},
      {"DateStyle", "ISO, MDY"},
      {"IntervalStyle", "postgres"},
      {"default_transaction_isolation", "read committed"},
      {"default_transaction_read_only", "off"},
      {"idle_blocker_timeout", "0"},
      {"idle_in_transaction_session_timeout", "0"},
      {"idle_session_timeout", "0"},
      {"lock_timeout", "0"},
      {"search_path", ""},
      {"session_replication_role", "replica"},
      {"statement_timeout", "0"}};
  for (const auto& [name, value] : own) settings.set_initial(name, value);
  settings.set_initial("application_name", "subscription " + subscription.name);
  return settings;
}

[[noreturn]] void fail_changed() {
  fail(sqlstate::serialization_failure, "the subscription is being changed");
}

}  // namespace

void throw_if(const Failure& failure) {
  if (failure) throw SqlError(*failure);
}

ReplicaSession::ReplicaSession(Engine& engine, const Subscription& subscription)
    : subscription_(subscription),
      settings_(settings_for(engine, subscription)),
      session_(engine, client_, settings_, next_replica_id()) {}

uint64_t ReplicaSession::run(std::string_view text) {
  throw_if(session_.query(text));
  return client_.rows;
}

uint64_t ReplicaSession::copy(std::string_view text, std::function<std::optional<Bytes>()> data) {
  client_.data = std::move(data);
  return run(text);
}

void ReplicaSession::act_as(const std::string& owner) {
  if (settings_.current_user() == owner) return;
  scope_.reset();
  if (settings_.current_user() != owner) scope_.emplace(state(), nullptr, owner, OwnerScope::Confined::yes);
}

// It does not wait, since the holder may be waiting for us.
void ReplicaSession::lock_subscription() {
  const Status locked = state().transaction.lock(subscription_.lock, LockMode::shared, LockWait::no_wait);
  if (locked.is(Code::lock_unavailable)) fail_changed();
  or_fail(locked);
  state().catalog.refresh();
  const auto* present = schema().find<Subscription>(subscription_.id);
  if (present == nullptr || present->revision != subscription_.revision) fail_changed();
  if (!state().rights.authority().is_superuser)
    fail(sqlstate::insufficient_privilege, "its owner is no superuser");
}

void ReplicaSession::commit_after(absl::FunctionRef<void()> last_step) {
  scope_.reset();
  lock_subscription();
  last_step();
  run("COMMIT");
  session_.become_idle();
}

void ReplicaSession::commit(SourcePosition applied) {
  commit_after([&] { write_applied_position(state().transaction, subscription_.id, applied); });
}

void ReplicaSession::commit(absl::FunctionRef<void(Subscription&)> change) {
  commit_after([&] {
    state().catalog.begin_ddl();
    Subscription changed = *state().catalog.lock(subscription_.id, LockMode::alter)->as<Subscription>();
    change(changed);
    state().catalog.store(std::move(changed));
  });
}

void ReplicaSession::require_undisturbed() {
  begin();
  commit();
}

}  // namespace spillway::sql
