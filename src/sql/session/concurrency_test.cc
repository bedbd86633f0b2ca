// Real threads, for the thread sanitizer's sake: sessions share plans, schemas and counters.
#include "io/real/environment.h"
#include "io/testing/temporary_directory.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

constexpr int writers = 4;
constexpr int rounds = 300;

void write_rows(TestEngine& engine) {
  TestSession sql(engine);
  const auto insert = sql.prepare("INSERT INTO t (v) VALUES ($1) RETURNING id");
  for (int round = 0; round < rounds; ++round) {
    const std::string id = sql.call(insert, {"0"});
    EXPECT_EQ(sql(fmt::format("UPDATE t SET v = v + 1 WHERE id = {}", id)), "UPDATE 1");
    sql.must("BEGIN");
    EXPECT_EQ(sql("UPDATE total SET n = n + 1 WHERE id = 1"), "UPDATE 1");
    sql.must("COMMIT");
  }
}

TEST(Concurrency, WritersOnSeveralWorkersKeepEveryIndexRightWhileTheSchemaChanges) {
  const io::TemporaryDirectory directory;
  io::RealEnvironment environment({.workers = writers});
  environment.run([&] {
    TestEngine engine(environment, {.temporary_directory = directory.path()});
    TestSession sql(engine);
    sql.must("CREATE TABLE t (id serial PRIMARY KEY, v int); CREATE INDEX by_v ON t (v)");
    sql.must("CREATE TABLE total (id int PRIMARY KEY, n int); INSERT INTO total VALUES (1, 0)");

    io::TaskGroup group(environment);
    for (int writer = 0; writer < writers; ++writer) {
      group.spawn_on(writer, [&] { write_rows(engine); }, io::StackSize::large);
    }
    for (int change = 0; change == 0 || group.size() > 0; ++change) {
      if (change < 20) {
        sql.must(
            fmt::format("ALTER TABLE t ADD c{} {}", change, change % 5 == 0 ? "serial" : "int DEFAULT 7"));
      }
      sql.must("DROP INDEX by_v");
      sql.must("CREATE INDEX by_v ON t (v)");
      EXPECT_EQ(sql("SELECT (SELECT count(*) FROM t WHERE v IN (0, 1)) - (SELECT count(*) FROM t)"), "0");
    }
    group.join();
    EXPECT_EQ(sql("SELECT count(*), (SELECT n FROM total) FROM t WHERE v = 1"),
              fmt::format("{0}|{0}", writers * rounds));
  });
}

// Owner 0 keeps its key. The others swap theirs all the time.
TEST(Concurrency, NoCreditIsLostOrMisdirectedWhileRowsSwapTheirKeys) {
  const io::TemporaryDirectory directory;
  io::RealEnvironment environment({.workers = writers});
  environment.run([&] {
    TestEngine engine(environment, {.temporary_directory = directory.path()});
    TestSession sql(engine);
    sql.must("CREATE TABLE account (id int PRIMARY KEY, owner int, balance int)");
    sql.must("INSERT INTO account SELECT n, n, 0 FROM generate_series(0, 2) n");

    std::atomic<int> credits = 0;
    io::TaskGroup group(environment);
    const auto credit = [&] {
      TestSession clerk(engine);
      for (int round = 0; round < rounds; ++round) {
        EXPECT_EQ(clerk("UPDATE account SET balance = balance + 1 WHERE owner = 0"), "UPDATE 1");
        const std::string answer = clerk("UPDATE account SET balance = balance + 1 WHERE owner = 1");
        EXPECT_THAT(answer, testing::AnyOf("UPDATE 1", "40001"));
        credits += answer == "UPDATE 1" ? 1 : 0;
      }
    };
    for (int writer = 0; writer < writers; ++writer) group.spawn_on(writer, credit, io::StackSize::large);
    while (group.size() > 0) {
      sql.must(
          "UPDATE account SET id = 3 WHERE id = 1; UPDATE account SET id = 1 WHERE id = 2;"
          "UPDATE account SET id = 2 WHERE id = 3");
    }
    group.join();
    EXPECT_EQ(sql("SELECT balance FROM account ORDER BY owner"),
              fmt::format("{};{};0", writers * rounds, credits.load()));
  });
}

TEST(Concurrency, ALongQueryDoesNotKeepItsWorkerToItself) {
  const io::TemporaryDirectory directory;
  io::RealEnvironment environment({.workers = 1});
  environment.run([&] {
    TestEngine engine(environment, {.temporary_directory = directory.path()});
    TestSession sql(engine);
    const auto lets_others_run = [&](std::string text, std::string_view part, int times,
                                     std::string_view answer) {
      for (int i = 0; i < times; ++i) text += part;
      bool has_run = false;
      io::TaskGroup group(environment);
      group.spawn([&] { has_run = true; });
      EXPECT_EQ(sql(text), answer);
      return has_run;
    };
    EXPECT_TRUE(lets_others_run("SELECT ", "1, ", 100'000, "42601"));
    EXPECT_TRUE(lets_others_run("", "SHOW lock_timeout;", 1000, "0"));
    const std::string few_long_rows =
        "SELECT count(md5(repeat('x', 4000000 + n))) FROM generate_series(1, 200) AS n";
    EXPECT_TRUE(lets_others_run(few_long_rows, "", 0, "200"));
    EXPECT_TRUE(lets_others_run("SELECT repeat('a', 9000) LIKE '%' || repeat('a', 900) || 'b'", "", 0, "f"));
  });
}

}  // namespace
}  // namespace spillway::sql
