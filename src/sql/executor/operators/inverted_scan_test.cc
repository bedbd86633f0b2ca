#include "base/page_reads.h"
#include "base/testing/status_matchers.h"
#include "io/random.h"
#include "sql/repair/repairs.h"
#include "sql/repair/row_check.h"
#include "sql/rows/terms.h"
#include "sql/testing/test_engine.h"
#include "sql/types/array.h"
#include "txn/testing/story.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

constexpr std::string_view create_documents =
    "CREATE TABLE t (id int PRIMARY KEY, doc jsonb, tags int[], memo text); "
    "INSERT INTO t SELECT n, jsonb_build_object('a', n % 7, 'b', n % 11, 'k' || n % 13, 1), "
    "ARRAY[n % 5, 10 + n % 17] FROM generate_series(1, 1500) n";
constexpr std::string_view create_gin = "CREATE INDEX search ON t USING gin (doc, tags)";

void expect_search_agrees(TestSession& sql) {
  sql.must("SET enable_seqscan = off");
  for (const char* test : {R"(doc @> '{"a": 3}')", R"(doc @> '{"a": 1, "b": 2}')", "doc ?| '{k1,k2,k3}'",
                           "tags && '{0,1,2,3,4}'", "tags @> '{2}' AND doc ? 'k4'"}) {
    const std::string query = fmt::format("SELECT id, doc FROM t WHERE {} ORDER BY id + 0", test);
    ASSERT_THAT(sql("EXPLAIN " + query), HasSubstr("using search")) << test;
    EXPECT_TRUE(sql(query) ==
                sql(fmt::format("SELECT id, doc FROM t WHERE coalesce({}) ORDER BY id + 0", test)))
        << test;
  }
}

TEST(InvertedIndex, ItsStoredTermsNeverChange) {
  Table table;
  table.columns = {{.name = "doc", .type = TypeId::jsonb},
                   {.name = "tags", .type = Type(TypeId::int4).array()}};
  const Index index{.columns = {{.column = 0}, {.column = 1}}, .method = "gin"};
  Arena arena;
  IndexTerms terms;
  TermFormat(table, index, 0)
      .add_terms_of(Value::of_bytes(R"({"a": [1.50, "x\n", {"b": null}], "c": true})"), terms);
  TermFormat(table, index, 1)
      .add_terms_of(Array::pack(std::array{Value::of_integer(7), Value::null()}, arena), terms);
  std::string shown;
  for (const IndexTerm term : terms) shown += fmt::format("{:x} ", static_cast<uint64_t>(term));
  EXPECT_EQ(shown,
            "5cf3af22b2a9131a 37aa53c67427a4b3 7e43a3bdc79fedd3 bd7d8cf3c65d516a d2f6d0996f37a720 "
            "14e640bdb537802d 35f38f16f90e2b62 ");
  encode_term_entry(IndexTerm{0x6162636465666768}, "row", shown);
  EXPECT_EQ(shown, "abcdefghrow");
}

std::string any_change_of_documents(io::Random& random, int new_id) {
  const uint64_t id = random.below(1500);
  switch (random.below(8)) {
    case 0:
      return fmt::format(R"(UPDATE t SET doc = doc || '{{"b": {}}}' WHERE id BETWEEN {} AND {})", id % 11, id,
                         id + 50);
    case 1:
      return fmt::format("UPDATE t SET id = {} WHERE id = {}", new_id, id);
    case 2:
      return fmt::format(
          "UPDATE t SET doc = doc || jsonb_build_object('long', repeat('x', 9000)) WHERE id = {}", id);
    case 3:
      return fmt::format("DELETE FROM t WHERE id = {}", id);
    case 4:
      return fmt::format(R"(INSERT INTO t VALUES ({}, '{{"a": 3, "k1": []}}', '{{2,2,NULL}}'))", new_id);
    case 5:
      return fmt::format("UPDATE t SET doc = NULL, tags = '{{}}' WHERE id = {}", id);
    default:
      return fmt::format("UPDATE t SET tags = ARRAY[{}, {}] WHERE id = {}", id % 5, id % 3, id % 20);
  }
}

