#include "sql/repair/doubt_watch.h"

#include <re2/re2.h>

#include "base/testing/status_matchers.h"
#include "sql/repair/repairs.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// The first record that holds "damaged" does not apply. The cache keeps its page.
PageId quarantine_a_cached_leaf(TestEngine& engine, std::string_view statement) {
  std::optional<PageId> leaf;
  engine.database().storage().spoil_redo([&](const page::Record& record) {
    if (leaf || record.payload.find("damaged") == Bytes::npos) return false;
    leaf = record.page;
    return true;
  });
  TestSession(engine).must(statement);
  io::sleep_for(100ms).ignore();
  engine.database().storage().spoil_redo({});
  return leaf.value();
}

// The row with the id 50000 is the damaged one.
PageId make_doubtful_payments(TestEngine& engine, int rows_on_each_side) {
  TestSession(engine).must(
      fmt::format("CREATE TABLE payment (id int PRIMARY KEY, memo text, amount int); INSERT INTO payment "
                  "SELECT 50000 + 100 * n, repeat('m', 100), 5 FROM generate_series(-{0}, {0}) n",
                  rows_on_each_side));
  return quarantine_a_cached_leaf(engine, "UPDATE payment SET memo = 'damaged' WHERE id = 50000");
}

bool names_row(const Result<std::string>& refusal, int id) {
  static const LazyRE2 range = {R"(from (?:the first|id = '(\d+)') to (?:the last|before id = '(\d+)'))"};
  const std::string message(refusal.status().message());
  std::string first;
  std::string end;
  for (re2::StringPiece rest = message; RE2::FindAndConsume(&rest, *range, &first, &end);) {
    if ((first.empty() || std::stoi(first) <= id) && (end.empty() || id < std::stoi(end))) return true;
  }
  return false;
}

void expect_no_doubt(TestEngine& engine) {
  io::sleep_for(1s).ignore();
  EXPECT_OK((*engine).repairs().check_rows());
  EXPECT_EQ((*engine).repairs().doubts().trouble(), "");
}

struct LaterWrite {
  int rows_on_each_side;
  std::string_view statement;
  bool spares_other_rows = true;
};

constexpr std::array<LaterWrite, 8> later_writes{{
    {400, "SELECT 1"},
    {400,
     "INSERT INTO payment SELECT n, repeat('m', 100) FROM generate_series(49000, 49999) n WHERE n % 100 > 0"},
    {1, "INSERT INTO payment SELECT n, repeat('m', 100) FROM generate_series(1, 500) n", false},
    {400, "DELETE FROM payment WHERE id BETWEEN 20000 AND 80000 AND id <> 50000"},
    {400, "ALTER TABLE payment ALTER amount TYPE numeric"},
    {400,
     "BEGIN; ALTER TABLE payment ALTER amount TYPE numeric; ALTER TABLE payment ALTER amount TYPE text; "
     "COMMIT"},
    {400, "BEGIN; ALTER TABLE payment ALTER amount TYPE numeric; TRUNCATE payment; ROLLBACK"},
    {400, "ALTER TABLE payment ALTER id TYPE bigint USING id + 0", false},
}};

TEST(DoubtWatch, NoWriteEndsADoubtWhetherItComesBeforeOrAfterTheRecord) {
  for (const LaterWrite& write : later_writes) {
    for (const bool is_recorded_first : {false, true}) {
      SCOPED_TRACE(fmt::format("{} {}", write.statement, is_recorded_first));
      with_engine([&](TestEngine& engine) {
        const PageId leaf = make_doubtful_payments(engine, write.rows_on_each_side);
        if (is_recorded_first) EXPECT_CODE((*engine).repairs().doubts().check(), Code::corrupt);
        TestSession(engine).must(write.statement);
        io::sleep_for(1s).ignore();
        if (!is_recorded_first) EXPECT_CODE((*engine).repairs().doubts().check(), Code::corrupt);
        engine.restart();

        Repairs& repairs = (*engine).repairs();
        EXPECT_CODE(repairs.check_rows().status(), Code::corrupt);
        EXPECT_THAT(repairs.doubts().trouble(), HasSubstr(fmt::format("page {},", leaf)));
        EXPECT_TRUE(names_row(repairs.release_page(leaf, Consent::none), 50000));
        const Result<std::string> refusal = repairs.repair_table("payment", Consent::none);
        EXPECT_TRUE(names_row(refusal, 50000)) << refusal.status().message();
        EXPECT_NE(names_row(refusal, 10000), write.spares_other_rows) << refusal.status().message();

        EXPECT_OK(repairs.release_page(leaf, Consent::discard_rows));
        EXPECT_EQ(TestSession(engine)("SELECT count(*) FROM payment WHERE id = 50000"), "0");
        expect_no_doubt(engine);
      });
    }
  }
}

TEST(DoubtWatch, RepairTableNamesALeafThatTheCacheStillServes) {
  with_engine([](TestEngine& engine) {
    make_doubtful_payments(engine, 400);
    EXPECT_TRUE(names_row((*engine).repairs().repair_table("payment", Consent::none), 50000));
    EXPECT_OK((*engine).repairs().repair_table("payment", Consent::accept_loss));
    EXPECT_EQ(TestSession(engine)("SELECT count(*), min(memo) FROM payment"), "801|damaged");
    expect_no_doubt(engine);
  });
}

