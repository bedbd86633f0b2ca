// R21: a failure that PostgreSQL does not have reaches the application, and never splits a transaction.
#include <gmock/gmock.h>

#include <regex>

#include "pgwire/testing/test_gateway.h"

namespace spillway::pgwire {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;

const std::string sync_message = frame('S');
const std::string flush_message = frame('H');
constexpr std::string_view insert = "INSERT INTO t VALUES (2)";
constexpr std::array housekeeping = {"DEALLOCATE p",
                                     "DEALLOCATE ALL",
                                     "CLOSE c",
                                     "CLOSE ALL",
                                     "SAVEPOINT inner_s",
                                     "RELEASE s",
                                     "RESET ALL",
                                     "RESET ROLE",
                                     "SET lock_timeout = 5",
                                     "SET LOCAL search_path = x",
                                     "UNLISTEN *",
                                     ";",
                                     "BEGIN"};
constexpr std::string_view half_a_payment =
    "BEGIN; PREPARE p AS SELECT 1; DECLARE c CURSOR FOR TABLE t; INSERT INTO t VALUES (1); SAVEPOINT s";

// A resumed session reports its settings again.
std::string answer_to(TestClient& client, Bytes messages) {
  static const std::regex report(R"(S\(\w+\) )");
  client.send(messages);
  return std::regex_replace(client.replies(10s), report, "");
}

std::string ask(TestClient& client, std::string_view text) { return answer_to(client, query_message(text)); }

struct Scene {
  // From now on no confirmation succeeds, as when the lease has run out.
  void begin_outage() const {
    server.database.storage().pause();
    Transaction awaited_by_all(*server.database, Confirmation::deferred);
    ASSERT_OK(awaited_by_all.begin());
    ASSERT_OK(awaited_by_all.create_tree());
    ASSERT_OK(awaited_by_all.commit([] {}));
  }
  void end_outage() const {
    server.database.storage().resume();
    log::Tail& tail = server.database.storage().tail();
    EXPECT_OK(tail.wait_durable(tail.end(), io::after(1s)));
  }
  bool has_rows() const { return server.log_in().query("TABLE t") != "T C(SELECT 0) Z(I)"; }