TEST(InvertedIndex, ItIsBuiltAndRewrittenBesideWriters) {
  const auto story = [](TestEngine& engine, uint64_t seed) {
    constexpr int writers = 3;
    TestSession sql(engine);
    sql.must(create_documents);
    std::atomic<bool> is_over = false;
    int commits = 0;
    const auto write = [&](int writer) {
      io::Random random(seed * writers + writer);
      TestSession own(engine);
      for (int id = 10'000 + writer; !is_over; id += writers) {
        EXPECT_THAT(own(any_change_of_documents(random, id)), Not(testing::ContainsRegex("^(2|42|5|XX)")));
        ++commits;
        CHECK_OK(io::sleep_for(random.between(0us, 300us)));
      }
    };
    io::TaskGroup tasks(engine.environment());
    for (int writer = 0; writer < writers; ++writer)
      tasks.spawn([&, writer] { write(writer); }, io::StackSize::large);
    for (const std::string_view change : {create_gin,
                                          {"ALTER TABLE t ALTER id TYPE numeric"},
                                          {"ALTER TABLE t DROP CONSTRAINT t_pkey, ADD UNIQUE (id)"}}) {
      const int before = commits;
      sql.must(change);
      EXPECT_GT(commits, before) << change;
      EXPECT_OK((*engine).repairs().check_rows()) << change;
      sql.must("BEGIN ISOLATION LEVEL REPEATABLE READ");
      expect_search_agrees(sql);
      sql.must("COMMIT");
    }
    is_over = true;
    tasks.join();
    EXPECT_OK((*engine).repairs().check_rows());
  };
  for (uint64_t seed = 0; seed < txn::seed_count(2); ++seed)
    with_engine([&](TestEngine& engine) { story(engine, seed); }, {}, {.limits = txn::tiny_limits});
}

TEST(InvertedIndex, ItFollowsAPartitionedColumnToATypeWithoutTermsAndBack) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(R"(
        CREATE TABLE t (id int, doc jsonb) PARTITION BY RANGE (id); CREATE TABLE rest PARTITION OF t DEFAULT;
        CREATE INDEX ON t USING gin (doc); INSERT INTO t VALUES (1, '{"a": 1}'); SET enable_seqscan = off)");
    EXPECT_EQ(sql("ALTER TABLE t ALTER doc TYPE text"), "ALTER TABLE");
    sql.must(R"(INSERT INTO t VALUES (2, '{"a": 2}'); ALTER TABLE t ALTER doc TYPE jsonb USING doc::jsonb)");
    EXPECT_THAT(sql("EXPLAIN SELECT FROM t WHERE doc ? 'a'"), HasSubstr("Index Cond"));
    EXPECT_EQ(sql("SELECT count(*) FROM t WHERE doc ? 'a'"), "2");
    EXPECT_OK((*engine).repairs().check_rows());
  });
}

TEST(InvertedIndex, ALongRowIsNotReadAgainForEachTermThatItSharesWithTheSearch) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(R"(
        CREATE TABLE t (id int PRIMARY KEY, tags int[]); CREATE INDEX search ON t USING gin (tags);
        INSERT INTO t SELECT id, array_agg(n) FROM generate_series(1, 100) id, generate_series(id, 200) n GROUP BY id;
        SET enable_seqscan = off)");
    const std::string search = "SELECT count(*) FROM t WHERE tags && ARRAY(SELECT generate_series(1, 200))";
    ASSERT_THAT(sql("EXPLAIN " + search), HasSubstr("using search"));
    const PageReads before = PageReads::current();
    EXPECT_EQ(sql(search), "100");
    EXPECT_LT(PageReads::current().since(before).local_hits, 5000);  // There are 15,050 entries.
    EXPECT_EQ(
        sql("SELECT (SELECT count(*) FROM t WHERE tags && ARRAY[1, 2, n]) FROM generate_series(3, 4) n"),
        sql("VALUES (3), (4)"));
  });
}

TEST(InvertedIndex, AnOldSnapshotReadsItsOwnRowsAndNoNewerIndex) {
  with_engine([](TestEngine& engine) {
    TestSession writer(engine);
    TestSession before_index(engine);
    TestSession after_index(engine);
    const std::string count = R"(SELECT count(*) FROM t WHERE doc @> '{"a": 1, "b": 1}')";
    writer.must(create_documents);
    before_index.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SET enable_seqscan = off; SELECT 1");
    writer.must("DELETE FROM t WHERE id = 1");
    writer.must(create_gin);
    after_index.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    writer.must(R"(UPDATE t SET doc = '{"a": 2}' WHERE id < 1000)");

    EXPECT_EQ(before_index(count), "20");
    expect_search_agrees(after_index);
    EXPECT_EQ(after_index(count), "19");
    after_index.must(
        R"(INSERT INTO t VALUES (0, '{"a": 1, "b": 1}'); SAVEPOINT s; DELETE FROM t WHERE id >= 1000)");
    EXPECT_EQ(after_index(count), "13");
    after_index.must("ROLLBACK TO s");
    EXPECT_EQ(after_index(count), "20");
  });
}

