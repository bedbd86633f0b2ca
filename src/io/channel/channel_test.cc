#include "io/channel/channel.h"

#include <gmock/gmock.h>

#include "base/testing/status_matchers.h"
#include "base/units.h"
#include "io/channel/channel_server.h"
#include "io/sim/simulation.h"
#include "io/tasks/sync.h"
#include "io/testing/any_environment.h"

namespace spillway::io {
namespace {

using namespace std::chrono_literals;

constexpr ClusterId cluster{7};

void echo(Channel& channel) {
  for (;;) {
    const Result<Message> message = channel.receive(no_deadline);
    if (!message.ok() || !channel.send(*message, no_deadline).ok()) return;
  }
}

std::unique_ptr<ChannelServer> serve(Environment& environment, ChannelServer::Handler handler,
                                     ChannelLimits limits = {}) {
  auto server = must(ChannelServer::listen(environment, {"127.0.0.1", 0}, cluster));
  server->serve(Service::log, std::move(handler), limits);
  return server;
}

std::unique_ptr<Channel> call(Environment& environment, const ChannelServer& server) {
  return must(Channel::connect(environment, server.address(), cluster, Service::log, no_deadline));
}

TEST_IN_BOTH_WORLDS(Channels);

TEST_P(Channels, MessagesFromManyWorkersArriveWholeAndInEachSendersOrder) {
  run([](Environment& environment) {
    constexpr uint64_t count = 300;
    const auto attachment = [](uint64_t number) {
      return std::string(number % 50 == 0 ? 2 * MiB : number, static_cast<char>(number));
    };
    const auto server = serve(environment, echo);
    const auto channel = call(environment, *server);
    TaskGroup senders(environment);
    for (MessageType sender = 0; sender < workers; ++sender) {
      senders.spawn_on(sender, [&, sender] {
        for (uint64_t number = 0; number < count; ++number) {
          if (number % 100 == 99) channel->move_to(sender);
          ASSERT_OK(channel->send({sender, bytes_of(number), attachment(number)}, no_deadline));
        }
      });
    }
    std::array<uint64_t, workers> expected{};
    for (size_t received = 0; received < workers * count; ++received) {
      const Message message = must(channel->receive(no_deadline));
      const uint64_t number = expected[message.type]++;
      ASSERT_EQ(message.payload, bytes_of(number));
      ASSERT_TRUE(message.attachment == attachment(number));
    }
  });
}

TEST_P(Channels, AHurriedMessageLeavesBeforeTheTasksThatWereReadyRun) {
  if (GetParam() == World::simulated) GTEST_SKIP() << "a simulated write may suspend";
  run([](Environment& environment) {
    const auto server = serve(environment, echo);
    const auto channel = call(environment, *server);
    channel->hurry();
    const auto send = [&] { return channel->send({.payload = "fetch"}, no_deadline); };
    ASSERT_OK(send());
    ASSERT_OK(channel->receive(no_deadline).status());

    TaskGroup clients(environment);
    clients.spawn([&] { EXPECT_EQ(channel->queued_bytes(), 0); });
    ASSERT_OK(send());
    clients.join();
    EXPECT_EQ(must(channel->receive(no_deadline)).payload, "fetch");
  });
}

TEST_P(Channels, AReceiveThatTimedOutLosesNothing) {
  run([](Environment& environment) {
    const auto server = serve(environment, echo);
    const auto channel = call(environment, *server);
    for (uint64_t number = 0; number < 200; ++number) {
      ASSERT_OK(channel->send({.payload = bytes_of(number)}, no_deadline));
      Result<Message> reply = channel->receive(now());
      while (reply.status().is(Code::timed_out)) reply = channel->receive(after(20us));
      ASSERT_EQ(must(reply).payload, bytes_of(number));
    }
  });
}

TEST_P(Channels, TheQueueToAStuckPeerIsBounded) {
  run([](Environment& environment) {
    const auto server = serve(environment, [](Channel&) { sleep_until(no_deadline).ignore(); });
    const auto channel = call(environment, *server);
    const std::string chunk(64 * KiB, 'x');
    while (channel->send({.attachment = chunk}, after(50ms)).ok()) {
      ASSERT_LE(channel->queued_bytes(), ChannelLimits().send_queue_bytes + 2 * chunk.size());
    }
    EXPECT_TRUE(channel->is_open());
    server->stop();
    EXPECT_CODE(channel->receive(no_deadline), Code::unavailable);
    EXPECT_CODE(channel->send({}, no_deadline), Code::unavailable);
  });
}

TEST_P(Channels, StrangersAndUnknownServicesAreRefused) {
  run([](Environment& environment) {
    const auto server = serve(environment, [](Channel&) { ADD_FAILURE(); });
    const Address address = server->address();
    EXPECT_CODE(Channel::connect(environment, address, ClusterId{8}, Service::log, no_deadline),
                Code::not_permitted);
    EXPECT_CODE(Channel::connect(environment, address, cluster, Service::pages, no_deadline),
                Code::unavailable);
  });
}

TEST_P(Channels, AnOversizedMessageFailsTheChannel) {
  run([](Environment& environment) {
    const auto refuse = [](Channel& channel) { EXPECT_CODE(channel.receive(no_deadline), Code::too_large); };
    const auto server = serve(environment, refuse, {.message_bytes = 4});
    const auto channel = call(environment, *server);
    ASSERT_OK(channel->send({.payload = "12345"}, no_deadline));
    EXPECT_CODE(channel->receive(no_deadline), Code::unavailable);
  });
}

TEST(ChannelServer, LeavesHalfOfFewDescriptorsToTheRestOfTheNode) {
  Simulation simulation(1);
  simulation.run([&] {
    Machine& host = simulation.add_machine("host");
    host.set_descriptor_limit(40);
    std::unique_ptr<ChannelServer> server = host.run([&] { return serve(host, echo); });
    std::vector<std::unique_ptr<Socket>> strangers;
    while (strangers.size() < 60)
      strangers.push_back(must(host.network().connect(server->address(), no_deadline)));
    ASSERT_OK(sleep_for(1s));

    const auto is_held = [](const std::unique_ptr<Socket>& socket) {
      std::array<char, 1> byte{};
      Status status;
      while (status.ok()) status = socket->read_exactly(byte, after(1ms));
      return status.is(Code::timed_out);
    };
    EXPECT_LE(std::ranges::count_if(strangers, is_held), 21);
    EXPECT_TRUE(call(host, *server)->is_open());
  });
}

TEST_P(Channels, DamageToAnyByteOfHeaderOrPayloadIsNoticed) {
  run([](Environment& environment) {
    const auto listener = must(environment.network().listen({"127.0.0.1", 0}));
    const auto dial = [&] { return must(environment.network().connect(listener->address(), no_deadline)); };
    Channel sender(environment, dial(), {});
    ASSERT_OK(sender.send({.type = 3, .payload = "payload"}, no_deadline));
    std::string frame(16 + 7, '\0');
    ASSERT_OK(must(listener->accept(no_deadline))->read_exactly(frame, no_deadline));

    for (size_t position = 0; position < frame.size(); ++position) {
      std::string damaged = frame;
      damaged[position] ^= 0x10;
      const auto socket = dial();
      ASSERT_OK(socket->write(damaged, no_deadline));
      Channel receiver(environment, must(listener->accept(no_deadline)), {});
      EXPECT_CODE(receiver.receive(no_deadline), Code::corrupt) << position;
    }
  });
}

}  // namespace
}  // namespace spillway::io
