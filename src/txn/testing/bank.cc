#include "txn/testing/bank.h"

#include <absl/cleanup/cleanup.h>

#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

constexpr size_t seat_count = 3;

// A few accounts are long values, with the balance in their last chunk.
std::string account_value(uint64_t account, int64_t balance) {
  return std::string(account % 100 == 1 ? 9000 : 400, '.').append(bytes_of(balance));
}

int64_t balance_of(Bytes value) { return load<int64_t>(value.data() + value.size() - sizeof(int64_t)); }

uint64_t random_account(io::Random& random) { return random.below(random.chance(0.3) ? 4 : Bank::accounts); }

}  // namespace

Status Bank::found(Database& database) {
  Transaction founder(database);
  RETURN_IF_ERROR(founder.begin());
  for (TreeId* tree : {&accounts_, &receipts_, &seats_}) {
    ASSIGN_OR_RETURN(*tree, founder.create_tree());
  }
  for (uint64_t account = 0; account < accounts; ++account) {
    RETURN_IF_ERROR(founder.put(accounts_, key_of(account), account_value(account, 0)));
  }
  return founder.commit();
}

Status Bank::serve(Transaction& client, io::Random& random) {
  const absl::Cleanup roll_back = [&] { client.rollback(); };
  const uint64_t choice = random.below(100);
  if (choice < 2) return audit(client);
  if (choice < 20) return take_or_leave_seat(client, random);
  return transfer(client, random, choice < 23 ? 150 : 1);
}

Status Bank::add(Transaction& client, Isolation isolation, uint64_t account, int64_t amount) {
  std::string value;
  const std::string key = key_of(account);
  ASSIGN_OR_RETURN(const bool found, isolation == Isolation::read_committed
                                         ? client.get_for_update(accounts_, key, value)
                                         : client.get(accounts_, key, value));
  if (!found) return error(Code::corrupt, "account {} is missing", account);
  return client.put(accounts_, key, account_value(account, balance_of(value) + amount));
}

Status Bank::transfer(Transaction& client, io::Random& random, uint64_t payees) {
  const Isolation isolation =
      payees > 1 ? Isolation::read_committed : static_cast<Isolation>(random.below(3));
  const std::string receipt = key_of(next_receipt_++);
  const Status outcome = [&] {
    RETURN_IF_ERROR(client.begin({.isolation = isolation}));
    RETURN_IF_ERROR(client.insert(receipts_, receipt, "").status());
    for (uint64_t paid = 0; paid < payees; ++paid) {
      RETURN_IF_ERROR(add(client, isolation, random.below(accounts), 1));
    }
    RETURN_IF_ERROR(add(client, isolation, random_account(random), -static_cast<int64_t>(payees)));
    RETURN_IF_ERROR(client.commit());
    return client.confirm().ok() ? Status() : error(Code::outcome_unknown, "not confirmed");
  }();
  acknowledged_ += outcome.ok() ? 1 : 0;
  const std::lock_guard guard(mutex_);
  if (!outcome.is(Code::outcome_unknown)) known_outcomes_[receipt] = outcome.ok();
  return outcome;
}

Status Bank::take_or_leave_seat(Transaction& client, io::Random& random) {
  RETURN_IF_ERROR(client.begin({.isolation = Isolation::serializable}));
  ASSIGN_OR_RETURN(const Rows taken, read_all(client.scan(seats_)));
  if (taken.size() > seat_count) return error(Code::corrupt, "{} seats are taken", taken.size());
  io::yield();
  RETURN_IF_ERROR(taken.size() == seat_count ? client.erase(seats_, taken.begin()->first)
                                             : client.put(seats_, key_of(random.below(1000)), ""));
  return client.commit();
}

Status Bank::audit(Transaction& client) {
  const absl::Cleanup roll_back = [&] { client.rollback(); };
  std::unique_lock guard(mutex_);
  const std::map<std::string, bool> known_before = known_outcomes_;
  guard.unlock();

  RETURN_IF_ERROR(client.begin({.isolation = Isolation::snapshot, .read_only = true}));
  ASSIGN_OR_RETURN(const Rows balances, read_all(client.scan(accounts_)));
  ASSIGN_OR_RETURN(const Rows receipts, read_all(client.scan(receipts_)));
  RETURN_IF_ERROR(client.confirm());
  int64_t total = 0;
  for (const auto& [account, value] : balances) total += balance_of(value);
  if (total != 0 || balances.size() != accounts) {
    return error(Code::corrupt, "{} accounts add up to {}", balances.size(), total);
  }
  for (const auto& [receipt, is_committed] : known_before) {
    if (receipts.contains(receipt) != is_committed) {
      return error(Code::corrupt, "transfer {} was {}", receipt, is_committed ? "lost" : "refused, yet made");
    }
  }
  return {};
}

}  // namespace spillway::txn
