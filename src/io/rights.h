// Who may ask what of whom (R12). The tables in rights.cc are the only place that says so.
// docs/guide/security.md has the threat model behind them.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/status.h"

namespace spillway::io {

// The role that a process proves with its credentials. All processes of one role share them.
enum class Principal : uint8_t { database, storage, memory, administrator, backup, gateway };

inline constexpr std::array all_principals = {Principal::database, Principal::storage,
                                              Principal::memory,   Principal::administrator,
                                              Principal::backup,   Principal::gateway};

// What the caller wants from the node, so that one port can serve them all.
enum class Service : uint16_t {
  log = 1,
  pages = 2,
  memory = 3,
  control = 4,
  log_peer = 5,
  page_peer = 6,
  fleet = 7,
  transfer_from_store = 8,
  transfer_from_memory = 9,
  delivery = 10,
  backup = 12,
  backup_in_storage = 13,
  status_of_database = 20,
  status_of_storage = 21,
  status_of_memory = 22,
  witness_in_database = 23,
  witness_in_storage = 24,
  read_barrier = 25,
  status_of_gateway = 26,
  master_key = 29,
  tunnel = 30,
  trunk = 40,
  upgrade_of_database = 50,
  upgrade_of_storage = 51,
  upgrade_of_memory = 52,
  upgrade_of_backup = 53,
};

// Each service is opened by one right. A kind of request that needs more has a right of its own, which
// its handler asks for with Channel::require().
enum class Right : uint8_t {
  survey_log,
  write_log,
  read_log,
  read_pages,
  copy_pages,
  survey_stores,
  report_as_store,
  use_memory,
  order_transfers,
  deliver_pages,
  call_database,
  give_orders,
  read_backups,
  archive_log,
  manage_backups,
  ask_status,
  read_witness,
  use_witness,
  serve_reads,
  offer_tunnel,
  carry_clients,
  follow_upgrades,
};

struct ServiceRule {
  Principal server;  // A caller accepts nobody else at the other end.
  Right opened_by;
};

// None if there is no such service.
std::optional<ServiceRule> rule_for(Service service);
// Whether programs of different cluster versions may use it with each other (R20).
bool outlives_a_release(Service service);
bool has_right(Principal principal, Right right);
// Without a principal it succeeds: that is a cluster without a secret.
Status check_right(std::optional<Principal> principal, Right right);

std::string_view name_of(Principal principal);
std::optional<Principal> principal_named(std::string_view name);

}  // namespace spillway::io
