// Roles, owners, grants and default privileges, as one transaction sees them. All are sealed rows (seal.h).
//   RI1. They are read from the Seal's copy in memory and from the transaction's own changes, and so are
//        always the latest, whatever the transaction's snapshot.
//   RI2. A row that is missing never gives a right. An object without one is the administrator's alone. The
//        exceptions are the databases and schemas with which a cluster begins, and only while the head shows
//        that no row of theirs has been hidden.
//   RI3. No committed row names a role that does not exist, and no role is a member of itself. That is
//        checked again at commit, so a GRANT locks no role, and cannot hold up DROP ROLE.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/catalog/acl.h"
#include "sql/catalog/role.h"
#include "sql/catalog/seal.h"
#include "sql/settings/user.h"

namespace spillway::sql {

// Some roles of a member. The lower the number, the more direct the membership.
using RankedRoles = std::map<std::string, size_t, std::less<>>;

// What a role may do in one database. As it is first made, it may do nothing at all.
struct Authority {
  // Whether it has that role's privileges, and whether it may SET ROLE to it.
  bool has(std::string_view role) const { return is_superuser || inherited.contains(role); }
  bool may_become(std::string_view role) const { return is_superuser || reachable.contains(role); }

  // On the whole object. With a column, also what was granted on that, and with `any_column` on any.
  static constexpr int16_t any_column = INT16_MAX;
  Privileges privileges(const Acl& acl, Securable kind, int16_t column = 0) const;
  Privileges grant_options(const Acl& acl, int16_t column = 0) const;

  // Whether it may see that user's statements, and whether it may cancel them or end their sessions.
  bool may_watch(std::string_view user) const { return has(user) || has(predefined_role::read_all_stats); }
  bool may_stop(const User& user) const {
    return is_superuser || (!user.is_superuser && (has(user.name) || has(predefined_role::signal_backend)));
  }

  std::string name;
  bool is_superuser = false;
  bool creates_roles = false;
  bool creates_databases = false;
  RankedRoles inherited = {};  // With itself and PUBLIC.
  RankedRoles reachable = {};
};

// What an access control list is stored for.
struct AclKey {
  static AclKey of(const Object& object) { return {object.id}; }
  static std::optional<AclKey> decode(Bytes key);
  std::string encode() const;

  ObjectId object{};
  // For default privileges. The object is then the database or the schema in which they apply.
  std::optional<Securable> future_kind = {};
  std::string future_owner = {};
};

struct StoredAcl {
  AclKey key;
  Acl acl;
};

// It is cheap to make, and is used by one task.
class Rights {
 public:
  // With a transaction, its replies wait until all that was read is durable (R5).
  Rights(const Seal& seal, const SealedChanges& changes, Transaction* transaction)
      : seal_(seal), changes_(changes), transaction_(transaction) {}

  std::optional<Role> find_role(std::string_view name);
  Authority authority_of(std::string_view role, const Object* database);
  // Also indirectly. Every role is a member of itself, and being a superuser does not count.
  bool is_member(std::string_view member, std::string_view role);
  bool has_admin_option(const Authority& member, std::string_view role);
  std::optional<Acl> find_acl(const AclKey& key);
  Acl acl_of(const Object& object);  // RI2.

  // These look through all rows. With a role, they give only those that mention it.
  std::vector<StoredAcl> all_acls(std::optional<std::string_view> role = {});
  std::vector<StoredAcl> default_acls_in(ObjectId scope);
  std::vector<Role> members_of(std::string_view role);
  // Whether it owns anything, or has been granted more than reading.
  bool may_write_anything(const Authority& authority);

  // RI3. The caller holds the lock on heads.
  Status check_changes();

  // The end of the last commit that may have changed what it has read.
  LogPosition position() const { return position_; }

 private:
  std::optional<std::string> read(const std::string& key);
  Seal::Rows scan(const KeyRange& range, std::string_view mentioned);
  std::vector<StoredAcl> scan_acls(const KeyRange& range, std::optional<std::string_view> role);
  void depend_on(LogPosition position);
  RankedRoles closure_of(const Role& role, std::string_view database_owner, bool needs_inheritance);
  bool is_sound(const Role& role);

  const Seal& seal_;
  const SealedChanges& changes_;
  Transaction* transaction_;
  LogPosition position_{};
};

// That of the schema `public` in a new database.
Acl acl_of_public_schema();

// Stands for one Authority at one version of the Seal. It is never used again.
enum class AuthorityId : uint64_t { none };

struct SharedAuthority {
  Authority authority;
  LogPosition position{};  // As Rights::position().
  AuthorityId id = AuthorityId::none;
};

// Lets all sessions of a role share one Authority, and thereby each other's checks. Any thread may call it.
class AuthorityCache {
 public:
  // `version` was the Seal's at some time before the call. The database may be null.
  std::shared_ptr<const SharedAuthority> get(const Seal& seal, uint64_t version, std::string_view role,
                                             const Object* database);
  // As Rights::may_write_anything(). Thousands of clients may log in at once.
  bool may_write_anything(const Seal& seal, std::string_view role);

 private:
  bool follow(uint64_t version);

  std::mutex mutex_;
  uint64_t version_ = 0;
  uint64_t ids_given_ = 0;
  std::map<std::pair<ObjectId, std::string>, std::shared_ptr<const SharedAuthority>> authorities_;
  std::map<std::string, bool, std::less<>> writers_;
};

}  // namespace spillway::sql
