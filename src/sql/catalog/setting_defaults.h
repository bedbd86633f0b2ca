// The values with which sessions begin: those of ALTER SYSTEM, ALTER DATABASE and ALTER ROLE. They are rows
// of the engine's first tree, so they change with their transaction and survive a failover like any other
// row.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <mutex>
#include <string>
#include <string_view>

#include "io/tasks/sync.h"
#include "spillway/transaction.h"
#include "sql/settings/settings.h"

namespace spillway::sql {

// Whom some defaults are for. An empty name stands for all.
struct DefaultsScope {
  static DefaultsScope of_server() { return {.is_server = true}; }

  std::string user;
  std::string database;
  bool is_server = false;
};

Status put_default(Transaction& transaction, const DefaultsScope& scope, const SettingDefault& setting);
Status erase_defaults(Transaction& transaction, const DefaultsScope& scope,
                      absl::FunctionRef<bool(std::string_view name)> is_meant);
Status erase_defaults_of_user(Transaction& transaction, std::string_view user);

struct ScopedDefault {
  DefaultsScope scope;
  SettingDefault setting;
};
// All but the server's.
Result<std::vector<ScopedDefault>> list_defaults(Transaction& transaction);

// For a login, in a transaction of its own. Each overrides those before it, in PostgreSQL's order.
Result<SettingDefaults> find_defaults(Database& database, std::string_view user,
                                      std::string_view database_name);

// The server's defaults as they were last loaded. Open sessions follow them. Any thread may call it.
class ServerDefaults {
 public:
  Status reload(Database& database);

  uint64_t version() const { return version_.load(std::memory_order_acquire); }
  SettingDefaults current() const;

 private:
  io::Mutex reloading_;
  mutable std::mutex mutex_;
  SettingDefaults current_;
  std::atomic<uint64_t> version_ = 0;
};

}  // namespace spillway::sql
