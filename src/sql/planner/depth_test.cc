// A statement whose parse tree is shallow enough may still make expressions and plans that are far deeper.
#include "sql/catalog/records.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

std::string repeated(std::string_view text, int times) {
  std::string all;
  while (times-- > 0) all += text;
  return all;
}

// Each comparison of two such rows becomes 62 levels.
std::string nested_row_comparisons(int depth) {
  const std::string fields = repeated("a, ", 31);
  return repeated("((" + fields, depth) + "b" + repeated(") <= (" + fields + "b))", depth);
}

// Each level becomes some 65 operators, one on top of the other.
std::string nested_joins(int depth) {
  std::string tables;
  // Each reads the one before it, so the planner cannot find an order that is less deep.
  for (int i = 1; i < 32; ++i) tables += fmt::format(", abs(j{}.a) j{} (a)", i - 1, i);
  std::string windows;
  for (int i = 1; i <= 10; ++i) windows += fmt::format(", rank() OVER (ORDER BY j{}.a)", i);
  return repeated("SELECT DISTINCT j0.a" + windows + " FROM (", depth) + "SELECT a FROM t" +
         repeated(") j0" + tables + " WHERE j0.a > 0 ORDER BY 1 LIMIT 1", depth);
}

constexpr std::string_view create_table =
    "CREATE TABLE t (a int PRIMARY KEY, b boolean); INSERT INTO t VALUES (1, true)";

TEST(Depth, AnExpressionIsAnsweredUpToItsBoundAndRefusedBeyond) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(create_table);
    EXPECT_EQ(sql(fmt::format("SELECT {} FROM t GROUP BY 1", nested_row_comparisons(39))), "t");
    EXPECT_EQ(sql(fmt::format("SELECT {} FROM t", nested_row_comparisons(40))), "54001");
    EXPECT_EQ(sql(fmt::format("ALTER TABLE t ADD CHECK ({}) NOT VALID", nested_row_comparisons(40))),
              "54001");
  });
}

TEST(Depth, APlanIsAnsweredUpToItsBoundAndRefusedBeyond) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(create_table);
    const std::string query = fmt::format("SELECT a FROM ({}) j", nested_joins(40));
    EXPECT_EQ(sql(query + repeated(" UNION SELECT 1 FROM t, t u", 500)), "1");
    EXPECT_EQ(sql(query + repeated(" UNION SELECT 1 FROM t, t u", 650)), "54001");
    EXPECT_EQ(sql.last_error().message, "the query's plan is nested too deeply");
  });
}

TEST(Depth, ATableWhoseStoredChecksAreTooDeepRefusesWritesUntilTheyAreDropped) {
  with_engine([](TestEngine& engine) {
    TestSession(engine).must(std::string(create_table) +
                             "; ALTER TABLE t ADD CONSTRAINT x CHECK (b), ADD CONSTRAINT y CHECK (b)");
    {
      // As an earlier version has let them be stored.
      Transaction transaction(*engine.database());
      ASSERT_TRUE(transaction.begin().ok());
      for_each_record(transaction, RecordKind::object, [&](ObjectId id, Bytes record) {
        const auto object = decode_object(record, [](ObjectId, int64_t) { return nullptr; });
        if (object->kind() != ObjectKind::table) return;
        for (Check& check : static_cast<Table&>(*object).checks) check.text = nested_row_comparisons(60);
        ASSERT_TRUE(
            transaction.put(first_tree, record_key(RecordKind::object, id), encode_object(*object)).ok());
      });
      ASSERT_TRUE(transaction.commit().ok());
    }
    engine.restart();

    TestSession sql(engine);
    EXPECT_EQ(sql("INSERT INTO t VALUES (2, true)"), "54001");
    EXPECT_EQ(sql("SELECT a FROM t"), "1");
    EXPECT_EQ(sql("SELECT count(pg_get_constraintdef(oid)) FROM pg_constraint WHERE contype = 'c'"), "2");
    sql.must("ALTER TABLE t DROP CONSTRAINT x");
    sql.must("ALTER TABLE t DROP CONSTRAINT y");
    EXPECT_EQ(sql("INSERT INTO t VALUES (2, true)"), "INSERT 0 1");
  });
}

}  // namespace
}  // namespace spillway::sql
