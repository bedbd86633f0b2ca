// The gateway against database nodes that follow a script. test/gateway has it against real ones.
#include "gateway/gateway.h"

#include <gmock/gmock.h>

#include "base/testing/status_matchers.h"
#include "gateway/stream.h"
#include "gateway/testing/scripted_node.h"
#include "io/sim/simulation.h"
#include "pgwire/testing/test_client.h"

namespace spillway::gateway {
namespace {

using namespace std::chrono_literals;
using frames::StreamId;
using pgwire::frame;
using pgwire::query_message;
using pgwire::TestClient;
using testing::HasSubstr;

constexpr ClusterId cluster{7};
constexpr StreamId first{0};
constexpr StreamId second{1};
const std::string ready = frame('Z', "I");
const std::string done = frame('C', std::string("DONE") + '\0');
const std::string pay = query_message("pay");
const uint64_t login_bytes = pgwire::startup_packet().size();
constexpr uint64_t greeting_bytes = 19;

void wait(io::Duration time) { io::sleep_for(time).ignore(); }

// Node `a` leads, and `b` stands by.
struct Scene {
  Scene(io::Simulation& simulation, Options options)
      : simulation(simulation),
        a(simulation.add_machine("a"), cluster),
        b(simulation.add_machine("b"), cluster),
        machine(simulation.add_machine("gateway")) {
    options.cluster = cluster;
    options.listen = {"gateway", 5432};
    if (!options.databases) options.databases = [this] { return std::vector{a.address(), b.address()}; };
    gateway = machine.run([&] { return must(Gateway::start(machine, options)); });
    a.lead(Epoch{1});
    wait(50ms);
  }

  TestClient connect() const { return {simulation.environment(), gateway->address()}; }

  TestClient log_in(StreamId stream = first, Bytes changes = {}) {
    TestClient client = connect();
    client.send(pgwire::startup_packet());
    EXPECT_THAT(a.frames(), testing::StartsWith(fmt::format("Open({0}) Data({0},", raw(stream))));
    const uint32_t backend = 100 + raw(stream);
    const std::string key = frame('K', std::string(bytes_of(big_endian(backend))) + std::string(4, '\0'));
    a.send({frames::Admitted{stream, backend, 0}, frames::Reply{stream, key + ready},
            frames::Mark{stream, login_bytes, "in", changes}});
    EXPECT_EQ(client.replies(), "K Z(I)");
    a.take_data();
    return client;
  }

  void fail_over() {
    a.stand_by();
    b.lead(Epoch{2});
  }

