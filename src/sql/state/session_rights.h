// SessionRights decides what a session may do, and keeps owners and grants in step with its DDL. Each method
// whose name begins with "require" fails with 42501.
//   SR1. A statement goes by every change of rights that had its place in the log when the statement began.
//   SR2. While no right changes, checking a plan compares a few words and takes no lock.
//   SR3. The settings only name the role. Whether the user may be that role is decided here, each time that
//        rights change. If it may not, the session may do nothing until it takes another role.
//   SR4. When a superuser reaches a function of a role that an upgrade has marked (catalog/role_upgrade.h),
//        that runs as its owner, confined. No change of memberships ends this.
//   SR5. A right never counts for a definition that was replaced before it came. Say a view is masked, and
//        then granted: a standby's old snapshot still has the unmasked one.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/catalog/catalog_view.h"
#include "sql/catalog/rights.h"
#include "sql/settings/settings.h"
#include "sql/state/requirements.h"

namespace spillway::sql {

class Execution;
class OwnerScope;
struct Invocation;
struct Plan;
struct StoredFunction;

class SessionRights final : private ObjectObserver {
 public:
  SessionRights(CatalogView& catalog, Transaction& transaction, SealedChanges& changes, Settings& settings);

  // SR1, as a statement begins.
  void follow() { seal_version_ = seal_.version(); }
  // After the transaction has disowned what it had seen.
  void forget() { ++resets_; }
  // Rises whenever an answer may have changed.
  uint64_t version() const { return seal_version_ + resets_ + changes_.version() + settings_.role_version(); }

  // That of current_user. It lasts until the session next changes a right or its role.
  const Authority& authority() {
    if (adopted_version_ != version()) [[unlikely]] {
      adopt();
    }
    return adopted_->authority;
  }
  // The same, for a deed that goes beyond reading and writing rows. It fails with 42501 by OS4 in
  // owner_scope.h.
  const Authority& authority_to(std::string_view deed);
  Authority authority_of(std::string_view role) { return shared_authority_of(role)->authority; }
  // In a cluster without a password, any name is the administrator's.
  std::string_view session_user() const;

  Rights stored() const { return {seal_, changes_, &transaction_}; }
  Acl acl_of(const Object& object) const;
  std::string owner_of(const Object& object) const { return acl_of(object).owner; }
  // Null if it was dropped while the session logged in.
  const Object* database() const { return catalog_.schema()->find<DatabaseEntry>(database_); }

  // ---- Checks

  void require_all(const std::vector<Requirement>& requirements, Approvals& approvals) {
    if (requirements.empty()) return;
    authority();
    if (id_ == AuthorityId::none || !approvals.has(id_)) [[unlikely]] {
      check_and_approve(requirements, approvals);
    }
  }
  bool meets(const Requirement& requirement);
  void require(const Requirement& requirement);
  // Any one of the privileges will do.
  bool holds(const Object& object, Privileges privileges);
  void require(const Object& object, Privileges privileges);
  // The same for a helper task, which must leave the session alone.
  void require_as_helper(const Object& object, Privileges privileges) const;
  // Whether an error may show values of these columns, which are given by position.
  bool may_read(const Table& table, std::span<const uint16_t> columns);

  // SR5. Ask after reading the rights.
  bool is_older_than_rights(const Object& object) const {
    return catalog_.is_behind() && was_replaced_before_rights(object.id);
  }

