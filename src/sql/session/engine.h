// Engine is the SQL layer over one open Database: what all sessions share. Any thread may call it.
// It must outlive its sessions, and the Database must outlive it.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/units.h"
#include "sql/feed/slot_outlook.h"

namespace spillway {
class Database;
namespace txn {
class ReadReplica;
}
namespace io {
class Environment;
}
}  // namespace spillway

namespace spillway::sql {

class ActivityMonitor;
class ActivityRegistry;
class Catalog;
class CatalogFollower;
class PlanCache;
class ReadBarrier;
class Repairs;
class Revocations;
class Seal;
class Settings;
class Workspace;
struct Role;
struct User;

namespace procedural {
class FunctionCache;
}

struct EngineOptions {
  std::string temporary_directory = "/tmp";    // For sorts that spill.
  uint64_t temporary_file_bytes = UINT64_MAX;  // For all their files. They leave half the disk in any case.
  size_t total_memory_bytes = 192 * MiB;       // For all sorts, groupings and hash tables together.
  // The caller asks the witnesses, and then settles the Seal. Otherwise the pages alone decide.
  bool has_witnesses = false;
};

class Engine {
 public:
  // Reads the catalog, so it is called from a task.
  static Result<std::unique_ptr<Engine>> open(io::Environment& environment, Database& database,
                                              const EngineOptions& options = {});
  // For a standby. Its sessions only read.
  Engine(io::Environment& environment, txn::ReadReplica& replica, ReadBarrier& barrier,
         const EngineOptions& options);
  ~Engine();

  // On a standby it takes in the DDL and the changes of users: all that were acknowledged before the call, or
  // only those that have been replayed. On the primary both do nothing.
  Status catch_up() const;
  Status follow_replay() const;

  Database& database() const { return database_; }
  Repairs& repairs() const { return *repairs_; }
  // Also true of an alias. It goes by the last durable schema.
  bool has_database(std::string_view name) const;
  // Before a session begins (catalog/role_upgrade.h).
  void upgrade_roles() const;
  // For a role that has logged in.
  User user_of(const Role& role) const;
  bool may_connect(const User& user, std::string_view database) const;
  // Whether its user may have the role and the session authorization that a login's settings name.
  bool may_begin_with_role_of(const Settings& settings) const;
  // Whether the role may end that user's sessions.
  bool may_stop(std::string_view role, const User& user) const;
  ActivityRegistry& sessions() const { return *sessions_; }
  Seal& seal() const;
  Revocations& revocations() const;

  // The primary runs this in a task, until that is cancelled. It also expires notifications.
  void tend_change_feed();
  bool has_replication_slots() const;
  std::vector<SlotOutlook> slot_outlooks() const;
  // By how much the data could grow before a page store's disk is full. It is read every few seconds.
  void set_room_for_data(uint64_t bytes);

  const ActivityMonitor& monitor() const { return *monitor_; }

  Workspace& workspace() const { return *workspace_; }

 private:
  friend class Session;

  Engine(io::Environment& environment, Database& database, const EngineOptions& options);
  void load(io::Environment& environment, const EngineOptions& options);

  Database& database_;
  std::unique_ptr<Catalog> catalog_;
  std::unique_ptr<PlanCache> plans_;
  std::unique_ptr<procedural::FunctionCache> functions_;
  std::unique_ptr<Workspace> workspace_;
  std::unique_ptr<ActivityRegistry> sessions_;
  std::unique_ptr<ActivityMonitor> monitor_;
  std::unique_ptr<Repairs> repairs_;
  std::unique_ptr<CatalogFollower> follower_;
};

}  // namespace spillway::sql
