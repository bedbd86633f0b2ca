// What the runtime's primitives cost. journal/io-model.md discusses the results.
#include <benchmark/benchmark.h>

#include "base/check.h"
#include "io/channel/channel_server.h"
#include "io/channel/noise.h"
#include "io/real/environment.h"

namespace spillway::io {
namespace {

using namespace std::chrono_literals;

// Two tasks wake each other, among 5,000 others that sleep with a deadline.
void wake_and_back(benchmark::State& state, size_t partner_worker, bool with_deadline) {
  RealEnvironment environment({.workers = 2});
  environment.run([&] {
    const auto wait = [&](Wakeup& wakeup) {
      const bool woken = wakeup.wait(with_deadline ? after(1s) : no_deadline).ok();
      wakeup.reset();
      return woken;
    };
    Wakeup ping;
    Wakeup pong;
    TaskGroup group(environment);
    for (int sleeper = 0; sleeper < 5000; ++sleeper) group.spawn([] { sleep_for(1h).ignore(); });
    group.spawn_on(partner_worker, [&] {
      while (wait(ping)) pong.wake();
    });
    CHECK_OK(sleep_for(50ms));
    for (auto _ : state) {
      ping.wake();
      wait(pong);
    }
  });
}
BENCHMARK_CAPTURE(wake_and_back, same_worker, 0, false)->MeasureProcessCPUTime()->UseRealTime();
BENCHMARK_CAPTURE(wake_and_back, same_worker_with_deadline, 0, true)->MeasureProcessCPUTime()->UseRealTime();
BENCHMARK_CAPTURE(wake_and_back, other_worker, 1, true)->MeasureProcessCPUTime()->UseRealTime();

void spawn_and_join(benchmark::State& state) {
  RealEnvironment environment;
  environment.run([&] {
    TaskGroup group(environment);
    for (auto _ : state) {
      group.spawn([] {});
      group.join();
    }
  });
}
BENCHMARK(spawn_and_join)->MeasureProcessCPUTime()->UseRealTime();

Credentials storage_credentials(bool encrypts) {
  return {.keyring = Keyring::derive("benchmark", Principal::storage), .encrypts_on_loopback = encrypts};
}

// Sends `batch` messages over loopback, and waits for their echoes. So each is encrypted twice, if at all.
void channel_round_trip(benchmark::State& state) {
  const int64_t batch = state.range(0);
  RealEnvironment environment({.workers = 2, .credentials = storage_credentials(state.range(2) != 0)});
  environment.run([&] {
    const auto server = *ChannelServer::listen(environment, {"127.0.0.1", 0}, ClusterId{1});
    server->serve_on(1, Service::page_peer, [](Channel& channel) {
      for (auto message = channel.receive(no_deadline); message.ok();
           message = channel.receive(no_deadline)) {
        channel.try_send(*message);
      }
    });
    const auto channel =
        *Channel::connect(environment, server->address(), ClusterId{1}, Service::page_peer, no_deadline);
    const std::string payload(state.range(1), 'x');
    for (auto _ : state) {
      for (int64_t i = 0; i < batch; ++i) CHECK(channel->try_send({.payload = payload}));
      for (int64_t i = 0; i < batch; ++i) CHECK(channel->receive(no_deadline).ok());
    }
  });
  state.SetItemsProcessed(state.iterations() * batch);
}
BENCHMARK(channel_round_trip)
    ->ArgNames({"batch", "bytes", "encrypted"})
    ->ArgsProduct({{1, 16, 256}, {512}, {0, 1}})
    ->ArgsProduct({{16}, {16384}, {0, 1}})
    ->MeasureProcessCPUTime()
    ->UseRealTime();

// Both ends of a connection that is made and dropped.
void channel_handshake(benchmark::State& state) {
  RealEnvironment environment({.credentials = storage_credentials(true)});
  environment.run([&] {
    const auto server = *ChannelServer::listen(environment, {"127.0.0.1", 0}, ClusterId{1});
    server->serve(Service::page_peer, [](Channel&) {});
    for (auto _ : state) {
      CHECK(Channel::connect(environment, server->address(), ClusterId{1}, Service::page_peer, no_deadline)
                .ok());
    }
  });
}
BENCHMARK(channel_handshake)->MeasureProcessCPUTime()->UseRealTime();

// What encryption adds to one write of so many bytes, at both ends together.
void seal_and_open(benchmark::State& state) {
  noise::CipherState sender(Digest{});
  noise::CipherState receiver(Digest{});
  std::string plain(state.range(0), 'x');
  std::string sealed(plain.size() + noise::tag_bytes, '\0');
  for (auto _ : state) {
    sender.seal(plain, sealed.data());
    CHECK(receiver.open(sealed, plain.data()));
  }
  state.SetBytesProcessed(state.iterations() * state.range(0));
}
BENCHMARK(seal_and_open)->Arg(64)->Arg(512)->Arg(4096)->Arg(16384);

}  // namespace
}  // namespace spillway::io

BENCHMARK_MAIN();
