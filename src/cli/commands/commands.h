// The command line. Files in this folder only declare flags; what a command does lies elsewhere.
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "backup/restore.h"
#include "cli/admin/target.h"
#include "cli/commands/decimal.h"
#include "cluster/node/database_role.h"
#include "io/real/cores.h"

namespace spillway::cli {

class Commands {
 public:
  struct Description {
    std::string group;
    std::string name;
    std::string summary;
    std::vector<std::string> examples;
  };

  explicit Commands(CLI::App& app) : app_(app) {}

  // Returns the command, for its flags to be added.
  CLI::App& add(const Description& description, std::function<Status()> action);
  // The same, for a command about a running cluster, with the flags that name one.
  CLI::App& add_for_target(const Description& description, std::function<Status(Target&)> action);

  Status run_chosen() const { return actions_.at(app_.get_subcommands().front()->get_name())(); }

 private:
  CLI::App& app_;
  std::map<std::string, std::function<Status()>> actions_;
};

using StartDatabase = decltype(&cluster::start_database_role);

void add_local_commands(Commands& commands);
void add_operator_commands(Commands& commands);
void add_backup_commands(Commands& commands);
void add_node_commands(Commands& commands, StartDatabase start_database);
void add_credentials_command(Commands& commands);

// Flags whose values are checked as they are read.
CLI::Option* add_size(CLI::App& command, const std::string& flag, uint64_t& bytes, const std::string& help);
CLI::Option* add_zone_round_trip(CLI::App& command, io::Duration& round_trip, const std::string& help);
CLI::Option* add_cores(CLI::App& command, const std::string& flag, io::Cores& cores, const std::string& help);
CLI::Option* add_address(CLI::App& command, const std::string& flag, io::Address& address,
                         const std::string& help);
CLI::Option* add_addresses(CLI::App& command, const std::string& flag, std::vector<io::Address>& addresses,
                           const std::string& help);
// For a backup or an archive, so that a mistake is refused before anything is made. See storage::Location.
std::string find_mistake_in_place(const std::string& text);
void add_target_flags(CLI::App& command, TargetOptions& options);
void add_access_flags(CLI::App& command, Access& access);
void add_master_key_flags(CLI::App& command, MasterKeyFlags& flags);
void add_credential_flags(CLI::App& command, Access& access, const std::string& group);
// Returns the flag that names the backup.
CLI::Option* add_restore_flags(CLI::App& command, const std::string& flag, backup::RestoreSource& source);
void add_cluster_settings(CLI::App& command, LocalSettings& settings);

template <typename Number>
CLI::Option* add_count(CLI::App& command, const std::string& flag, Number& count, int64_t least, int64_t most,
                       const std::string& help) {
  return command.add_option(flag, count, help)
      ->transform(as_decimal())
      ->check(CLI::Range(least, most).description(""))
      ->type_name("N");
}

}  // namespace spillway::cli
