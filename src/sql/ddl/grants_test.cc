// Changes of rights beside other sessions. test/differential has the rules themselves.
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

constexpr std::string_view office =
    "CREATE ROLE ann; CREATE ROLE bob; CREATE TABLE t (n int); INSERT INTO t VALUES (1)";

TEST(Grants, OfTwoChangesThatContradictEachOtherTheLaterCommitFails) {
  for (const auto& [slow, quick] : std::initializer_list<std::pair<std::string, std::string>>{
           {"GRANT SELECT ON t TO ann", "DROP ROLE ann"},
           {"DROP ROLE ann", "GRANT SELECT ON t TO ann"},
           {"DROP ROLE ann", "ALTER TABLE t OWNER TO ann"},
           {"DROP ROLE ann", "GRANT ann TO bob"},
           {"GRANT ann TO bob", "DROP ROLE ann"},
           {"GRANT ann TO bob", "GRANT bob TO ann"}}) {
    with_engine([&, slow = slow, quick = quick](TestEngine& engine) {
      TestSession first(engine);
      TestSession second(engine);
      first.must(office);
      first.must("BEGIN; " + slow);
      second.must(quick);
      EXPECT_EQ(first("COMMIT"), "40001") << slow;
    });
  }
}

TEST(Grants, AGrantThatWaitsForADropLeavesNothingBehind) {
  with_engine([](TestEngine& engine) {
    TestSession dropper(engine);
    TestSession granter(engine);
    dropper.must(office);
    dropper.must("BEGIN; DROP TABLE t");
    granter.start_blocked("GRANT SELECT ON t TO ann");
    dropper.must("COMMIT");
    EXPECT_EQ(granter.finish(), "42704");
    granter.must("DROP ROLE ann");
  });
}

TEST(Grants, AnUncommittedGrantServesOnlyItsOwnTransaction) {
  with_engine([](TestEngine& engine) {
    TestSession granter(engine);
    TestSession ann(engine);
    granter.must(office);
    ann.must("SET ROLE ann");
    granter.must("BEGIN; SAVEPOINT s; GRANT SELECT ON t TO ann; SET ROLE ann");
    for (int round = 0; round < 3; ++round) {
      EXPECT_EQ(granter("TABLE t"), "1");
      EXPECT_EQ(ann("TABLE t"), "42501");
    }
    EXPECT_EQ(granter("ROLLBACK TO s; SET ROLE ann; TABLE t"), "42501");
  });
}

TEST(Grants, ALockOnTheTableHoldsUpNoRevokeAndAStrangerQueuesForNone) {
  with_engine([](TestEngine& engine) {
    TestSession administrator(engine);
    TestSession ann(engine);
    administrator.must(office);
    administrator.must("GRANT ALL ON t TO ann");
    ann.must("SET ROLE ann; BEGIN; LOCK t; GRANT SELECT ON t TO bob");
    EXPECT_EQ(administrator("SET LOCAL ROLE bob; DROP TABLE t"), "42501");
    administrator.must("REVOKE ALL ON t FROM ann");
    EXPECT_EQ(ann("TABLE t"), "42501");
  });
}

TEST(Grants, ARewriteDrawsFromNoSequenceThatTheUserMayNotUse) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(office);
    sql.must("CREATE SEQUENCE q; ALTER TABLE t OWNER TO ann");
    EXPECT_EQ(sql("SET ROLE ann; ALTER TABLE t ADD m int DEFAULT nextval('q')"), "42501");
    sql.must("GRANT USAGE ON q TO ann");
    EXPECT_EQ(sql("SET ROLE ann; ALTER TABLE t ADD m int DEFAULT nextval('q'); TABLE t"), "1|1");
  });
}

TEST(Grants, ANewColumnDoesNotInheritThoseOfADroppedOne) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(office);
    sql.must("GRANT SELECT (n) ON t TO ann; ALTER TABLE t DROP n; ALTER TABLE t ADD n int");
    EXPECT_EQ(sql("SET ROLE ann; SELECT count(*) FROM t"), "42501");
    sql.must("DROP ROLE ann");
  });
}

}  // namespace
}  // namespace spillway::sql