  TestServer& server;
  TestGateway gateway{server};
  TestClient direct = server.log_in();
  TestClient client = gateway.log_in();
};

template <typename Story>
void with_table(Story story) {
  with_server({}, [&](TestServer& server) {
    Scene scene{server};
    ask(scene.client, "CREATE TABLE t (id int); CREATE ROLE clerk");
    story(scene);
  });
}

TEST(LostTransactions, HousekeepingSucceedsAfterAFailoverAndWorkOrTheCommitGetsTheError) {
  std::vector<const char*> chores(housekeeping.begin(), housekeeping.end());
  chores.insert(chores.end(), {"SET ROLE clerk", "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"});
  for (const std::string_view chore : chores) {
    for (const auto& [next, error] : {std::pair{insert, "E(ERROR 40001) Z(E)"},
                                      {"SET CONSTRAINTS ALL IMMEDIATE", "E(ERROR 40001) Z(E)"},
                                      {"COMMIT", "E(ERROR 40001) Z(I)"}}) {
      with_table([&](Scene& scene) {
        SCOPED_TRACE(chore);
        ask(scene.client, half_a_payment);
        scene.gateway.fail_over();
        const std::string messages =
            next == insert ? query_message(chore) : run_message(chore) + sync_message;
        EXPECT_THAT(answer_to(scene.client, messages),
                    testing::AllOf(Not(HasSubstr("E(")), EndsWith("Z(T)")));
        scene.gateway.fail_over();
        EXPECT_EQ(ask(scene.client, next), error);
        ask(scene.client, "ROLLBACK");
        EXPECT_EQ(ask(scene.client, "SELECT count(*), current_setting('lock_timeout'), current_user FROM t"),
                  "T D(0,0,spillway) C(SELECT 1) Z(I)");
      });
    }
  }
}

TEST(LostTransactions, WorkHearsOfTheLossAgainAfterARollbackToHasFailed) {
  with_table([](Scene& scene) {
    ask(scene.client, half_a_payment);
    EXPECT_EQ(ask(scene.client, "SELECT 1 / 0"), "E(ERROR 22012) Z(E)");
    scene.gateway.fail_over();
    for (int attempt = 0; attempt < 2; ++attempt) {
      EXPECT_EQ(ask(scene.client, "ROLLBACK TO s"), "E(ERROR 40001) Z(E)");
      EXPECT_EQ(ask(scene.client, "RELEASE s"), "C(RELEASE) Z(E)");
      EXPECT_EQ(ask(scene.client, insert), "E(ERROR 40001) Z(E)");
      EXPECT_EQ(ask(scene.client, insert), "E(ERROR 25P02) Z(E)");
    }
    EXPECT_EQ(ask(scene.client, "COMMIT"), "E(ERROR 40001) Z(I)");
  });
}

TEST(LostTransactions, AnImplicitOneSaysNothingUnaskedAndEndsTheConnectionIfNoWorkFollows) {
  for (const auto& [next, answer] : std::initializer_list<std::pair<std::string, std::string_view>>{
           {run_message(insert) + sync_message, "E(ERROR 40001) Z(I)"},
           {query_message("SELECT 1"), "E(ERROR 40001) Z(I)"},
           {run_message(insert) + run_message("BEGIN") + sync_message, "E(ERROR 40001) Z(E)"},
           {query_message("BEGIN; SELECT 1"), "C(BEGIN) E(ERROR 40001) Z(E)"},
           {query_message("COMMIT"), "N(WARNING 25P01) E(ERROR 40001) Z(I)"},
           {query_message("ROLLBACK"), "N(WARNING 25P01) C(ROLLBACK) Z(I)"},
           {sync_message, "E(FATAL 40001) closed"},
           {"", "E(FATAL 40001) closed"},
           {query_message("DEALLOCATE ALL"), "E(FATAL 40001) closed"}}) {
    with_table([&](Scene& scene) {
      EXPECT_EQ(answer_to(scene.client, run_message(insert) + flush_message), "1 2 C(INSERT 0 1) silence");
      for (int failovers = 0; failovers < 2; ++failovers) {
        scene.gateway.fail_over();
        EXPECT_EQ(scene.client.replies(100ms), "silence");
      }
      EXPECT_EQ(answer_to(scene.client, next), answer);
      EXPECT_FALSE(scene.has_rows());
    });
  }
}

TEST(LostTransactions, TheSyncOfAnImplicitOneSucceedsIfItHasOnlyRead) {
  for (const std::string_view statement :
       {"TABLE t", "TABLE t FOR SHARE", "SELECT pg_notify('jobs', '')",
        "SELECT set_config('lock_timeout', '5', false)", "SELECT pg_advisory_xact_lock(1)", "TABLE notifying",
        "SET lock_timeout = 5", "SELECT put()", "WITH gone AS (DELETE FROM t) SELECT 1",
        "SELECT 1 INTO other"}) {
    with_table([&](Scene& scene) {
      ask(scene.client,
          "CREATE VIEW notifying AS SELECT pg_notify('jobs', '') IS NULL AS done;"
          "CREATE FUNCTION put() RETURNS int LANGUAGE sql AS 'INSERT INTO t VALUES (1) RETURNING id'");
      EXPECT_THAT(answer_to(scene.client, run_message(statement) + run_message("SELECT 1") + flush_message),
                  EndsWith("D(1) C(SELECT 1) silence"));
      scene.gateway.fail_over();
      ASSERT_OK(io::sleep_for(1s));
      scene.gateway.fail_over();
      if (statement == "TABLE t") scene.client.send(sync_message);
      EXPECT_EQ(answer_to(scene.client, ""), statement == "TABLE t" ? "Z(I)" : "E(FATAL 40001) closed")
          << statement;
    });
  }
}

TEST(LostTransactions, AnOutageRefusesNoHousekeeping) {
  std::vector<const char*> chores(housekeeping.begin(), housekeeping.end());
  chores.push_back("ROLLBACK TO s");
  for (const std::string_view chore : chores) {
    with_table([&](Scene& scene) {
      ask(scene.direct, half_a_payment);
      scene.begin_outage();
      EXPECT_THAT(ask(scene.direct, chore), testing::AllOf(Not(HasSubstr("E(")), EndsWith("Z(T)"))) << chore;
      scene.end_outage();
      EXPECT_EQ(ask(scene.direct, "COMMIT"), "C(COMMIT) Z(I)");
      EXPECT_TRUE(scene.has_rows());
    });
  }
}

TEST(LostTransactions, NorTheSavepointThatComesBeforeAStatementInOneQuery) {
  with_table([](Scene& scene) {
    ask(scene.direct, half_a_payment);
    scene.begin_outage();
    EXPECT_EQ(ask(scene.direct, "RELEASE s; SAVEPOINT s; TABLE t; SAVEPOINT later"),
              "C(RELEASE) C(SAVEPOINT) E(ERROR 53000) Z(E)");
    scene.end_outage();
    EXPECT_EQ(ask(scene.direct, "ROLLBACK TO s"), "E(ERROR 53000) Z(E)");
  });
}

TEST(LostTransactions, APoolsResetTakesEffectInAnOutageEvenBehindARefusedRequest) {
  const std::string reset = "SET search_path = public";
  for (const std::string& messages : {query_message(reset), run_message(reset) + sync_message,
                                      bind_message("", "reset") + execute_message() + sync_message}) {
    with_table([&](Scene& scene) {
      answer_to(scene.direct, parse_message("reset", reset) + query_message("SET search_path = tenant"));
      scene.begin_outage();
      EXPECT_EQ(answer_to(scene.direct, query_message("SELECT 1") + messages), "E(ERROR 53000) Z(I)");
      EXPECT_THAT(scene.direct.replies(), EndsWith("C(SET) Z(I)"));
      EXPECT_EQ(ask(scene.direct, "ROLLBACK"), "N(WARNING 25P01) C(ROLLBACK) Z(I)");
      scene.end_outage();
      EXPECT_EQ(ask(scene.direct, "SHOW search_path"), "T D(public) C(SHOW) Z(I)");
    });
  }
}

// It needs the stored roles, so it cannot simply succeed.
TEST(LostTransactions, ARefusedSetRoleEndsTheConnectionUnlessWorkCanCarryTheError) {
  with_table([](Scene& scene) {
    scene.begin_outage();
    EXPECT_EQ(ask(scene.direct, "SET ROLE clerk; SELECT 1"), "E(ERROR 53000) Z(I)");
    EXPECT_EQ(ask(scene.direct, "BEGIN; SET LOCAL ROLE clerk"), "E(ERROR 53000) Z(E)");
    EXPECT_EQ(ask(scene.direct, "COMMIT"), "E(ERROR 53000) Z(I)");
    EXPECT_EQ(ask(scene.direct, "SET ROLE clerk"), "E(FATAL 53000) closed");
  });
}

TEST(LostTransactions, ABlockThatOpenedBehindARefusedRequestLooksSoundUntilItDoesWork) {
  with_table([](Scene& scene) {
    scene.begin_outage();
    EXPECT_EQ(answer_to(scene.direct, query_message("SELECT 1") + query_message("BEGIN")),
              "E(ERROR 53000) Z(I)");
    EXPECT_EQ(scene.direct.replies(), "C(BEGIN) Z(T)");
    scene.end_outage();
    EXPECT_EQ(ask(scene.direct, "DEALLOCATE ALL"), "C(DEALLOCATE ALL) Z(T)");
    EXPECT_EQ(ask(scene.direct, "COMMIT"), "E(ERROR 53000) Z(I)");
  });
}

TEST(LostTransactions, AQueryBehindACloseIsAnsweredWithoutASync) {
  for (const std::string_view before : {"SELECT 1", "BEGIN"}) {
    with_table([&](Scene& scene) {
      ask(scene.direct, before);
      scene.begin_outage();
      const std::string read = query_message("TABLE t");
      EXPECT_THAT(answer_to(scene.direct, read + frame('C', std::string("Sold") + '\0') + read),
                  HasSubstr("E(ERROR 53000) Z("));
      scene.end_outage();
      EXPECT_THAT(scene.direct.replies(10s), testing::AllOf(testing::StartsWith("3 "), HasSubstr("Z(")));
    });
  }
}

TEST(LostTransactions, AStatementThatIsUsedAfterItsParseWasRefusedOutlivesAFailover) {
  with_table([](Scene& scene) {
    const std::string use = bind_message("", "read") + execute_message() + sync_message;
    scene.begin_outage();
    EXPECT_EQ(answer_to(scene.client, parse_message("read", "TABLE t") + use), "E(ERROR 53000) Z(I)");
    scene.end_outage();
    EXPECT_EQ(answer_to(scene.client, use), "2 C(SELECT 0) Z(I)");
    scene.gateway.fail_over();
    EXPECT_EQ(answer_to(scene.client, use), "2 C(SELECT 0) Z(I)");
  });
}

TEST(LostTransactions, WhereverTheBytesAreCutARefusalTakesNoBeginAway) {
  const std::string close = frame('C', std::string("Sb") + '\0');
  const std::string prepared = bind_message("", "b") + execute_message();
  for (const std::string& begin :
       {run_message("BEGIN"), prepared, close + parse_message("b", "START TRANSACTION") + prepared,
        run_message("ROLLBACK") + run_message("BEGIN"), run_message("SELECT 1") + prepared,
        parse_message("", "TABLE t") + query_message("COMMIT; BEGIN"),
        bind_message("p", "b") + run_message("SELECT 1") + execute_message("p")}) {
    const std::string rest = begin + sync_message + query_message(insert) + query_message("ROLLBACK");
    for (size_t cut = 0; cut <= begin.size(); ++cut) {
      with_table([&](Scene& scene) {
        answer_to(scene.direct, parse_message("b", "BEGIN") + sync_message);
        scene.begin_outage();
        EXPECT_EQ(answer_to(scene.direct, query_message("TABLE t") + rest.substr(0, cut)),
                  "E(ERROR 53000) Z(I)");
        scene.end_outage();
        scene.direct.send(rest.substr(cut));
        scene.direct.drain();
        EXPECT_FALSE(scene.has_rows()) << begin << " cut at " << cut;
      });
    }
  }
}

TEST(LostTransactions, NorTheBlockThatACommitWouldHaveChained) {
  for (const bool is_log_full : {false, true}) {
    with_table([&](Scene& scene) {
      ask(scene.client, "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO t VALUES (1)");
      const auto tail = [&] { return &scene.server.database.storage().tail(); };
      is_log_full ? tail()->set_space_limit({.refuse_from = no_lsn, .cause = "full"})
                  : scene.gateway.fail_over();
      EXPECT_EQ(ask(scene.client, "COMMIT AND CHAIN"),
                is_log_full ? "E(ERROR 53000) Z(E)" : "E(ERROR 40001) Z(E)");
      tail()->set_space_limit({});
      EXPECT_EQ(ask(scene.client, insert), "E(ERROR 25P02) Z(E)");
      EXPECT_EQ(ask(scene.client, "ROLLBACK AND CHAIN; SHOW transaction_isolation"),
                "C(ROLLBACK) T D(serializable) C(SHOW) Z(T)");
      EXPECT_FALSE(scene.has_rows());
    });
  }
}

TEST(LostTransactions, TheBlockOfASkippedBeginOutlastsSilenceAndItsCommitFails) {
  for (const bool syncs_first : {false, true}) {
    with_table([&](Scene& scene) {
      scene.begin_outage();
      scene.direct.send(parse_message("", "TABLE t") + flush_message + run_message("BEGIN"));
      EXPECT_EQ(answer_to(scene.direct, syncs_first ? sync_message : ""),
                syncs_first ? "E(ERROR 53000) Z(E)" : "E(ERROR 53000) silence");
      scene.end_outage();
      ASSERT_OK(io::sleep_for(2s));
      EXPECT_EQ(answer_to(scene.direct, run_message("COMMIT") + sync_message),
                syncs_first ? "1 2 E(ERROR 53000) Z(I)" : "Z(I)");
    });
  }
}

TEST(LostTransactions, HousekeepingMayBeDescribedInAnOutage) {
  with_table([](Scene& scene) {
    const std::string use = frame('D', std::string("Ss") + '\0') + bind_message("", "s") + execute_message();
    scene.begin_outage();
    EXPECT_THAT(answer_to(scene.direct, parse_message("s", "RESET ALL") + use + sync_message),
                EndsWith("C(RESET) Z(I)"));
    EXPECT_EQ(answer_to(scene.direct, query_message("SELECT 1") + use + sync_message), "E(ERROR 53000) Z(I)");
    EXPECT_THAT(scene.direct.replies(), EndsWith("C(RESET) Z(I)"));
  });
}

TEST(LostTransactions, ACloseInOneClosesAHeldCursor) {
  with_table([](Scene& scene) {
    ask(scene.direct, "DECLARE report CURSOR WITH HOLD FOR SELECT 1");
    scene.begin_outage();
    ask(scene.direct, "BEGIN; SAVEPOINT s; TABLE t");
    scene.end_outage();
    EXPECT_EQ(ask(scene.direct, "ROLLBACK TO s"), "E(ERROR 53000) Z(E)");
    EXPECT_EQ(ask(scene.direct, "CLOSE report; ROLLBACK; FETCH report"),
              "C(CLOSE CURSOR) C(ROLLBACK) E(ERROR 34000) Z(I)");
  });
}

TEST(LostTransactions, ASkippedRequestThatWouldHaveEndedItsBlockLeavesNone) {
  with_table([](Scene& scene) {
    ask(scene.direct, "SET statement_timeout = 10");
    const std::string slow = "SELECT pg_sleep(1)";
    EXPECT_THAT(ask(scene.direct, slow + "; BEGIN; SAVEPOINT s; ROLLBACK TO s; COMMIT"),
                EndsWith("57014) Z(I)"));
    EXPECT_THAT(answer_to(scene.direct, run_message(slow) + run_message("BEGIN") + run_message("END") +
                                            parse_message("b", "BEGIN") + sync_message),
                EndsWith("57014) Z(I)"));
    EXPECT_THAT(ask(scene.direct, "SELECT 1 / 0; BEGIN"), EndsWith("22012) Z(I)"));
    EXPECT_THAT(ask(scene.direct, slow + "; BEGIN; COMMIT AND CHAIN"), EndsWith("57014) Z(E)"));
  });
}

TEST(LostTransactions, ACancelRequestThatWaitedForANewPrimaryTakesNoBeginAway) {
  with_table([](Scene& scene) {
    answer_to(scene.client, parse_message("b", "BEGIN") + sync_message);
    scene.server.fail_over();
    scene.client.send(bind_message("", "b") + execute_message() + run_message(insert) + sync_message);
    scene.gateway.stream().cancelled = scene.gateway.stream().requests.size();
    scene.gateway.connect_again();
    EXPECT_EQ(answer_to(scene.client, ""), "2 C(BEGIN) E(ERROR 57014) Z(E)");
  });
}

TEST(LostTransactions, NoSavepointOrHandlerSavesOneThatAFullLogHasRefused) {
  for (const std::string_view draw :
       {"SELECT nextval('numbers')",
        "DO $$ BEGIN PERFORM nextval('numbers'); EXCEPTION WHEN OTHERS THEN NULL; END $$"}) {
    with_table([&](Scene& scene) {
      ask(scene.direct, "CREATE SEQUENCE numbers; SELECT setval('numbers', 100)");
      ask(scene.direct, half_a_payment);
      log::Tail& tail = scene.server.database.storage().tail();
      tail.set_space_limit({.refuse_from = no_lsn, .cause = "the log is full"});
      EXPECT_THAT(ask(scene.direct, draw), EndsWith("E(ERROR 53000) Z(E)"));
      tail.set_space_limit({});
      EXPECT_EQ(ask(scene.direct, "ROLLBACK TO s"), "E(ERROR 53000) Z(E)");
      EXPECT_EQ(ask(scene.direct, "COMMIT"), "E(ERROR 53000) Z(I)");
      EXPECT_FALSE(scene.has_rows());
    });
  }
}

TEST(LostTransactions, ARefusalClosesOnlyTheHeldCursorsThatItsRepliesWereAbout) {
  with_table([](Scene& scene) {
    const auto declare = [](char name) {
      return fmt::format("DECLARE {} CURSOR WITH HOLD FOR SELECT generate_series(1, 3);", name);
    };
    ask(scene.direct, declare('a') + declare('b') + "FETCH a");
    scene.begin_outage();
    EXPECT_EQ(ask(scene.direct, declare('c') + "FETCH b"), "E(ERROR 53000) Z(I)");
    scene.end_outage();
    EXPECT_EQ(ask(scene.direct, "FETCH a"), "T D(2) C(FETCH 1) Z(I)");
    for (const char* fetch : {"FETCH b", "FETCH c"})
      EXPECT_EQ(ask(scene.direct, fetch), "E(ERROR 34000) Z(I)");
  });
}

}  // namespace
}  // namespace spillway::pgwire
