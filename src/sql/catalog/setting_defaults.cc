#include "sql/catalog/setting_defaults.h"

#include <algorithm>

#include "base/codec.h"
#include "base/memory_account.h"
#include "sql/catalog/records.h"
#include "sql/types/name.h"

namespace spillway::sql {
namespace {

// A record holds all the defaults of one user, or of all users, or of the server. So a login reads two rows.
using Record = std::vector<ScopedDefault>;

constexpr size_t max_record_bytes = 64 * KiB;

std::string key_of(const DefaultsScope& scope) {
  const RecordKind kind = scope.is_server ? RecordKind::server_defaults : RecordKind::user_defaults;
  // A longer name can come only from a startup message. Cut here, it still matches no record.
  return static_cast<char>(kind) + scope.user.substr(0, max_name_bytes + 1);
}

std::string encode(const Record& record) {
  std::string bytes;
  for (const auto& [scope, setting] : record) {
    Encoder(bytes).put_sized(scope.database).put_sized(setting.name).put_sized(setting.value);
  }
  return bytes;
}

Result<Record> decode(std::string_view user, Bytes bytes) {
  Record record;
  for (Decoder in(bytes); !in.at_end();) {
    record.push_back({{std::string(user), std::string(in.get_sized())},
                      {std::string(in.get_sized()), std::string(in.get_sized())}});
    if (!in.ok()) return error(Code::corrupt, "a record of default settings is damaged");
  }
  return record;
}

Status append_defaults(Transaction& transaction, const DefaultsScope& scope, SettingDefaults& defaults) {
  std::string bytes;
  ASSIGN_OR_RETURN(const bool found, transaction.get(first_tree, key_of(scope), bytes));
  if (!found) return {};
  ASSIGN_OR_RETURN(const Record record, decode(scope.user, bytes));
  for (const std::string_view database : {std::string_view(), std::string_view(scope.database)}) {
    for (const ScopedDefault& each : record) {
      if (each.scope.database == database) defaults.push_back(each.setting);
    }
  }
  return {};
}

Result<SettingDefaults> read_defaults(Database& database, std::initializer_list<DefaultsScope> scopes) {
  Transaction transaction(database);
  RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed, .read_only = true}));
  SettingDefaults defaults;
  for (const DefaultsScope& scope : scopes) RETURN_IF_ERROR(append_defaults(transaction, scope, defaults));
  return defaults;
}

Status change_record(Transaction& transaction, const DefaultsScope& scope,
                     absl::FunctionRef<void(Record&)> change) {
  const std::string key = key_of(scope);
  RETURN_IF_ERROR(transaction.lock_key(first_tree, key));
  std::string bytes;
  ASSIGN_OR_RETURN(const bool found, transaction.get_for_update(first_tree, key, bytes));
  ASSIGN_OR_RETURN(Record record, decode(scope.user, found ? Bytes(bytes) : Bytes()));
  change(record);
  bytes = encode(record);
  if (bytes.size() > max_record_bytes) return error(Code::too_large, "there are too many defaults");
  return record.empty() ? transaction.erase(first_tree, key) : transaction.put(first_tree, key, bytes);
}

}  // namespace

Status put_default(Transaction& transaction, const DefaultsScope& scope, const SettingDefault& setting) {
  return change_record(transaction, scope, [&](Record& record) {
    const auto old = std::ranges::find_if(record, [&](const ScopedDefault& each) {
      return each.scope.database == scope.database && each.setting.name == setting.name;
    });
    (old == record.end() ? record.emplace_back() : *old) = {scope, setting};
  });
}

Status erase_defaults(Transaction& transaction, const DefaultsScope& scope,
                      absl::FunctionRef<bool(std::string_view)> is_meant) {
  return change_record(transaction, scope, [&](Record& record) {
    std::erase_if(record, [&](const ScopedDefault& old) {
      return old.scope.database == scope.database && is_meant(old.setting.name);
    });
  });
}

Status erase_defaults_of_user(Transaction& transaction, std::string_view user) {
  return transaction.erase(first_tree, key_of({.user = std::string(user)}));
}

Result<std::vector<ScopedDefault>> list_defaults(Transaction& transaction) {
  const std::string first = key_of({});
  const std::string end(1, static_cast<char>(first.front() + 1));
  ASSIGN_OR_RETURN(Cursor cursor, transaction.scan(first_tree, {first, end}));
  std::vector<ScopedDefault> defaults;
  while (true) {
    ASSIGN_OR_RETURN(const bool found, cursor.next());
    if (!found) return defaults;
    ASSIGN_OR_RETURN(const Record record, decode(cursor.key().substr(first.size()), cursor.value()));
    defaults.insert(defaults.end(), record.begin(), record.end());
  }
}

Result<SettingDefaults> find_defaults(Database& database, std::string_view user,
                                      std::string_view database_name) {
  return read_defaults(database,
                       {{"", std::string(database_name)}, {std::string(user), std::string(database_name)}});
}

Status ServerDefaults::reload(Database& database) {
  const std::lock_guard one_at_a_time(reloading_);  // Or an older reading could be published last.
  const ChargedTo nobody(nullptr);
  ASSIGN_OR_RETURN(SettingDefaults defaults, read_defaults(database, {DefaultsScope::of_server()}));
  const std::lock_guard held(mutex_);
  current_ = std::move(defaults);
  ++version_;
  return {};
}

SettingDefaults ServerDefaults::current() const {
  const std::lock_guard held(mutex_);
  return current_;
}

}  // namespace spillway::sql
