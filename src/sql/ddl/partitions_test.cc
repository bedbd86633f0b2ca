#include <gmock/gmock.h>

#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr std::string_view make_days =
    "CREATE TABLE wallet (id int PRIMARY KEY); INSERT INTO wallet VALUES (1), (2); "
    "CREATE TABLE payment (wallet int REFERENCES wallet, id int, amount int, PRIMARY KEY (wallet, id)) "
    "PARTITION BY RANGE (id); "
    "CREATE TABLE day0 PARTITION OF payment FOR VALUES FROM (0) TO (10); "
    "CREATE TABLE day1 PARTITION OF payment FOR VALUES FROM (10) TO (20); "
    "INSERT INTO payment VALUES (1, 5, 100), (1, 15, 200)";
constexpr std::string_view add_day = "CREATE TABLE day2 PARTITION OF payment FOR VALUES FROM (20) TO (30)";

void with_days(const std::function<void(TestSession&, TestSession&, TestSession&)>& story) {
  with_engine([&](TestEngine& engine) {
    TestSession first(engine);
    TestSession second(engine);
    TestSession third(engine);
    first.must(make_days);
    story(first, second, third);
  });
}

TEST(Partitions, TheyOutliveACrash) {
  with_engine([](TestEngine& engine) {
    TestSession(engine).must(make_days);
    engine.restart();
    TestSession sql(engine);
    EXPECT_EQ(sql("INSERT INTO payment VALUES (2, 19, 1); SELECT id FROM day1 ORDER BY 1"), "15;19");
    EXPECT_EQ(sql("INSERT INTO payment VALUES (2, 20, 1)"), "23514");
    EXPECT_EQ(sql.last_error().detail, "Partition key of the failing row contains (id) = (20).");
  });
}

TEST(Partitions, PreparedStatementsLearnOfOnesThatComeAndGo) {
  with_days([](TestSession& admin, TestSession& client, TestSession&) {
    const auto pay = client.prepare("INSERT INTO payment VALUES (1, $1, 1)");
    const auto direct = client.prepare("INSERT INTO day0 VALUES (1, $1, 1)");
    const auto list = client.prepare("SELECT id FROM payment WHERE id >= $1 ORDER BY id");
    EXPECT_EQ(client.call(direct, {"99"}), "23514");
    admin.must(add_day);
    admin.must("ALTER TABLE payment DETACH PARTITION day0");
    EXPECT_EQ(client.call(pay, {"25"}), "INSERT 0 1");
    EXPECT_EQ(client.call(pay, {"6"}), "23514");
    EXPECT_EQ(client.call(direct, {"99"}), "INSERT 0 1");
    EXPECT_EQ(client.call(list, {"0"}), "15;25");
  });
}

TEST(Partitions, OnlyThoseThatAreNeededAreRead) {
  with_days([](TestSession& sql, TestSession&, TestSession&) {
    EXPECT_THAT(sql("EXPLAIN SELECT * FROM payment WHERE id <= 9"), Not(HasSubstr("day1")));
    for (const std::string_view query : {"SELECT * FROM payment WHERE id = (SELECT 15)",
                                         "SELECT * FROM payment WHERE wallet = 1 ORDER BY id DESC LIMIT 1"}) {
      const std::string plan = sql(fmt::format("EXPLAIN ANALYZE {}", query));
      EXPECT_THAT(plan, HasSubstr("day0 payment (never executed)"));
      EXPECT_THAT(plan, HasSubstr("day1 payment (actual"));
    }
  });
}

TEST(Partitions, PaymentsPassADropThatWaitsForAReport) {
  with_days([](TestSession& admin, TestSession& report, TestSession& client) {
    report.must("BEGIN; SELECT * FROM payment");
    admin.start_blocked("DROP TABLE day0");
    client.must("INSERT INTO payment VALUES (2, 16, 1)");
    EXPECT_EQ(report("SELECT count(*) FROM payment"), "3");
    report.must("COMMIT");
    EXPECT_EQ(admin.finish(), "DROP TABLE");
  });
}

TEST(Partitions, AnOlderSnapshotDoesNotSeeAPartOfTheTable) {
  for (const std::string_view change :
       {"DROP TABLE day0", "TRUNCATE day0", "ALTER TABLE payment DETACH PARTITION day0",
        "ALTER TABLE payment ATTACH PARTITION late DEFAULT"}) {
    with_days([&](TestSession& admin, TestSession& report, TestSession&) {
      admin.must(
          "CREATE TABLE late (wallet int, id int, amount int, PRIMARY KEY (wallet, id)); INSERT INTO late "
          "VALUES (1, 50, 1)");
      report.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      admin.must(change);
      EXPECT_EQ(report("SELECT sum(amount) FROM payment"), "40001") << change;
    });
  }
}

