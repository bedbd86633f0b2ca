// A fuzzer of pages with fitting checksums, which reach the real readers and writers from a store or a
// memory node that has been taken over. The latter sends slices too. Answers may be wrong, and statements may
// fail. But the primary must neither fail a CHECK, nor read out of bounds, which the address sanitizer would
// report, nor keep a statement for ever. SPILLWAY_SEEDS asks for a longer search.
#include <absl/strings/str_replace.h>
#include <spdlog/spdlog.h>

#include "memory/testing/lying_proxy.h"
#include "page/testing/forgery.h"
#include "sql/testing/test_engine.h"
#include "txn/testing/memory_nodes.h"
#include "txn/testing/story.h"

namespace spillway::sql {
namespace {

constexpr std::array schema{
    "CREATE TABLE account (id int PRIMARY KEY, owner text NOT NULL, balance numeric(30, 2) CHECK (balance > "
    "-1e9), "
    "opened timestamptz DEFAULT now(), born date, grace interval, tag uuid, rate float8, flag bool, small "
    "int2, "
    "code char(4), note bytea)",
    "INSERT INTO account SELECT i, repeat('o', 600) || i, i * 1e20, '2020-01-01', '1990-01-01', '1 day', "
    "'00000000-0000-0000-0000-000000000001', i / 3.0, i % 2 = 0, i, 'ab', "
    "CASE WHEN i % 80 = 0 THEN (SELECT string_agg(md5(g::text), '') FROM generate_series(1, 282) g)::bytea "
    "WHEN i % 40 = 0 THEN repeat('n', 9000)::bytea END FROM generate_series(1, 240) i",
    "CREATE UNIQUE INDEX by_owner ON account (owner)",
    "CREATE INDEX by_balance ON account (balance DESC, born, code)",
    "CREATE TABLE entry (book text, amount numeric, at timestamp, serial_no bigserial, memo varchar(300), "
    "PRIMARY KEY (book, amount, at))",
    "INSERT INTO entry (book, amount, at, memo) SELECT 'b' || i % 7, i * 1e45, '2021-01-01', repeat('m', "
    "200) "
    "FROM generate_series(1, 300) i",
    "ALTER TABLE entry ADD COLUMN kind int NOT NULL DEFAULT 3",
    "CREATE INDEX by_kind ON entry (kind, serial_no)",
    "CREATE TABLE heap (a int8 NOT NULL, b text)",
    "INSERT INTO heap SELECT i, repeat('h', 300) FROM generate_series(1, 200) i",
};

// {0} is a number below 300.
constexpr std::array statements{
    "SELECT * FROM account WHERE id = {0}",
    "SELECT * FROM account WHERE owner = repeat('o', 600) || {0}",
    "SELECT * FROM account WHERE id > {0} ORDER BY id DESC",
    "SELECT * FROM account WHERE balance > {0} * 1e20 ORDER BY balance DESC LIMIT 30",
    "SELECT balance, born, code FROM account ORDER BY balance DESC, born, code",
    "SELECT owner FROM account ORDER BY owner",
    "SELECT flag, sum(balance), avg(rate), max(opened), min(born), sum(grace), max(code) FROM account GROUP "
    "BY 1",
    "SELECT * FROM entry WHERE book >= 'b' || {0} % 7",
    "SELECT book, sum(amount), avg(amount), max(at) FROM entry GROUP BY book ORDER BY 2",
    "SELECT * FROM entry JOIN account ON id = serial_no WHERE kind = 3 AND serial_no > {0}",
    "SELECT id / -1, id * id, -id FROM account WHERE id < {0}",
    "SELECT at::timestamptz, reverse(book), amount * amount FROM entry WHERE serial_no > {0}",
    "SELECT DISTINCT * FROM heap ORDER BY b, a",
    "SELECT * FROM account WHERE id > {0} LIMIT 20 FOR UPDATE",
    "SELECT pg_total_relation_size('account'), pg_relation_size('entry')",
    "SELECT * FROM information_schema.columns",
    "SELECT * FROM pg_indexes",
    "INSERT INTO account (id, owner, balance) SELECT i, repeat('o', 600) || i, i FROM generate_series({0}, "
    "{0} + 60) i "
    "ON CONFLICT (id) DO UPDATE SET small = 1",
    "INSERT INTO entry (book, amount, at) VALUES ('b', {0}, now())",
    "INSERT INTO heap SELECT id, owner FROM account WHERE id > {0} LIMIT 40",
    "UPDATE account SET balance = balance + 1, owner = owner || 'x' WHERE id BETWEEN {0} AND {0} + 40",
    "UPDATE account SET note = repeat('w', {0} * 40)::bytea WHERE id % 40 = 0",
    "UPDATE account SET id = id + 300 WHERE balance BETWEEN {0} * 1e20 AND ({0} + 9) * 1e20",
    "UPDATE entry SET amount = amount + 1, kind = kind + 1 WHERE serial_no > {0}",
    "UPDATE heap SET b = b || 'y' WHERE a > {0}",
    "DELETE FROM account WHERE id BETWEEN {0} AND {0} + 50",
    "DELETE FROM entry WHERE kind = 3 AND serial_no BETWEEN {0} AND {0} + 80",
    "DELETE FROM heap WHERE a < {0} RETURNING *",
    "CREATE INDEX extra ON account (opened, grace, tag, rate, flag, small, born, balance)",
    "DROP INDEX extra",
    "ALTER TABLE entry ALTER COLUMN kind TYPE numeric",
    "ALTER TABLE account ALTER COLUMN born SET NOT NULL",
    "ALTER TABLE account ALTER COLUMN small TYPE int8, DROP COLUMN IF EXISTS flag, ADD COLUMN flag bool",
    "ALTER TABLE account ADD CHECK (small > -5)",
    "CREATE TABLE other (id int PRIMARY KEY, s text); INSERT INTO other SELECT id, owner FROM account",
    "DROP TABLE other",
    "TRUNCATE heap; INSERT INTO heap SELECT i, repeat('h', 300) FROM generate_series(1, 200) i",
};

// Each is tried on single rows, since a scan would end at the first that is malformed.
constexpr std::array expressions{
    "*",
    "opened + grace",
    "opened - grace",
    "born + small",
    "born + grace",
    "opened - born",
    "born - '2000-01-01'",
    "born::timestamptz",
    "opened::date",
    "extract(dow FROM born)",
    "extract(week FROM opened)",
    "extract(epoch FROM grace)",
    "extract(epoch FROM opened)",
    "date_trunc('week', opened)",
    "date_trunc('century', opened)",
    "opened AT TIME ZONE 'UTC'",
    "age(opened, now())",
    "grace * 2",
    "-grace",
    "grace / 3",
    "balance / 7",
    "round(balance, 1)",
    "balance::int8",
    "balance * balance",
    "balance::float8",
    "rate::numeric",
    "rate::int",
    "upper(owner)",
    "length(owner)",
    "substr(owner, 590, 400)",
    "owner LIKE '%_1_'",
    "owner ILIKE '%O_'",
    "owner ~ '1.$'",
    "reverse(owner)",
    "right(owner, 3)",
    "left(owner, -1)",
    "btrim(owner, 'o1')",
    "lpad(code, 9, owner)",
    "owner::char(610)",
    "owner::int",
    "code::text",
    "strpos(owner, '1')",
    "replace(owner, 'o', code)",
    "quote_ident(owner)",
    "owner::name",
    "id / -1",
    "opened::timestamptz(0)",
    "note::text",
    "NOT flag",
    "flag::int",
    "ARRAY[owner, code]",
    "tag::text",
};

enum class Target : uint8_t { values, rows, structure, definitions, catalog, everything };
constexpr uint64_t target_count = 6;

bool is_among(const page::Page& page, Target target) {
  constexpr RootId last_root_of_the_catalog{3};
  const bool is_catalog = page.root() != no_root && page.root() <= last_root_of_the_catalog;
  switch (target) {
    case Target::values:
    case Target::rows:
      return !is_catalog && page.is_leaf();
    case Target::structure:
      return !is_catalog && !page.is_leaf();
    case Target::definitions:
      return page.root() == last_root_of_the_catalog;
    case Target::catalog:
      return is_catalog;
    case Target::everything:
      return true;
  }
  UNREACHABLE();
}

void forge(page::Page& page, Target target, io::Random& random) {
  constexpr uint64_t page_count = 90;
  page::Forgery forgery(page);
  if (target == Target::values) {
    for (auto& [key, value] : forgery.entries) page::overwrite_some(value, random);
  } else if (target == Target::definitions) {
    for (auto& [key, value] : forgery.entries) {
      if (random.chance(0.3)) page::overwrite_some(value, random);
    }
  } else if (random.chance(0.1)) {
    return page::change_layout(page, random);
  } else {
    if (random.chance(0.2)) forgery.change_shape(random, page_count);
    for (uint64_t count = random.below(4); count > 0; --count) forgery.change_entries(random, page_count);
  }
  forgery.write_to(page);
}

std::string any_statement(io::Random& random) {
  const uint64_t number = random.below(300);
  if (random.chance(0.5))
    return fmt::format(fmt::runtime(statements[random.below(statements.size())]), number);
  return fmt::format("SELECT {} FROM account WHERE id = {}", expressions[random.below(expressions.size())],
                     number);
}

void run_some_statements(TestEngine& engine, io::Random& random) {
  TestSession session(engine);
  TestSession old_snapshot(engine);
  for (TestSession* each : {&session, &old_snapshot})
    (*each)("SET statement_timeout = '60s'; SET lock_timeout = '1s'; SET TIME ZONE 9");
  for (int count = 0; count < 40; ++count) {
    if (count % 10 == 0)
      old_snapshot("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1 FROM heap LIMIT 1");
    const std::string text = any_statement(random);
    const bool is_old = text.starts_with("SELECT") && random.chance(0.4);
    if (!text.starts_with("SELECT") && !text.starts_with("UPDATE") && random.chance(0.5))
      old_snapshot("ROLLBACK");
    TestSession& client = is_old ? old_snapshot : session;
    const std::string answer = client(text);
    EXPECT_NE(answer, "57014") << text << " did not end";
  }
}

void create_schema(TestEngine& engine) {
  for (const char* statement : schema) TestSession(engine).must(statement);
}

void run_two_clients(TestEngine& engine, io::Random& random) {
  io::TaskGroup clients(engine.environment());
  for (int client = 0; client < 2; ++client) {
    clients.spawn([&] { run_some_statements(engine, random); }, io::StackSize::large);
  }
  clients.join();
  engine.database()->verify().status().ignore();
}

class ForgedPages : public testing::TestWithParam<uint64_t> {
 protected:
  ForgedPages() { spdlog::set_level(spdlog::level::critical); }
  void TearDown() override { EXPECT_GT(forgeries_, 0); }

