#include "cluster/node/adoption.h"

#include <spdlog/spdlog.h>

#include "cluster/orders/order_book.h"
#include "sql/users/accounts.h"

namespace spillway::cluster {

Status adopt_users_and_orders(Database& database, const io::Credentials& credentials,
                              std::string_view former_seal, const sql::SealFloors& floors) {
  if (!credentials.keyring || former_seal == sql::Seal::name_for(credentials)) return {};
  sql::Seal seal(credentials, floors);
  Transaction transaction(database);
  RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed}));
  ASSIGN_OR_RETURN(const size_t users, seal.adopt(transaction, sql::account_keys, former_seal));
  ASSIGN_OR_RETURN(const size_t orders, seal.adopt(transaction, OrderBook::keys, former_seal));
  RETURN_IF_ERROR(transaction.commit());
  if (users + orders > 0) {
    spdlog::warn("sealed {} users{}, as is due after an upgrade, a restore or a change of the secret", users,
                 orders > 0 ? " and the orders" : "");
  }
  return {};
}

}  // namespace spillway::cluster
