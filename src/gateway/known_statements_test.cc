// N10 for the Parses that a gateway answers itself, with a real primary behind it.
#include <gmock/gmock.h>

#include <regex>

#include "base/readings.h"
#include "gateway/gateway.h"
#include "io/channel/channel_server.h"
#include "pgwire/testing/test_server.h"
#include "pgwire/trunk/known_statement.h"
#include "sql/catalog/schema_lease.h"

namespace spillway::gateway {
namespace {

using namespace std::chrono_literals;
using pgwire::frame;
using pgwire::TestClient;

constexpr std::string_view everything = "SELECT * FROM t";
constexpr std::string_view insertion = "INSERT INTO t VALUES ($1)";

std::string preparation(std::string_view name, std::string_view text, bool is_described = false) {
  return pgwire::parse_message(name, text) +
         (is_described ? frame('D', fmt::format("S{}{}", name, '\0')) : "") + frame('S');
}

std::string call(std::string_view name, const std::vector<std::string>& parameters = {}) {
  return pgwire::bind_message("", name, parameters) + pgwire::execute_message() + frame('S');
}

// A resumed session reports its settings again.
std::string ask(TestClient& client, Bytes request) {
  static const std::regex report(R"(S\(\w+\) )");
  client.send(request);
  return std::regex_replace(client.replies(5s), report, "");
}

struct Pool {
  explicit Pool(pgwire::TestServer& server)
      : server(server),
        channels(must(io::ChannelServer::listen(server.machine, {"localhost", 7000}, txn::test_cluster))) {
    server.server->stand_by();
    server.server->serve_gateways(*channels);
    server.server->lead(*server.engine);
    gateway =
        must(Gateway::start(server.machine, {.cluster = txn::test_cluster,
                                             .databases = [this] { return std::vector{channels->address()}; },
                                             .listen = {"localhost", 6432}}));
    direct.emplace(server.log_in());
    change(
        "CREATE TABLE t (n int); INSERT INTO t VALUES (1); CREATE SCHEMA other; "
        "CREATE TABLE other.t (a text, b text); INSERT INTO other.t VALUES ('a', 'b')");
  }
  ~Pool() {
    gateway.reset();
    channels->stop();
  }

  void change(std::string_view statements) {
    EXPECT_THAT(direct->query(statements), testing::Not(testing::HasSubstr("E(")));
    io::sleep_for(3s).ignore();  // SL2.
  }

  TestClient log_in(std::string_view options = "") const {
    TestClient client(server.machine, gateway->address());
    CHECK(client.log_in(options) == "ready");
    return client;
  }

  double answered() const { return metric_of(*gateway, "gateway_answered_parses_total"); }

  // Whether the gateway knows it after so many clients have prepared it.
  bool learns(std::string_view text, bool is_described = false, std::string_view first = "") const {
    std::vector<TestClient> clients;
    while (clients.size() < 5) clients.emplace_back(log_in()).query(first);
    const double before = answered();
    for (TestClient& client : clients) ask(client, preparation("s", text, is_described));
    return answered() > before;
  }