TEST(Partitions, ANewOneSeesTheRowThatIsBeingWrittenToTheDefault) {
  for (const std::string_view before :
       {"SELECT", "INSERT INTO rest VALUES (1, 99, 1)", "CREATE INDEX ON rest (id)"}) {
    with_days([&](TestSession& admin, TestSession& client, TestSession&) {
      admin.must(fmt::format("CREATE TABLE rest PARTITION OF payment DEFAULT; {}", before));
      client.must("BEGIN; INSERT INTO rest VALUES (1, 25, 1)");
      admin.start_blocked(add_day);
      client.must("COMMIT");
      EXPECT_EQ(admin.finish(), "23514") << before;
      admin.must(fmt::format("DELETE FROM rest WHERE id = 25; {}", add_day));
    });
  }
}

TEST(Partitions, ARowThatIsInTheWayIsReportedEvenIfTheLogIsSlow) {
  with_engine([](TestEngine& engine) {
    TestSession admin(engine);
    TestSession client(engine);
    admin.must(make_days);
    admin.must("CREATE TABLE rest PARTITION OF payment DEFAULT; INSERT INTO rest VALUES (1, 25, 1)");
    engine.database().storage().pause();
    client.start_blocked("INSERT INTO rest VALUES (1, 26, 1)");
    admin.start_blocked(add_day);
    CHECK_OK(io::sleep_for(std::chrono::seconds(1)));
    engine.database().storage().resume();
    EXPECT_EQ(admin.finish(), "23514");
    EXPECT_EQ(client.finish(), "INSERT 0 1");
  });
}

TEST(Partitions, ACheckSparesTheScanOnlyIfItProvesTheBounds) {
  for (const std::string_view check :
       {"(id >= 20 AND id <= 30)", "(id >= 20 AND id < 30) NOT VALID", "(id IN (25, NULL))",
        "(id >= 20 AND id < NULL)", "(id >= 20 AND id < amount)"}) {
    with_days([&](TestSession& sql, TestSession&, TestSession&) {
      sql.must(
          "CREATE TABLE late (wallet int NOT NULL, id int NOT NULL, amount int); INSERT INTO late VALUES (1, "
          "30, 31)");
      sql.must(fmt::format("ALTER TABLE late ADD CHECK {}", check));
      EXPECT_EQ(sql("ALTER TABLE payment ATTACH PARTITION late FOR VALUES FROM (20) TO (30)"), "23514")
          << check;
      sql.must("ALTER TABLE payment ATTACH PARTITION late FOR VALUES FROM (20) TO (31)");
    });
  }
}

TEST(Partitions, AnUpdateIsNotLostWhenItsRowMovesAway) {
  with_days([](TestSession& mover, TestSession& other, TestSession&) {
    mover.must("BEGIN; UPDATE payment SET id = 12 WHERE id = 5");
    other.start_blocked("UPDATE payment SET amount = amount + 1 WHERE amount = 100");
    mover.must("COMMIT");
    EXPECT_EQ(other.finish(), "40001");
  });
}

TEST(Partitions, AnIndexOnOneWaitsForThoseWhoWriteThroughTheTable) {
  with_days([](TestSession& admin, TestSession& client, TestSession&) {
    client.must("BEGIN; INSERT INTO payment VALUES (1, 16, 1)");
    admin.start_blocked("CREATE UNIQUE INDEX ON day0 (amount)");
    client.must("INSERT INTO payment VALUES (1, 6, 1); COMMIT");
    EXPECT_EQ(admin.finish(), "CREATE INDEX");
    EXPECT_EQ(client("INSERT INTO payment VALUES (1, 7, 1)"), "23505");
  });
}

TEST(Partitions, OneThatIsAttachedBringsNoOrphan) {
  with_days([](TestSession& admin, TestSession& client, TestSession&) {
    admin.must(
        "CREATE TABLE late (wallet int NOT NULL, id int NOT NULL, amount int); INSERT INTO late VALUES (2, "
        "50, 1)");
    client.must("BEGIN; DELETE FROM wallet WHERE id = 2");
    admin.start_blocked("ALTER TABLE payment ATTACH PARTITION late DEFAULT");
    client.must("COMMIT");
    EXPECT_EQ(admin.finish(), "23503");
    admin.must("TRUNCATE wallet, payment");
  });
}

TEST(Partitions, WhatIsMissingIsRefusedByName) {
  with_days([](TestSession& sql, TestSession&, TestSession&) {
    sql.must("CREATE TABLE turned (id int NOT NULL, wallet int NOT NULL, amount int)");
    for (const std::string_view statement :
         {"CREATE TABLE t (a int) PARTITION BY HASH (a)",
          "CREATE TABLE t (a int) PARTITION BY RANGE ((a + 1))",
          "CREATE TABLE t PARTITION OF payment DEFAULT PARTITION BY RANGE (wallet)",
          "CREATE TABLE t (w int, i int, FOREIGN KEY (w, i) REFERENCES payment)",
          "ALTER TABLE payment ATTACH PARTITION turned DEFAULT", "SELECT * FROM ONLY payment",
          "DELETE FROM ONLY payment"}) {
      EXPECT_EQ(sql(statement), "0A000") << statement;
    }
  });
}

}  // namespace
}  // namespace spillway::sql
