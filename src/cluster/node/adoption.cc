#include "cluster/node/adoption.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "cluster/orders/order_book.h"
#include "sql/users/accounts.h"
#include "txn/api/database_parts.h"

namespace spillway::cluster {
namespace {

constexpr size_t longest_name_shown = 63;

}  // namespace

Status adopt_users_and_orders(Database& database, const io::Credentials& credentials, bool trusts_all,
                              sql::SealMemory& memory) {
  if (!credentials.keyring) return {};
  const log::Lineage lineage = txn::DatabaseParts::lineage_of(database);
  sql::Seal seal(credentials, lineage, memory);
  for (const std::string& former : trusts_all ? std::set<std::string>{""} : seal.former_seals()) {
    Transaction transaction(database);
    RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed}));
    ASSIGN_OR_RETURN(const size_t users, seal.adopt(transaction, sql::account_keys, former));
    ASSIGN_OR_RETURN(const size_t orders, seal.adopt(transaction, OrderBook::keys, former));
    RETURN_IF_ERROR(transaction.commit());
    memory.sealings.insert({txn::DatabaseParts::durable_end_of(database), lineage.current(), former,
                            sql::Seal::name_for(credentials)});
    if (users + orders > 0) {
      spdlog::warn("sealed {} users{}, as is due after an upgrade, a restore or a change of the secret",
                   users, orders > 0 ? " and the orders" : "");
    }
  }
  return {};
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
