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
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "sql/catalog/rights.h"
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
};

}  // namespace spillway::sql
