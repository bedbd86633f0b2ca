#include "sql/repair/name_upgrade.h"

#include <re2/re2.h>

#include "base/testing/status_matchers.h"
#include "sql/catalog/records.h"
#include "sql/catalog/stored_texts.h"
#include "sql/repair/repairs.h"
#include "sql/testing/test_engine.h"
#include "txn/api/database_parts.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

// 0.4.0 stored some literals as they were written. In the definitions, `CAST('!x' AS text)` under any cast stands
// for the bare literal 'x'.
void upgrade_from(TestEngine& engine, std::string_view definitions) {
  TestSession(engine).must(
      "CREATE FUNCTION draw(s regclass) RETURNS bigint LANGUAGE sql AS 'SELECT nextval(s)'; CREATE SCHEMA "
      "app");
  TestSession(engine).must(definitions);
  const auto make_bare = [](std::string& text) {
    RE2::GlobalReplace(&text, R"(CAST\(CAST\('!([^']*)' AS text\) AS regclass\))", R"('\1')");
    RE2::GlobalReplace(&text, R"(CAST\('!([^']*)' AS text(\[\])?\))", R"('\1')");
  };
  {
    Transaction transaction(*engine.database());
    ASSERT_OK(transaction.begin());
    for_each_record(transaction, RecordKind::object, [&](ObjectId id, Bytes record) {
      if (record.find("'!") == Bytes::npos) return;
      const auto object = decode_object(record, [](ObjectId, int64_t) { return nullptr; });
      if (auto* table = dynamic_cast<Table*>(object.get())) for_each_stored_expression(*table, make_bare);
      if (auto* type = dynamic_cast<UserType*>(object.get())) for_each_stored_expression(*type, make_bare);
      if (auto* function = dynamic_cast<StoredFunction*>(object.get()))
        for_each_stored_expression(*function, make_bare);
      ASSERT_OK(transaction.put(first_tree, record_key(RecordKind::object, id), encode_object(*object)));
    });
    ASSERT_OK(transaction.commit());
  }
  txn::Catalog& notes = txn::DatabaseParts::engine_of(*engine.database()).catalog();
  ASSERT_OK(notes.write_note(txn::Note::rows_compared, "0.4.0", io::no_deadline));
  TestSession(engine).must("CREATE SEQUENCE that_makes_the_note_durable");
  engine.restart();
  ASSERT_OK((*engine).repairs().upgrade().open());
  (*engine).repairs().upgrade().run();
}

constexpr std::string_view numbers = "'!numbers'::text::regclass";

TEST(NameUpgrade, ANameThatCanMeanOnlyOneObjectFollowsARenameWhereverItStands) {
  with_engine([](TestEngine& engine) {
    upgrade_from(engine, fmt::format(R"(
        CREATE SEQUENCE app.numbers; CREATE SEQUENCE trial;
        CREATE FUNCTION next_id(s regclass DEFAULT {0}) RETURNS bigint LANGUAGE sql AS 'SELECT nextval(s)';
        CREATE DOMAIN numbered AS bigint DEFAULT draw({0});
        CREATE TABLE t (id bigint PRIMARY KEY DEFAULT draw({0}), of_domain numbered,
                        chosen bigint DEFAULT nextval(CASE WHEN random() > 2 THEN 'trial'::regclass ELSE {0} END),
                        fallback bigint DEFAULT nextval(coalesce(NULL::regclass, {0}))))",
                                     numbers));
    TestSession sql(engine);
    sql.must("ALTER SEQUENCE app.numbers RENAME TO moved; CREATE SEQUENCE numbers START 100");
    EXPECT_EQ(sql("INSERT INTO t DEFAULT VALUES RETURNING *"), "1|2|3|4");
    EXPECT_EQ(sql("SELECT next_id()"), "5");
    (*engine).repairs().upgrade().keep_notes();
    EXPECT_THAT((*engine).repairs().upgrade().notes(), ElementsAre());
  });
}

constexpr std::string_view namesakes = R"(
    CREATE SEQUENCE numbers; CREATE SEQUENCE app.numbers START 100; CREATE SCHEMA other;
    CREATE TABLE t (id bigint PRIMARY KEY DEFAULT draw('!numbers'::text::regclass)))";

