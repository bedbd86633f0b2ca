#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

void with_sales(const std::function<void(TestSession&, TestSession&)>& story) {
  with_engine([&](TestEngine& engine) {
    TestSession first(engine);
    TestSession second(engine);
    first.must("CREATE TABLE sale (id serial); INSERT INTO sale DEFAULT VALUES");
    story(first, second);
  });
}

TEST(SequenceUsers, ADropWaitsForADefaultThatIsNotCommittedYet) {
  for (const std::string_view drop : {"DROP TABLE sale", "ALTER TABLE sale DROP id"}) {
    with_sales([&](TestSession& first, TestSession& second) {
      first.must("BEGIN; CREATE TABLE refund (id int DEFAULT nextval('sale_id_seq'))");
      second.start_blocked(drop);
      first.must("COMMIT");
      EXPECT_EQ(second.finish(), "2BP01");
    });
  }
}

TEST(SequenceUsers, ACallThatHasWaitedFindsTheSequenceAsItIsThen) {
  const std::pair<std::string_view, std::string_view> cases[] = {
      {"TRUNCATE sale RESTART IDENTITY", "1"},
      {"ALTER TABLE sale DROP id", "42P01"},
      {"DROP TABLE sale", "42P01"},
      {"DROP TABLE sale; CREATE TABLE sale (id serial)", "1"},
  };
  for (const auto& [change, answer] : cases) {
    with_sales([&](TestSession& first, TestSession& second) {
      first.must(fmt::format("BEGIN; {}", change));
      second.start_blocked("SELECT nextval('sale_id_seq')");
      first.must("COMMIT");
      EXPECT_EQ(second.finish(), answer) << change;
    });
  }
}

TEST(SequenceUsers, RestartIdentityWaitsForWhoeverHasDrawnANumber) {
  with_sales([](TestSession& first, TestSession& second) {
    first.must("BEGIN; SELECT nextval('sale_id_seq')");
    second.start_blocked("TRUNCATE sale RESTART IDENTITY");
    first.must("INSERT INTO sale VALUES (2); COMMIT");
    EXPECT_EQ(second.finish(), "TRUNCATE TABLE");
    EXPECT_EQ(first("SELECT count(*) FROM sale"), "0");
  });
}

TEST(SequenceUsers, ASharedSequenceNeitherWaitsForAMigrationNorHoldsItUp) {
  with_sales([](TestSession& migration, TestSession& client) {
    migration.must("CREATE TABLE refund (id int DEFAULT nextval('sale_id_seq')); SET lock_timeout = 10");
    client.must("SET lock_timeout = 10; BEGIN; INSERT INTO refund DEFAULT VALUES");
    migration.must("BEGIN; ALTER TABLE sale ADD r serial, ALTER id TYPE smallint; TRUNCATE sale");
    EXPECT_EQ(client("INSERT INTO refund DEFAULT VALUES RETURNING id"), "3");
    client.must("CREATE TABLE fee (id int DEFAULT nextval('sale_id_seq'))");
    migration.must("COMMIT");
    // The table has been rewritten, and its sequence is still the client's.
    EXPECT_EQ(migration("TRUNCATE sale RESTART IDENTITY"), "55P03");
  });
}

TEST(SequenceUsers, NoOrderOfDrawingAndInsertingDeadlocksWithADrop) {
  constexpr std::string_view draw = "SELECT nextval('sale_id_seq')";
  constexpr std::string_view insert = "INSERT INTO sale VALUES (7)";
  for (const std::string_view drop :
       {"TRUNCATE sale RESTART IDENTITY", "DROP TABLE sale", "ALTER TABLE sale DROP id"}) {
    for (const auto& [before, after] : {std::pair(draw, insert), std::pair(insert, draw)}) {
      with_sales([&](TestSession& first, TestSession& second) {
        first.must(fmt::format("BEGIN; {}", before));
        second.start_blocked(drop);
        first.must(fmt::format("{}; COMMIT", after));
        EXPECT_TRUE(second.finish().ends_with("TABLE")) << drop;
      });
    }
  }
}

TEST(SequenceUsers, ADeadlockThroughASequenceIsFound) {
  with_sales([](TestSession& first, TestSession& second) {
    first.must("CREATE TABLE other (id int)");
    first.must("BEGIN; SELECT nextval('sale_id_seq')");
    second.must("BEGIN; TRUNCATE other");
    second.start_blocked("DROP TABLE sale");
    const std::string answer = first("SELECT count(*) FROM other");
    EXPECT_NE(answer == "40P01", second.finish() == "40P01");
  });
}

}  // namespace
}  // namespace spillway::sql
