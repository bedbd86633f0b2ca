// The users that CREATE USER made. They are rows of the engine's first tree, beside the catalog, so
// they change with their transaction and survive a failover like any other row.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "spillway/transaction.h"
#include "sql/settings/user.h"
#include "sql/users/password.h"

namespace spillway::sql {

struct Account {
  User user;
  PasswordVerifier password;
};

// In a transaction of its own, which sees every commit that has its place in the log. The answer is confirmed
// (R5, R6).
Result<std::optional<Account>> find_account(Database& database, std::string_view name);

// Locks the name, whether or not it is taken.
Result<std::optional<Account>> lock_account(Transaction& transaction, std::string_view name);
Status put_account(Transaction& transaction, const Account& account);
Status erase_account(Transaction& transaction, std::string_view name);
Result<std::vector<User>> list_users(Transaction& transaction);

}  // namespace spillway::sql
