// OwnerScope, and the methods of SessionRights that decide as whom stored code runs.
#include "sql/executor/owner_scope.h"

#include <algorithm>

#include "base/check.h"
#include "sql/executor/execution.h"
#include "sql/executor/function_runner.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"

namespace spillway::sql {

OwnerScope::Confined OwnerScope::for_cascade(SessionState& session, const Object* parent,
                                             const Object& child) {
  SessionRights& rights = session.rights;
  const auto shared = rights.shared_authority_of(rights.owner_of(child));
  const Authority& owner = shared->authority;
  if (owner.is_superuser || (parent != nullptr && owner.may_become(rights.owner_of(*parent))))
    return Confined::no;
  return Confined{!owner.may_become(rights.authority().name) || !owner.may_become(rights.login_role())};
}

OwnerScope::OwnerScope(SessionState& session, const Execution* statement, std::string owner,
                       Confined confined)
    : session_(session),
      statement_(statement),
      owner_(std::move(owner)),
      confined_(confined),
      caller_(session.rights.current_role()),
      outer_(session.rights.scope_),
      settings_(session.settings.mark()),
      hidden_cursors_(session.cursors.hidden()),
      acting_(session.settings, owner_) {
  session.rights.scope_ = this;
  if (confined == Confined::yes) session.cursors.hide_up_to(session.cursors.mark());
}

OwnerScope::OwnerScope(Execution& statement, const Object& object, Confined confined)
    : OwnerScope(statement.session(), &statement, statement.session().rights.owner_of(object), confined) {}

OwnerScope::~OwnerScope() {
  CHECK(session_.rights.scope_ == this && session_.settings.current_user() == owner_);  // OS1.
  session_.rights.scope_ = outer_;
  if (confined_ == Confined::no) return;
  session_.cursors.roll_back_to(session_.cursors.hidden());
  session_.cursors.hide_up_to(hidden_cursors_);
  session_.settings.rollback_to(settings_);
}

void OwnerScope::withhold_powers_from(const Table& view) {
  CHECK(confined_ == Confined::yes);
  if (session_.rights.authority().is_superuser) restricted_view_ = &view;
}

const Table* SessionRights::restricted_view() const {
  for (const OwnerScope* scope = scope_; scope != nullptr; scope = scope->outer_) {
    if (scope->restricted_view_ != nullptr) return scope->restricted_view_;
  }
  return nullptr;
}

const Authority& SessionRights::authority_to(std::string_view deed) {
  const Table* view = restricted_view();
  if (view == nullptr || !authority().is_superuser) return authority();
  SqlError error(sqlstate::insufficient_privilege,
                 fmt::format(R"(permission denied for materialized view "{}" to {})", view->name, deed));
  error.hint = "No materialized view has a superuser's powers. Fill a table with that query instead.";
  throw error;
}

std::string_view SessionRights::confined_owner() const {
  for (const OwnerScope* scope = scope_; scope != nullptr; scope = scope->outer_) {
    if (scope->confined_ == OwnerScope::Confined::yes) return scope->owner_;
  }
  return {};
}

std::string_view SessionRights::role_for_after_trigger(const StoredFunction& function,
                                                       const Execution& statement) {
  if (scope_ == nullptr || scope_->statement_ != &statement || scope_->confined_ == OwnerScope::Confined::no)
    return {};
  const auto author = shared_authority_of(owner_of(function));
  const auto steps_down = [&](std::string_view role) {
    const auto caller = shared_authority_of(role);
    // One that creates roles can make itself the owner's member.
    return (caller->authority.may_become(scope_->owner_) || caller->authority.creates_roles) &&
           !author->authority.may_become(role);
  };
  return steps_down(scope_->caller_) || steps_down(login_role()) ? std::string_view(scope_->owner_) : "";
}

void SessionRights::require_unconfined(std::string_view deed) const {
  if (!confined_owner().empty())
    fail(sqlstate::insufficient_privilege, "cannot {} within security-restricted operation", deed);
}

bool SessionRights::any_caller(absl::FunctionRef<bool(const Authority&)> test) {
  for (const OwnerScope* scope = scope_; scope != nullptr; scope = scope->outer_) {
    if (test(shared_authority_of(scope->caller_)->authority)) return true;
  }
  return false;
}

// OS3. A child's trigger calls audit(). Whoever deletes the parent chooses the search path, and so could have
// that name mean a function of their own. The same goes for the name of a table, a view or a domain.
bool SessionRights::may_be_planted(const Object& object) {
  if (scope_ == nullptr || object.id == ObjectId{} || current_role() != scope_->owner_) return false;
  const std::string author = owner_of(object);
  if (shared_authority_of(author)->authority.may_become(scope_->owner_)) return false;
  const auto would_gain = [&](const Authority& caller) {
    return caller.may_become(author) && !caller.may_become(scope_->owner_);
  };
  return any_caller(would_gain) || would_gain(shared_authority_of(login_role())->authority);
}

void SessionRights::require_trust_in(const StoredFunction& function, const StoredFunction* caller) {
  // Unless the body has borrowed rights, the function gets only what the session's own statements would give
  // it.
  if (caller == nullptr || current_role() == settings_.role().value_or(std::string(session_user()))) return;
  const auto author = shared_authority_of(owner_of(function));
  if (!author->authority.may_become(owner_of(*caller)) && !author->authority.may_become(current_role()))
    fail_permission_denied(function);
}

// OS3. Unlike a function, an expression cannot run as another role than its statement.
void SessionRights::refuse_planted_expressions(const Plan& plan) {
  if (scope_->statement_ != nullptr && &scope_->statement_->plan() == &plan) return;
  const bool uses_rights = std::ranges::any_of(plan.used_by_stored_code, [&](const Object* used) {
    return used == nullptr || !may_be_planted(*used);
  });
  for (const Object* object : plan.found_by_path) {
    const auto* table = object->as<Table>();
    if (table != nullptr && std::ranges::count(plan.written_tables, table->lock_tree()) == 0) continue;
    const bool is_active_view =
        object->as<StoredView>() != nullptr && (plan.is_volatile || plan.calls_functions);
    if (!(uses_rights || is_active_view) || !may_be_planted(*object)) continue;
    SqlError error(sqlstate::insufficient_privilege,
                   fmt::format(R"(permission denied to run the expressions of {} {} as role "{}")",
                               name_of(object->kind()), object->name, scope_->owner_));
    error.hint = "It belongs to the caller, who also chooses the search path. Name it with its schema.";
    throw error;
  }
}

SessionRights::RunsAs SessionRights::role_for(const StoredFunction& function, const Invocation& call) {
  constexpr size_t most_remembered = 32;
  const RunsAs declared = function.is_security_definer ? RunsAs::owner : RunsAs::invoker;
  if (scope_ != nullptr && scope_->statement_ != call.caller && !call.is_qualified &&
      may_be_planted(function)) {
    // Otherwise it would be the scope's owner who gained rights.
    if (declared == RunsAs::invoker && !authority().may_become(owner_of(function)))
      fail_permission_denied(function);
    return RunsAs::confined_owner;
  }
  if (restricted_view() != nullptr && function.id != ObjectId{} && authority().is_superuser &&
      !shared_authority_of(owner_of(function))->authority.is_superuser)
    return RunsAs::confined_owner;  // OS4.
  // SR4. Any other caller would gain rights by it. One that creates roles can make itself the owner's member
  // anyway.
  if (!authority().creates_roles || function.id == ObjectId{} ||
      std::ranges::count(trusted_functions_, function.id) > 0)
    return declared;
  const std::optional<Role> owner = stored().find_role(owner_of(function));
  if (owner && owner->has_confined_functions &&
      !shared_authority_of(owner->name)->authority.may_become(authority().name))
    return RunsAs::confined_owner;
  if (trusted_functions_.size() == most_remembered) trusted_functions_.clear();
  trusted_functions_.push_back(function.id);
  return declared;
}

}  // namespace spillway::sql
