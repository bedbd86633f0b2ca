// The transactions on accounts and receipts.
#include "business.h"

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;

// Half of all business is with four merchants, who lie on different pages.
Row any_account(Teller& teller) {
  const uint32_t count = teller.books().setup.accounts;
  io::Random& random = teller.random();
  const uint64_t number = random.chance(0.5) ? random.below(4) * (count / 4) : random.below(count);
  return {Table::accounts, static_cast<uint32_t>(number)};
}

std::pair<Row, Row> two_accounts(Teller& teller) {
  const Row first = any_account(teller);
  Row second = any_account(teller);
  while (second == first) second = any_account(teller);
  return {first, second};
}

Status add_to_balance(Teller& teller, Row account, int64_t amount) {
  ASSIGN_OR_RETURN(const Teller::Version balance, teller.get_for_update(account));
  return teller.put(account, balance.amount + amount);
}

// Some of these accounts, in no order, so that their rows come past the cache.
void fetch_as_a_batch(Teller& teller, uint32_t first, uint32_t end) {
  std::array<std::string, 40> names;
  std::vector<TreeKey> keys;
  for (std::string& name : names) {
    name = teller.books().key_of(first + teller.random().below(end - first));
    keys.push_back({teller.books().trees[Table::accounts], name});
  }
  teller.call("a fetch", [&] { return teller.transaction().fetch_to_change(keys); });
}

// Mostly a new one. Otherwise the payment repeats a recent one, as a client does that has had no answer.
Row choose_receipt(Teller& teller) {
  uint32_t& issued = teller.books().receipts_issued;
  if (issued < 2 || teller.random().chance(0.75)) return {Table::receipts, issued++};
  return {Table::receipts, static_cast<uint32_t>(issued - 1 - teller.random().below(2))};
}

// Nobody may ever see this value, which the model does not know.
Status write_and_take_back(Teller& teller, Row first, uint32_t count = 1) {
  Transaction& transaction = teller.transaction();
  Books& books = teller.books();
  ASSIGN_OR_RETURN(const Savepoint savepoint, transaction.savepoint());
  for (uint32_t number = first.number; number < first.number + count; ++number) {
    RETURN_IF_ERROR(teller.call("a write", [&] {
      return transaction.put(books.trees[first.table], books.key_of(number), "taken back");
    }));
  }
  return transaction.rollback_to(savepoint);
}

Status check_the_books(Teller& teller) {
  ASSIGN_OR_RETURN(const int64_t sum, teller.scan(Table::accounts, teller.books().setup.accounts));
  if (sum != 0)
    return teller.complain(fmt::format("the books do not balance: the accounts add up to {}", sum));
  return teller.scan(Table::receipts, teller.books().receipts_issued).status();
}

}  // namespace

Isolation any_isolation(io::Random& random) {
  return std::array{Isolation::read_committed, Isolation::snapshot, Isolation::serializable}[random.below(3)];
}

Status create_tables(Teller& teller) {
  RETURN_IF_ERROR(teller.begin({}, /*may_time_out=*/false));
  for (const Table table : {Table::accounts, Table::receipts, Table::archive_heads}) {
    ASSIGN_OR_RETURN(teller.books().trees[table], teller.transaction().create_tree());
  }
  return teller.commit();
}

Status open_accounts(Teller& teller) {
  RETURN_IF_ERROR(teller.begin({}, /*may_time_out=*/false));
  for (uint32_t number = 0; number < teller.books().setup.accounts; ++number) {
    RETURN_IF_ERROR(teller.insert({Table::accounts, number}, 0).status());
  }
  return teller.commit();
}

Status pay(Teller& teller) {
  io::Random& random = teller.random();
  const auto [payer, payee] = two_accounts(teller);
  const auto amount = static_cast<int64_t>(1 + random.below(1000));
  if (random.chance(0.3)) {
    teller.transaction().prefetch(teller.books().trees[payee.table], teller.books().key_of(payee.number));
  }

  RETURN_IF_ERROR(teller.begin({.isolation = any_isolation(random)}));
  ASSIGN_OR_RETURN(const bool is_new, teller.insert(choose_receipt(teller), amount));
  if (!is_new) return {};
  if (random.chance(0.3)) RETURN_IF_ERROR(teller.get(any_account(teller)).status());
  if (random.chance(0.1)) RETURN_IF_ERROR(write_and_take_back(teller, any_account(teller)));
  RETURN_IF_ERROR(add_to_balance(teller, payer, -amount));
  if (random.chance(0.2)) RETURN_IF_ERROR(teller.think(2ms));
  RETURN_IF_ERROR(add_to_balance(teller, payee, amount));
  return random.chance(0.03) ? Status() : teller.commit();
}

