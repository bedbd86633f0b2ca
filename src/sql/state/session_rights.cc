#include "sql/state/session_rights.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/units.h"
#include "sql/catalog/engine_errors.h"
#include "sql/catalog/stored_function.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"
#include "sql/types/text_scanner.h"

namespace spillway::sql {
namespace {

constexpr size_t most_remembered_objects = 32;
// Each change of a list writes all of it again.
constexpr size_t max_acl_bytes = 256 * KiB;

bool does_the_same(const StoredFunction& old, const StoredFunction& now) {
  const auto is_same = [](const FunctionSetting& one, const FunctionSetting& other) {
    return one.name == other.name && one.value == other.value;
  };
  return old.body == now.body && old.language == now.language &&
         old.is_security_definer == now.is_security_definer &&
         std::ranges::equal(old.settings, now.settings, is_same);
}

// Whether a right on the object gives no more in the earlier schema than in the later one.
bool gives_no_more(const Object& old, const Schema& earlier, const Schema& later) {
  const Object* now = later.holder_of(old.id);
  if (now == nullptr || now->parent != old.parent) return false;
  if (const auto* function = old.as<StoredFunction>())
    return does_the_same(*function, *now->as<StoredFunction>());
  if (const auto* view = old.as<StoredView>()) return view->query == now->as<StoredView>()->query;
  const auto* table = old.as<Table>();
  if (table == nullptr) return true;
  const auto is_partition = [&](const Table* other) {
    return other != nullptr && other->partition_of.table == old.id;
  };
  return table->tree == now->as<Table>()->tree &&
         table->dropped_numbers == now->as<Table>()->dropped_numbers &&
         std::ranges::none_of(earlier.dependents_of(old.id), [&](const Object* dependent) {
           return is_partition(dependent->as<Table>()) && (!is_partition(later.find<Table>(dependent->id)) ||
                                                           !gives_no_more(*dependent, earlier, later));
         });
}

}  // namespace

SessionRights::SessionRights(CatalogView& catalog, Transaction& transaction, SealedChanges& changes,
                             Settings& settings)
    : seal_(catalog.catalog().seal()),
      changes_(changes),
      settings_(settings),
      seal_version_(seal_.version()),
      catalog_(catalog),
      transaction_(transaction) {
  if (const auto* entry = catalog.schema()->find<DatabaseEntry>(cluster_id, settings.database()))
    database_ = entry->database();
  catalog.set_observer(*this);
}

std::string_view SessionRights::session_user() const {
  const User& user = settings_.user();
  const bool is_administrator = user.is_administrator() && settings_.session_user() == user.name;
  return is_administrator ? administrator_name : settings_.session_user();
}

std::string_view SessionRights::login_role() const {
  return settings_.user().is_administrator() ? administrator_name : settings_.user().name;
}

std::string_view SessionRights::current_role() const {
  const std::optional<std::string>& role = settings_.definer() ? settings_.definer() : settings_.role();
  return role ? *role : session_user();
}

std::shared_ptr<const SharedAuthority> SessionRights::shared_authority_of(std::string_view role) {
  if (changes_.size() > 0)
    return std::make_shared<SharedAuthority>(SharedAuthority{stored().authority_of(role, database())});
  auto shared = catalog_.catalog().authorities().get(seal_, seal_.version(), role, database());
  transaction_.depend_on(shared->position);
  return shared;
}

bool SessionRights::may_use_role_of_settings() {
  const User& user = settings_.user();
  if (settings_.session_user() != user.name && !user.is_administrator() &&
      !shared_authority_of(user.name)->authority.is_superuser)
    return false;
  return !settings_.role() || shared_authority_of(session_user())->authority.may_become(*settings_.role());
}

void SessionRights::adopt() {
  const std::string_view name = current_role();
  adopted_ = settings_.definer() || may_use_role_of_settings()
                 ? shared_authority_of(name)
                 : std::make_shared<SharedAuthority>(SharedAuthority{{std::string(name)}});  // SR3.
  id_ = adopted_->id;
  trusted_functions_.clear();
  held_.clear();
  adopted_version_ = version();
}

void SessionRights::change_setting(std::string_view setting, std::optional<std::string_view> value,
                                   bool local) {
  const Settings::Mark before = settings_.mark();
  settings_.set(setting, value, local);
  if (!equals_ignoring_case(setting, "role") && !equals_ignoring_case(setting, "session_authorization"))
    return;
  // The rollback would come only after the refusal has been logged, with current_user.
  absl::Cleanup take_back = [&] { settings_.rollback_to(before); };
  const std::string name = authority().name;
  if (!stored().find_role(name)) fail(sqlstate::invalid_parameter_value, R"(role "{}" does not exist)", name);
  if (!may_use_role_of_settings())
    fail(sqlstate::insufficient_privilege, R"(permission denied to set role "{}")", name);
  std::move(take_back).Cancel();
}

Acl SessionRights::acl_of(const Object& object, Rights& rights) const {
  if (!is_temporary(object.id)) return rights.acl_of(object);
  const auto owner = owners_of_temporaries_.find(object.id);
  Acl acl = Acl::initial(securable_of(object),
                         owner == owners_of_temporaries_.end() ? administrator_name : owner->second);
  if (object.id == temporary_namespace_id)
    acl.merge({std::string(every_role), acl.owner, privileges_on(Securable::name_space)});
  return acl;
}

Acl SessionRights::acl_of(const Object& object) const {
  Rights rights = stored();
  return acl_of(object, rights);
}

bool SessionRights::meets(const Requirement& requirement, Rights& rights) {
  check_for_interrupts();
  const std::optional<Authority> of_view =
      requirement.view == nullptr
          ? std::nullopt
          : std::optional(rights.authority_of(rights.acl_of(*requirement.view).owner, database()));
  return meets(requirement, rights, of_view ? *of_view : authority());
}

bool SessionRights::meets(const Requirement& requirement, Rights& rights, const Authority& actor) const {
  if (actor.is_superuser) return true;
  const Acl acl = acl_of(*requirement.object, rights);
  const auto holds_on = [&](int16_t column) {
    check_for_interrupts(static_cast<int32_t>(acl.grants.size()));
    return overlap(actor.privileges(acl, securable_of(*requirement.object), column), requirement.privilege);
  };
  if (holds_on(0)) return true;
  if (requirement.by == Requirement::Columns::listed_or_any && requirement.columns.empty())
    return holds_on(Authority::any_column);
  return requirement.by != Requirement::Columns::none && std::ranges::all_of(requirement.columns, holds_on);
}

bool SessionRights::meets(const Requirement& requirement) {
  Rights rights = stored();
  return meets(requirement, rights);
}

void SessionRights::require(const Requirement& requirement) {
  if (!meets(requirement)) fail_permission_denied(*requirement.object);
}

void SessionRights::check_and_approve(const std::vector<Requirement>& requirements, Approvals& approvals) {
  Rights rights = stored();
  for (const Requirement& requirement : requirements) {
    if (!meets(requirement, rights)) fail_permission_denied(*requirement.object);
  }
  // SR5. On the primary, a statement has locked its tables and views.
  if (catalog_.catalog().follower() != nullptr) {
    for (const Requirement& requirement : requirements) {
      if (!is_older_than_rights(*requirement.object)) continue;
      if (!authority().is_superuser || settings_.definer()) fail_older_than_rights(*requirement.object);
      return;  // An approval would also serve those who only borrow this authority.
    }
  }
  // Others would not know that their replies must wait for a GRANT which may yet be lost (R5).
  if (id_ != AuthorityId::none && seal_.is_durable(rights.position())) approvals.add(id_);
}

bool SessionRights::was_replaced_before_rights(ObjectId id) const {
  const Schema& known = catalog_.committed();
  const Object* old = known.holder_of(id);
  return old != nullptr && catalog_.catalog().have_rights_changed_since(known.version()) &&
         !gives_no_more(*old, known, *catalog_.catalog().current());
}

bool SessionRights::holds(const Object& object, Privileges privileges) {
  const Authority& own = authority();
  if (own.is_superuser) return true;
  auto known = std::ranges::find(held_, object.id, &std::pair<ObjectId, Privileges>::first);
  if (known == held_.end()) {
    if (held_.size() == most_remembered_objects) held_.clear();
    known = held_.emplace(held_.end(), object.id, own.privileges(acl_of(object), securable_of(object)));
  }
  return overlap(known->second, privileges);
}

void SessionRights::require(const Object& object, Privileges privileges) {
  if (!holds(object, privileges)) fail_permission_denied(object);
}

void SessionRights::require_as_helper(const Object& object, Privileges privileges) const {
  const Authority& own = adopted_->authority;
  if (own.is_superuser) return;
  const auto known = std::ranges::find(held_, object.id, &std::pair<ObjectId, Privileges>::first);
  if (known != held_.end() && overlap(known->second, privileges)) return;
  Rights rights(seal_, changes_, nullptr);
  const Acl acl = acl_of(object, rights);
  if (!overlap(own.privileges(acl, securable_of(object)), privileges)) fail_permission_denied(object);
}

bool SessionRights::may_read(const Table& table, std::span<const uint16_t> columns) {
  Requirement reading{.object = &table, .privilege = Privileges::select, .by = Requirement::Columns::listed};
  for (const uint16_t position : columns) reading.columns.push_back(table.number_of_column(position));
  Rights rights = stored();
  return meets(reading, rights) &&
         !any_caller([&](const Authority& caller) { return !meets(reading, rights, caller); });  // OS3.
}

bool SessionRights::acts_as_owner(const Object& object) {
  const Authority& own = authority();
  return own.is_superuser || own.has(owner_of(object));
}

void SessionRights::require_owner(const Object& object) {
  if (!acts_as_owner(object)) fail_not_owner(object);
}

void SessionRights::require_right_to_drop(const Object& object) {
  const auto* space = catalog_.schema()->find<Namespace>(object.parent);
  if (space == nullptr || !acts_as_owner(*space)) require_owner(object);
}

std::optional<Acl> SessionRights::lock(const AclKey& key) {
  const std::optional<std::string> row = or_fail(seal_.get_for_update(transaction_, changes_, key.encode()));
  return row ? Acl::decode(*row) : std::nullopt;
}

// The object itself is not locked, or a user could keep its rights for as long as it held the table.
Acl SessionRights::lock_acl_of(const Object& object) {
  reject(is_temporary(object.id), "changing the owner or the privileges of a temporary object");
  lock(AclKey::of(object));
  const auto [latest, position] = catalog_.catalog().latest();
  if (latest->holder_of(object.id) != nullptr || catalog_.changes().contains(object.id))
    return acl_of(object);
  transaction_.depend_on(position);
  fail(sqlstate::undefined_object, R"({} "{}" has been dropped)", name_of(object.kind()), object.name);
}

void SessionRights::store(const AclKey& key, const std::optional<Acl>& acl, Revokes revokes) {
  std::optional<std::string> row = acl ? std::optional(acl->encode()) : std::nullopt;
  if (row && row->size() > max_acl_bytes && revokes == Revokes::no)
    fail(sqlstate::program_limit_exceeded, "an object has too many grants; grant to a group role instead");
  or_fail(seal_.write(transaction_, changes_, key.encode(), std::move(row), revokes));
}

void SessionRights::set_first_owner(const Object& object, std::string_view owner) {
  const Securable kind = securable_of(object);
  const Acl usual = Acl::initial(kind, owner);
  Rights rights = stored();
  Acl acl = rights.find_acl({database_, kind, usual.owner}).value_or(usual);
  if (const std::optional<Acl> in_schema = rights.find_acl({object.parent, kind, usual.owner})) {
    for (const Grant& grant : in_schema->grants) acl.merge(grant);
  }
  if (acl.grants.empty()) acl = usual;  // PostgreSQL takes no defaults at all for the usual ones.
  acl.is_initial = std::ranges::is_permutation(acl.grants, usual.grants);
  // The administrator's tables need no row, so they can be made while the Seal is not settled.
  if (acl != rights.acl_of(object)) store(AclKey::of(object), acl, Revokes::no);
}

std::string SessionRights::owner_of_new(const Object& object) {
  if (is_temporary(object.id)) return authority().name;
  const auto* sequence = object.as<Sequence>();
  if (const auto* table =
          sequence == nullptr ? nullptr : catalog_.schema()->find<Table>(sequence->owning_column().id))
    return owner_of(*table);
  return authority().name;
}

void SessionRights::require_current_login() {
  const User& user = settings_.user();
  if (user.password == PasswordId::none || user.is_superuser) return;
  const PasswordId current = stored().find_role(user.name).value_or(Role()).password_id();
  if (current == user.password || std::ranges::count(own_passwords_, current) > 0) return;
  SqlError error(
      sqlstate::insufficient_privilege,
      fmt::format(R"(the password of user "{}" has been changed since this session logged in)", user.name));
  error.hint = "Log in with the new password, and change it there.";
  throw error;
}

void SessionRights::note_new_password(const Role& role) {
  if (role.name == settings_.user().name) own_passwords_.push_back(role.password_id());
}

void SessionRights::on_created(const Object& object) {
  if (!is_temporary(object.id)) return set_first_owner(object, owner_of_new(object));
  // Only now can no rollback bring a dropped one back.
  if (catalog_.changes().empty())
    std::erase_if(owners_of_temporaries_,
                  [&](const auto& entry) { return !catalog_.schema()->object(entry.first); });
  if (object.id != temporary_namespace_id) owners_of_temporaries_[object.id] = owner_of_new(object);
}

void SessionRights::on_changed(const Object& old, const Object& now) {
  const auto* before = old.as<Table>();
  const auto* table = now.as<Table>();
  if (before == nullptr || table == nullptr || is_temporary(now.id) ||
      before->dropped_numbers == table->dropped_numbers || !seal_.is_settled())
    return;
  const auto is_on_dropped_column = [&](const Grant& grant) {
    return std::ranges::binary_search(table->dropped_numbers, grant.column);
  };
  std::optional<Acl> acl = lock(AclKey::of(now));
  if (acl && std::erase_if(acl->grants, is_on_dropped_column) > 0) store(AclKey::of(now), acl, Revokes::no);
}

void SessionRights::on_dropped(const Object& object) {
  if (is_temporary(object.id)) return;
  if (!seal_.is_settled()) return;  // Its id is never used again, and DROP ROLE tidies up.
  const AclKey key = AclKey::of(object);
  or_fail(transaction_.lock_key(first_tree, key.encode()));
  if (const auto committed = catalog_.catalog().latest().schema->object(object.id))
    catalog_.catalog().dropped_acls().keep(committed, stored().acl_of(object));
  if (stored().find_acl(key)) store(key, std::nullopt, Revokes::no);
  if (object.kind() != ObjectKind::name_space && object.kind() != ObjectKind::database) return;
  for (const StoredAcl& defaults : stored().default_acls_in(object.id))
    store(defaults.key, std::nullopt, Revokes::no);
}

void fail_permission_denied(const Object& object) {
  fail(sqlstate::insufficient_privilege, "permission denied for {} {}", name_of(object.kind()), object.name);
}

void fail_older_than_rights(const Object& object) {
  fail(error(Code::conflict, "{} {} and some rights were changed after the snapshot was taken",
             name_of(object.kind()), object.name));
}

void fail_not_owner(const Object& object) {
  fail(sqlstate::insufficient_privilege, "must be owner of {} {}", name_of(object.kind()), object.name);
}

}  // namespace spillway::sql
