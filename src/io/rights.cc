#include "io/rights.h"

#include <initializer_list>

#include "base/check.h"
#include "base/ids.h"

namespace spillway::io {
namespace {

using enum Principal;

struct Grant {
  constexpr Grant(std::string_view description, std::initializer_list<Principal> principals)
      : description(description) {
    for (const Principal principal : principals) holders |= 1U << raw(principal);
  }

  std::string_view description;
  unsigned holders = 0;
};

constexpr Grant grant_of(Right right) {
  switch (right) {
    case Right::survey_log:
      return {"ask a keeper how its log stands", {database, administrator, backup}};
    case Right::write_log:
      // `release-page` mends a page through the log, also when no primary can start without that page.
      return {"vote or write to the log", {database, administrator}};
    case Right::read_log:
      return {"copy the log", {database, storage, administrator, backup}};
    case Right::read_pages:
      return {"read pages as a primary", {database, administrator}};
    case Right::copy_pages:
      return {"copy pages", {storage, administrator, backup}};
    case Right::survey_stores:
      return {"follow the page stores and their redo", {database, storage, administrator, backup}};
    case Right::report_as_store:
      return {"report as a page store", {storage}};
    case Right::use_memory:
      return {"use a memory node", {database}};
    case Right::order_transfers:
      return {"have pages sent to a memory node", {database}};
    case Right::deliver_pages:
      // By itself this opens nothing. A page is taken only with the primary's ticket for it.
      return {"deliver pages that a memory node awaits", {storage, memory}};
    case Right::call_database:
      return {"call a database node", {database, administrator}};
    case Right::give_orders:
      return {"give orders", {administrator}};
    case Right::read_backups:
      return {"read backups", {storage, administrator, backup}};
    case Right::archive_log:
      return {"add to the archive", {storage}};
    case Right::manage_backups:
      return {"take, check or remove backups", {administrator, backup}};
    case Right::read_witness:
      return {"read a keeper's signed head", {database, administrator, backup}};
    case Right::use_witness:
      return {"read or replace the signed head", {database}};
    case Right::serve_reads:
      return {"ask the primary for the end of its log", {database}};
    case Right::offer_tunnel:
      return {"offer a way to other storage nodes", {database}};
    case Right::carry_clients:
      // By itself this opens nothing. The primary checks the password of each client (R19).
      return {"carry clients to the primary", {gateway}};
    case Right::follow_upgrades:
      // By itself this switches nothing. An order counts only with the administrator's signature.
      return {"pass on an order to upgrade", {database, administrator}};
    case Right::ask_status:
      return {"ask a node how it is", {database, storage, memory, administrator, backup}};
  }
  UNREACHABLE();
}

}  // namespace

std::optional<ServiceRule> rule_for(Service service) {
  switch (service) {
    case Service::log:
      return {{storage, Right::survey_log}};
    case Service::log_peer:
      return {{storage, Right::read_log}};
    case Service::pages:
      return {{storage, Right::read_pages}};
    case Service::page_peer:
      return {{storage, Right::copy_pages}};
    case Service::fleet:
      return {{storage, Right::survey_stores}};
    case Service::memory:
      return {{memory, Right::use_memory}};
    case Service::transfer_from_store:
      return {{storage, Right::order_transfers}};
    case Service::transfer_from_memory:
      return {{memory, Right::order_transfers}};
    case Service::delivery:
      return {{memory, Right::deliver_pages}};
    case Service::control:
      return {{database, Right::call_database}};
    case Service::backup:
      return {{backup, Right::read_backups}};
    case Service::backup_in_storage:
      return {{storage, Right::manage_backups}};
    case Service::witness_in_database:
      return {{database, Right::use_witness}};
    case Service::witness_in_storage:
      return {{storage, Right::read_witness}};
    case Service::read_barrier:
      return {{database, Right::serve_reads}};
    case Service::master_key:
      return {{storage, Right::give_orders}};
    case Service::tunnel:
      return {{storage, Right::offer_tunnel}};
    case Service::trunk:
      return {{database, Right::carry_clients}};
    case Service::status_of_gateway:
      return {{gateway, Right::ask_status}};
    case Service::status_of_database:
      return {{database, Right::ask_status}};
    case Service::status_of_storage:
      return {{storage, Right::ask_status}};
    case Service::status_of_memory:
      return {{memory, Right::ask_status}};
    case Service::upgrade_of_database:
      return {{database, Right::follow_upgrades}};
    case Service::upgrade_of_storage:
      return {{storage, Right::follow_upgrades}};
    case Service::upgrade_of_backup:
      return {{backup, Right::follow_upgrades}};
    case Service::upgrade_of_memory:
      return {{memory, Right::follow_upgrades}};
  }
  return std::nullopt;
}

bool outlives_a_release(Service service) {
  const std::optional<ServiceRule> rule = rule_for(service);
  return rule && (rule->opened_by == Right::carry_clients || rule->opened_by == Right::ask_status ||
                  rule->opened_by == Right::follow_upgrades);
}

bool has_right(Principal principal, Right right) {
  return (grant_of(right).holders >> raw(principal) & 1U) != 0;
}

Status check_right(std::optional<Principal> principal, Right right) {
  if (!principal || has_right(*principal, right)) return {};
  return error(Code::not_permitted, "{} credentials give no right to {}", name_of(*principal),
               grant_of(right).description);
}

std::string_view name_of(Principal principal) {
  constexpr std::array<std::string_view, all_principals.size()> names = {
      "database", "storage", "memory", "administrator", "backup", "gateway"};
  return names.at(raw(principal));
}

std::optional<Principal> principal_named(std::string_view name) {
  for (const Principal principal : all_principals) {
    if (name_of(principal) == name) return principal;
  }
  return std::nullopt;
}

}  // namespace spillway::io