// Tellers who wake at the same moment on one worker fetch together, and then commit in one batch.
Status pay_in_a_crowd(Teller& teller) {
  constexpr io::Duration beat = 25ms;
  RETURN_IF_ERROR(io::sleep_for(beat - io::now().time_since_epoch() % beat));
  const auto [payer, payee] = two_accounts(teller);
  const Row receipt = choose_receipt(teller);
  const auto amount = static_cast<int64_t>(1 + teller.random().below(1000));
  Books& books = teller.books();
  const std::array keys{books.key_of(receipt.number), books.key_of(payer.number), books.key_of(payee.number)};
  teller.call("a fetch", [&] {
    return teller.transaction().fetch({{{books.trees[Table::receipts], keys[0]},
                                        {books.trees[Table::accounts], keys[1]},
                                        {books.trees[Table::accounts], keys[2]}}});
  });

  RETURN_IF_ERROR(teller.begin({.isolation = Isolation::read_committed}));
  ASSIGN_OR_RETURN(const bool is_new, teller.insert(receipt, amount));
  if (!is_new) return {};
  RETURN_IF_ERROR(add_to_balance(teller, payer, -amount));
  RETURN_IF_ERROR(add_to_balance(teller, payee, amount));
  return teller.commit();
}

// Large enough to spill its writes and locks, and to leave an overlay on the tree that payments use.
Status charge_fees(Teller& teller) {
  io::Random& random = teller.random();
  const uint32_t accounts = teller.books().setup.accounts;
  const uint32_t collector = random.below(accounts - 1);
  const uint32_t end = std::min<uint32_t>(accounts, collector + 2 + random.below(accounts / 2));
  RETURN_IF_ERROR(teller.begin({.isolation = any_isolation(random)}));
  if (random.chance(0.5)) fetch_as_a_batch(teller, collector, end);
  RETURN_IF_ERROR(add_to_balance(teller, {Table::accounts, collector}, end - collector - 1));
  for (uint32_t number = collector + 1; number < end; ++number) {
    RETURN_IF_ERROR(add_to_balance(teller, {Table::accounts, number}, -1));
  }
  return teller.commit();
}

// It locks many accounts long before it writes them, so a lock that is lost meanwhile loses a payment.
Status level_balances(Teller& teller) {
  io::Random& random = teller.random();
  const uint32_t accounts = teller.books().setup.accounts;
  const uint32_t first = random.below(accounts - 1);
  const uint32_t end = std::min<uint32_t>(accounts, first + 2 + random.below(accounts / 2));
  RETURN_IF_ERROR(teller.begin({.isolation = any_isolation(random)}));
  int64_t sum = 0;
  for (uint32_t number = first; number < end; ++number) {
    ASSIGN_OR_RETURN(const Teller::Version balance, teller.get_for_update({Table::accounts, number}));
    sum += balance.amount;
  }
  if (random.chance(0.5)) {
    RETURN_IF_ERROR(write_and_take_back(teller, {Table::accounts, first}, random.below(accounts - first)));
  }
  RETURN_IF_ERROR(teller.think(20ms));
  const int64_t share = sum / (end - first);
  for (uint32_t number = first + 1; number < end; ++number, sum -= share) {
    RETURN_IF_ERROR(teller.put({Table::accounts, number}, share));
  }
  RETURN_IF_ERROR(teller.put({Table::accounts, first}, sum));
  return teller.commit();
}

Status look_up_balances(Teller& teller) {
  io::Random& random = teller.random();
  RETURN_IF_ERROR(teller.begin({.isolation = any_isolation(random), .read_only = true}));
  for (uint64_t count = 1 + random.below(4); count > 0; --count) {
    RETURN_IF_ERROR(teller.get(any_account(teller)).status());
  }
  const uint32_t issued = teller.books().receipts_issued;
  if (issued < 4) return {};
  return teller.get({Table::receipts, static_cast<uint32_t>(issued - 1 - random.below(4))}).status();
}

// It commits nothing, so only R5 keeps it from showing what a crash can take back.
Status look_at_newest_commit(Teller& teller) {
  io::Random& random = teller.random();
  const Table table = std::array{Table::accounts, Table::receipts, Table::archive_heads}[random.below(3)];
  const Row row = teller.books().model.newest_row_in(table).value_or(any_account(teller));
  RETURN_IF_ERROR(teller.begin({.isolation = any_isolation(random)}));
  if (row.table == Table::receipts) return teller.insert(row, 0).status();
  if (random.chance(0.5)) return teller.get_for_update(row).status();
  // A transaction that holds a lock reads as of the very end of the log.
  const TreeId tree = teller.books().trees[Table::receipts];
  RETURN_IF_ERROR(
      teller.call("locking a key", [&] { return teller.transaction().lock_key(tree, "any name"); }));
  return teller.get(row).status();
}

Status audit(Teller& teller) {
  RETURN_IF_ERROR(
      teller.begin({.isolation = Isolation::snapshot, .read_only = true}, /*may_time_out=*/false));
  return check_the_books(teller);
}

// Its snapshot may outlive the log's tail.
Status audit_slowly(Teller& teller) {
  RETURN_IF_ERROR(
      teller.begin({.isolation = Isolation::snapshot, .read_only = true}, /*may_time_out=*/false));
  RETURN_IF_ERROR(teller.get(any_account(teller)).status());
  RETURN_IF_ERROR(teller.think(4s));
  return check_the_books(teller);
}

}  // namespace spillway::simulation
