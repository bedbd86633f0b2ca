#include "cluster/node/adoption.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <array>

#include "cluster/orders/order_book.h"
#include "io/tasks/clock.h"
#include "sql/users/accounts.h"

namespace spillway::cluster {
namespace {

constexpr size_t longest_name_shown = 63;

}  // namespace

Status adopt_users_and_orders(Database& database, sql::Seal& seal, const Trust& trust,
                              const Succession& succession) {
  RETURN_IF_ERROR(seal.load_common_stamp(database));
  if (!trust.in_all_rows) RETURN_IF_ERROR(seal.check_witnesses(database, trust.in_keepers));
  std::set<std::string> former_seals = trust.in_all_rows ? std::set<std::string>{""} : seal.former_seals();
  ASSIGN_OR_RETURN(std::set<std::string> missed,
                   succession.find_missed(database, former_seals, seal.exchange_memory({})));
  former_seals.merge(missed);
  for (const std::string& former : former_seals) {
    RETURN_IF_ERROR(seal.adopt(database, sql::account_keys, former));
    RETURN_IF_ERROR(seal.adopt(database, OrderBook::keys, former));
  }
  return {};
}

Status seal_users_and_orders(Database& database, sql::Seal& seal, const Succession& succession) {
  if (!seal.is_adopting()) return {};
  RETURN_IF_ERROR(succession.record(database));  // Before any row bears the new seal.
  ASSIGN_OR_RETURN(const size_t rows, seal.sign_adopted(database));
  if (rows > 0) {
    spdlog::warn(
        "sealed {} rows of users and orders, as is due after an upgrade, a restore or a change of the secret",
        rows);
  }
  return {};
}

void keep_raising_the_common_floor(Database& database, sql::Seal& seal) {
  constexpr std::array ranges{sql::account_keys, OrderBook::keys};
  constexpr int failures_of_a_warning = 60;  // A row that is locked for a moment is no news.
  for (int failures = 0; io::sleep_for(std::chrono::seconds(1)).ok();) {
    const Status raised = seal.raise_common_floor(database, ranges);
    failures = raised.ok() ? 0 : failures + 1;
    if (failures == failures_of_a_warning)
      spdlog::warn("cannot sign users and orders anew, so old seals may count again: {}", raised);
  }
}

Result<std::string> describe_ignored_rows(Database& database, const sql::Seal& seal) {
  ASSIGN_OR_RETURN(const std::vector<std::string> users, seal.find_ignored(database, sql::account_keys));
  ASSIGN_OR_RETURN(const std::vector<std::string> orders, seal.find_ignored(database, OrderBook::keys));
  if (users.empty()) return std::string(orders.empty() ? "" : "the orders");
  const std::string name = absl::CHexEscape(users.front().substr(1, longest_name_shown));
  return fmt::format("{}user \"{}\"{}", orders.empty() ? "" : "the orders and ", name,
                     users.size() > 1 ? fmt::format(" and {} more", users.size() - 1) : "");
}

}  // namespace spillway::cluster
