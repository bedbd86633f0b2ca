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
      {"ALTER TABLE sale ALTER id TYPE smallint", "2"},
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

}  // namespace
}  // namespace spillway::sql
