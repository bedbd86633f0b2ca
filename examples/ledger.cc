// Embeds the engine: clients move money between accounts, and a second primary audits the books.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <filesystem>

#include "io/real/environment.h"
#include "local_cluster.h"
#include "spillway/database.h"

namespace {

using namespace spillway;
using namespace std::chrono_literals;

constexpr int account_count = 10;
constexpr int client_count = 4;
constexpr int transfers_per_client = 25;
constexpr long opening_balance = 1000;

std::string account_key(int account) { return fmt::format("account/{:04}", account); }

// The first tree always exists, so it is the place to note which other trees there are.
Result<TreeId> find_accounts(Transaction& transaction) {
  std::string id;
  ASSIGN_OR_RETURN(const bool found, transaction.get(first_tree, "accounts", id));
  if (!found) return Status(Code::not_found, "the ledger has not been made");
  return TreeId{std::stoull(id)};
}

// The tree and its rows appear together, or not at all.
Status make_ledger(Database& database) {
  Transaction transaction(database);
  RETURN_IF_ERROR(transaction.begin());
  ASSIGN_OR_RETURN(const TreeId accounts, transaction.create_tree());
  RETURN_IF_ERROR(transaction.put(first_tree, "accounts", std::to_string(raw(accounts))));
  for (int account = 0; account < account_count; ++account) {
    RETURN_IF_ERROR(transaction.put(accounts, account_key(account), std::to_string(opening_balance)));
  }
  return transaction.commit();
}

Status try_transfer(Transaction& transaction, int payer, int payee, long amount) {
  RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::serializable}));
  ASSIGN_OR_RETURN(const TreeId accounts, find_accounts(transaction));
  for (const auto& [account, change] : {std::pair(payer, -amount), std::pair(payee, amount)}) {
    std::string balance;
    RETURN_IF_ERROR(transaction.get(accounts, account_key(account), balance).status());
    RETURN_IF_ERROR(
        transaction.put(accounts, account_key(account), std::to_string(std::stol(balance) + change)));
  }
  return transaction.commit();  // Returns once the transfer is durable.
}

// Only these two errors mean "try again". After outcome_unknown a retry could pay twice.
Status transfer(Transaction& transaction, int payer, int payee, long amount) {
  while (true) {
    Status outcome = try_transfer(transaction, payer, payee, amount);
    transaction.rollback();
    if (!outcome.is(Code::conflict) && !outcome.is(Code::deadlock)) return outcome;
  }
}

// Clients are tasks: they are written as if they blocked, and share a few threads.
Status run_clients(io::Environment& environment, Database& database) {
  std::vector<Status> outcomes(client_count);
  io::TaskGroup clients(environment);
  for (int client = 0; client < client_count; ++client) {
    clients.spawn_on(client, [&database, &outcome = outcomes[client], client] {
      Transaction transaction(database);
      for (int round = 0; round < transfers_per_client && outcome.ok(); ++round) {
        outcome = transfer(transaction, client, round % account_count, 10);
      }
    });
  }
  clients.join();
  for (const Status& outcome : outcomes) RETURN_IF_ERROR(outcome);
  return {};
}

Status audit(Database& database) {
  Transaction transaction(database);
  RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::snapshot, .read_only = true}));
  ASSIGN_OR_RETURN(const TreeId accounts, find_accounts(transaction));
  ASSIGN_OR_RETURN(Cursor cursor, transaction.scan(accounts));
  long total = 0;
  while (true) {
    ASSIGN_OR_RETURN(const bool has_row, cursor.next());
    if (!has_row) break;
    fmt::print("{}  {:>5}\n", cursor.key(), cursor.value());
    total += std::stol(std::string(cursor.value()));
  }
  fmt::print("total         {:>5}\n", total);
  return total == account_count * opening_balance ? Status()
                                                  : Status(Code::corrupt, "the books do not balance");
}

Status run(io::Environment& environment, const std::string& directory) {
  LocalCluster cluster;
  RETURN_IF_ERROR(cluster.start(environment, directory));

  ASSIGN_OR_RETURN(std::unique_ptr<Database> database,
                   Database::open(environment, cluster.options, io::after(60s)));
  RETURN_IF_ERROR(make_ledger(*database));
  RETURN_IF_ERROR(run_clients(environment, *database));

  database.reset();  // A primary keeps nothing that its successor needs.
  ASSIGN_OR_RETURN(database, Database::open(environment, cluster.options, io::after(60s)));
  return audit(*database);
}

}  // namespace

int main() {
  spdlog::set_level(spdlog::level::err);
  const std::string directory = fmt::format("/var/tmp/spillway-example-{}", getpid());
  io::RealEnvironment environment({.workers = 2});
  const Status status = environment.run([&] { return run(environment, directory); });
  std::filesystem::remove_all(directory);
  if (!status.ok()) fmt::print(stderr, "{}\n", status);
  return status.ok() ? 0 : 1;
}
