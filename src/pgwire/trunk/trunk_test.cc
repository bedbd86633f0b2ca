// N10 and N13: what a trunk does with its frames, and with gateways and clients that misbehave.
#include <gmock/gmock.h>

#include "pgwire/testing/test_gateway.h"

namespace spillway::pgwire {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr std::string_view one = "T D(1) C(SELECT 1) Z(I)";

template <typename Story>
void with_trunk(Story story, ServerOptions options = {}) {
  with_server(std::move(options), [&](TestServer& server) {
    TestGateway gateway(server);
    story(server, gateway);
  });
}

TEST(Trunk, AClientThatReadsNothingDelaysNoOtherAndGetsNoMoreThanItsCredit) {
  with_trunk([](TestServer& /*server*/, TestGateway& gateway) {
    TestClient slow = gateway.log_in();
    TestClient other = gateway.log_in();
    slow.send(query_message("SELECT repeat('x', 1000) FROM generate_series(1, 500)"));
    ASSERT_OK(io::sleep_for(1s));
    EXPECT_EQ(other.query("SELECT 1"), one);
    EXPECT_EQ(gateway.stream().replies.size(), TestGateway::reply_window_bytes);
    EXPECT_THAT(slow.replies(), testing::EndsWith("C(SELECT 500) Z(I)"));
  });
}

TEST(Trunk, ASessionThatIsBusyGivesNoCreditAndALargeRequestGetsIt) {
  with_trunk([](TestServer& /*server*/, TestGateway& gateway) {
    TestClient client = gateway.log_in();
    client.send(query_message("SELECT pg_sleep(1)") + frame('d', std::string(1 * MiB, 'x')) +
                query_message("SELECT 1"));
    ASSERT_OK(io::sleep_for(500ms));
    const uint64_t sent = gateway.stream().sent;
    EXPECT_LE(sent, trunk::first_request_limit + 2 * KiB);  // It has read a kilobyte, and its login.
    ASSERT_OK(io::sleep_for(400ms));
    EXPECT_EQ(gateway.stream().sent, sent);
    client.replies();
    EXPECT_EQ(client.replies(), one);
  });
}

// TR3.
TEST(Trunk, AMalformedMessageEndsItsClientAlone) {
  with_trunk([](TestServer& /*server*/, TestGateway& gateway) {
    TestClient wild = gateway.log_in();
    TestClient other = gateway.log_in();
    wild.send(frame('?'));
    EXPECT_EQ(wild.replies(), "E(FATAL 08P01) closed");
    EXPECT_EQ(other.query("SELECT 1"), one);
  });
}

TEST(Trunk, AFrameAgainstTheProtocolEndsTheConnectionAndItsSessions) {
  const std::string too_much(trunk::first_request_limit, 'x');
  constexpr trunk::StreamId taken{0};
  constexpr trunk::StreamId unused{1};
  for (const trunk::GatewayFrame& wrong : std::initializer_list<trunk::GatewayFrame>{
           trunk::Hello{}, trunk::Open{.stream = taken, .host = "::1"},
           trunk::Open{.stream = unused, .host = "a\nb"},
           trunk::Open{.stream = trunk::StreamId{trunk::max_streams}, .host = "::1"},
           trunk::Resume{.stream = unused}, trunk::Data{.stream = taken, .bytes = too_much},
           trunk::Data{.stream = taken, .received = 1 * MiB}}) {
    with_trunk([&](TestServer& server, TestGateway& gateway) {
      gateway.log_in().query("SELECT pg_advisory_lock(1)");
      gateway.send(wrong);
      ASSERT_OK(io::sleep_for(100ms));
      EXPECT_FALSE(gateway.is_connected()) << wrong.index();
      EXPECT_EQ(server.log_in().query("SELECT pg_try_advisory_lock(1)::int"), one);
    });
  }
}

TEST(Trunk, AGatewayThatDoesNotGreetIsRefused) {
  with_trunk([](TestServer& /*server*/, TestGateway& gateway) {
    EXPECT_THAT(gateway.greet(trunk::Cancel{}), HasSubstr("proper greeting"));
  });
}

TEST(Trunk, AStandbyKeepsAGatewayWaitingUntilItLeads) {
  with_trunk([](TestServer& server, TestGateway& gateway) {
    server.server->stand_by();
    io::TaskGroup later(server.machine);
    later.spawn([&] {
      if (io::sleep_for(3s).ok()) server.server->lead(*server.engine);
    });
    const io::Instant start = io::now();
    EXPECT_EQ(gateway.greet(trunk::Hello{}), "welcome");
    EXPECT_THAT(io::now() - start, testing::AllOf(testing::Ge(3s), testing::Lt(3050ms)));
  });
}

TEST(Trunk, ACancelKeyWorksFromAnywhereAndAfterAFailover) {
  with_trunk([](TestServer& server, TestGateway& gateway) {
    TestClient client = gateway.log_in();
    gateway.fail_over();
    client.query("");
    const auto [id, secret] = gateway.stream().key;
    client.send(query_message("SELECT pg_sleep(60)"));
    gateway.send(trunk::Cancel{1, static_cast<uint32_t>(id), static_cast<uint32_t>(secret) + 1});
    EXPECT_EQ(client.replies(), "silence");
    server.connect().send(client.cancel_packet());
    EXPECT_EQ(client.replies(), "T E(ERROR 57014) Z(I)");

    client.send(query_message("SELECT pg_sleep(60)"));
    gateway.send(trunk::Cancel{2, static_cast<uint32_t>(id), static_cast<uint32_t>(secret)});
    EXPECT_THAT(client.replies(), testing::EndsWith("E(ERROR 57014) Z(I)"));
  });
}

TEST(Trunk, ASilentGatewayOrClientHoldsALockForThreeSecondsAtMost) {
  for (const std::string_view who : {"gateway", "client", "nobody"}) {
    with_trunk([&](TestServer& server, TestGateway& gateway) {
      TestClient holder = gateway.log_in("-c idle_blocker_timeout=0");
      holder.query("BEGIN; SELECT pg_advisory_xact_lock(1)");
      if (who == "gateway") gateway.fall_silent();
      if (who == "client") gateway.stream().silence = {.length_ms = 60'000, .is_despite_probes = true};
      TestClient waiter = server.log_in();
      waiter.send(query_message("SELECT 1 FROM pg_advisory_xact_lock(1)"));
      EXPECT_EQ(waiter.replies(3s), who == "nobody" ? "silence" : one) << who;
    });
  }
}

TEST(Trunk, TheRulesOfALoginGoByTheRealClient) {
  with_trunk([](TestServer& /*server*/, TestGateway& gateway) {
    EXPECT_EQ(gateway.open({.host = "192.0.2.1", .is_encrypted = true}).log_in(), "E(FATAL 28000) closed");
  });
  with_trunk(
      [](TestServer& /*server*/, TestGateway& gateway) {
        EXPECT_EQ(gateway.open({.host = "192.0.2.1"}).log_in(), "E(FATAL 28000) closed");
        const auto offer_to = [&](const trunk::Open& frame) {
          TestClient client = gateway.open(frame);
          client.send(startup_packet());
          return must(client.next_message(1s));
        };
        EXPECT_THAT(offer_to({.host = "127.0.0.1"}), testing::Not(HasSubstr("PLUS")));
        EXPECT_THAT(offer_to({.host = "192.0.2.1", .is_encrypted = true, .certificate_hash = "hash"}),
                    HasSubstr("SCRAM-SHA-256-PLUS"));
      },
      {.password = "secret"});
}

}  // namespace
}  // namespace spillway::pgwire