// The searcher finds nothing and then writes what the other has read. So it may commit only if the other's
// change leaves its search alone.
TEST(InvertedIndex, ASerializableSearchConflictsWithEachRowThatComesToMatch) {
  with_engine([](TestEngine& engine) {
    TestSession searcher(engine);
    TestSession other(engine);
    other.must(
        "CREATE TABLE t (id int PRIMARY KEY, doc jsonb); CREATE INDEX search ON t USING gin (doc); "
        "CREATE TABLE flag (id int PRIMARY KEY, n int); INSERT INTO flag VALUES (1, 0); "
        "INSERT INTO t SELECT 2 * n, CASE WHEN n % 500 = 0 THEN '[[1], [2]]' WHEN n / 700 % 2 = 0 THEN "
        "'[[1]]' "
        "WHEN n % 9 = 0 THEN '[]' ELSE '[[2]]' END::jsonb FROM generate_series(1, 3000) n");
    searcher.must("SET enable_seqscan = off");
    const auto outcome_beside = [&](const std::string& change) {
      const std::string search = "SELECT count(*) FROM t WHERE doc @> '[[1, 2]]'";
      EXPECT_THAT(searcher("EXPLAIN " + search), HasSubstr("using search"));
      EXPECT_EQ(searcher("BEGIN ISOLATION LEVEL SERIALIZABLE; " + search), "0");
      other.must("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE flag; " + change + "; COMMIT");
      const std::string outcome = searcher("UPDATE flag SET n = n + 1; COMMIT");
      searcher.must("ROLLBACK");
      other.must("DELETE FROM t WHERE doc @> '[[1, 2]]'");
      return outcome;
    };
    EXPECT_EQ(outcome_beside("INSERT INTO t VALUES (-5, '[[3]]')"), "COMMIT");
    for (const int id : {-1, 2, 601, 602, 1000, 1400, 1404, 2001, 2400, 2900, 5998, 7001}) {
      EXPECT_EQ(
          outcome_beside(fmt::format(
              "INSERT INTO t VALUES ({}, '[[1, 2]]') ON CONFLICT (id) DO UPDATE SET doc = excluded.doc", id)),
          "40001")
          << id;
    }
  });
}

TEST(InvertedIndex, AnUpdateThatHasWaitedTestsItsRowAgain) {
  with_engine([](TestEngine& engine) {
    TestSession first(engine);
    TestSession second(engine);
    first.must(create_documents);
    first.must(create_gin);
    first.must(
        R"(BEGIN; UPDATE t SET doc = '{"a": 1}' WHERE id = 1; UPDATE t SET tags = '{9}' WHERE id = 78)");
    second.start_blocked(
        R"(UPDATE t SET doc = '{"a": 3}', tags = tags || 2 WHERE doc @> '{"a": 1, "b": 1}')");
    first.must("COMMIT");
    EXPECT_EQ(second.finish(), "UPDATE 19");
    EXPECT_EQ(first("SELECT id FROM t WHERE tags @> '{9,2}'"), "78");
    EXPECT_OK((*engine).repairs().check_rows());
  });
}

TEST(InvertedIndex, ADisagreementWithItsTableIsFoundAndMended) {
  for (const bool loses_entries : {false, true}) {
    with_engine([&](TestEngine& engine) {
      TestSession sql(engine);
      sql.must(create_documents);
      sql.must(create_gin);
      const auto schema = (*engine).catalog().current();
      const Table& table = *schema->tables().front();
      Transaction transaction(*engine.database());
      ASSERT_OK(transaction.begin());
      const TreeId tree = loses_entries ? table.indexes.back().tree : table.tree;
      std::string key;
      {
        Cursor cursor = must(transaction.scan(tree, {}));
        ASSERT_TRUE(must(cursor.next()));
        key = cursor.key();
      }
      ASSERT_OK(transaction.erase(tree, key));
      ASSERT_OK(transaction.commit());

      const std::string_view fault = loses_entries ? "lacks a row" : "has an entry without its row";
      EXPECT_THAT(std::string((*engine).repairs().check_rows().status().message()), HasSubstr(fault));
      Findings findings;
      for (const TreeId each : table.trees())
        check_tree((*engine).catalog(), each, {}, findings, [](Bytes) {});
      EXPECT_THAT(findings.problems, testing::ElementsAre(HasSubstr(fault)));
      if (!loses_entries) EXPECT_EQ(sql(R"(SELECT id FROM t WHERE doc @> '{"a": 1, "b": 1}')"), "XX001");

      EXPECT_OK((*engine).repairs().repair_table("t", Consent::none));
      EXPECT_OK((*engine).repairs().check_rows());
      expect_search_agrees(sql);
    });
  }
}

}  // namespace
}  // namespace spillway::sql