  io::Simulation& simulation;
  ScriptedNode a;
  ScriptedNode b;
  io::Machine& machine;
  std::unique_ptr<Gateway> gateway;
};

void with_scene(Options options, const std::function<void(Scene&)>& story) {
  io::Simulation simulation(1);
  simulation.run([&] {
    Scene scene(simulation, std::move(options));
    story(scene);
    scene.a.machine().resume();
  });
}

void with_scene(const std::function<void(Scene&)>& story) { with_scene({}, story); }

TEST(Gateway, EachClientGetsItsOwnReplies) {
  with_scene([](Scene& scene) {
    TestClient one = scene.log_in(first);
    TestClient other = scene.log_in(second);
    scene.a.send({frames::Reply{second, done}, frames::Reply{first, ready}, frames::Reply{second, ready},
                  frames::Reply{StreamId{9}, ready}});
    EXPECT_EQ(one.replies(), "Z(I)");
    EXPECT_EQ(other.replies(), "C(DONE) Z(I)");
  });
}

TEST(Gateway, ANewClientGetsNoLateReplyOfOneThatHasLeft) {
  with_scene([](Scene& scene) {
    std::optional<TestClient> leaver = scene.log_in(first);
    scene.a.send({frames::Reply{first, std::string(Stream::reply_window_bytes, 'x')}});  // Beyond its credit.
    EXPECT_EQ(leaver->replies(), "E(FATAL 57P01) closed");
    leaver.reset();
    EXPECT_EQ(scene.a.frames(), "Close(0)");

    TestClient next = scene.log_in(second);
    scene.a.send({frames::Reply{first, done + ready}, frames::Closed{first}});
    EXPECT_EQ(next.replies(), "silence");
    scene.log_in(first);
  });
}

TEST(Gateway, WhatAClientSentBeforeItLeftStillRuns) {
  with_scene([](Scene& scene) {
    scene.log_in().send(pay);
    EXPECT_THAT(scene.a.frames(), testing::EndsWith("Close(0,reading)"));
    EXPECT_EQ(scene.a.take_data(), pay);
  });
}

TEST(Gateway, ARequestWaitsForCompanyOnlyOnABusyLinkAndOutsideATransaction) {
  with_scene([](Scene& scene) {
    scene.simulation.network().set_delay({10us, 10us});
    std::vector<TestClient> clients;
    for (uint32_t id = 0; id < 40; ++id) clients.push_back(scene.log_in(StreamId{id}));
    scene.a.send({frames::Reply{first, frame('Z', "T")}, frames::Mark{first, login_bytes, "open"}});
    scene.a.frames();
    const auto arrives_within = [&](TestClient& client, io::Duration time) {
      client.send(pay);
      wait(time);
      const bool has_arrived = !scene.a.take_data().empty();
      wait(500us);
      EXPECT_EQ(scene.a.take_data().empty(), has_arrived);
      return has_arrived;
    };
    EXPECT_TRUE(arrives_within(clients[1], 200us));
    for (size_t id = 2; id < 39; ++id) arrives_within(clients[id], 200us);
    EXPECT_FALSE(arrives_within(clients[39], 200us));
    EXPECT_TRUE(arrives_within(clients[0], 200us));
  });
}

TEST(Gateway, AFrozenPrimaryIsLeftAsSoonAsAnotherNodeLeads) {
  with_scene([](Scene& scene) {
    std::string changes;
    frames::SavedSession::put_change(changes, "ticket", "valid");
    TestClient client = scene.log_in(first, changes);
    scene.a.machine().pause();
    client.send(pay);
    wait(10ms);
    scene.b.lead(Epoch{2});
    EXPECT_EQ(scene.b.frames(), fmt::format("Resume(0,in,{0},{1},{0})", login_bytes, greeting_bytes));
    EXPECT_EQ(scene.b.last_resumed_state(), changes);

    scene.b.send({frames::Resumed{first, login_bytes, 1 * MiB}});
    scene.b.frames();
    EXPECT_EQ(scene.b.take_data(), pay);
    scene.b.send({frames::Reply{first, done + ready}, frames::Mark{first, login_bytes + pay.size(), "paid"}});
    EXPECT_EQ(client.replies(), "C(DONE) Z(I)");

    scene.a.machine().resume();  // It still believes that it leads.
    wait(2s);
    EXPECT_EQ(client.replies(), "silence");
    EXPECT_EQ(scene.b.hellos(), 1U);
    EXPECT_THAT(scene.a.frames(), testing::Not(HasSubstr("Resume")));
  });
}

TEST(Gateway, ARequestThatTheSuccessorAnswersFromItsOutcomeIsNotSentAgain) {
  with_scene([](Scene& scene) {
    TestClient client = scene.log_in();
    const std::string refund = query_message("refund");
    client.send(pay + refund);
    scene.a.frames();
    scene.fail_over();
    scene.b.frames();
    scene.b.send(
        {frames::Reply{first, done + ready}, frames::Resumed{first, login_bytes + pay.size(), 1 * MiB}});
    scene.b.frames();
    EXPECT_EQ(scene.b.take_data(), refund);
    EXPECT_EQ(client.replies(), "C(DONE) Z(I)");
  });
}

TEST(Gateway, IdleSessionsAreResumedBitByBitUnlessTheirClientsSpeak) {
  with_scene([](Scene& scene) {
    std::vector<TestClient> clients;
    for (uint32_t id = 0; id < 350; ++id) clients.push_back(scene.log_in(StreamId{id}));
    clients[349].send(pay);
    scene.a.frames();
    scene.fail_over();
    const std::string at_once = scene.b.frames();
    EXPECT_THAT(at_once, testing::StartsWith("Resume(349,"));
    EXPECT_THAT(at_once, testing::Not(HasSubstr("Resume(300,")));
    clients[348].send(pay);
    EXPECT_THAT(scene.b.frames(), HasSubstr("Resume(348,"));
    wait(400ms);
    EXPECT_THAT(scene.b.frames(), HasSubstr("Resume(347,"));
  });
}

TEST(Gateway, APauseOfThePrimaryCostsNoSession) {
  with_scene([](Scene& scene) {
    const TestClient client = scene.log_in();
    scene.a.machine().pause();
    wait(8s);
    EXPECT_EQ(scene.gateway->trouble(), "finds no primary");
    scene.a.machine().resume();
    wait(2s);
    EXPECT_TRUE(scene.gateway->has_primary());
    EXPECT_EQ(scene.a.hellos(), 1U);
    EXPECT_EQ(scene.a.frames(), "");
  });
}

TEST(Gateway, TwoNamesOfOneNodeDoNotFightOverTheTrunk) {
  io::Simulation simulation(1);
  simulation.run([&] {
    Scene scene(simulation, {});
    scene.b.lead(Epoch{1});
    wait(5s);
    EXPECT_TRUE(scene.gateway->has_primary());
    EXPECT_EQ(scene.a.hellos() + scene.b.hellos(), 2U);
  });
}

TEST(Gateway, AMalformedBatchIsDroppedWhole) {
  with_scene([](Scene& scene) {
    TestClient client = scene.log_in();
    std::string batch;
    frames::put_primary_frame(batch, frames::Reply{first, done + ready});
    scene.a.send_raw(batch + "\xff");
    EXPECT_EQ(client.replies(), "silence");
    EXPECT_THAT(scene.a.frames(), HasSubstr(fmt::format(",{},", greeting_bytes)));
  });
}

TEST(Gateway, HalfAShortReplyIsDroppedButHalfALongOneEndsTheClient) {
  with_scene([](Scene& scene) {
    TestClient one = scene.log_in(first);
    TestClient other = scene.log_in(second);
    const std::string long_row = frame('D', std::string(100 * KiB, 'x'));
    scene.a.send({frames::Reply{first, done + done.substr(0, 7)},
                  frames::Reply{second, long_row.substr(0, 50 * KiB)}});
    scene.a.frames();
    scene.fail_over();
    EXPECT_EQ(scene.b.frames(),
              fmt::format("Resume(0,in,{0},{1},{0})", login_bytes, greeting_bytes + done.size()));
    scene.b.send({frames::Resumed{first, login_bytes, 1 * MiB}, frames::Reply{first, ready}});
    EXPECT_EQ(one.replies(), "C(DONE) Z(I)");
    EXPECT_EQ(other.drain(), long_row.substr(0, 50 * KiB));
  });
}

TEST(Gateway, ALoginIsBegunAgainOnlyIfItHasHadNoReply) {
  with_scene([](Scene& scene) {
    TestClient eager = scene.connect();
    eager.send(pgwire::startup_packet() + pay);
    scene.a.frames();
    EXPECT_EQ(scene.a.take_data(), pgwire::startup_packet());  // Else it might commit on both nodes.
    TestClient challenged = scene.connect();
    challenged.send(pgwire::startup_packet());
    scene.a.frames();
    scene.a.send({frames::Reply{second, frame('R', "sasl")}});
    scene.a.frames();

    scene.fail_over();
    EXPECT_EQ(scene.b.frames(), fmt::format("Open(0) Data(0,{})", login_bytes));
    EXPECT_EQ(challenged.replies(), "R E(FATAL 57P03) closed");
  });
}

// ST3.
TEST(Gateway, ALoginThatIsInterruptedIsInDoubtOnlyIfARequestWasSentBehindIt) {
  for (const auto& [request, state] : {std::pair{pay, "08007"}, {"", "57P03"}}) {
    with_scene([&](Scene& scene) {
      TestClient client = scene.connect();
      client.send(pgwire::startup_packet());
      for (const std::string& answer : {frame('p', "nonce"), frame('p', "proof") + request}) {
        scene.a.frames();
        scene.a.send({frames::Reply{first, frame('R', "sasl")}});
        ASSERT_OK(client.next_message(1s));
        client.send(answer);
      }
      scene.a.frames();
      scene.fail_over();
      EXPECT_EQ(client.replies(), fmt::format("E(FATAL {}) closed", state));
    });
  }
}

// ST3.
TEST(Gateway, ACommitThatLacksItsReadyForQueryIsInDoubt) {
  with_scene({.hold_timeout = 1s}, [](Scene& scene) {
    TestClient client = scene.log_in();
    client.send(pay);
    scene.a.frames();
    scene.a.send(
        {frames::Reply{first, done},
         frames::Mark{.stream = first, .answered = login_bytes + pay.size(), .has_committed = true}});
    scene.a.frames();
    scene.a.stand_by();
    wait(100ms);
    client.send(frame('S'));
    EXPECT_EQ(client.replies(5s), "C(DONE) E(FATAL 08007) closed");
  });
}

TEST(Gateway, LongRepliesAreAcknowledgedWhileLaterRequestsRun) {
  with_scene([](Scene& scene) {
    TestClient client = scene.log_in();
    client.send(pay + pay);
    scene.a.frames();
    scene.a.send({frames::Reply{first, frame('D', std::string(4000, 'x')) + ready},
                  frames::Mark{first, login_bytes + pay.size()}});
    EXPECT_EQ(scene.a.frames(), "Data(0,0)");
  });
}

TEST(Gateway, AfterTheHoldTimeoutOnlyARequestThatWasSentIsInDoubt) {
  with_scene({.hold_timeout = 10s}, [](Scene& scene) {
    TestClient sent = scene.log_in(first);
    TestClient held = scene.log_in(second);
    TestClient idle = scene.log_in(StreamId{2});
    sent.send(pay);
    scene.a.frames();
    scene.a.stand_by();
    wait(10ms);
    held.send(pay);
    EXPECT_EQ(sent.replies(9s), "silence");
    EXPECT_EQ(sent.replies(2s), "E(FATAL 08007) closed");
    EXPECT_EQ(held.replies(), "E(FATAL 57P01) closed");
    TestClient newcomer = scene.connect();
    newcomer.send(pgwire::startup_packet());
    EXPECT_EQ(newcomer.replies(11s), "E(FATAL 57P03) closed");
    EXPECT_EQ(idle.replies(1min), "silence");
  });
}

TEST(Gateway, ThePaymentOfAClientThatGaveUpDuringAnOutageNeverRuns) {
  with_scene([](Scene& scene) {
    std::optional<TestClient> client = scene.log_in();
    scene.a.stand_by();
    wait(10ms);
    client->send(pay);
    client.reset();
    wait(10ms);
    scene.b.lead(Epoch{2});
    EXPECT_EQ(scene.b.frames(), "");
  });
}

TEST(Gateway, AStreamThatThePrimaryGivesBackIsResumed) {
  with_scene([](Scene& scene) {
    const TestClient client = scene.log_in();
    scene.a.send({frames::Closed{first, /*may_resume=*/true}});
    wait(200ms);
    EXPECT_THAT(scene.a.frames(), testing::StartsWith("Resume(0,"));
  });
}

TEST(Gateway, RequestsWaitInTheClientUntilThereIsCredit) {
  with_scene([](Scene& scene) {
    TestClient client = scene.log_in();
    const std::string flood = query_message(std::string(4 * MiB, ' '));
    io::TaskGroup sender(scene.simulation.environment());
    sender.spawn([&] { client.send(flood); });
    wait(1s);
    std::string data = scene.a.take_data();
    EXPECT_EQ(login_bytes + data.size(), frames::first_request_limit);
    EXPECT_EQ(sender.size(), 1U);

    scene.a.send({frames::Credit{first, 8 * MiB}});
    wait(1s);
    EXPECT_TRUE(data + scene.a.take_data() == flood);
    scene.fail_over();
    EXPECT_EQ(scene.b.frames(), fmt::format("Resume(0,in,{0},{1},{0})", login_bytes, greeting_bytes));
  });
}

TEST(Gateway, ThePrimaryHearsOfAClientThatLeavesWhileItsRequestsWaitForCredit) {
  with_scene([](Scene& scene) {
    for (const size_t bytes : {20 * KiB, 200 * KiB}) {
      const StreamId stream = bytes == 20 * KiB ? first : second;
      scene.log_in(stream).send(query_message(std::string(bytes, ' ')));
      wait(600ms);
      EXPECT_THAT(scene.a.frames(), testing::EndsWith(fmt::format("Close({})", raw(stream))));
    }
  });
}

TEST(Gateway, ARequestBeyondTheBudgetIsCarriedButNotKept) {
  with_scene({.large_request_budget_bytes = 1 * MiB}, [](Scene& scene) {
    TestClient client = scene.log_in();
    scene.a.send({frames::Credit{first, 8 * MiB}});
    const std::string flood = query_message(std::string(4 * MiB, ' '));
    client.send(flood);
    wait(1s);
    EXPECT_TRUE(scene.a.take_data() == flood);
    scene.fail_over();
    EXPECT_THAT(scene.b.frames(), testing::Not(testing::EndsWith(fmt::format(",{})", login_bytes))));
    scene.b.send({frames::Resumed{first, login_bytes, 8 * MiB}});
    EXPECT_EQ(client.replies(), "E(FATAL 08007) closed");
  });
}

TEST(Gateway, ARequestBehindAShortCopyIsKept) {
  with_scene([](Scene& scene) {
    TestClient client = scene.log_in(first);
    const std::string copy = query_message("COPY t TO STDOUT");
    const uint64_t end_of_copy = login_bytes + copy.size();
    client.send(copy + pay);
    scene.a.frames();
    scene.a.send({frames::Reply{first, frame('H')}});
    wait(10ms);
    scene.a.send({frames::Reply{first, ready}, frames::Mark{first, end_of_copy, "copied"}});
    wait(10ms);
    scene.fail_over();
    EXPECT_THAT(scene.b.frames(), testing::EndsWith(fmt::format(",{})", end_of_copy)));
  });
}

TEST(Gateway, AClientThatDoesNotReadGetsNoMoreCreditAndDelaysNoOther) {
  with_scene([](Scene& scene) {
    TestClient slow = scene.log_in(first);
    TestClient other = scene.log_in(second);
    const std::string row = frame('d', std::string(Stream::reply_window_bytes / 2, 'x'));
    size_t rows = 0;
    do {
      scene.a.send({frames::Reply{first, row}});
      ++rows;
    } while (scene.a.frames() == "Credit(0)" && rows < 100);
    EXPECT_LT(rows * row.size(), 2 * MiB);
    scene.a.send({frames::Reply{second, ready}});
    EXPECT_EQ(other.replies(10ms), "Z(I)");
    EXPECT_EQ(slow.drain().size(), rows * row.size());
    EXPECT_THAT(scene.a.frames(), HasSubstr("Credit(0)"));
  });
}

TEST(Gateway, ACancelRequestStaysOpenUntilThePrimaryHasActedOnIt) {
  with_scene([](Scene& scene) {
    const TestClient client = scene.log_in();
    TestClient canceller = scene.connect();
    canceller.send(client.cancel_packet());
    EXPECT_EQ(scene.a.frames(), "Cancel(1,100)");
    EXPECT_EQ(canceller.replies(20s), "silence");
    scene.a.send({frames::Cancelled{1}});
    EXPECT_EQ(canceller.replies(), "closed");
  });
}

TEST(Gateway, ARequestThatWasCancelledDuringAnOutageIsResumedAsSuch) {
  with_scene([](Scene& scene) {
    TestClient client = scene.log_in();
    client.send(pay);
    scene.a.stand_by();
    wait(10ms);
    TestClient canceller = scene.connect();
    canceller.send(client.cancel_packet());
    EXPECT_EQ(canceller.replies(), "closed");
    scene.b.lead(Epoch{2});
    EXPECT_THAT(scene.b.frames(), testing::EndsWith(",cancelled)"));
  });
}

TEST(Gateway, ACancelRequestThatHasStoppedOneRequestSparesTheNext) {
  with_scene([](Scene& scene) {
    TestClient client = scene.log_in(first);
    client.send(pay + pay);
    scene.a.frames();
    TestClient canceller = scene.connect();
    canceller.send(client.cancel_packet());
    EXPECT_EQ(scene.a.frames(), "Cancel(1,100)");
    scene.a.send({frames::Cancelled{1}, frames::Reply{first, frame('E', std::string(1, '\0')) + ready},
                  frames::Mark{first, login_bytes + pay.size(), "stopped"}});
    wait(10ms);
    scene.b.lead(Epoch{2});
    EXPECT_THAT(scene.b.frames(),
                testing::AllOf(testing::HasSubstr("Resume"), testing::Not(testing::HasSubstr("cancelled"))));
  });
}

TEST(Gateway, ABadGreetingOrAClientTooManyIsTurnedAwayAlone) {
  with_scene({.max_connections = 1}, [](Scene& scene) {
    TestClient garbled = scene.connect();
    garbled.send("GET / HTTP/1.1\r\n\r\n");
    EXPECT_EQ(garbled.replies(), "E(FATAL 08P01) closed");
    const TestClient client = scene.log_in();
    EXPECT_EQ(scene.connect().log_in(), "E(FATAL 53300) closed");
    EXPECT_EQ(scene.a.frames(), "");
  });
}

TEST(Gateway, DrainingClosesAClientOnlyBetweenTransactions) {
  with_scene({.drain_timeout = 10s}, [](Scene& scene) {
    TestClient idle = scene.log_in(first);
    TestClient busy = scene.log_in(second);
    scene.a.send({frames::Reply{second, frame('Z', "T")}, frames::Mark{second, login_bytes, "open"}});
    EXPECT_EQ(busy.replies(), "Z(T)");
    io::TaskGroup draining(scene.machine);
    draining.spawn([&] { scene.gateway->drain(); });
    EXPECT_EQ(idle.replies(9s), "silence");
    EXPECT_FALSE(scene.simulation.environment().network().connect({"gateway", 5432}, io::after(1s)).ok());
    EXPECT_EQ(idle.replies(2s), "E(FATAL 57P01) closed");

    busy.send(pay);
    scene.a.frames();
    scene.a.send(
        {frames::Reply{second, done + ready}, frames::Mark{second, login_bytes + pay.size(), "paid"}});
    EXPECT_EQ(busy.replies(), "C(DONE) Z(I)");
    EXPECT_EQ(busy.replies(), "E(FATAL 57P01) closed");
    EXPECT_OK(draining.join_until(io::after(100ms)));
  });
}

TEST(Gateway, DrainingWaitsForARequestThatWasFlushedMidway) {
  with_scene({.drain_timeout = 1s}, [](Scene& scene) {
    TestClient client = scene.log_in();
    client.send(pay);
    scene.a.frames();
    scene.a.send({frames::Reply{first, done}, frames::Mark{first, login_bytes + pay.size()}});
    io::TaskGroup draining(scene.machine);
    draining.spawn([&] { scene.gateway->drain(); });
    EXPECT_EQ(client.replies(3s), "C(DONE) silence");
    scene.a.send({frames::Reply{first, ready}});
    EXPECT_EQ(client.replies(), "Z(I)");
    EXPECT_EQ(client.replies(), "E(FATAL 57P01) closed");
  });
}

TEST(MessageWalker, FindsTheSameEndsHoweverTheBytesAreCut) {
  const std::string bytes = frame('1') + done + frame('D', std::string(300, 'x')) + frame('Z', "T");
  for (size_t piece = 1; piece <= bytes.size(); ++piece) {
    MessageWalker walker;
    std::string types;
    char last = 0;
    for (size_t at = 0; at < bytes.size(); at += piece) {
      walker.walk(Bytes(bytes).substr(at, piece), [&](char type, char last_byte) {
        types += type;
        last = last_byte;
      });
    }
    ASSERT_EQ(types + last, "1CDZT") << piece;
    ASSERT_EQ(walker.torn_bytes(), 0U);
  }
}

}  // namespace
}  // namespace spillway::gateway