  pgwire::TestServer& server;
  const std::unique_ptr<io::ChannelServer> channels;
  std::unique_ptr<Gateway> gateway;
  std::optional<TestClient> direct;
};

void with_pool(const std::function<void(Pool&)>& story) {
  pgwire::with_server({}, [&](pgwire::TestServer& server) {
    server.network->set_short_reads(false);  // It answers only a request that comes in one piece.
    Pool pool(server);
    story(pool);
  });
}

TEST(KnownStatements, TheGatewayGivesTheSameBytesAsThePrimary) {
  with_pool([](Pool& pool) {
    for (const bool is_described : {false, true}) {
      TestClient client = pool.log_in();
      TestClient direct = pool.server.log_in();
      ASSERT_TRUE(pool.learns(everything, is_described));
      const double before = pool.answered();
      for (TestClient* one : {&client, &direct}) one->send(preparation("mine", everything, is_described));
      EXPECT_EQ(client.drain(), direct.drain());
      EXPECT_EQ(pool.answered(), before + 1);
      EXPECT_EQ(ask(client, call("mine")), "2 D(1) C(SELECT 1) Z(I)");
      constexpr std::string_view listing = "SELECT name, statement, from_sql FROM pg_prepared_statements";
      EXPECT_EQ(client.query(listing), direct.query(listing));
    }
  });
}

TEST(KnownStatements, ANameThatIsTakenIsRefusedUntilItIsClosed) {
  with_pool([](Pool& pool) {
    TestClient client = pool.log_in();
    ASSERT_TRUE(pool.learns(everything));
    EXPECT_EQ(ask(client, preparation("s", everything)), "1 Z(I)");
    for (int again = 0; again < 2; ++again)  // Before the primary has told of the name, and after.
      EXPECT_EQ(ask(client, preparation("s", everything)), "E(ERROR 42P05) Z(I)");
    EXPECT_EQ(client.query("DEALLOCATE s"), "C(DEALLOCATE) Z(I)");
    const double before = pool.answered();
    EXPECT_EQ(ask(client, preparation("s", everything)), "1 Z(I)");
    EXPECT_EQ(pool.answered(), before + 1);
    EXPECT_EQ(ask(client, call("s")), "2 D(1) C(SELECT 1) Z(I)");
  });
}

TEST(KnownStatements, ASessionThatMayMeanSomethingElseAsksThePrimary) {
  with_pool([](Pool& pool) {
    const auto check = [&](TestClient client, std::string_view first, std::string_view row) {
      client.query(first);
      io::sleep_for(3s).ignore();  // SL2.
      ASSERT_TRUE(pool.learns(everything, /*is_described=*/true)) << first;
      const double before = pool.answered();
      ask(client, preparation("s", everything, /*is_described=*/true));
      EXPECT_EQ(pool.answered(), before) << first;
      EXPECT_THAT(ask(client, call("s")), testing::HasSubstr(row)) << first;
    };
    check(pool.log_in("-c search_path=other"), "SELECT 1", "D(a,b)");
    check(pool.log_in(), "SET search_path = other", "D(a,b)");
    check(pool.log_in(), "BEGIN; SET LOCAL search_path = other", "D(a,b)");
    check(pool.log_in(), "CREATE TEMPORARY TABLE t AS SELECT 7 a, 8 b, 9 c", "D(7,8,9)");
    check(pool.log_in(), "BEGIN; SELECT 1/0", "E(ERROR 26000) Z(E)");
    pool.change("CREATE ROLE guest; GRANT SELECT ON t TO guest");
    check(pool.log_in(), "SET ROLE guest", "D(1)");
  });
}

TEST(KnownStatements, WhatDependsOnItsSessionOrTheTimeOrFailsIsNeverLearned) {
  with_pool([](Pool& pool) {
    EXPECT_FALSE(pool.learns("EXECUTE mine", /*is_described=*/true, "PREPARE mine AS SELECT 1"));
    EXPECT_FALSE(pool.learns("SELECT 'today'::date"));
    EXPECT_FALSE(pool.learns("SELECT * FROM absent"));
    EXPECT_TRUE(pool.learns(everything, /*is_described=*/false, "SET search_path = other"));
  });
}

TEST(KnownStatements, AChangeThatHasReturnedShowsInTheNextParse) {
  with_pool([](Pool& pool) {
    const auto after = [&](std::string_view change, std::string_view first = "SET search_path = other") {
      io::sleep_for(3s).ignore();  // SL2.
      TestClient client = pool.log_in();
      client.query(first);
      EXPECT_TRUE(pool.learns(everything, /*is_described=*/true, first));
      EXPECT_THAT(pool.direct->query(change), testing::Not(testing::HasSubstr("E(")));
      const std::string prepared = ask(client, preparation("s", everything, /*is_described=*/true));
      return prepared.starts_with('E') ? prepared : ask(client, call("s"));
    };
    EXPECT_EQ(after("ALTER TABLE other.t ADD c int DEFAULT 3"), "2 D(a,b,3) C(SELECT 1) Z(I)");

    pool.change("CREATE ROLE guest; GRANT USAGE ON SCHEMA other TO guest; GRANT SELECT ON t TO guest");
    EXPECT_EQ(
        after("REVOKE USAGE ON SCHEMA other FROM guest", "SET ROLE guest; SET search_path = other, public"),
        "2 D(1) C(SELECT 1) Z(I)");

    pool.direct->query("BEGIN; CREATE VIEW other.v AS SELECT 1");
    io::sleep_for(3s).ignore();
    ASSERT_TRUE(pool.learns(everything));
    const io::Instant leased_at = io::now();
    EXPECT_EQ(pool.direct->query("COMMIT"), "C(COMMIT) Z(I)");
    EXPECT_GT(io::now() - leased_at, sql::SchemaLease::length / 2);

    EXPECT_EQ(after("DROP TABLE other.t"), "E(ERROR 42P01) Z(I)");
  });
}

TEST(KnownStatements, ALabelKeepsItsValueWhenThatIsRenamedBeforeTheFirstUse) {
  with_pool([](Pool& pool) {
    constexpr std::string_view due = "SELECT 'due'::state";
    pool.change("CREATE TYPE state AS ENUM ('due')");
    TestClient client = pool.log_in();
    ASSERT_TRUE(pool.learns(due));
    EXPECT_EQ(ask(client, preparation("s", due)), "1 Z(I)");
    pool.change("ALTER TYPE state RENAME VALUE 'due' TO 'late'; ALTER TYPE state ADD VALUE 'due'");
    EXPECT_EQ(ask(client, call("s")), "2 D(late) C(SELECT 1) Z(I)");
  });
}

TEST(KnownStatements, ANewPrimaryKeepsThePromiseOfTheOld) {
  with_pool([](Pool& pool) {
    TestClient client = pool.log_in();
    ASSERT_TRUE(pool.learns(everything));
    const io::Instant leased_at = io::now();
    pool.server.fail_over();
    EXPECT_EQ(pool.server.log_in().query("DROP TABLE t"), "C(DROP TABLE) Z(I)");
    EXPECT_GT(io::now() - leased_at, sql::SchemaLease::length);
    EXPECT_EQ(ask(client, preparation("s", everything)), "E(ERROR 42P01) Z(I)");
  });
}

TEST(KnownStatements, OnesThatNoPrimaryHasHeardOfOutliveAFailoverAndPaymentsRunOnce) {
  for (io::Duration delay = 0us; delay < 3ms; delay += 150us) {
    with_pool([&](Pool& pool) {
      TestClient client = pool.log_in();
      ASSERT_TRUE(pool.learns(insertion));
      for (int name = 0; name < 40; ++name)  // More than one commit could record.
        ASSERT_EQ(ask(client, preparation(fmt::to_string(name), insertion)), "1 Z(I)");
      client.send(call("39", {"2"}));
      io::sleep_for(delay).ignore();
      pool.server.fail_over();
      EXPECT_EQ(ask(client, ""), "2 C(INSERT 0 1) Z(I)");
      EXPECT_EQ(ask(client, call("0", {"4"})), "2 C(INSERT 0 1) Z(I)");
      EXPECT_EQ(pool.server.log_in().query("SELECT sum(n) FROM t"), "T D(7) C(SELECT 1) Z(I)");
    });
  }
}

TEST(KnownStatements, AClientCannotSendAnAdoption) {
  with_pool([](Pool& pool) {
    const std::string forged = pgwire::trunk::Adoption{"s", std::string(100, 'x')}.encode();
    TestClient client = pool.log_in();
    EXPECT_EQ(ask(client, forged), "E(FATAL 08P01) closed");
    EXPECT_EQ(ask(*pool.direct, forged), "E(FATAL 08P01) closed");
  });
}

}  // namespace
}  // namespace spillway::gateway