TEST(NameUpgrade, OneThatHasANamesakeInAnySchemaKeepsItsOldMeaning) {
  with_engine([](TestEngine& engine) {
    upgrade_from(engine, namesakes);
    TestSession sql(engine);
    EXPECT_EQ(sql("INSERT INTO t DEFAULT VALUES RETURNING id"), "1");
    sql.must("SET search_path = app, public");
    EXPECT_EQ(sql("INSERT INTO t DEFAULT VALUES RETURNING id"), "100");
  });
}

TEST(NameUpgrade, WhatItMayMeanStaysAndIsNamedUntilItIsDefinedAgain) {
  with_engine([](TestEngine& engine) {
    upgrade_from(engine, namesakes);
    IndexUpgrade& upgrade = (*engine).repairs().upgrade();
    io::TaskGroup watch(engine.environment());
    watch.spawn([&] { upgrade.keep_notes(); }, io::StackSize::large);
    TestSession sql(engine);
    for (const char* change :
         {"ALTER SEQUENCE numbers RENAME TO moved", "ALTER SEQUENCE app.numbers SET SCHEMA other",
          "DROP SEQUENCE app.numbers CASCADE", "ALTER SCHEMA app RENAME TO moved", "DROP SCHEMA app CASCADE"})
      EXPECT_EQ(sql(change), "2BP01") << change;
    sql.must("ALTER SEQUENCE numbers INCREMENT 2; ALTER TABLE t RENAME TO invoice; DROP SCHEMA other");
    EXPECT_EQ(sql("BEGIN; DROP SCHEMA public, app CASCADE; ROLLBACK"), "ROLLBACK");
    ASSERT_OK(io::sleep_for(5s));
    EXPECT_EQ(upgrade.trouble(), "");
    EXPECT_THAT(upgrade.notes(),
                ElementsAre(HasSubstr("public.invoice in database spillway looks 'numbers' up")));

    sql.must("ALTER TABLE invoice ALTER id SET DEFAULT draw('app.numbers'); DROP SEQUENCE numbers");
    ASSERT_OK(io::sleep_for(5s));
    EXPECT_THAT(upgrade.notes(), ElementsAre());
  });
}

TEST(NameUpgrade, TheNameOfATableHoldsNoneOfItsIndexesBack) {
  with_engine([](TestEngine& engine) {
    upgrade_from(engine, R"(
        CREATE TABLE invoice (n int); CREATE INDEX by_n ON invoice (n); CREATE TABLE app.invoice (n int);
        CREATE FUNCTION id_of(t regclass) RETURNS oid LANGUAGE sql AS 'SELECT t::oid';
        CREATE TABLE t (source oid PRIMARY KEY DEFAULT id_of('!invoice'::text::regclass)))");
    TestSession sql(engine);
    sql.must("DROP INDEX by_n");
    EXPECT_EQ(sql("ALTER TABLE invoice RENAME TO bill"), "2BP01");
  });
}

TEST(NameUpgrade, SoDoesWhatAnArrayOrItsTypeNames) {
  for (const char* name :
       {"'!mood[]'::text::regtype", "'!_mood'::text::regtype", "'!{int4, app.mood}'::text::regtype[]"}) {
    with_engine([&](TestEngine& engine) {
      upgrade_from(engine, fmt::format(R"(CREATE TYPE app.mood AS ENUM ('glad');
                                          CREATE TABLE t (id int PRIMARY KEY, kind text DEFAULT {}::text))",
                                       name));
      EXPECT_EQ(TestSession(engine)("ALTER TYPE app.mood RENAME TO former"), "2BP01") << name;
    });
  }
}

TEST(NameUpgrade, AStringThatMerelySpellsANameHoldsNothingBack) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(R"(CREATE SEQUENCE numbers; CREATE VIEW v AS SELECT 'numbers' AS word, to_regclass('numbers');
                CREATE TABLE t (kind text DEFAULT 'numbers', id bigint DEFAULT nextval('numbers'::text)))");
    (*engine).repairs().upgrade().keep_notes();
    EXPECT_THAT((*engine).repairs().upgrade().notes(), ElementsAre());
    EXPECT_EQ(sql("DROP SEQUENCE numbers"), "DROP SEQUENCE");
  });
}

}  // namespace
}  // namespace spillway::sql
