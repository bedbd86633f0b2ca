#include "memory/node.h"

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"

namespace spillway::memory {
namespace {

using namespace std::chrono_literals;

TEST(MemoryNode, AHelloWithTooHighAnEpochKeepsThePrimaryOutOnlyForAWhile) {
  io::Simulation simulation(1);
  simulation.run([&] {
    io::Environment& environment = simulation.environment();
    const auto node = must(Node::start(environment, {{"test", 1}, ClusterId{1}, 1 * MiB}));
    const auto is_welcome = [&](uint64_t epoch) {
      const auto channel = must(io::Channel::connect(environment, node->address(), ClusterId{1},
                                                     io::Service::memory, io::no_deadline));
      CHECK_OK(channel->send({io::type_of(MessageKind::hello), bytes_of(Hello{.epoch = Epoch{epoch}})},
                             io::no_deadline));
      return must(channel->receive(io::no_deadline)).type == io::type_of(MessageKind::welcome);
    };
    EXPECT_FALSE(is_welcome(uint64_t{1} << 59));
    EXPECT_TRUE(is_welcome(5));
    EXPECT_TRUE(is_welcome(1'000'000));
    ASSERT_OK(io::sleep_for(6s));
    EXPECT_FALSE(is_welcome(5));
    ASSERT_OK(io::sleep_for(6s));
    EXPECT_TRUE(is_welcome(5));
  });
}

TEST(MemoryNode, KeepsNoBuffersForPrimariesThatFrozeLongBefore) {
  io::Simulation simulation(1);
  simulation.run([&] {
    io::Environment& environment = simulation.environment();
    const auto node = must(Node::start(environment, {{"test", 1}, ClusterId{1}, 1 * MiB}));
    std::vector<std::unique_ptr<io::Channel>> primaries;
    for (uint64_t epoch = 1; epoch <= 6; ++epoch) {
      io::Channel& channel = *primaries.emplace_back(must(io::Channel::connect(
          environment, node->address(), ClusterId{1}, io::Service::memory, io::no_deadline)));
      ASSERT_OK(channel.send({io::type_of(MessageKind::hello), bytes_of(Hello{.epoch = Epoch{epoch}})},
                             io::no_deadline));
      ASSERT_EQ(must(channel.receive(io::no_deadline)).type, io::type_of(MessageKind::welcome));
    }
    for (size_t index = 0; index < primaries.size(); ++index) {
      EXPECT_CODE(primaries[index]->receive(io::after(1s)), index < 4 ? Code::unavailable : Code::timed_out);
    }
  });
}

}  // namespace
}  // namespace spillway::memory
