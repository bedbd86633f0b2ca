// Settings holds one session's run-time parameters: what SET changes and SHOW shows.
//   G1. A value is accepted only if Spillway then behaves as PostgreSQL would. Others get 0A000.
//   G2. Changes follow the transaction: a rollback undoes them, and a local one ends with it.
//   G3. Reading a typed value, and ending a transaction that changed nothing, cost next to nothing.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "spillway/transaction.h"
#include "sql/settings/parameters.h"
#include "sql/settings/user.h"
#include "sql/types/time_zone.h"

namespace spillway::sql {

class Encoding;

struct SettingDefault {
  std::string name;
  std::string value;
};
using SettingDefaults = std::vector<SettingDefault>;

class Settings {
 public:
  enum class Mark : size_t {};

  // While it lives, current_user is the owner of a SECURITY DEFINER function, and cannot be set.
  class ActingAs {
   public:
    ActingAs(Settings& settings, std::string role)
        : settings_(settings), outer_(std::exchange(settings.definer_, std::move(role))) {
      ++settings_.role_version_;
    }
    ActingAs(const ActingAs&) = delete;
    ActingAs& operator=(const ActingAs&) = delete;
    ~ActingAs() {
      settings_.definer_ = std::move(outer_);
      ++settings_.role_version_;
    }

   private:
    Settings& settings_;
    std::optional<std::string> outer_;
  };

  Settings(User user, std::string database);

  const User& user() const { return user_; }
  // The last of these three that is set is current_user.
  const std::string& session_user() const { return session_user_; }
  const std::optional<std::string>& role() const { return role_; }
  const std::optional<std::string>& definer() const { return definer_; }
  const std::string& current_user() const { return definer_ ? *definer_ : role_ ? *role_ : session_user_; }
  uint64_t role_version() const { return role_version_; }  // Rises when one of them changes.
  const std::string& database() const { return database_; }
  void allow_replication_commands() { takes_replication_commands_ = true; }
  bool takes_replication_commands() const { return takes_replication_commands_; }
  const StatementLimits& limits() const { return limits_; }
  std::chrono::milliseconds idle_blocker_timeout() const { return idle_blocker_timeout_; }
  std::chrono::milliseconds idle_in_transaction_timeout() const { return idle_in_transaction_timeout_; }
  std::chrono::milliseconds idle_session_timeout() const { return idle_session_timeout_; }
  std::chrono::milliseconds queue_timeout() const { return queue_timeout_; }
  size_t work_memory_bytes() const { return work_memory_bytes_; }
  std::chrono::nanoseconds slow_statement_time() const { return slow_statement_time_; }
  const TimeZone& time_zone() const { return time_zone_; }
  const Encoding* client_encoding() const { return client_encoding_; }  // Null if nothing is converted.
  // The defaults, or what this transaction chose. Always read-only on a standby.
  const TransactionOptions& transaction_options() const { return transaction_options_; }
  // The names in the setting, with the user's for "$user".
  std::vector<std::string> search_path() const;

  // These throw SqlError. No value means the one with which the session began.
  std::string show(std::string_view name) const;
  void set(std::string_view name, std::optional<std::string_view> value, bool local);
  void reset_all();
  // From the startup message.
  void set_initial(std::string_view name, std::string_view value);
  // For a parameter that cannot be changed, and is not the same in every session.
  void set_fact(std::string_view name, std::string_view value) {
    initial_.push_back({&parameter_named(name), std::string(value)});
  }
  // From now on every transaction is read-only.
  void enter_hot_standby();
  // As this user may store it as a default.
  SettingDefault checked_default(std::string_view name, std::optional<std::string_view> value) const;

  // These pass over what another version has stored and this one does not take, lest it keep everybody out.
  // The server's replace the earlier ones. The user's override them, and come before set_initial().
  void set_server_defaults(const SettingDefaults& defaults);
  void set_user_defaults(const SettingDefaults& defaults);

  // Whether some change outlasts the transaction. commit() tells that too.
  bool has_lasting_change() const { return !std::ranges::all_of(changes_, &Assignment::local); }
  bool commit() { return !changes_.empty() && keep_changes(); }
  void rollback() { rollback_to(Mark{0}); }
  Mark mark() const { return Mark{changes_.size()}; }
  void rollback_to(Mark mark);
  // What committed transactions have set, for the session's profile. Another session's will do as well, since
  // each value was checked when it was set.
  SettingDefaults committed() const;
  void restore(const SettingDefaults& committed);
  // The application's own parameters exist for good, even if they were reset or set only for one transaction.
  size_t custom_count() const { return custom_.size(); }
  std::vector<std::string> custom_names() const;
  void declare(std::string_view custom_name) { parameter_to_set(custom_name); }

  // Null if there is none. One of the application's exists once the session has given it a value.
  const Parameter* find(std::string_view name) const;
  std::string_view value_of(const Parameter& parameter) const;
  std::string_view initial_value_of(const Parameter& parameter) const;  // What RESET gives.
  // Rises whenever a value may have changed.
  uint64_t version() const { return version_; }

 private:
  struct Assignment {
    const Parameter* parameter = nullptr;
    std::string value;
    bool local = false;
    bool is_reset = false;  // Once committed, the session follows the defaults again.
  };
  using Assignments = std::vector<Assignment>;

  struct CustomParameter {
    std::string name;
    Parameter parameter;
  };

  const Parameter& parameter_named(std::string_view name) const;
  const Parameter& parameter_to_set(std::string_view name);
  void append_valid(const SettingDefaults& defaults, Assignments& list);
  static std::optional<std::string_view> latest(const Assignments& list, const Parameter& parameter);
  std::string_view committed_value_of(const Parameter& parameter) const;
  std::string checked(const Parameter& parameter, std::string_view value) const;
  bool is_superuser() const { return user_.is_superuser && current_user() == user_.name; }
  bool keep_changes();
  void refresh();

  User user_;
  std::string database_;
  bool is_in_hot_standby_ = false;
  // Each list overrides those before it.
  Assignments server_;
  Assignments initial_;
  Assignments committed_;
  Assignments changes_;
  uint64_t version_ = 0;
  uint64_t role_version_ = 0;

  StatementLimits limits_;
  std::chrono::milliseconds idle_blocker_timeout_{0};
  std::chrono::milliseconds idle_in_transaction_timeout_{0};
  std::chrono::milliseconds idle_session_timeout_{0};
  std::chrono::milliseconds queue_timeout_{0};
  size_t work_memory_bytes_ = 0;
  std::chrono::nanoseconds slow_statement_time_{0};
  TimeZone time_zone_;
  const Encoding* client_encoding_ = nullptr;
  TransactionOptions transaction_options_;
  std::vector<std::shared_ptr<const CustomParameter>> custom_;  // A copy's assignments point to them too.
  std::string session_user_;
  std::optional<std::string> role_;
  std::optional<std::string> definer_;
  bool takes_replication_commands_ = false;
};

}  // namespace spillway::sql
