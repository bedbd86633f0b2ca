#include <gmock/gmock.h>

#include <deque>

#include "base/memory_budget.h"
#include "base/readings.h"
#include "pgwire/login/sessions.h"
#include "pgwire/queries/turnstile.h"
#include "pgwire/testing/test_server.h"

namespace spillway::pgwire {
namespace {

using namespace std::chrono_literals;

std::string query_of(size_t bytes) { return query_message("SELECT 1 --" + std::string(bytes, 'x')); }

TEST(Server, AStandbyEndsItsSessionsAndTurnsClientsAwayUntilItLeadsAgain) {
  with_server({}, [](TestServer& server) {
    TestClient writer = server.log_in();
    TestClient waiter = server.log_in();
    writer.query("CREATE TABLE t (id int PRIMARY KEY)");
    writer.query("BEGIN; INSERT INTO t VALUES (1)");
    EXPECT_EQ(waiter.query("BEGIN; INSERT INTO t VALUES (1)"), "silence");

    server.server->stand_by();
    EXPECT_TRUE(writer.replies().ends_with("closed"));
    // If the writer's worker ran first, the waiter has got the row and one last answer.
    const std::string last_words = waiter.replies();
    if (!last_words.ends_with("closed")) {
      EXPECT_EQ(last_words, "C(BEGIN) C(INSERT 0 1) Z(T)");
      EXPECT_TRUE(waiter.replies().ends_with("closed"));
    }
    EXPECT_EQ(server.connect().log_in(), "E(FATAL 57P03) closed");

    server.server->lead(*server.engine);
    EXPECT_EQ(server.log_in().query("SELECT count(*) FROM t"), "T D(0) C(SELECT 1) Z(I)");
  });
}

// A fixed number of stacks was once shared out among the workers, which left too few for each of many.
TEST(Server, EveryRequestThatIsLetInFindsAStackToBorrowHoweverManyWorkersThereAre) {
  constexpr size_t workers = 12;
  const auto story = [](TestServer& server) {
    std::vector<TestClient> clients;
    const auto keep_busy = [&](size_t count, std::string_view statement) {
      while (clients.size() < count) clients.push_back(server.log_in());
      for (TestClient& client : clients) client.send(query_message(statement));
      for (TestClient& client : clients) EXPECT_TRUE(client.replies().ends_with("C(SELECT 1) Z(I)"));
      return metric_of(*server.server, "stack_pool_shortages_total");
    };
    EXPECT_EQ(keep_busy(workers * Turnstile::places * 3 / 2, "SELECT pg_sleep(0.05)"), 0);
    // These outstay the turnstile's patience, so some have to do without (SP1).
    EXPECT_GT(keep_busy(clients.size(), "SELECT pg_sleep(0.5)"), 0);
  };
  with_server({}, story, workers);
}

TEST(Server, RefusesToListenBeyondLoopbackWithoutAPassword) {
  with_server({}, [](TestServer& server) {
    EXPECT_CODE(Server::start(server.machine, {.listen = {"10.0.0.1", 5433}}), Code::invalid_argument);
  });
}

TEST(Server, AQueryInPlaceOfAPasswordIsNotRun) {
  with_server({.password = "secret"}, [](TestServer& server) {
    TestClient client = server.connect();
    client.send(startup_packet() + query_message("SELECT 1"));
    EXPECT_EQ(client.replies(), "R E(FATAL 08P01) closed");
  });
}

TEST(Limits, APlaceIsFreeAgainWhenAClientLeaves) {
  with_server({.max_connections = 1}, [](TestServer& server) {
    TestClient first = server.log_in();
    EXPECT_EQ(server.connect().log_in(), "R E(FATAL 53300) closed");
    first.send(frame('X'));
    EXPECT_EQ(first.replies(), "closed");
    EXPECT_EQ(server.connect().log_in(), "ready");
  });
}

TEST(Limits, AClientThatDoesNotLogInIsDroppedAndTakesNoPlaceMeanwhile) {
  with_server({.max_connections = 1, .login_timeout = 5s}, [](TestServer& server) {
    TestClient loiterer = server.connect();
    loiterer.send(startup_packet().substr(0, 6));
    EXPECT_EQ(server.connect().log_in(), "ready");
    EXPECT_EQ(loiterer.replies(4s), "silence");
    EXPECT_EQ(loiterer.replies(4s), "E(FATAL 08006) closed");
  });
}

TEST(Limits, AMessageOverTheLimitIsRefusedFromItsHeader) {
  with_server({.max_message_bytes = 1 * MiB}, [](TestServer& server) {
    TestClient client = server.log_in();
    client.send(query_of(2 * MiB).substr(0, 5));
    EXPECT_EQ(client.replies(), "E(FATAL 54000) closed");
  });
}

TEST(Limits, OnlyBytesThatHaveArrivedDrawOnTheSharedBudget) {
  with_server({.large_message_budget_bytes = 1 * MiB, .stall_timeout = 30s}, [](TestServer& server) {
    const std::string large = query_of(700 * KiB);
    TestClient liar = server.log_in();
    liar.send(large.substr(0, 100));
    for (int round = 0; round < 3; ++round) {
      TestClient client = server.log_in();
      client.send(large);
      EXPECT_EQ(client.replies(), "T D(1) C(SELECT 1) Z(I)");
    }

    liar.send(large.substr(100, 600 * KiB));
    ASSERT_OK(io::sleep_for(1s));
    TestClient crowded_out = server.log_in();
    crowded_out.send(large);
    EXPECT_TRUE(crowded_out.replies().ends_with("closed"));
    EXPECT_EQ(server.log_in().query("SELECT 1"), "T D(1) C(SELECT 1) Z(I)");

    EXPECT_EQ(liar.replies(60s), "E(FATAL 08P01) closed");
    TestClient later = server.log_in();
    later.send(large);
    EXPECT_EQ(later.replies(), "T D(1) C(SELECT 1) Z(I)");
  });
}

TEST(Limits, WithoutMemoryLongRowsFailFirstAndNewClientsAndNamesLast) {
  with_server({}, [](TestServer& server) {
    MemoryReservation others;
    // What earlier tests have left in this process counts too.
    others.resize(raw(MemoryNeed::vital) - 256 * KiB - MemoryAccount::bytes_of_process());
    TestClient client = server.log_in();
    EXPECT_THAT(client.query("SELECT repeat('x', 1000000)"), testing::EndsWith("E(ERROR 53200) Z(I)"));

    others.resize(raw(MemoryNeed::vital));
    EXPECT_THAT(server.connect().log_in(), testing::HasSubstr("53300"));
    client.send(parse_message("named", "SELECT 1") + frame('S'));
    EXPECT_EQ(client.replies(), "E(ERROR 53200) Z(I)");
    EXPECT_EQ(client.query("DEALLOCATE ALL"), "C(DEALLOCATE ALL) Z(I)");
    others.resize(raw(MemoryNeed::refusable));
    EXPECT_EQ(client.query("SELECT 1"), "T D(1) C(SELECT 1) Z(I)");
  });
}

TEST(Limits, AConnectionThatIsFarOverItsShareOfMemoryCanRollBackInEveryWay) {
  const std::string to_savepoint = "ROLLBACK TO s; ROLLBACK /* " + std::string(900, '-') + " */";
  const std::string unnamed = parse_message("", "ROLLBACK") + bind_message("", "") + execute_message();
  const std::string named = parse_message("r", "ABORT") + bind_message("p", "r") + execute_message("p");
  for (const std::string& rollback :
       {query_message("rollback"), query_message(to_savepoint), unnamed + frame('S'), named + frame('S')}) {
    with_server({}, [&](TestServer& server) {
      TestClient client = server.log_in(), other = server.log_in();
      for (int table = 0; table < 500; ++table) {
        other.query(fmt::format("CREATE TABLE t{} (id int PRIMARY KEY, a int UNIQUE)", table));
      }
      client.query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; SAVEPOINT s");
      other.query("CREATE INDEX ON t0 (a)");  // To hide it, the client's session copies the schema.
      MemoryReservation others;
      others.resize(raw(MemoryNeed::vital));
      EXPECT_EQ(client.query("SELECT 2"), "E(ERROR 53200) Z(E)");
      client.send(rollback);
      EXPECT_THAT(client.replies(), testing::EndsWith("C(ROLLBACK) Z(I)"));
    });
  }
}

TEST(Limits, AStatementThatIsRefusedMemoryHasNotCommitted) {
  with_server({}, [](TestServer& server) {
    server.log_in().query("CREATE TABLE t (id int PRIMARY KEY)");
    int refused = 0;
    for (int id = 0; id < 40; ++id) {
      TestClient client = server.log_in();
      MemoryReservation others;
      others.resize(raw(MemoryNeed::vital) - MemoryAccount::bytes_of_process() - id * 4 * KiB);
      const std::string insert =
          fmt::format("INSERT INTO t VALUES ({}) RETURNING repeat('x', 20000 + id)", id);
      const bool has_failed = client.query(insert).find("53200") != std::string::npos;
      others.resize(0);
      refused += has_failed ? 1 : 0;
      EXPECT_THAT(client.query(fmt::format("SELECT count(*) FROM t WHERE id = {}", id)),
                  testing::HasSubstr(has_failed ? "D(0)" : "D(1)"));
    }
    EXPECT_THAT(refused, testing::AllOf(testing::Gt(0), testing::Lt(40)));
  });
}

TEST(Limits, ClientsThatNeverLogInAreDroppedWhenTheyHaveTheirShareOfMemory) {
  with_server({}, [](TestServer& server) {
    MemoryReservation others;
    others.resize(raw(MemoryNeed::vital) - 9 * MiB);
    std::deque<TestClient> strangers;
    for (int count = 0; count < 200; ++count) strangers.push_back(server.connect());
    EXPECT_EQ(server.log_in().query("SELECT 1"), "T D(1) C(SELECT 1) Z(I)");
    EXPECT_THAT(strangers.front().replies(), testing::HasSubstr("closed"));
    EXPECT_LT(MemoryAccount::bytes_of_process(), others.bytes() + 1 * MiB);
  });
}

TEST(Limits, ClientsThatLogInTogetherDoNotPushEachOtherOutOfAFullServer) {
  with_server({}, [](TestServer& server) {
    MemoryReservation others;
    others.resize(raw(MemoryNeed::vital) - 8 * MiB);
    std::deque<TestClient> clients;
    for (int count = 0; count < 16; ++count) clients.push_back(server.connect());
    for (TestClient& client : clients) EXPECT_EQ(client.log_in(), "ready");
  });
}

TEST(Limits, NobodyIsPushedOutOfAStormOfLogins) {
  with_server({}, [](TestServer& server) {
    MemoryReservation others;
    others.resize(raw(MemoryNeed::vital) - 12 * MiB);  // Room for about a hundred strangers.
    io::TaskGroup clients(server.machine);
    for (int count = 0; count < 2000; ++count) {
      clients.spawn([&] {
        TestClient client = server.connect();
        ASSERT_OK(io::sleep_for(1ms));
        EXPECT_EQ(client.log_in(), "ready");
      });
      if (count == 0) ASSERT_OK(io::sleep_for(10ms));
    }
    clients.join();
  });
}

TEST(Server, AStartupParameterOutranksOptionsThatComeAfterIt) {
  with_server({}, [](TestServer& server) {
    using namespace std::string_literals;
    const std::string body = "\0\3\0\0user\0spillway\0TimeZone\0Asia/Tokyo\0options\0-c TimeZone=UTC\0\0"s;
    TestClient client = server.connect();
    client.send("\0\0\0"s + static_cast<char>(body.size() + 4) + body);
    ASSERT_THAT(client.replies(), testing::EndsWith("Z(I)"));
    EXPECT_THAT(client.query("SHOW TimeZone"), testing::HasSubstr("D(Asia/Tokyo)"));
  });
}

TEST(Limits, WhatSessionsKeepDoesNotUseUpTheShareOfThoseWhoLogIn) {
  with_server({}, [](TestServer& server) {
    std::string options;
    while (options.size() < 8000) options += " -c application_name=" + std::string(500, 'x');
    std::deque<TestClient> sessions;
    for (int count = 0; count < 600; ++count) sessions.push_back(server.log_in(options));
    MemoryReservation others;
    others.resize(raw(MemoryNeed::vital) - 14 * MiB - MemoryAccount::bytes_of_process());
    std::deque<TestClient> clients;
    for (int count = 0; count < 80; ++count) clients.push_back(server.connect());
    for (TestClient& client : clients) EXPECT_EQ(client.log_in(), "ready");
  });
}

TEST(Limits, AReadOnlyUserLeavesHalfOfThePlacesToOthers) {
  io::Simulation simulation(1);
  Sessions sessions(simulation.environment(), 103, 103);
  const auto places_of = [&](const sql::User& user) {
    int count = 0;
    while (sessions.enter(user)) ++count;
    return count;
  };
  EXPECT_EQ(places_of({"analyst", sql::Access::read_only}), 50);
  EXPECT_EQ(places_of({"ledger", sql::Access::read_write}), 50);
  EXPECT_EQ(places_of({"spillway", sql::Access::administrator}), 3);
}

TEST(Limits, AClientThatNeverReadsLosesItsLocks) {
  with_server({.stall_timeout = 5s}, [](TestServer& server) {
    TestClient deaf = server.log_in();
    TestClient other = server.log_in();
    deaf.query("CREATE TABLE t (id int PRIMARY KEY)");
    deaf.query("BEGIN; INSERT INTO t VALUES (1)");
    deaf.send(query_message("SELECT repeat('x', 8000000); SELECT repeat('x', 8000000); COMMIT"));
    EXPECT_EQ(other.query("INSERT INTO t VALUES (1)"), "silence");
    EXPECT_EQ(other.replies(20s), "C(INSERT 0 1) Z(I)");
  });
}

}  // namespace
}  // namespace spillway::pgwire
