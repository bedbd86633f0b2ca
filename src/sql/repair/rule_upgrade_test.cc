#include "sql/repair/rule_upgrade.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include "base/testing/status_matchers.h"
#include "sql/catalog/records.h"
#include "sql/repair/repairs.h"
#include "sql/testing/test_engine.h"
#include "txn/api/database_parts.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// The rows were written while the definitions had 777, where they now have 888.
void upgrade_from(TestEngine& engine, Bytes stage, std::string_view definitions) {
  TestSession(engine).must(definitions);
  {
    Transaction transaction(*engine.database());
    ASSERT_OK(transaction.begin());
    for_each_record(transaction, RecordKind::object, [&](ObjectId id, Bytes record) {
      ASSERT_OK(transaction.put(first_tree, record_key(RecordKind::object, id),
                                absl::StrReplaceAll(std::string(record), {{"777", "888"}})));
    });
    ASSERT_OK(transaction.commit());
  }
  txn::Catalog& notes = txn::DatabaseParts::engine_of(*engine.database()).catalog();
  ASSERT_OK(notes.write_note(txn::Note::rows_compared, stage, io::no_deadline));
  TestSession(engine).must("CREATE SEQUENCE that_makes_the_note_durable");
  engine.restart();
  ASSERT_OK((*engine).repairs().upgrade().open());
}

constexpr std::string_view fees = R"(
    CREATE TABLE fee (n int, total int GENERATED ALWAYS AS (n * 777) STORED, memo text) PARTITION BY LIST (n);
    CREATE TABLE fee_1 PARTITION OF fee FOR VALUES IN (1); CREATE TABLE fee_2 PARTITION OF fee FOR VALUES IN (2);
    INSERT INTO fee VALUES (1); CREATE VIEW totals AS SELECT total FROM fee;
    CREATE TABLE sound (n int, twice int GENERATED ALWAYS AS (n * 2) STORED, memo text);
    INSERT INTO sound VALUES (1))";

TEST(RuleUpgrade, NoStatementReturnsAGeneratedValueBeforeItHasBeenChecked) {
  for (const Bytes stage : {"", "0.4.0", "0.5.0 begun old"}) {
    with_engine([&](TestEngine& engine) {
      upgrade_from(engine, stage, fees);
      const auto expect_refusals = [&] {
        for (const char* read :
             {"SELECT total FROM fee", "TABLE fee_1", "TABLE totals", "SELECT f::text FROM fee f",
              "DELETE FROM fee RETURNING total", "SELECT n FROM fee WHERE total = 777",
              "SELECT n FROM fee JOIN fee_1 USING (n, total)", "UPDATE fee SET memo = total",
              "ALTER TABLE fee ALTER memo TYPE text USING total"})
          EXPECT_EQ(TestSession(engine)(read), "55000") << read;
        EXPECT_EQ(TestSession(engine)("SELECT n FROM fee"), "1");
      };
      EXPECT_OK((*engine).repairs().upgrade().trust_indexes());
      expect_refusals();
      engine.restart();
      IndexUpgrade& upgrade = (*engine).repairs().upgrade();
      ASSERT_OK(upgrade.open());
      expect_refusals();
      EXPECT_EQ(TestSession(engine)("SELECT twice FROM sound"), "55000");
      EXPECT_EQ(TestSession(engine)("ALTER TABLE sound ALTER twice DROP EXPRESSION"), "55000");

      io::TaskGroup checking(engine.environment());
      checking.spawn([&] { upgrade.run(); }, io::StackSize::large);
      while (!absl::StrContains(upgrade.trouble(), "update or delete")) ASSERT_OK(io::sleep_for(100ms));
      EXPECT_EQ(TestSession(engine)("SELECT twice FROM sound"), "2");
      EXPECT_EQ(TestSession(engine)("SELECT count(total) FROM fee_2"), "0");
      expect_refusals();
      TestSession(engine).must(
          "CREATE TABLE fee_3 PARTITION OF fee FOR VALUES IN (3); CREATE TABLE copy (LIKE fee_1 INCLUDING "
          "ALL)");
      TestSession(engine).must("UPDATE fee SET total = DEFAULT");
      checking.join();
      EXPECT_EQ(TestSession(engine)("SELECT total FROM totals UNION ALL SELECT total FROM copy"), "888");
    });
  }
}

TEST(RuleUpgrade, NoTriggerSeesAnOutdatedValue) {
  with_engine([](TestEngine& engine) {
    upgrade_from(engine, "",
                 "CREATE TABLE fee (n int, total int GENERATED ALWAYS AS (n * 777) STORED, memo text); "
                 "INSERT INTO fee VALUES (1)");
    TestSession sql(engine);
    sql.must(R"(
        CREATE TABLE seen (total int);
        CREATE FUNCTION of_row() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO seen VALUES (OLD.total), (coalesce(NEW.total, 888)); RETURN coalesce(NEW, OLD); END';
        CREATE FUNCTION of_rows() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO seen SELECT total FROM gone; RETURN NULL; END';
        CREATE TRIGGER first BEFORE UPDATE OR DELETE ON fee FOR EACH ROW EXECUTE FUNCTION of_row();
        CREATE TRIGGER second AFTER UPDATE OR DELETE ON fee FOR EACH ROW WHEN (OLD.total = 888) EXECUTE FUNCTION of_row();
        CREATE TRIGGER third AFTER UPDATE ON fee REFERENCING OLD TABLE AS gone EXECUTE FUNCTION of_rows();
        CREATE TRIGGER fourth AFTER DELETE ON fee REFERENCING OLD TABLE AS gone EXECUTE FUNCTION of_rows())");
    for (const char* write : {"UPDATE fee SET memo = 'x'", "DELETE FROM fee"}) {
      sql.must(fmt::format("BEGIN; {}", write));
      EXPECT_EQ(sql("SELECT string_agg(total::text, ' ') FROM seen"), "888 888 888 888 888") << write;
      sql.must("ROLLBACK");
    }
  });
}

