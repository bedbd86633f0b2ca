// Temporary tables, sequences and functions. Their definitions lie only in their session's CatalogView, so
// making one outdates no other session's plans. Their rows lie in ordinary trees.
//   TE1. No permanent object depends on a temporary one, since that would outlive it. A temporary one may
//        depend on a permanent one, which no other session can then drop, even with CASCADE.
//   TE2. Each committed tree of a temporary table has a record. So the next primary finds those that a
//        session has left behind.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "spillway/transaction.h"
#include "sql/catalog/schema.h"

namespace spillway::sql {

class CatalogView;

// The committed temporary objects of all sessions, for DDL that must know of them (TE1). Any thread may call
// it.
class TemporaryRegistry {
 public:
  struct Dependent {
    int32_t backend_id;  // Of its session.
    std::shared_ptr<const Object> object;
  };

  // Before the transaction that has changed them releases its locks (CO3).
  void apply(const CatalogView* session, const ObjectChanges::value_type& change);
  void forget(const CatalogView* session);
  // Those that depend on the object, or on one of its columns.
  std::vector<Dependent> dependents_outside(const CatalogView* session, ObjectId id) const;

 private:
  mutable std::mutex mutex_;
  std::map<const CatalogView*, ObjectChanges> objects_;
};

// TE1, for an object of either sort that is about to be stored.
void check_temporary_or_not(const Object& object);
// TE2, when a temporary object changes. Either version may be null.
Status record_temporary_trees(Transaction& transaction, const Object* old, const Object* now);

// These work in transactions of their own. What they fail to drop is left to the next primary.
void drop_temporary_trees(Database& database, const ObjectChanges& objects);
void drop_abandoned_temporary_trees(Database& database);

}  // namespace spillway::sql
