#include "sql/catalog/rights.h"

#include <algorithm>
#include <deque>
#include <tuple>

#include "base/codec.h"
#include "base/memory_account.h"
#include "sql/settings/user.h"
#include "sql/types/interrupts.h"
#include "sql/types/type.h"

namespace spillway::sql {
namespace {

constexpr size_t most_cached_authorities = 1024;

Privileges privileges_of_readers(Securable kind) {
  return kind == Securable::name_space ? Privileges::usage : privileges_on(kind) & Privileges::select;
}

Privileges privileges_of_writers(Securable kind) {
  using enum Privileges;
  return kind == Securable::name_space ? usage : privileges_on(kind) & (insert | update | delete_rows);
}

Privileges granted_to(const Authority& authority, const Acl& acl, int16_t column, Privileges Grant::* part) {
  Privileges granted = Privileges::none;
  for (const Grant& grant : acl.grants) {
    const bool applies = grant.column == 0 || grant.column == column || column == Authority::any_column;
    if (applies && authority.has(grant.grantee)) granted = granted | grant.*part;
  }
  return granted;
}

}  // namespace

Privileges Authority::privileges(const Acl& acl, Securable kind, int16_t column) const {
  if (is_superuser) return privileges_on(kind);
  Privileges held = granted_to(*this, acl, column, &Grant::privileges);
  if (has(predefined_role::read_all_data)) held = held | privileges_of_readers(kind);
  if (has(predefined_role::write_all_data)) held = held | privileges_of_writers(kind);
  return held;
}

Privileges Authority::grant_options(const Acl& acl, int16_t column) const {
  return has(acl.owner) ? Privileges::all : granted_to(*this, acl, column, &Grant::options);
}

std::optional<AclKey> AclKey::decode(Bytes key) {
  Decoder in(key.substr(acl_keys.begin.size()));
  AclKey decoded{in.get<ObjectId>()};
  if (!in.at_end()) decoded.future_kind = in.get<Securable>();
  decoded.future_owner = in.rest();
  return in.ok() ? std::optional(std::move(decoded)) : std::nullopt;
}

std::string AclKey::encode() const {
  std::string key(acl_keys.begin);
  Encoder(key).put(object);
  if (future_kind) Encoder(key).put(*future_kind).put_raw(future_owner);
  return key;
}

void Rights::depend_on(LogPosition position) {
  position_ = std::max(position_, position);
  if (transaction_ != nullptr) transaction_->depend_on(position);
}

std::optional<std::string> Rights::read(const std::string& key) {
  if (const SealedChanges::Change* own = changes_.last_of(key)) return own->value;
  auto [value, position] = seal_.peek(key);
  depend_on(position);
  return std::move(value);
}

Seal::Rows Rights::scan(const KeyRange& range, std::string_view mentioned) {
  auto [rows, position] = seal_.rows_containing(range, mentioned);
  depend_on(position);
  const auto end = changes_.all().lower_bound(range.end);
  for (auto own = changes_.all().lower_bound(range.begin); own != end; ++own) {
    check_for_interrupts();
    const auto& [key, change] = *own;
    rows.erase(key);
    if (change.value && change.value->find(mentioned) != std::string::npos) rows.emplace(key, *change.value);
  }
  return std::move(rows);
}

std::optional<Role> Rights::find_role(std::string_view name) {
  const auto built_in = std::ranges::find(built_in_roles(), name, &Role::name);
  if (built_in != built_in_roles().end()) return *built_in;
  const std::optional<std::string> row = read(Role::key_of(name));
  return row ? Role::decode(name, *row) : std::nullopt;
}

RankedRoles Rights::closure_of(const Role& role, std::string_view database_owner, bool needs_inheritance) {
  RankedRoles found{{role.name, 0}};
  for (std::deque<Role> unvisited{role}; !unvisited.empty(); unvisited.pop_front()) {
    Role& member = unvisited.front();
    if (needs_inheritance && !member.inherits) continue;
    if (member.name == database_owner) found.emplace(predefined_role::database_owner, found.size());
    std::vector<Role> groups;
    for (const Membership& membership : member.memberships) {
      check_for_interrupts();
      std::optional<Role> group = found.contains(membership.role) ? std::nullopt : find_role(membership.role);
      if (group) groups.push_back(*std::move(group));
    }
    // Of two that could be a grantor, PostgreSQL takes the older.
    std::ranges::sort(groups, {}, [](const Role& group) { return std::tie(group.created_at, group.name); });
    for (Role& group : groups) {
      found.emplace(group.name, found.size());
      unvisited.push_back(std::move(group));
    }
  }
  return found;
}

Authority Rights::authority_of(std::string_view role, const Object* database) {
  const std::optional<Role> found = find_role(role);
  if (!found) return {std::string(role)};
  Authority authority{found->name, found->is_superuser, found->is_superuser || found->creates_roles,
                      found->is_superuser || found->creates_databases};
  if (authority.is_superuser) return authority;
  const std::string database_owner = database == nullptr ? "" : acl_of(*database).owner;
  authority.inherited = closure_of(*found, database_owner, /*needs_inheritance=*/true);
  authority.inherited.emplace(every_role, authority.inherited.size());
  authority.reachable = closure_of(*found, database_owner, /*needs_inheritance=*/false);
  return authority;
}

bool Rights::is_member(std::string_view member, std::string_view role) {
  const std::optional<Role> found = find_role(member);
  return found && closure_of(*found, {}, /*needs_inheritance=*/false).contains(role);
}

bool Rights::has_admin_option(const Authority& member, std::string_view role) {
  const auto gives_it = [&](const Membership& each) { return each.role == role && each.has_admin_option; };
  return std::ranges::any_of(member.reachable, [&](const auto& reached) {
    return std::ranges::any_of(find_role(reached.first).value_or(Role()).memberships, gives_it);
  });
}

std::optional<Acl> Rights::find_acl(const AclKey& key) {
  const std::optional<std::string> row = read(key.encode());
  return row ? Acl::decode(*row) : std::nullopt;
}

Acl Rights::acl_of(const Object& object) {
  if (std::optional<Acl> stored = find_acl(AclKey::of(object))) return *std::move(stored);
  const Securable kind = securable_of(object);
  if (object.id >= ObjectId{first_user_oid} || seal_.is_in_doubt(AclKey::of(object).encode())) {
    const std::string owner(administrator_name);
    return {owner, {{owner, owner, privileges_on(kind)}}};
  }
  return kind == Securable::name_space ? acl_of_public_schema() : Acl::initial(kind, administrator_name);
}

std::vector<StoredAcl> Rights::all_acls(std::optional<std::string_view> role) {
  return scan_acls(acl_keys, role);
}

std::vector<StoredAcl> Rights::default_acls_in(ObjectId scope) {
  const std::string prefix = AclKey{scope}.encode();
  return scan_acls({prefix + '\0', prefix + '\x7f'}, std::nullopt);
}

std::vector<StoredAcl> Rights::scan_acls(const KeyRange& range, std::optional<std::string_view> role) {
  std::vector<StoredAcl> found;
  for (const auto& [key, row] : scan(range, role.value_or(""))) {
    check_for_interrupts();
    std::optional<AclKey> subject = AclKey::decode(key);
    std::optional<Acl> acl = Acl::decode(row);
    if (subject && acl && (!role || acl->mentions(*role)))
      found.push_back({*std::move(subject), *std::move(acl)});
  }
  return found;
}

std::vector<Role> Rights::members_of(std::string_view role) {
  std::string mention;
  if (!is_predefined_role(role)) Encoder(mention).put_sized(role);  // A user of 0.2.0 has bits for those.
  std::vector<Role> members;
  for (const auto& [key, row] : scan(account_keys, mention)) {
    check_for_interrupts();
    std::optional<Role> member = Role::decode(key.substr(account_keys.begin.size()), row);
    if (member && member->is_direct_member_of(role)) members.push_back(*std::move(member));
  }
  return members;
}

bool Rights::may_write_anything(const Authority& authority) {
  using enum Privileges;
  if (authority.has(predefined_role::write_all_data) || authority.creates_databases) return true;
  const auto allows_writing = [&](const Grant& grant) {
    // Every function begins with EXECUTE for PUBLIC.
    const Privileges writing =
        insert | update | delete_rows | truncate | create | (grant.grantee == every_role ? none : execute);
    return overlap(grant.privileges, writing) && authority.has(grant.grantee);
  };
  return std::ranges::any_of(all_acls(), [&](const StoredAcl& stored) {
    return authority.has(stored.acl.owner) || std::ranges::any_of(stored.acl.grants, allows_writing);
  });
}

bool Rights::is_sound(const Role& role) {
  const std::optional<std::string> row = seal_.peek(Role::key_of(role.name)).first;
  const std::optional<Role> before = row ? Role::decode(role.name, *row) : std::nullopt;
  return std::ranges::all_of(role.memberships, [&](const Membership& membership) {
    if (before && before->is_direct_member_of(membership.role)) return true;
    return find_role(membership.role) && !is_member(membership.role, role.name);
  });
}

Status Rights::check_changes() {
  const auto exists = [&](const std::string& role) { return role == every_role || find_role(role); };
  const auto is_consistent = [&](Bytes key, const std::optional<std::string>& row) {
    if (key.starts_with(account_keys.begin)) {
      const std::string_view name = key.substr(account_keys.begin.size());
      if (row) return is_sound(Role::decode(name, *row).value());
      // Nobody else can have named a role that was never committed.
      return !seal_.peek(key).first || (all_acls(name).empty() && members_of(name).empty());
    }
    if (!row || !key.starts_with(acl_keys.begin)) return true;
    // A storage node may have hidden a role. That must not keep its fellow grantees from being revoked.
    const std::optional<Acl> before = Acl::decode(seal_.peek(key).first.value_or(""));
    const auto is_known = [&](const std::string& role) {
      return exists(role) || (before && before->mentions(role));
    };
    const Acl acl = Acl::decode(*row).value();
    return is_known(acl.owner) && std::ranges::all_of(acl.grants, is_known, &Grant::grantee) &&
           std::ranges::all_of(acl.grants, is_known, &Grant::grantor);
  };
  for (const auto& [key, change] : changes_.all()) {
    if (&change == changes_.last_of(key) && !is_consistent(key, change.value))
      return {Code::conflict, "another transaction has changed the same roles"};
  }
  return {};
}

Acl acl_of_public_schema() {
  Acl acl = Acl::initial(Securable::name_space, predefined_role::database_owner);
  acl.grants.push_back({std::string(every_role), acl.owner, Privileges::usage});
  acl.is_initial = false;
  return acl;
}

// False if that version is already outdated.
bool AuthorityCache::follow(uint64_t version) {
  if (version > version_ || authorities_.size() + writers_.size() > most_cached_authorities) {
    authorities_.clear();
    writers_.clear();
    version_ = std::max(version_, version);
  }
  return version == version_;
}

std::shared_ptr<const SharedAuthority> AuthorityCache::get(const Seal& seal, uint64_t version,
                                                           std::string_view role, const Object* database) {
  const ChargedTo nobody(nullptr);
  const std::pair key(database == nullptr ? cluster_id : database->id, std::string(role));
  std::unique_lock lock(mutex_);
  follow(version);
  if (const auto found = authorities_.find(key); found != authorities_.end()) return found->second;
  lock.unlock();

  const SealedChanges no_changes;
  Rights rights(seal, no_changes, nullptr);
  const auto made = std::make_shared<SharedAuthority>(SharedAuthority{rights.authority_of(role, database)});
  made->position = rights.position();
  lock.lock();
  made->id = AuthorityId{++ids_given_};
  return follow(version) ? authorities_.emplace(key, made).first->second : made;
}

bool AuthorityCache::may_write_anything(const Seal& seal, std::string_view role) {
  const ChargedTo nobody(nullptr);
  const uint64_t version = seal.version();
  std::unique_lock lock(mutex_);
  follow(version);
  if (const auto found = writers_.find(role); found != writers_.end()) return found->second;
  lock.unlock();

  const SealedChanges no_changes;
  Rights rights(seal, no_changes, nullptr);
  const bool may_write = rights.may_write_anything(rights.authority_of(role, nullptr));
  lock.lock();
  if (follow(version)) writers_.emplace(role, may_write);
  return may_write;
}

}  // namespace spillway::sql
