// Rows with long columns: what is fetched and logged for them, and that leaving a column unread never loses
// it.
#include <array>
#include <map>

#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

// An expression for so many characters that do not compress.
std::string noise(size_t length, uint64_t seed) {
  return fmt::format("(SELECT left(string_agg(md5(g || '.{}'), ''), {}) FROM generate_series(0, {}) AS g)",
                     seed, length, length / 32);
}

double log_bytes_of(TestEngine& engine, TestSession& sql, const std::string& statement) {
  const Lsn before = engine.database().storage().tail().end();
  sql.must(statement);
  return static_cast<double>(engine.database().storage().tail().end() - before);
}

TEST(LongColumns, AreNeitherFetchedNorLoggedForAChangeOfAnother) {
  with_engine(
      [](TestEngine& engine) {
        TestSession sql(engine);
        sql.must(
            "CREATE TABLE d (id int PRIMARY KEY, title text, body text NOT NULL, version int, scan text)");
        sql.must(fmt::format("INSERT INTO d SELECT n, 't', {}, 0, {} FROM generate_series(1, 40) AS n",
                             noise(100'000, 1), noise(10'000, 2)));
        const std::string digest = sql("SELECT md5(body) FROM d WHERE id = 40");
        sql.must("SELECT sum(length(body)) FROM d WHERE id > 10");

        const uint64_t pages_before = engine.database().storage().pages_read();
        EXPECT_LT(log_bytes_of(engine, sql, "UPDATE d SET title = 'a longer one', version = 1 WHERE id = 2"),
                  400);
        EXPECT_LT(log_bytes_of(engine, sql, "UPDATE d SET version = version + 1 WHERE id < 6 AND title > ''"),
                  400);
        EXPECT_EQ(sql("SELECT sum(version) FROM d"), "6");
        EXPECT_LE(engine.database().storage().pages_read() - pages_before, 2);

        EXPECT_LT(log_bytes_of(engine, sql, "UPDATE d SET scan = 'x' || scan WHERE id = 2"), 45'000);
        EXPECT_EQ(sql("SELECT title, md5(body), length(scan) FROM d WHERE id = 2"),
                  "a longer one|" + digest + "|10001");
      },
      {}, {.frames = 64});
}

TEST(LongColumns, AreCompressedAndStillShownByAnError) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must("CREATE TABLE d (id int PRIMARY KEY, body text, version int CHECK (version < 5))");
    EXPECT_LT(log_bytes_of(engine, sql, "INSERT INTO d VALUES (1, repeat('item ', 10000), 0)"), 1000);
    EXPECT_EQ(sql("UPDATE d SET version = 5 WHERE id = 1"), "23514");
    EXPECT_THAT(sql.last_error().detail, testing::StartsWith("Failing row contains (1, item item "));
    EXPECT_THAT(sql.last_error().detail, testing::EndsWith(", 5)."));
  });
}

TEST(LongColumns, CountTowardTheLimitOfARowAlsoWhenTheyAreNotRead) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(
        "CREATE TABLE d (id int PRIMARY KEY, a text, b text); INSERT INTO d VALUES (1, repeat('a', "
        "9000000))");
    EXPECT_EQ(sql("UPDATE d SET b = repeat('b', 9000000) WHERE id = 1"), "54000");
    EXPECT_EQ(sql("SELECT length(a) FROM d WHERE b IS NULL"), "9000000");
  });
}

TEST(LongColumns, KeepTheirValuesThroughRandomChanges) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    io::Random random(1);
    constexpr size_t columns =
        22;  // Together, even those that are too short to be parts can overflow the row.
    std::string names = "c0";
    sql.must(
        "CREATE TABLE d (id int PRIMARY KEY, gone text DEFAULT repeat('g', 5000), c0 text NOT NULL DEFAULT "
        "'');"
        "INSERT INTO d (id) VALUES (0), (1), (2)");
    std::array<std::array<std::string, columns>, 3> model;
    for (size_t column = 1; column < columns; ++column) {
      sql.must(fmt::format("ALTER TABLE d ADD c{} text NOT NULL DEFAULT ''", column));
      names += fmt::format(" || '/' || c{}", column);
      model[0][column].assign(250, 'm');
      sql.must(fmt::format("UPDATE d SET c{} = repeat('m', 250) WHERE id = 0", column));
    }
    for (int step = 0; step < 400; ++step) {
      if (step == 100) sql.must("ALTER TABLE d DROP gone");
      if (step == 200) sql.must("ALTER TABLE d ALTER c1 DROP NOT NULL; CREATE INDEX ON d (length(c2))");
      if (step % 50 == 49) sql.must("UPDATE d SET id = id + 10; UPDATE d SET id = id - 10");
      const size_t id = random.below(model.size());
      const size_t column = random.below(4);
      std::string& value = model[id][column];
      value.assign(std::array{0, 10, 300, 1900, 3000, 9000}[random.below(6)], 'a');
      for (size_t at = random.below(2) * value.size() / 2; at < value.size(); ++at)
        value[at] += random.below(26);
      const std::string_view filter = random.below(2) == 0 ? "" : " AND c21 <> 'x'";
      sql.must(fmt::format("UPDATE d SET c{} = '{}' WHERE id = {}{}", column, value, id, filter));
      ASSERT_TRUE(sql(fmt::format("SELECT {} FROM d WHERE length(c2) = {} AND id + 0 = {}", names,
                                  model[id][2].size(), id)) == fmt::format("{}", fmt::join(model[id], "/")))
          << step;
    }
  });
}

}  // namespace
}  // namespace spillway::sql
