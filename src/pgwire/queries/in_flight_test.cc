// N9: a connection runs on while its earlier replies wait for the log, and what it says in an outage.
#include <gmock/gmock.h>

#include "pgwire/testing/test_server.h"

namespace spillway::pgwire {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

const std::string sync_message = frame('S');
constexpr io::Duration a_moment = 25ms;

std::string insert(int id) {
  return run_message(fmt::format("INSERT INTO t VALUES ({}, 0)", id)) + sync_message;
}

std::string queries(std::initializer_list<std::string_view> texts) {
  std::string messages;
  for (const std::string_view text : texts) messages += query_message(text);
  return messages;
}

std::vector<std::string> answers(TestClient& client, size_t count, io::Duration patience = 5s) {
  std::vector<std::string> found;
  while (found.size() < count) found.push_back(client.replies(patience));
  return found;
}

struct Scene {
  log::Tail& tail() const { return server.database.storage().tail(); }
  void pause() const { server.database.storage().pause(); }
  void resume() const {
    server.database.storage().resume();
    EXPECT_OK(tail().wait_durable(tail().end(), io::after(1s)));
  }
  // Row 1 then has a version that is not durable. Whoever locks it must wait for the log.
  void stall_behind_another_commit() {
    pause();
    other.send(query_message("UPDATE t SET n = 7 WHERE id = 1"));
    ASSERT_OK(io::sleep_for(a_moment));
  }