  // Whether it may alter or drop the object.
  bool acts_as_owner(const Object& object);
  void require_owner(const Object& object);
  // It is the owner by SECURITY DEFINER, and the owner in a confined scope by SR4 or OS3.
  enum class RunsAs : uint8_t { invoker, owner, confined_owner };
  RunsAs role_for(const StoredFunction& function, const Invocation& call);
  void require_nothing_planted(const Plan& plan) {
    if (scope_ != nullptr) [[unlikely]] {
      refuse_planted_expressions(plan);
    }
  }
  // For a function that the body of `caller`, which may be null, would call in place of a built-in one. Fails
  // with 42501 if that body runs as another role than the session, unless the function's owner could have
  // written it, or may become that role.
  void require_trust_in(const StoredFunction& function, const StoredFunction* caller);
  void require_right_to_drop(const Object& object);  // The owner of its schema has that too.
  // As Settings::set(), but it fails, and changes nothing, if that would name a role which the user may not
  // be.
  void change_setting(std::string_view setting, std::optional<std::string_view> value, bool local);

  // ---- OS2 in owner_scope.h

  // That of the innermost confined scope. Empty if there is none.
  std::string_view confined_owner() const;
  // For one that `statement` queues. Empty for the caller, unless that only loses rights by acting as the
  // owner of a confined scope that the statement has opened.
  std::string_view role_for_after_trigger(const StoredFunction& function, const Execution& statement);
  void require_unconfined(std::string_view deed) const;

  // ---- Changes. Each locks its row until the transaction ends.

  std::optional<Acl> lock(const AclKey& key);
  // It fails if the object has been dropped.
  Acl lock_acl_of(const Object& object);
  void store(const AclKey& key, const std::optional<Acl>& acl, Revokes revokes);
  // Usually current_user.
  std::string owner_of_new(const Object& object);
  // For a new object that is to belong to another.
  void set_first_owner(const Object& object, std::string_view owner);

  // For a change of a password that needs no right. It fails if the password with which the session has
  // logged in was since replaced by another session. Otherwise a thief could undo the change that was to lock
  // it out.
  void require_current_login();
  void note_new_password(const Role& role);
  std::vector<PasswordId>& own_passwords() { return own_passwords_; }

 private:
  friend class OwnerScope;

  void on_created(const Object& object) override;
  void on_changed(const Object& old, const Object& now) override;
  void on_dropped(const Object& object) override;

  // owner_scope.cc, for OS3. The callers are the roles that have opened the scopes.
  bool any_caller(absl::FunctionRef<bool(const Authority&)> test);
  bool may_be_planted(const Object& object);
  void refuse_planted_expressions(const Plan& plan);
  const Table* restricted_view() const;  // OS4. Null unless one is being filled.

  std::string_view login_role() const;
  std::string_view current_role() const;
  void adopt();
  std::shared_ptr<const SharedAuthority> shared_authority_of(std::string_view role);
  bool may_use_role_of_settings();
  bool was_replaced_before_rights(ObjectId id) const;
  Acl acl_of(const Object& object, Rights& rights) const;
  bool meets(const Requirement& requirement, Rights& rights);
  bool meets(const Requirement& requirement, Rights& rights, const Authority& actor) const;
  void check_and_approve(const std::vector<Requirement>& requirements, Approvals& approvals);

  Seal& seal_;
  SealedChanges& changes_;
  Settings& settings_;
  uint64_t seal_version_;
  uint64_t resets_ = 1;
  uint64_t adopted_version_ = 0;
  AuthorityId id_ = AuthorityId::none;  // That, while the transaction has changed rights itself.
  std::shared_ptr<const SharedAuthority> adopted_;
  std::vector<std::pair<ObjectId, Privileges>> held_;  // By that authority, lately.
  std::vector<ObjectId> trusted_functions_;            // Likewise.
  CatalogView& catalog_;
  Transaction& transaction_;
  ObjectId database_{};
  const OwnerScope* scope_ = nullptr;  // The innermost.
  std::map<ObjectId, std::string> owners_of_temporaries_;
  std::vector<PasswordId>
      own_passwords_;  // All that it has given its user. A rollback may bring any of them back.
};

[[noreturn]] void fail_permission_denied(const Object& object);
[[noreturn]] void fail_not_owner(const Object& object);
[[noreturn]] void fail_older_than_rights(const Object& object);  // With 40001.

}  // namespace spillway::sql
