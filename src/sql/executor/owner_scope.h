// While an OwnerScope lives, the session acts as the owner of an object whose stored expressions it runs
// unasked: for the action of a foreign key, a REFRESH, or the check of existing rows
// (journal/owner-scope.md).
//   OS1. That code has the owner's rights, and cannot set another role.
//   OS2. If it is confined, it leaves nothing behind that runs with the caller's rights. Its settings and
//        cursors end with the scope, and the triggers that its statements queue fire in a scope of their
//        own. It cannot reach the caller's cursors, nor change what else the session keeps, such as
//        temporary objects.
//   OS3. The caller gains nothing by it. Errors show only what the caller may read, and an object that the
//        caller has put on the search path does not get the owner's rights.
//   OS4. The query of a superuser's materialized view reads and writes rows as its owner, but gets no power
//        over users, sessions, slots or definitions. A function that it reaches, and that is no superuser's,
//        runs as its own owner. 0.3.0 gave a writer's view to the administrator, and no dump tells those apart.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "sql/catalog/rights.h"
#include "sql/catalog/table.h"
#include "sql/executor/cursors.h"
#include "sql/settings/settings.h"

namespace spillway::sql {

class OwnerScope {
 public:
  enum class Confined : bool { no, yes };

  // For a write to `parent` that cascades to `child`. There is nothing to confine if the child's owner could
  // have code run as the caller anyway, as by a trigger on the parent. `parent` is null if the caller has not
  // chosen to write to it either.
  static Confined for_cascade(SessionState& session, const Object* parent, const Object& child);

  // `statement` is the one that evaluates the object's expressions. It is null if there is none.
  OwnerScope(SessionState& session, const Execution* statement, std::string owner, Confined confined);
  OwnerScope(Execution& statement, const Object& object, Confined confined);
  OwnerScope(const OwnerScope&) = delete;
  OwnerScope& operator=(const OwnerScope&) = delete;
  ~OwnerScope();

  // OS4, for the scope in which that view is filled.
  void withhold_powers_from(const Table& view);

 private:
  friend class SessionRights;

  SessionState& session_;
  const Execution* const statement_;
  const std::string owner_;
  const Confined confined_;
  const std::string caller_;
  const OwnerScope* const outer_;
  const Settings::Mark settings_;
  const Cursors::Mark hidden_cursors_;
  const Settings::ActingAs acting_;
  const Table* restricted_view_ = nullptr;
};

}  // namespace spillway::sql