TEST(DoubtWatch, RowsCanBeKeptInATableWhoseRulesCallAFunction) {
  with_engine([](TestEngine& engine) {
    TestSession(engine).must(
        "CREATE FUNCTION is_due(n int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN n > 0; END'; "
        "CREATE TABLE payment (memo text, amount int CHECK (is_due(amount)))");
    TestSession(engine).must("INSERT INTO payment VALUES ('sound', 5)");
    const PageId leaf = quarantine_a_cached_leaf(engine, "INSERT INTO payment VALUES ('damaged', 6)");
    EXPECT_OK((*engine).repairs().release_page(leaf, Consent::accept_loss));
    EXPECT_EQ(TestSession(engine)("SELECT count(*) FROM payment"), "2");
    expect_no_doubt(engine);
  });
}

TEST(DoubtWatch, ARepairThatIsInterruptedAfterItsCommitReportsWhenItIsRepeated) {
  for (const bool names_page : {false, true}) {
    with_engine([&](TestEngine& engine) {
      const PageId leaf = make_doubtful_payments(engine, 400);
      TestSession(engine).must(
          "CREATE TABLE elsewhere (); CREATE TABLE refund (payment int CONSTRAINT of_lost REFERENCES "
          "payment); INSERT INTO refund "
          "VALUES (50000); CREATE TABLE note (payment int CONSTRAINT of_none REFERENCES payment)");
      {
        TestSession reader(engine);  // The repair waits for its snapshot after the commit.
        reader.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM elsewhere");
        io::TaskGroup repair(engine.environment());
        repair.spawn([&] { (*engine).repairs().release_page(leaf, Consent::discard_rows).status().ignore(); },
                     io::StackSize::large);
        while (TestSession(engine)("SELECT count(*) FROM payment WHERE id = 50000") == "1")
          io::sleep_for(1ms).ignore();
        repair.cancel();
        repair.join();
      }
      engine.restart();

      Repairs& repairs = (*engine).repairs();
      repairs.doubts().refresh();
      EXPECT_THAT(repairs.doubts().trouble(), HasSubstr(R"(has given up in table "payment")"));
      const std::string report = must(names_page ? repairs.release_page(leaf, Consent::none)
                                                 : repairs.repair_table("payment", Consent::none));
      EXPECT_THAT(report, testing::AllOf(HasSubstr("the rows from id"), HasSubstr("of_lost")));
      EXPECT_EQ(TestSession(engine)("SELECT conname FROM pg_constraint WHERE NOT convalidated"), "of_lost");
      expect_no_doubt(engine);
    });
  }
}

TEST(DoubtWatch, ADoubtEndsWithTheRows) {
  for (const std::string_view end :
       {"DROP TABLE payment", "TRUNCATE payment",
        "BEGIN; ALTER TABLE payment ALTER amount TYPE numeric; COMMIT; TRUNCATE payment"}) {
    for (const bool is_recorded_first : {false, true}) {
      with_engine([&](TestEngine& engine) {
        make_doubtful_payments(engine, 400);
        if (is_recorded_first) EXPECT_CODE((*engine).repairs().doubts().check(), Code::corrupt);
        TestSession(engine).must(end);
        expect_no_doubt(engine);
      });
    }
  }
}

TEST(DoubtWatch, ALongRowIsNamedAndKeptWhileTheCacheHasItsChunks) {
  with_engine([](TestEngine& engine) {
    constexpr std::string_view noise =
        "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 1000) i)";
    TestSession(engine).must(
        fmt::format("CREATE TABLE doc (id int PRIMARY KEY, body text); "
                    "INSERT INTO doc SELECT n, {} FROM generate_series(1, 20) n",
                    noise));
    const PageId leaf = quarantine_a_cached_leaf(
        engine, "UPDATE doc SET body = overlay(body PLACING 'damaged' FROM 20000) WHERE id = 9");
    const Result<std::string> refusal = (*engine).repairs().release_page(leaf, Consent::none);
    EXPECT_THAT(std::string(refusal.status().message()), HasSubstr("id = '9'"));
    EXPECT_OK((*engine).repairs().release_page(leaf, Consent::accept_loss));
    EXPECT_EQ(TestSession(engine)("SELECT count(*), min(length(body)) FROM doc"), "20|32000");
    expect_no_doubt(engine);
  });
}

TEST(DoubtWatch, ADoubtAboutTheCatalogOutlastsItsPageAndEndsOnTheOperatorsWord) {
  with_engine([](TestEngine& engine) {
    const PageId leaf = quarantine_a_cached_leaf(engine, "CREATE TABLE t (damaged int)");
    for (int table = 0; table < 200; ++table)
      TestSession(engine).must(fmt::format("CREATE TABLE t{} (id int PRIMARY KEY)", table));
    ASSERT_TRUE(engine.database().storage().quarantined_pages().empty());

    Repairs& repairs = (*engine).repairs();
    EXPECT_THAT(std::string(repairs.doubts().check().message()), HasSubstr("the catalog"));
    EXPECT_THAT(std::string(repairs.release_page(leaf, Consent::accept_loss).status().message()),
                HasSubstr("--without-proof"));
    EXPECT_OK(repairs.release_page(leaf, Consent::none, /*is_proof_waived=*/true));
    expect_no_doubt(engine);
  });
}

}  // namespace
}  // namespace spillway::sql