  page::Forger forger_of(Target target) {
    const bool are_few = target == Target::catalog || target == Target::definitions;
    const double share = are_few || random_.chance(0.5) ? 0.6 : 0.1;
    return [this, target, share](page::Page& page) {
      if (!is_among(page, target) || !random_.chance(share)) return;
      forge(page, target, random_);
      ++forgeries_;
    };
  }

  txn::TestOptions small_cache() {
    return {.frames = 24, .limits = random_.chance(0.5) ? txn::tiny_limits : txn::Limits()};
  }

  io::Random random_{GetParam()};
  uint64_t forgeries_ = 0;
};

using ForgedByAStore = ForgedPages;
using ForgedByAMemoryNode = ForgedPages;

TEST_P(ForgedByAStore, NeitherCrashThePrimaryNorKeepAStatementForEver) {
  const auto story = [&](TestEngine& engine) {
    create_schema(engine);
    engine.database().storage().forge_reads(
        forger_of(Target{static_cast<uint8_t>(GetParam() % target_count)}));
    for (int primaries = 0, attempts = 0; primaries < 4 && attempts < 100; ++attempts) {
      if (!engine.try_to_restart().ok()) continue;
      ++primaries;
      run_two_clients(engine, random_);
    }
  };
  with_engine(story, {}, small_cache());
}

TEST_P(ForgedByAMemoryNode, NeitherCrashThePrimaryNorKeepAStatementForEver) {
  io::Simulation simulation(GetParam());
  io::Machine& machine = simulation.add_machine("primary", 4);
  simulation.run([&] {
    const txn::SimulatedMemoryNodes nodes(simulation, txn::test_cluster, 1);
    machine.run([&] {
      page::Forger forger = [](page::Page&) {};
      memory::Member node = nodes.members().front();
      const memory::LyingProxy proxy(
          machine,
          {{"primary", 7001}, node.address, txn::test_cluster, memory::Lie::forgery, std::ref(forger)});
      node.address = proxy.address();
      txn::TestOptions options = small_cache();
      options.memory_nodes = {node};
      TestEngine engine(machine, {}, options);
      create_schema(engine);
      engine.database().storage().forge_reads({});  // Leaves may be quarantined.
      forger = forger_of(GetParam() % 2 == 0 ? Target::values : Target::everything);
      for (int primaries = 0; primaries < 2; ++primaries) {
        run_two_clients(engine, random_);
        run_two_clients(engine, random_);
        ASSERT_OK(engine.try_to_restart());  // It is not believed about the catalog.
      }
    });
  });
}

TEST(ForgedDefinitions, ThatAreNoValidExpressionRefuseWritesAndAreSafeToShow) {
  const std::string honest = fmt::format("'{:x<40}'", "");
  with_engine([&](TestEngine& engine) {
    TestSession(engine).must(
        fmt::format("CREATE TABLE t (n int, s text DEFAULT {0} CHECK ({0} <> s))", honest));
    for (const char* forged : {"--",
                               "FROM t --",
                               "1 UNION SELECT 2",
                               "1 INTO u --",
                               "*",
                               "DEFAULT",
                               "(SELECT 1)",
                               "$1",
                               "count(*)",
                               "ARRAY[]",
                               "coalesce(1, now())",
                               "concat_ws()",
                               "nextval(1, 2, 3, 4)",
                               "((1, 2) = 3)",
                               "((1, 2) < (3, 4, 5))",
                               "generate_series(1, 2)",
                               "(ROW() < ROW())",
                               "nullif(ROW(), ROW())",
                               "(OPERATOR(<) 1)",
                               "(1)[1]",
                               "1 = ANY (2)",
                               "((1, 2) IN (3))",
                               "B'1'",
                               "extract(day FROM 1)"}) {
      engine.database().storage().forge_reads([&](page::Page& page) {
        page::Forgery forgery(page);
        for (auto& [key, value] : forgery.entries) {
          absl::StrReplaceAll({{honest, fmt::format("{:{}}", forged, honest.size())}}, &value);
        }
        forgery.write_to(page);
      });
      engine.restart();
      TestSession sql(engine);
      EXPECT_THAT(sql("INSERT INTO t (n) VALUES (1)"), testing::MatchesRegex("[0-9X][0-9A-Z]{4}")) << forged;
      sql("SELECT column_default FROM information_schema.columns");
      sql("SELECT pg_get_constraintdef(oid) FROM pg_constraint");
      sql("BEGIN; ALTER TABLE t ALTER s TYPE name; ROLLBACK");
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, ForgedByAStore, testing::Range<uint64_t>(0, txn::seed_count(30)));
// The list of trees changes its mind while an index is built.
INSTANTIATE_TEST_SUITE_P(Found, ForgedByAStore, testing::Values(184));
INSTANTIATE_TEST_SUITE_P(Seeds, ForgedByAMemoryNode, testing::Range<uint64_t>(0, txn::seed_count(8)));

}  // namespace
}  // namespace spillway::sql
