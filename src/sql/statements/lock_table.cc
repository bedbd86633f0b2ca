#include "sql/statements/lock_table.h"

#include <set>

#include "sql/catalog/engine_errors.h"
#include "sql/ddl/lookup.h"
#include "sql/executor/action.h"
#include "sql/executor/execution.h"
#include "sql/planner/planner.h"

namespace spillway::sql {
namespace {

LockMode engine_mode_for(ast::LockStmt::Mode mode) {
  using enum ast::LockStmt::Mode;
  if (mode == access_share) return LockMode::shared;
  if (mode <= row_exclusive) return LockMode::write;
  if (mode == share_update_exclusive) return LockMode::alter;
  if (mode == share) return LockMode::no_writers;
  return mode == access_exclusive ? LockMode::exclusive : LockMode::sole_writer;
}

Privileges privileges_for(ast::LockStmt::Mode mode) {
  using enum Privileges;
  if (mode == ast::LockStmt::Mode::access_share) return select;
  return update | delete_rows | truncate | (mode == ast::LockStmt::Mode::row_exclusive ? insert : none);
}

class RelationLocker {
 public:
  RelationLocker(const ast::LockStmt& statement, SessionState& session)
      : session_(session),
        mode_(engine_mode_for(statement.mode)),
        needed_(privileges_for(statement.mode)),
        may_wait_(!statement.no_wait),
        keeps_children_out_(statement.mode == ast::LockStmt::Mode::exclusive) {}

  void lock(const ast::ObjectName& name) {
    const auto find = [&]() -> const Object* {
      const std::optional<ObjectId> space = session_.namespace_of(name.schema, name.name);
      if (!space) fail_undefined_table(name);
      const Object* found = session_.catalog.schema()->holder_of(*space, name.name);
      reject(found == nullptr && mode_ != LockMode::shared, "locking a relation of the catalog");
      if (found != nullptr && (found->name != name.name || found->kind() == ObjectKind::sequence))
        fail(sqlstate::wrong_object_type, R"("{}" is not a table or view)", name.name);
      return found;
    };
    session_.require_usage_of(name.schema);
    lock_one(find, ObjectId{});
    while (!pending_.empty()) {
      const Reading next = pending_.extract(pending_.begin()).value();
      if (seen_.insert(next).second)
        lock_one([&] { return session_.catalog.schema()->holder_of(next.second); }, next.first);
    }
  }

 private:
  using Reading = std::pair<ObjectId, ObjectId>;  // A view, and a relation that it reads.

  // A view stands for all that it reads.
  void lock_one(CatalogView::Finder find, ObjectId reading_view) {
    const auto find_and_try = [&]() -> const Object* {
      const Object* found = find();
      if (found == nullptr || found->kind() == ObjectKind::sequence) return nullptr;
      session_.rights.require({found, needed_, session_.catalog.schema()->holder_of(reading_view)});
      if (!may_wait_) lock_at_once(*found);
      return found;
    };
    const std::shared_ptr<const Object> locked =
        keeps_children_out_ ? lock_with_children(find_and_try) : session_.catalog.lock(find_and_try, mode_);
    if (const auto* view = locked ? locked->as<StoredView>() : nullptr) {
      for (const RelationBinding& binding : view->bindings) pending_.emplace(view->id, binding.relation);
    }
  }

  // It waits for either lock without the other, since whoever has one may go on to ask for the other.
  std::shared_ptr<const Object> lock_with_children(CatalogView::Finder find) {
    Transaction& transaction = session_.transaction;
    const Savepoint before = or_fail(transaction.savepoint());
    while (true) {
      std::shared_ptr<const Object> locked = session_.catalog.lock(find, mode_);
      const auto* table = locked ? locked->as<Table>() : nullptr;
      if (table == nullptr || transaction.lock(table->new_children, mode_, LockWait::skip).ok()) {
        or_fail(transaction.release(before));
        return locked;
      }
      or_fail(transaction.rollback_to(before));
      or_fail(transaction.lock(table->new_children, mode_, may_wait_ ? LockWait::wait : LockWait::no_wait));
      if (!transaction.lock_tree(table->lock_tree(), mode_, LockWait::skip).ok())
        or_fail(transaction.rollback_to(before));
    }
  }

  void lock_at_once(const Object& relation) {
    const auto* table = relation.as<Table>();
    Transaction& transaction = session_.transaction;
    const Status locked = table != nullptr
                              ? transaction.lock_tree(table->lock_tree(), mode_, LockWait::no_wait)
                              : transaction.lock(relation.as<StoredView>()->lock, mode_, LockWait::no_wait);
    if (locked.is(Code::lock_unavailable))
      fail(sqlstate::lock_not_available, R"(could not obtain lock on relation "{}")", relation.name);
    if (!locked.is(Code::not_found)) or_fail(locked);
  }

  SessionState& session_;
  const LockMode mode_;
  const Privileges needed_;  // Any one of them.
  const bool may_wait_;
  const bool keeps_children_out_;  // They only read their parent, which `mode_` may allow.
  std::set<Reading> pending_;
  std::set<Reading> seen_;
};

}  // namespace

std::unique_ptr<Command> plan_lock(const ast::LockStmt& statement) {
  return make_action("LOCK TABLE", [&statement](Execution& execution) {
    SessionState& session = execution.session();
    session.block.require_block("LOCK TABLE");
    // It would keep out no writer, since those are on the primary.
    if (session.standby && statement.mode != ast::LockStmt::Mode::access_share)
      fail(sqlstate::read_only_sql_transaction, "a standby can lock only in ACCESS SHARE mode");
    RelationLocker locker(statement, session);
    for (const ast::ObjectName& name : statement.relations) locker.lock(name);
  });
}

}  // namespace spillway::sql