constexpr std::string_view without_the_right = R"(
    CREATE FUNCTION twice(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1 * 2; END';
    CREATE TABLE fee (n int, total int GENERATED ALWAYS AS (twice(n)) STORED); INSERT INTO fee VALUES (1);
    REVOKE ALL ON FUNCTION twice FROM PUBLIC; CREATE ROLE clerk; ALTER TABLE fee OWNER TO clerk)";

TEST(RuleUpgrade, AnOldGeneratedColumnThatCannotBeJudgedIsWithheldUntilItCan) {
  with_engine([](TestEngine& engine) {
    upgrade_from(engine, "", without_the_right);
    IndexUpgrade& upgrade = (*engine).repairs().upgrade();
    io::TaskGroup checking(engine.environment());
    checking.spawn([&] { upgrade.run(); }, io::StackSize::large);
    while (!absl::StrContains(upgrade.trouble(), "let the table's owner compute it"))
      ASSERT_OK(io::sleep_for(100ms));
    EXPECT_EQ(TestSession(engine)("SELECT total FROM fee"), "55000");
    TestSession(engine).must("GRANT EXECUTE ON FUNCTION twice TO clerk");
    checking.join();
    EXPECT_EQ(TestSession(engine)("SELECT total FROM fee"), "2");
  });
}

std::vector<std::string> notes_after_a_restart(TestEngine& engine) {
  engine.restart();
  IndexUpgrade& upgrade = (*engine).repairs().upgrade();
  io::TaskGroup watch(engine.environment());
  watch.spawn([&] { upgrade.keep_notes(); }, io::StackSize::large);
  EXPECT_OK(io::sleep_for(1s));
  return upgrade.notes();
}

TEST(RuleUpgrade, AGeneratedColumnOf040ThatCannotBeJudgedIsNamed) {
  with_engine([](TestEngine& engine) {
    upgrade_from(engine, "0.4.0", without_the_right);
    (*engine).repairs().upgrade().run();
    EXPECT_THAT(notes_after_a_restart(engine), ElementsAre(HasSubstr(R"(definition of column "total")")));
    EXPECT_EQ(TestSession(engine)("SELECT total FROM fee"), "2");
  });
}

TEST(RuleUpgrade, ADomainThatOldRowsMayBreakIsNamedUntilTheyHaveBeenChecked) {
  for (const auto& [stage, condition] :
       {std::pair{"", "counts() AND"}, {"0.4.0", "counts() AND"}, {"0.4.0", ""}}) {
    with_engine([&](TestEngine& engine) {
      upgrade_from(engine, stage,
                   fmt::format(R"(
          CREATE SEQUENCE calls; CREATE FUNCTION counts() RETURNS bool LANGUAGE sql AS 'SELECT nextval(''calls'') > 0';
          CREATE DOMAIN dear AS int CHECK ({} VALUE > 777); CREATE DOMAIN positive AS int CHECK (VALUE > 0);
          CREATE TABLE bonus (id positive, rate dear); INSERT INTO bonus VALUES (1, 800), (2, 900))",
                               condition));
      (*engine).repairs().upgrade().run();
      EXPECT_THAT(notes_after_a_restart(engine), ElementsAre(HasSubstr(R"(domain of column "rate")")));
      EXPECT_EQ(TestSession(engine)("UPDATE bonus SET rate = rate"), "23514");
      EXPECT_THAT(notes_after_a_restart(engine), testing::SizeIs(1));
      TestSession(engine).must(
          "DELETE FROM bonus WHERE id = 1; UPDATE bonus SET rate = rate; ALTER TABLE bonus ALTER rate TYPE "
          "dear");
      EXPECT_THAT(notes_after_a_restart(engine), IsEmpty());
    });
  }
}

TEST(RuleUpgrade, AUniqueIndexTakesNoKeyThatItsDefinitionWouldComputeOtherwise) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(R"(
        CREATE FUNCTION key_of(v varchar) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(v)';
        CREATE TABLE person (name varchar, age int); CREATE UNIQUE INDEX ON person (key_of(name));
        INSERT INTO person VALUES ('Ann'), ('Bob'); CREATE SCHEMA aside)");
    const auto define = [&](std::string_view name) {
      return sql(
          fmt::format("CREATE FUNCTION {}(varchar) RETURNS text LANGUAGE sql IMMUTABLE AS "
                      "'SELECT pg_catalog.lower(btrim($1))'",
                      name));
    };
    EXPECT_EQ(define("upper"), "CREATE FUNCTION");
    EXPECT_EQ(define("aside.lower"), "CREATE FUNCTION");
    sql.must("INSERT INTO person VALUES ('Cy')");
    for (const char* change :
         {"SET LOCAL search_path = public, aside", "ALTER FUNCTION upper(varchar) RENAME TO lower"}) {
      sql.must(
          fmt::format("BEGIN; {}; UPDATE person SET age = 1; DELETE FROM person WHERE name = 'Bob'", change));
      sql.must("INSERT INTO person VALUES ('Di'), (NULL)");
      EXPECT_EQ(sql("INSERT INTO person VALUES (' ann')"), "0A000") << change;
      sql.must("ROLLBACK");
    }
    sql.must("INSERT INTO person VALUES (' ann')");
    EXPECT_EQ(define("lower"), "CREATE FUNCTION");
    EXPECT_EQ(sql("UPDATE person SET name = 'Cy ' WHERE name = 'Bob'"), "0A000");
    sql.must("UPDATE person SET age = 2");
  });
}

}  // namespace
}  // namespace spillway::sql
