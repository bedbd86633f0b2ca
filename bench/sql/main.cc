// What statements cost on one core with their pages in the cache: SQL and the engine, without the
// network or the wait for the log. Read the CPU column. journal/sql-execution.md discusses it.
#include <benchmark/benchmark.h>

#include "base/check.h"
#include "io/random.h"
#include "io/real/environment.h"
#include "io/tasks/run_task.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

constexpr int wallets = 100'000;
constexpr int history = 4 * wallets;

const std::string ledger = fmt::format(R"(
    CREATE TABLE wallet (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0), profile text NOT NULL);
    CREATE TABLE payment (wallet bigint, id bigint, merchant int NOT NULL, amount bigint NOT NULL CHECK (amount > 0),
        posted_at timestamptz NOT NULL DEFAULT now(), memo varchar(64) NOT NULL, PRIMARY KEY (wallet, id));
    CREATE TABLE history (wallet bigint, id bigint, merchant int NOT NULL, amount bigint NOT NULL,
        memo varchar(64) NOT NULL, PRIMARY KEY (wallet, id));
    INSERT INTO wallet SELECT n, 10000000000, repeat('p', 400) FROM generate_series(0, {}) n;
    INSERT INTO history SELECT n / 4, n * 5000000000000, n * 7919::bigint % 10007, n % 1000, repeat('m', 48)
        FROM generate_series(0, {}) n)",
                                       wallets - 1, history - 1);

// Takes rows and forgets them, and never waits for the log.
class Driver final : private SilentClient {
 public:
  explicit Driver(Engine& engine)
      : settings_({"bench", Access::administrator}, "spillway"), session_(engine, *this, settings_, 1) {}

  void query(std::string_view text) { require(session_.query(text)); }

  std::shared_ptr<Statement> prepare(std::string_view text) {
    std::shared_ptr<Statement> statement;
    require(session_.prepare(text, {}, statement));
    sync();
    return statement;
  }

  void execute(const std::shared_ptr<Statement>& statement,
               std::initializer_list<RawParameter> parameters = {}) {
    std::optional<Completion> completion;
    require(session_.bind(statement, parameters, portal_));
    require(session_.execute(portal_, 0, completion));
  }

  void sync() { require(session_.sync()); }
  void confirm() { require(session_.confirm()); }

  std::string any_wallet() { return std::to_string(random_.below(wallets)); }
  std::string new_id() { return std::to_string(random_.next() >> 2 | uint64_t{1} << 40); }

 private:
  static void require(const Failure& failure) {
    if (failure) check_failed(__FILE__, __LINE__, failure->message);
  }

  io::Random random_{1};
  Settings settings_;
  Session session_;
  Portal portal_;
};

void pay_prepared(benchmark::State& state, Driver* sql) {
  const auto begin = sql->prepare("BEGIN");
  const auto insert =
      sql->prepare("INSERT INTO payment (wallet, id, merchant, amount, memo) VALUES ($1, $2, 7, $3, $4)");
  const auto debit = sql->prepare("UPDATE wallet SET balance = balance - $1 WHERE id = $2");
  const auto credit = sql->prepare("UPDATE wallet SET balance = balance + $1 WHERE id = $2");
  const auto commit = sql->prepare("COMMIT");
  for (auto _ : state) {
    const std::string wallet = sql->any_wallet();
    sql->execute(begin);
    sql->execute(insert, {{wallet}, {sql->new_id()}, {"250"}, {"a memo of ordinary length"}});
    sql->execute(debit, {{"250"}, {wallet}});
    sql->execute(credit, {{"250"}, {"7"}});
    sql->execute(commit);
    sql->sync();
  }
}

