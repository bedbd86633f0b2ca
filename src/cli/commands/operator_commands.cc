#include "cli/admin/operations.h"
#include "cli/admin/orders.h"
#include "cli/admin/rotate_key.h"
#include "cli/admin/status.h"
#include "cli/admin/storage_operations.h"
#include "cli/admin/upgrade.h"
#include "cli/commands/commands.h"

namespace spillway::cli {
namespace {

constexpr const char* operator_group = "A running cluster";

void add_status(Commands& commands) {
  const auto as_json = std::make_shared<bool>();
  CLI::App& command = commands.add_for_target(
      {operator_group,
       "status",
       "Show the nodes, their health, and where reads are served from",
       {"spillway status --dir /var/tmp/ledger",
        "spillway status --config /etc/spillway/spillway.toml --json"}},
      [as_json](Target& target) { return *as_json ? print_status_as_json(target) : print_status(target); });
  // Gains output that programs can parse, which is nothing to measure. It is off because people read the
  // table more easily. Turn it on in scripts. It has no journal entry of its own; see journal/operations.md.
  command.add_flag("--json", *as_json, "For programs");
}

void add_switchover(Commands& commands) {
  const auto successor = std::make_shared<std::string>();
  CLI::App& command =
      commands.add_for_target({operator_group,
                               "switchover",
                               "Make a standby the primary; clients reconnect",
                               {"spillway switchover --dir /var/tmp/ledger --to database-1"}},
                              [successor](Target& target) { return switch_over(target, *successor); });
  command.add_option("--to", *successor, "Which standby; by default any that answers")->type_name("NODE");
}

CLI::App& add_switch(Commands& commands, const Commands::Description& description,
                     const std::shared_ptr<UpgradeOptions>& options) {
  CLI::App& command = commands.add_for_target(description, [options](Target& target) -> Status {
    ASSIGN_OR_RETURN(const std::string outcome, switch_version(target, *options));
    fmt::print("{}.\n", outcome);
    return {};
  });
  command
      .add_option("--excuse", options->excused,
                  "Go without these nodes, or the backup servers at these addresses. Each follows by itself "
                  "when it is back")
      ->delimiter(',')
      ->multi_option_policy(CLI::MultiOptionPolicy::TakeAll)
      ->type_name("NODE,...");
  add_addresses(command, "--backup-servers", options->backup_servers,
                "Those that do not hold the archive, whose servers follow anyway");
  return command;
}

void add_upgrade_commands(Commands& commands) {
  const auto options = std::make_shared<UpgradeOptions>();
  CLI::App& upgrade =
      add_switch(commands,
                 {operator_group,
                  "upgrade",
                  "Switch all nodes but the gateways to the installed program, or restart them in place",
                  {"spillway upgrade --config /etc/spillway/spillway.toml",
                   "spillway upgrade --dir /var/tmp/ledger --back"}},
                 options);
  upgrade.add_flag_callback(
      "--back", [options] { options->kind = cluster::Switch::back; },
      "To the program that they ran before, unless this one has been finalized");
  add_count(upgrade, "--time-limit", options->time_limit_s, 1, 3600,
            "Seconds after which all nodes go back, unless they serve")
      ->capture_default_str();
  add_size(upgrade, "--local-cache", options->local_cache_bytes,
           "With --dir: the database nodes' cache from now on");

  add_switch(commands,
             {operator_group,
              "finalize",
              "Give up the way back from an upgrade, and let the nodes store the new formats",
              {"spillway finalize --config /etc/spillway/spillway.toml"}},
             std::make_shared<UpgradeOptions>(UpgradeOptions{.kind = cluster::Switch::finalize}));
}

void add_configure(Commands& commands) {
  const auto request = std::make_shared<cluster::ControlRequest>();
  request->kind = cluster::ControlKind::configure;
  CLI::App& command = commands.add_for_target(
      {operator_group,
       "configure",
       "Show or change the archive and the log's limit, for all keepers",
       {"spillway configure --dir /var/tmp/ledger --log-limit 8GiB --archive /var/tmp/archive"}},
      [request](Target& target) { return configure(target, *request); });
  add_size(command, "--log-limit", request->log_limit_bytes, "The most log that a storage node keeps");
  CLI::Option* archive =
      command
          .add_option("--archive", request->archive, "Archive the log here, for restoring to a chosen time")
          ->check(find_mistake_in_place)
          ->type_name("PLACE");
  command.add_flag("--no-archive", request->stops_archive, "Stop archiving the log")->excludes(archive);
}

void add_rotate_key(Commands& commands) {
  commands.add_for_target({operator_group,
                           "rotate-key",
                           "Change the master key to the one that now comes first in the nodes' key file",
                           {"spillway rotate-key --dir /var/tmp/ledger"}},
                          rotate_key);
}

void add_memory_commands(Commands& commands) {
  const auto capacity = std::make_shared<uint64_t>();
  CLI::App& add =
      commands.add_for_target({operator_group,
                               "add-memory",
                               "Start one more memory node on this machine, and move its share to it",
                               {"spillway add-memory --dir /var/tmp/ledger --capacity 1GiB"}},
                              [capacity](Target& target) { return add_memory_node(target, *capacity); });
  add_size(add, "--capacity", *capacity, "By default as much as the others have");

  const auto name = std::make_shared<std::string>();
  CLI::App& drain = commands.add_for_target(
      {operator_group,
       "drain-memory",
       "Move a memory node's pages to the others, and remove it; or forget a dead database node",
       {"spillway drain-memory --dir /var/tmp/ledger memory-3"}},
      [name](Target& target) { return drain_memory_node(target, *name); });
  drain.add_option("node", *name, "Its name")->required()->type_name("");
}

void add_storage_commands(Commands& commands) {
  const auto zone = std::make_shared<std::string>();
  CLI::App& add = commands.add_for_target(
      {operator_group,
       "add-storage",
       "Start one more storage node on this machine, and move its share of the pages to it",
       {"spillway add-storage --dir /var/tmp/ledger --zone rack-2"}},
      [zone](Target& target) { return add_storage_node(target, *zone); });
  add.add_option("--zone", *zone, "The copies of a page go to different zones")->type_name("NAME");

  const auto name = std::make_shared<std::string>();
  CLI::App& drain = commands.add_for_target(
      {operator_group,
       "drain-storage",
       "Move a storage node's pages to the others, and remove it unless it keeps the log",
       {"spillway drain-storage --dir /var/tmp/ledger storage-4"}},
      [name](Target& target) { return drain_storage_node(target, *name); });
  drain.add_option("node", *name, "Its name, or its address if another node has taken that")
      ->required()
      ->type_name("");
}

void add_replace_storage(Commands& commands) {
  struct Flags {
    std::string leaving;
    std::string joining;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App& command = commands.add_for_target(
      {operator_group,
       "replace-storage",
       "Put a new storage node in the place of one that is gone or going",
       {"spillway replace-storage --dir /var/tmp/ledger storage-1",
        "spillway replace-storage --config /etc/spillway/spillway.toml storage-10.0.0.2 --with "
        "storage-10.0.0.4"}},
      [flags](Target& target) { return replace_storage_node(target, flags->leaving, flags->joining); });
  command.add_option("node", flags->leaving, "The name of the one that leaves, or its address")
      ->required()
      ->type_name("");
  command
      .add_option("--with", flags->joining,
                  "A running storage node with an empty directory; with --dir, a new one by default")
      ->type_name("NODE");
}

void add_abort(Commands& commands) {
  const auto id = std::make_shared<uint64_t>();
  CLI::App& command =
      commands.add_for_target({operator_group,
                               "abort",
                               "Call off an order to add, drain or replace a node, and undo what it has done",
                               {"spillway abort --dir /var/tmp/ledger 7"}},
                              [id](Target& target) { return abort_order(target, *id); });
  add_count(command, "order", *id, 1, INT64_MAX, "Its number, which `spillway status` shows")
      ->required()
      ->type_name("");
}

}  // namespace

void add_operator_commands(Commands& commands) {
  add_status(commands);
  add_switchover(commands);
  add_upgrade_commands(commands);
  add_configure(commands);
  add_rotate_key(commands);
  add_memory_commands(commands);
  add_storage_commands(commands);
  add_replace_storage(commands);
  add_abort(commands);
}

}  // namespace spillway::cli
