// Catalog caches the committed Schema. Any thread may call it.
//   G1. DDL publishes its changes once its commit has a place in the log, and before its locks are
//       released. So whoever holds the lock on a table or a name finds its true state here, as of its
//       transaction's visible_position().
//   G2. Asking for the version reads one word that changes only with DDL.
//   G3. DDL does not make the schema grow beyond max_schema_bytes, so that every later primary can hold it.
//       One that an earlier version left larger is loaded all the same, and can shrink.
//   G4. A definition is charged to the connection that made it. Those that were loaded count in the budget of
//       the process, but only up to that limit, so that there is room to log in and drop them.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "base/memory_budget.h"
#include "sql/catalog/counter.h"
#include "sql/catalog/dropped_acls.h"
#include "sql/catalog/progress.h"
#include "sql/catalog/revocations.h"
#include "sql/catalog/rights.h"
#include "sql/catalog/role_upgrade.h"
#include "sql/catalog/schema_history.h"
#include "sql/catalog/seal.h"
#include "sql/catalog/setting_defaults.h"
#include "sql/catalog/temporaries.h"

namespace spillway::sql {

inline constexpr size_t max_schema_bytes = 96 * MiB;

class CatalogFollower;

class Catalog {
 public:
  // It is empty, until load() reads the stored catalog or, on a standby, a follower does.
  Catalog(Database& database, const io::Credentials& credentials)
      : database_(database), seal_(database, credentials) {}
  void load();
  void set_follower(CatalogFollower& follower) { follower_ = &follower; }
  CatalogFollower* follower() const { return follower_; }  // Null on the primary.

  SchemaVersion version() const { return version_.load(std::memory_order_acquire); }
  // It may not be durable, so a session looks through its CatalogView instead.
  std::shared_ptr<const Schema> current() const { return latest().schema; }
  CommittedSchema latest() const;
  CommittedSchema as_of(LogPosition position);
  std::shared_ptr<const Schema> exactly_as_of(LogPosition position) const;  // Null if nobody has kept it.
  // For a committed schema that is not the latest: whether any right may have changed since it was. A commit
  // publishes its definitions before its rights, so ask after reading those.
  bool have_rights_changed_since(SchemaVersion outdated) const;

  std::shared_ptr<const Schema> overlay(std::shared_ptr<const Schema> committed, const ObjectChanges& changes,
                                        std::vector<ObjectId> hidden_indexes = {});
  // An overlay with further changes.
  std::shared_ptr<const Schema> extend(const Schema& overlay, const ObjectChanges& changes);
  void publish(const ObjectChanges& changes, LogPosition commit);
  void publish_loaded(const ObjectChanges& changes, LogPosition position);  // G4.
  // G3. The committed schema draws on it, and so does each open transaction for what it adds.
  MemoryBudget& room() { return room_; }

  // Before each transaction's first DDL. It returns the new reading of the clock, which nothing else moves.
  uint64_t begin_ddl();
  uint64_t ddl_clock() const { return ddl_clock_.load(std::memory_order_relaxed); }

  void upgrade_roles() { role_upgrade_.run_if_due(*this); }

  ObjectId new_id();
  std::shared_ptr<Counter> new_counter(const Object& holder, int64_t first);

  BuildRegistry& builds() { return builds_; }
  TemporaryRegistry& temporaries() { return temporaries_; }
  Revocations& revocations() { return revocations_; }
  ServerDefaults& server_defaults() { return server_defaults_; }
  DroppedAcls& dropped_acls() { return dropped_acls_; }
  Seal& seal() { return seal_; }
  AuthorityCache& authorities() { return authorities_; }
  Database& database() { return database_; }

 private:
  void make_current(const ObjectChanges& changes, LogPosition commit);
  void count_loaded();

  Database& database_;
  Seal seal_;
  CatalogFollower* follower_ = nullptr;
  std::shared_ptr<Counter> ids_;
  io::AttemptQueue storing_;
  std::atomic<bool> is_stored_ = false;  // See stored_catalog.h.
  std::atomic<uint64_t> schemas_made_ = 0;
  BuildRegistry builds_;
  TemporaryRegistry temporaries_;
  Revocations revocations_;
  DroppedAcls dropped_acls_;
  AuthorityCache authorities_;
  RoleUpgrade role_upgrade_;
  ServerDefaults server_defaults_;
  MemoryBudget room_{max_schema_bytes};

  mutable std::mutex mutex_;
  MemoryShare committed_room_{room_, 1};
  std::map<ObjectId, size_t> bytes_of_loaded_;  // G4: the objects that have not changed since.
  MemoryReservation loaded_;
  SchemaHistory history_;
  std::optional<uint64_t> seal_version_;  // As the last schema was published.
  SchemaVersion first_under_seal_{};      // It, and each later one, was the latest under that version.
  alignas(cache_line_bytes) std::atomic<SchemaVersion> version_;
  std::atomic<uint64_t> ddl_clock_ = 0;
};

}  // namespace spillway::sql