void pay_as_text(benchmark::State& state, Driver* sql, bool in_one_query) {
  for (auto _ : state) {
    const std::string wallet = sql->any_wallet();
    const std::string statements[] = {
        "BEGIN;",
        fmt::format(
            "INSERT INTO payment (wallet, id, merchant, amount, memo) VALUES ({}, {}, 7, 250, 'a memo');",
            wallet, sql->new_id()),
        fmt::format("UPDATE wallet SET balance = balance - 250 WHERE id = {};", wallet),
        "UPDATE wallet SET balance = balance + 250 WHERE id = 7;", "COMMIT;"};
    if (in_one_query) {
      sql->query(fmt::format("{}", fmt::join(statements, " ")));
    } else {
      for (const std::string& statement : statements) sql->query(statement);
    }
  }
}

void read_prepared(benchmark::State& state, Driver* sql, std::string_view text) {
  const auto statement = sql->prepare(text);
  for (auto _ : state) {
    sql->execute(statement, {{sql->any_wallet()}});
    sql->sync();
  }
}

// A new alias each time defeats the plan cache.
void read_as_text(benchmark::State& state, Driver* sql, bool is_cached) {
  for (auto _ : state) {
    sql->query(fmt::format("SELECT balance AS b{} FROM wallet WHERE id = {}", is_cached ? "" : sql->new_id(),
                           sql->any_wallet()));
  }
}

void report(benchmark::State& state, Driver* sql, std::string_view text) {
  for (auto _ : state) sql->query(text);
  state.SetItemsProcessed(state.iterations() * history);
}

void register_all(Driver* sql) {
  using benchmark::RegisterBenchmark;
  RegisterBenchmark("read/prepared", read_prepared, sql, "SELECT balance FROM wallet WHERE id = $1");
  RegisterBenchmark("read/text", read_as_text, sql, true);
  RegisterBenchmark("read/text_uncached", read_as_text, sql, false);
  RegisterBenchmark(
      "read/statement", read_prepared, sql,
      "SELECT balance, (SELECT sum(amount) FROM history WHERE wallet = $1) FROM wallet WHERE id = $1");
  RegisterBenchmark("report/count", report, sql, "SELECT count(*) FROM history");
  RegisterBenchmark("report/sums", report, sql, "SELECT sum(amount), sum(wallet * amount) FROM history");
  RegisterBenchmark("report/numerics", report, sql,
                    "SELECT sum(round((amount * 1.25 + 0.05) * 0.015, 2)) FROM history");
  RegisterBenchmark("report/group_by_numeric", report, sql,
                    "SELECT count(*) FROM history GROUP BY amount * 0.01");
  RegisterBenchmark("report/group", report, sql, "SELECT merchant, sum(amount) FROM history GROUP BY 1");
  RegisterBenchmark("report/group_spilling", report, sql, "SELECT id, sum(amount) FROM history GROUP BY 1");
  RegisterBenchmark("report/top_ten", report, sql, "SELECT * FROM history ORDER BY merchant LIMIT 10");
  RegisterBenchmark("report/sort_spilling", report, sql, "SELECT * FROM history ORDER BY merchant");
  RegisterBenchmark("report/join", report, sql,
                    "SELECT sum(balance) FROM history h JOIN wallet w ON w.id = merchant");
  RegisterBenchmark("pay/prepared", pay_prepared, sql);
  RegisterBenchmark("pay/text", pay_as_text, sql, false);
  RegisterBenchmark("pay/text_in_one_query", pay_as_text, sql, true);
}

}  // namespace
}  // namespace spillway::sql

int main(int argc, char** argv) {
  using namespace spillway;
  benchmark::Initialize(&argc, argv);
  if (benchmark::ReportUnrecognizedArguments(argc, argv)) return 1;
  io::RealEnvironment environment({.workers = 2});
  environment.run([&] {
    sql::TestEngine engine(environment, {}, {.frames = 32768, .tail_bytes = 256 * MiB});
    // On the second worker, so that the storage's share of the first is not counted.
    io::run_task(environment, 1, [&] {
      sql::Driver driver(*engine);
      driver.query(sql::ledger);
      driver.confirm();
      sql::register_all(&driver);
      benchmark::RunSpecifiedBenchmarks();
    });
  });
}