  TestServer& server;
  TestClient client = server.log_in();
  TestClient other = server.log_in();
};

constexpr std::string_view stalled_read = "SELECT n FROM t WHERE id = 1 FOR UPDATE";

template <typename Story>
void with_table(Story story) {
  with_server({}, [&](TestServer& server) {
    Scene scene{server};
    scene.client.query("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)");
    story(scene, scene.client);
  });
}

TEST(InFlight, LaterRequestsRunWhileEarlierOnesWaitForTheLog) {
  with_table([](Scene& scene, TestClient& client) {
    scene.pause();
    client.send(insert(2) + insert(2) + queries({"BEGIN", "INSERT INTO t VALUES (3, 0)", "COMMIT"}));
    EXPECT_EQ(client.replies(a_moment), "silence");
    client.send(queries({"SELECT count(*) FROM t", "SELECT set_config('application_name', 'till', false)"}));
    EXPECT_EQ(client.replies(a_moment), "silence");
    EXPECT_EQ(scene.other.query("SELECT state FROM pg_stat_activity WHERE query LIKE 'SELECT set%'"),
              "T D(active) C(SELECT 1) Z(I)");
    scene.resume();
    EXPECT_THAT(answers(client, 7, a_moment),
                ElementsAre("1 2 C(INSERT 0 1) Z(I)", "1 2 E(ERROR 23505) Z(I)", "C(BEGIN) Z(T)",
                            "C(INSERT 0 1) Z(T)", "C(COMMIT) Z(I)", "T D(3) C(SELECT 1) Z(I)",
                            "T D(till) C(SELECT 1) S(application_name) Z(I)"));
    EXPECT_EQ(scene.other.query("SELECT state FROM pg_stat_activity WHERE query LIKE 'SELECT set%'"),
              "T D(idle) C(SELECT 1) Z(I)");
  });
}

// The client may need the first answer before it lets the second request go on.
TEST(InFlight, ARequestThatWaitsHoldsUpNoEarlierAnswer) {
  for (const io::Duration outage : {0s, 10s}) {
    for (const std::string& second :
         {query_message("SELECT pg_advisory_lock(1)"), run_message("SELECT pg_sleep(100)") + sync_message,
          run_message("BEGIN")}) {
      if (outage > 0s && second == run_message("BEGIN")) continue;
      with_table([&](Scene& scene, TestClient& client) {
        scene.other.query("SELECT pg_advisory_lock(1)");
        scene.pause();
        client.send(insert(2) + second);
        ASSERT_OK(io::sleep_for(outage + a_moment));
        scene.resume();
        EXPECT_EQ(client.replies(200ms), "1 2 C(INSERT 0 1) Z(I)");
      });
    }
  }
}

TEST(InFlight, NorDoesItIfTheClientReadsLate) {
  with_table([](Scene& scene, TestClient& client) {
    scene.other.query("SELECT pg_advisory_lock(1)");
    const std::string answer = "T D(" + std::string(20'000, 'x') + ") C(INSERT 0 1) Z(I)";
    // Some number of them just fills the socket, so that the last is left to the queue.
    for (int requests = 50; requests < 58; ++requests) {
      std::string messages = query_message("DELETE FROM t");
      for (int id = 0; id < requests; ++id)
        messages += query_message(fmt::format("INSERT INTO t VALUES ({}) RETURNING repeat('x', 20000)", id));
      client.send(messages + query_message("SELECT pg_advisory_xact_lock(1)"));
      ASSERT_OK(io::sleep_for(1s));
      client.replies();
      ASSERT_THAT(answers(client, requests, 1s), testing::Each(answer));
      scene.other.query("SELECT pg_advisory_unlock(1); SELECT pg_advisory_lock(1)");
      ASSERT_EQ(client.replies(), "T D() C(SELECT 1) Z(I)");
    }
  });
}

TEST(InFlight, WhatIsConfirmedIsAnsweredAndTheRestIsInDoubt) {
  with_table([](Scene& scene, TestClient& client) {
    client.send(insert(2) + query_message("SELECT pg_sleep(0.1)") + insert(3) + insert(4));
    ASSERT_OK(io::sleep_for(50ms));
    scene.pause();
    EXPECT_THAT(answers(client, 3),
                ElementsAre("1 2 C(INSERT 0 1) Z(I)", "T D() C(SELECT 1) Z(I)", "E(FATAL 08007) closed"));
  });
}

TEST(InFlight, NothingIsRefusedWhileAnyUnansweredRequestHasCommitted) {
  for (const std::string& later :
       {insert(2) + queries({"SELECT 1", "SELECT 1 / 0"}), queries({"NOTIFY jobs"}),
        run_message("BEGIN") + run_message("INSERT INTO t VALUES (2)") + run_message("COMMIT"),
        queries({"DO $$ BEGIN INSERT INTO t VALUES (2); COMMIT; RAISE 'no'; END $$"})}) {
    for (const bool crashes : {false, true}) {
      with_table([&](Scene& scene, TestClient& client) {
        scene.stall_behind_another_commit();
        client.send(query_message("SET statement_timeout = 300; " + std::string(stalled_read)) + later);
        ASSERT_OK(io::sleep_for(1s));
        if (crashes) scene.server.database.crash();
        EXPECT_EQ(client.replies(5s), "E(FATAL 08007) closed");
      });
    }
  }
}

TEST(InFlight, WithoutACommitEachIsRefusedAfterOneWait) {
  with_table([](Scene& scene, TestClient& client) {
    scene.stall_behind_another_commit();
    const io::Instant began = io::now();
    client.send(queries({"SELECT 1", stalled_read}) + run_message("SELECT 2") + sync_message + sync_message +
                query_message("SELECT 1 / 0"));
    EXPECT_THAT(answers(client, 5), ElementsAre("T D(1) C(SELECT 1) Z(I)", "E(ERROR 53000) Z(I)",
                                                "E(ERROR 53000) Z(I)", "Z(I)", "E(ERROR 53000) Z(I)"));
    EXPECT_LT(io::now() - began, 5s);
    EXPECT_EQ(client.query("SELECT n FROM t"), "T D(0) C(SELECT 1) Z(I)");
  });
}

// W5 and O7. An error or a Flush ends the deferring of answers, and these would each wait for the log in turn.
TEST(InFlight, RequestsBehindARefusalDoNotWaitAgainButARetryDoes) {
  for (const std::string& request :
       {insert(2), query_message("SELECT 1 / 0"), query_message("SELECT n FROM t WHERE id = 1 FOR UPDATE"),
        query_message("SELEKT"), run_message("TABLE t") + frame('H') + sync_message,
        query_message("SELECT nextval('s')")}) {
    for (const io::Duration between_requests : {0ms, 400ms}) {
      SCOPED_TRACE(request);
      with_table([&](Scene& scene, TestClient& /*client*/) {
        scene.other.query("CREATE SEQUENCE s");
        const io::Instant lease_end = io::after(10s);
        scene.server.database.storage().end_leases_at(lease_end);
        scene.server.fail_over();
        TestClient client = scene.server.log_in();
        TestClient holder = scene.server.log_in();
        holder.query("BEGIN; UPDATE t SET n = 7");
        scene.pause();
        scene.tail().set_space_limit({.refuse_from = no_lsn, .code = Code::unavailable, .cause = "away"});
        ASSERT_OK(io::sleep_until(lease_end + 1s));

        const io::Instant began = io::now();
        for (int sent = 0; sent < 8; ++sent) {
          client.send(request);
          ASSERT_OK(io::sleep_for(between_requests));
        }
        EXPECT_THAT(answers(client, 8), testing::Each("E(ERROR 53000) Z(I)"));
        EXPECT_LT(io::now() - began, 5s);

        client.send(query_message("TABLE t"));
        EXPECT_EQ(client.replies(3s), "silence");
        scene.tail().extend_lease(io::no_deadline);
        scene.resume();
        EXPECT_EQ(client.replies(), "T D(1,0) C(SELECT 1) Z(I)");
      });
    }
  }
}

TEST(InFlight, ACommitThatHasBeenAnsweredPutsNoLaterRequestInDoubt) {
  with_table([](Scene& scene, TestClient& client) {
    client.send(insert(2) + queries({"SELECT pg_sleep(0.1)", stalled_read, stalled_read}));
    ASSERT_OK(io::sleep_for(a_moment));
    scene.stall_behind_another_commit();
    EXPECT_THAT(answers(client, 4), ElementsAre("1 2 C(INSERT 0 1) Z(I)", "T D() C(SELECT 1) Z(I)",
                                                "E(ERROR 53000) Z(I)", "E(ERROR 53000) Z(I)"));
  });
}

TEST(InFlight, TheSessionGoesBackToWhatTheLastAnswerLeft) {
  with_table([](Scene& scene, TestClient& client) {
    scene.stall_behind_another_commit();
    const auto change = [](int n) {
      return parse_message(fmt::format("s{}", n), "SELECT 1") + sync_message +
             query_message(fmt::format("PREPARE p{0} AS SELECT {0}; SET lock_timeout = '{0}min'; "
                                       "SELECT pg_advisory_lock({0})",
                                       n));
    };
    client.send(change(1) + query_message(stalled_read) + change(2) +
                query_message("SELECT 1; DEALLOCATE ALL"));
    const std::vector<std::string> found = answers(client, 6);
    EXPECT_THAT(std::span(found).first(2), ElementsAre("1 Z(I)", "C(PREPARE) C(SET) T D() C(SELECT 1) Z(I)"));
    EXPECT_THAT(std::span(found).subspan(2), testing::Each("E(ERROR 53000) Z(I)"));
    scene.resume();
    scene.other.replies();
    EXPECT_EQ(client.query("SHOW lock_timeout; EXECUTE p1; EXECUTE p2"),
              "T D(1min) C(SHOW) T D(1) C(SELECT 1) E(ERROR 26000) Z(I)");
    EXPECT_EQ(scene.other.query("SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(2)"),
              "T D(f,t) C(SELECT 1) Z(I)");
    client.send(parse_message("s1", "SELECT 2") + sync_message + parse_message("s2", "SELECT 2") +
                sync_message);
    EXPECT_THAT(answers(client, 2), ElementsAre("E(ERROR 42P05) Z(I)", "1 Z(I)"));
  });
}

// Were it rolled back and not failed, the rest of its statements would each commit alone.
TEST(InFlight, ABlockThatARefusalHasMetStaysFailed) {
  with_table([](Scene& scene, TestClient& client) {
    scene.stall_behind_another_commit();
    client.send(queries({stalled_read, "BEGIN", "INSERT INTO t VALUES (2)", "SAVEPOINT s"}));
    EXPECT_THAT(answers(client, 4), ElementsAre("E(ERROR 53000) Z(I)", "C(BEGIN) Z(T)", "E(ERROR 53000) Z(E)",
                                                "E(ERROR 53000) Z(E)"));
    scene.resume();
    client.send(queries({"INSERT INTO t VALUES (3)", "ROLLBACK TO s", "COMMIT", "SELECT count(*) FROM t"}));
    EXPECT_THAT(answers(client, 4), ElementsAre("E(ERROR 25P02) Z(E)", "E(ERROR 53000) Z(E)",
                                                "E(ERROR 53000) Z(I)", "T D(1) C(SELECT 1) Z(I)"));
  });
}

TEST(InFlight, ABlockThatHasOnlyBegunHearsOfTheRefusalAtItsFirstStatement) {
  with_table([](Scene& scene, TestClient& client) {
    scene.stall_behind_another_commit();
    client.send(queries({stalled_read, "BEGIN"}));
    EXPECT_THAT(answers(client, 2), ElementsAre("E(ERROR 53000) Z(I)", "C(BEGIN) Z(T)"));
    scene.resume();
    client.send(queries({"INSERT INTO t VALUES (2)", "SELECT 1", "ROLLBACK"}));
    EXPECT_THAT(answers(client, 3),
                ElementsAre("E(ERROR 53000) Z(E)", "E(ERROR 25P02) Z(E)", "C(ROLLBACK) Z(I)"));
  });
}

TEST(InFlight, ARequestThatHasBegunIsRefusedOnceWithThoseBeforeIt) {
  const std::string write = run_message("INSERT INTO t VALUES (2)");
  for (const std::string& begun :
       {write, write + frame('H'), write + run_message("SELECT 1 / 0"),
        write + run_message("SELECT repeat('x', 100000)"), write + query_message("SELECT 1")}) {
    with_table([&](Scene& scene, TestClient& client) {
      scene.stall_behind_another_commit();
      client.send(query_message(stalled_read) + begun);
      EXPECT_EQ(client.replies(5s), "E(ERROR 53000) Z(I)");
      scene.resume();
      client.send(insert(3) + query_message("SELECT count(*) FROM t"));
      EXPECT_THAT(answers(client, 2), ElementsAre("E(ERROR 53000) Z(I)", "T D(1) C(SELECT 1) Z(I)"));
    });
  }
}

TEST(InFlight, ADeposedPrimarySaysOnceThatItIsNoLongerOne) {
  with_table([](Scene& scene, TestClient& client) {
    scene.server.database.crash();
    client.send(queries({"BEGIN", "TABLE t", "TABLE t"}));
    EXPECT_THAT(answers(client, 2), ElementsAre("C(BEGIN) Z(T)", "E(FATAL 57P01) closed"));
  });
}

TEST(InFlight, AClientThatSaysGoodbyeOrIsTerminatedStillHearsOfEachCommit) {
  for (const auto& [end, farewell] :
       {std::pair{frame('X'), "closed"},
        {frame('?'), "E(FATAL 08P01) closed"},
        {query_message("SELECT pg_terminate_backend(pg_backend_pid()), pg_sleep(1)"),
         "T E(FATAL 57P01) closed"}}) {
    with_table([&](Scene& scene, TestClient& client) {
      scene.pause();
      client.send(insert(2) + insert(3) + end);
      EXPECT_EQ(client.replies(a_moment), "silence");
      scene.resume();
      EXPECT_THAT(answers(client, 3),
                  ElementsAre("1 2 C(INSERT 0 1) Z(I)", "1 2 C(INSERT 0 1) Z(I)", farewell));
    });
  }
}

// X2. Its session is stuck in the Flush, since the client does not read.
TEST(InFlight, ATerminatedSessionDoesNotCommitAtItsSync) {
  with_table([](Scene& scene, TestClient& client) {
    const auto rows = [&] { return scene.other.query("SELECT count(*) FROM t"); };
    for (int id = 2; id < 100; ++id) {
      client.send(run_message(fmt::format("INSERT INTO t VALUES ({}) RETURNING repeat('x', 30000)", id)) +
                  frame('H') + sync_message);
    }
    ASSERT_OK(io::sleep_for(1s));
    const std::string before = rows();
    EXPECT_EQ(scene.other.query(
                  "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'ClientWrite'"),
              "T D(t) C(SELECT 1) Z(I)");
    client.drain();
    EXPECT_EQ(rows(), before);
  });
}

// M1. It also limits how many commits an outage can leave in doubt.
TEST(InFlight, AConnectionStopsOnceSoManyRequestsOrBytesWait) {
  for (const auto& [row_bytes, least, most] : {std::tuple{1, 200, 256}, {5000, 5, 8}}) {
    with_table([&](Scene& scene, TestClient& client) {
      constexpr size_t requests = 400;
      scene.pause();
      const uint64_t groups_before = scene.tail().group_count();
      std::string messages;
      for (size_t request = 0; request < requests; ++request)
        messages += query_message(fmt::format("UPDATE t SET n = n + 1 RETURNING repeat('x', {})", row_bytes));
      client.send(messages);
      EXPECT_EQ(client.replies(), "silence");
      EXPECT_THAT(scene.tail().group_count() - groups_before,
                  testing::AllOf(testing::Ge(least), testing::Le(most)));
      scene.resume();
      EXPECT_THAT(answers(client, requests), testing::Each(testing::EndsWith("C(UPDATE 1) Z(I)")));
    });
  }
}

TEST(InFlight, AClientThatKeepsSendingHearsOfAnOutageInTime) {
  with_table([](Scene& scene, TestClient& client) {
    scene.pause();
    const io::Instant began = io::now();
    std::string heard = "silence";
    for (int id = 2; heard == "silence" && id < 200; ++id) {
      client.send(insert(id));
      heard = client.replies(50ms);
    }
    EXPECT_EQ(heard, "E(FATAL 08007) closed");
    EXPECT_LT(io::now() - began, 5s);
  });
}

}  // namespace
}  // namespace spillway::pgwire
