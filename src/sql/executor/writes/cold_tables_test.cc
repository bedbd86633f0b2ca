// What statements do when their pages are not in the cache: they wait for few round trips, and give
// the answers that they would give otherwise.
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

// Each tree of t is larger than the cache, and the three entries of a row lie far apart.
constexpr std::string_view tables = R"(
    CREATE TABLE t (id int PRIMARY KEY, reference text UNIQUE, owner text, amount int);
    INSERT INTO t SELECT 2 * n, rpad(md5(n::text), 900, 'r'), rpad(md5((-n)::text), 900, 'o'), 0
      FROM generate_series(1, 10000) AS n;
    CREATE INDEX ON t (owner);
    CREATE TABLE documents (id int PRIMARY KEY, body text);
    INSERT INTO documents SELECT n, (SELECT string_agg(md5(g::text), '') FROM generate_series(1, 400) AS g)
      FROM generate_series(1, 1000) AS n;
    INSERT INTO documents VALUES (0, repeat('long', 100000)))";

class ColdTables {
 public:
  explicit ColdTables(TestEngine& engine) : sql(engine), database_(engine.database()) { sql.must(tables); }

  void cool() { sql.must("SET LOCAL enable_seqscan = off; SELECT count(amount) FROM t WHERE owner > ''"); }

  double overlap(std::string_view statement) {
    cool();
    return database_.storage().overlap_of_reads([&] { sql.must(statement); });
  }

  TestSession sql;

 private:
  txn::TestDatabase& database_;
};

void with_cold_tables(const std::function<void(ColdTables&)>& story) {
  with_engine(
      [&](TestEngine& engine) {
        ColdTables cold(engine);
        story(cold);
      },
      {}, {.frames = 512});
}

TEST(ColdTables, TheMissesOfManyRowsOverlap) {
  with_cold_tables([](ColdTables& cold) {
    const std::string rows = "INSERT INTO t SELECT 131 * n, md5(n || 'r'), md5(n || 'o'), 1 ";
    EXPECT_GT(cold.overlap(rows + "FROM generate_series(1, 149, 4) AS n"), 3);
    EXPECT_GT(cold.overlap("UPDATE t SET reference = md5(reference) WHERE id BETWEEN 2 AND 400"), 3);
    EXPECT_GT(cold.overlap("DELETE FROM t WHERE id BETWEEN 10000 AND 10400"), 3);
    EXPECT_GT(
        cold.overlap(rows + "FROM generate_series(2, 150, 2) AS n ON CONFLICT (id) DO UPDATE SET amount = 2"),
        3);

    std::string values = "INSERT INTO t (id) VALUES (2)";
    for (int row = 1; row < 300; ++row) values += fmt::format(", ({})", 2 + 64 * row);
    EXPECT_GT(cold.overlap(values + " ON CONFLICT (id) DO NOTHING"), 3);
  });
}

TEST(ColdTables, SoDoThoseOfRowsThatAreFoundThroughAUniqueIndex) {
  with_cold_tables([](ColdTables& cold) {
    const std::string reference = "rpad(md5(n::text), 900, 'r')";
    EXPECT_GT(
        cold.overlap("UPDATE t SET amount = 1 FROM generate_series(1, 9000, 100) AS n WHERE reference = " +
                     reference),
        4);
    EXPECT_GT(cold.overlap("INSERT INTO t SELECT -n, " + reference +
                           " FROM generate_series(50, 9000, 100) AS n "
                           "ON CONFLICT (reference) DO UPDATE SET amount = 1"),
              4);
    EXPECT_EQ(cold.sql("SELECT count(*), sum(amount) FROM t"), "10000|180");
  });
}

TEST(ColdTables, MissesOverlapAlsoBelowInnerNodesThatComeFromStorage) {
  with_cold_tables([](ColdTables& cold) {
    std::string references = "''";
    for (int n = 1; n <= 60; ++n) references += fmt::format(", rpad(md5('{}'), 900, 'r')", n);
    EXPECT_GT(cold.overlap("SELECT count(*) FROM t WHERE reference IN (" + references + ")"), 5);
  });
}

TEST(ColdTables, ACommitFetchesTogetherTheLostLeavesThatItMustSplit) {
  with_cold_tables([](ColdTables& cold) {
    cold.sql.must(
        "BEGIN; INSERT INTO t SELECT n, rpad(n::text, 950, 'r'), rpad(n::text, 950, 'o') "
        "FROM generate_series(1, 20000, 100) AS n");
    EXPECT_GT(cold.overlap("COMMIT"), 3);
  });
}

TEST(ColdTables, ThePiecesOfLongValuesAreFetchedTogether) {
  with_cold_tables([](ColdTables& cold) {
    // Writing the long value has made its pages hot, and only short statements displace those.
    for (int id = 0; id < 20'000; id += 16) {
      cold.sql.must(
          fmt::format("SELECT count(*) FROM generate_series({}, {}) AS n JOIN t ON id = n", id, id + 15));
    }
    EXPECT_GT(cold.overlap("SELECT length(body) FROM documents WHERE id = 0"), 3);
    EXPECT_GT(cold.overlap("SELECT sum(length(body)) FROM documents WHERE id > 0"), 3);
  });
}

TEST(ColdTables, EntriesThatWaitForTheirLeavesCollideAsOthersDo) {
  with_cold_tables([](ColdTables& cold) {
    const auto answer = [&](std::string_view statement) {
      cold.cool();
      return cold.sql(statement);
    };
    EXPECT_EQ(answer("INSERT INTO t (id) VALUES (1), (5001), (9000), (15001), (18000)"), "23505");
    EXPECT_EQ(cold.sql.last_error().detail, "Key (id)=(9000) already exists.");
    EXPECT_EQ(answer("INSERT INTO t VALUES (1, '1'), (5001, '8'), (9001, '1')"), "23505");
    EXPECT_EQ(cold.sql.last_error().detail, "Key (reference)=(1) already exists.");
    EXPECT_EQ(answer("UPDATE t SET id = id + 2 WHERE id IN (7000, 7002)"), "23505");
    EXPECT_EQ(
        answer(
            "INSERT INTO t VALUES (3001, '4'), (3003, '4') ON CONFLICT (reference) DO UPDATE SET amount = 1"),
        "21000");
    EXPECT_EQ(
        answer("INSERT INTO t VALUES (2, 'c'), (4001, 'c') ON CONFLICT (id) DO UPDATE SET reference = 'c'"),
        "23505");
    EXPECT_EQ(answer("SELECT count(*), count(DISTINCT reference) FROM t"), "10000|10000");
  });
}

}  // namespace
}  // namespace spillway::sql
