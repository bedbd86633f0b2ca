#include "sql/catalog/role_upgrade.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <vector>

#include "base/memory_account.h"
#include "io/tasks/preemption.h"
#include "sql/catalog/catalog.h"
#include "sql/catalog/engine_errors.h"

namespace spillway::sql {
namespace {

using Roles = std::map<std::string, Role>;

constexpr std::chrono::seconds longest_wait_for_a_lock{1};

// The direct members, and theirs.
Roles former_writers(Rights& rights) {
  std::vector<Role> unvisited = rights.members_of(predefined_role::write_all_data);
  std::erase_if(unvisited, [](const Role& role) { return !role.awaits_upgrade; });
  Roles found;
  while (!unvisited.empty()) {
    const Role role = std::move(unvisited.back());
    unvisited.pop_back();
    if (found.emplace(role.name, role).second)
      std::ranges::move(rights.members_of(role.name), std::back_inserter(unvisited));
  }
  return found;
}

class Upgrade {
 public:
  explicit Upgrade(Catalog& catalog)
      : lease_(catalog.lease()), seal_(catalog.seal()), transaction_(catalog.database()) {}

  void run() {
    const Roles writers = former_writers(rights_);
    if (writers.empty()) return;
    const SchemaLease::Change change(lease_);
    or_fail(change.await_end_of_lease());
    or_fail(transaction_.begin({.isolation = Isolation::read_committed}));
    transaction_.begin_statement({.lock_timeout = longest_wait_for_a_lock});
    for (const auto& [name, role] : writers) upgrade_role(name);
    const auto publish = or_fail(seal_.sign(transaction_, changes_));
    or_fail(rights_.check_changes());
    or_fail(transaction_.commit_version(publish));
    spdlog::warn(
        "{} roles of an earlier version have pg_write_all_data, which allows only INSERT, UPDATE and DELETE. "
        "See docs/guide/privileges.md for what else to grant them",
        writers.size());
  }

 private:
  void upgrade_role(const std::string& name) {
    const std::string key = Role::key_of(name);
    or_fail(seal_.get_for_update(transaction_, changes_, key));
    std::optional<Role> role = rights_.find_role(name);
    if (!role) return;
    role->awaits_upgrade = false;
    role->has_confined_functions = true;
    or_fail(seal_.write(transaction_, changes_, key, role->encode(), Revokes::no));
  }

  SchemaLease& lease_;
  Seal& seal_;
  Transaction transaction_;
  SealedChanges changes_;
  Rights rights_{seal_, changes_, nullptr};
};

}  // namespace

void RoleUpgrade::run_if_due(Catalog& catalog) {
  // A row that a storage node hides may be a member's, which would then never be marked.
  if (is_done_ || !catalog.seal().is_settled() || catalog.seal().lacks_rows()) return;
  const auto attempt = [&]() -> Status {
    const ChargedTo nobody(nullptr);
    const auto finish = io::InterruptScope::uninterruptible();  // Others may be waiting for this attempt.
    const auto refusal = MemoryRefusal::forbidden();
    try {
      if (!is_done_) Upgrade(catalog).run();
    } catch (const SqlError& failure) {
      spdlog::warn("cannot upgrade the members of pg_write_all_data for now: {}", failure.message);
      return {Code::unavailable, "the roles have not been upgraded"};
    }
    is_done_ = true;
    return {};
  };
  // Unbounded: each attempt ends, and an outage ends all that wait (AQ1).
  attempts_.run(io::no_deadline, attempt).ignore();
}

}  // namespace spillway::sql
