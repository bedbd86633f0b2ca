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

Membership membership_in(std::string_view role) {
  return {std::string(role), std::string(administrator_name)};
}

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
      : catalog_(catalog), seal_(catalog.seal()), transaction_(catalog.database()) {}

  void run() {
    const Roles writers = former_writers(rights_);
    if (writers.empty()) return;
    catalog_.begin_ddl();  // The sequences of 0.2.0 get their ids for good.
    or_fail(transaction_.begin({.isolation = Isolation::read_committed}));
    transaction_.begin_statement({.lock_timeout = longest_wait_for_a_lock});
    for (const auto& [name, role] : writers) upgrade_role(name);
    if (has_owners_) create_owners();
    const std::shared_ptr<const Schema> schema = catalog_.current();
    for (const Object* object : schema->objects()) upgrade_object(*object);
    const auto publish = or_fail(seal_.sign(transaction_, changes_));
    or_fail(rights_.check_changes());
    or_fail(transaction_.commit_version(publish));
    spdlog::info("gave {} roles of an earlier version grants for what pg_write_all_data allowed them",
                 writers.size());
  }

 private:
  std::optional<std::string> lock(const std::string& key) {
    return or_fail(seal_.get_for_update(transaction_, changes_, key));
  }
  void write(const std::string& key, std::string row) {
    or_fail(seal_.write(transaction_, changes_, key, std::move(row), Revokes::no));
  }

  void upgrade_role(const std::string& name) {
    lock(Role::key_of(name));
    std::optional<Role> role = rights_.find_role(name);
    if (!role || !rights_.is_member(name, predefined_role::write_all_data)) return;
    if (rights_.is_member(name, predefined_role::read_all_data)) {  // RU2.
      has_owners_ = true;
      if (!role->is_direct_member_of(table_owners_name))
        role->memberships.push_back(membership_in(table_owners_name));
    } else if (role->awaits_upgrade) {
      grantees_.push_back(name);
    }
    role->awaits_upgrade = false;
    write(Role::key_of(name), role->encode());
  }

  // Cascades and materialized views run as this role, and may use the tables of any other.
  void create_owners() {
    const Role owners{.name = std::string(table_owners_name),
                      .memberships = {membership_in(predefined_role::read_all_data),
                                      membership_in(predefined_role::write_all_data)}};
    // It exists if the operator has adopted further users since an earlier upgrade.
    if (lock(Role::key_of(owners.name)).value_or(owners.encode()) != owners.encode())
      fail(sqlstate::duplicate_object, R"(role "{}" already exists)", owners.name);
    write(Role::key_of(owners.name), owners.encode());
    grantees_.push_back(owners.name);
  }

  void upgrade_object(const Object& object) {
    using enum Privileges;
    const ObjectKind kind = object.kind();
    const Privileges lost = kind == ObjectKind::table        ? truncate | references
                            : kind == ObjectKind::sequence   ? usage
                            : kind == ObjectKind::name_space ? create
                                                             : none;
    if (lost == none) return;
    const std::string key = AclKey::of(object).encode();
    lock(key);
    Acl acl = rights_.acl_of(object);
    if (has_owners_ && kind != ObjectKind::name_space && acl.owner == administrator_name)
      acl.change_owner(table_owners_name);
    for (const std::string& grantee : grantees_) {
      acl.merge({grantee, acl.owner, lost});
      if (grantee != acl.owner) acl.is_initial = false;
    }
    write(key, acl.encode());
  }

  Catalog& catalog_;
  Seal& seal_;
  Transaction transaction_;
  SealedChanges changes_;
  Rights rights_{seal_, changes_, nullptr};
  std::vector<std::string> grantees_;
  bool has_owners_ = false;
};

}  // namespace

void RoleUpgrade::run_if_due(Catalog& catalog) {
  // A row that a storage node hides may be an owner's. Writing in its place would give that table away.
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
