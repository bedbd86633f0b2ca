#include "io/channel/offloaded_socket.h"

#include <gmock/gmock.h>

#include "base/testing/status_matchers.h"
#include "io/channel/channel.h"
#include "io/channel/encrypted_socket.h"
#include "io/layered_socket.h"
#include "io/real/environment.h"

namespace spillway::io {
namespace {

using namespace std::chrono_literals;

constexpr size_t sender = sending_worker_index(1);

class WatchedSocket final : public LayeredSocket {
 public:
  WatchedSocket(std::unique_ptr<Socket> socket, std::vector<size_t>& writers)
      : LayeredSocket(std::move(socket)), writers_(writers) {}

  Result<size_t> read_some(std::span<char> buffer, Deadline deadline) override {
    return plain().read_some(buffer, deadline);
  }
  Status write(Bytes bytes, Deadline deadline) override {
    writers_.push_back(worker_index());
    return plain().write(bytes, deadline);
  }

 private:
  std::vector<size_t>& writers_;
};

// Two ends of an encrypted connection. The near one belongs to the reserved worker, as a link of the log does.
class OffloadedWrites : public testing::Test {
 protected:
  template <typename Story>
  void run(bool has_offload_workers, Story story) {
    RealEnvironment environment({.has_reserved_worker = true, .has_offload_workers = has_offload_workers});
    run_task(environment, reserved_worker_index, [&] {
      const auto listener = must(environment.network().listen({"127.0.0.1", 0}));
      auto socket = std::make_unique<WatchedSocket>(
          encrypted(must(environment.network().connect(listener->address(), no_deadline))), writers_);
      Channel far(environment, encrypted(must(listener->accept(no_deadline))), {});
      Channel near(environment, offload_large_writes(std::move(socket), environment, sender), {});
      story(environment, near, far);
    });
  }

  static void send_small_and_large(Environment& /*environment*/, Channel& near, Channel& far) {
    for (const size_t size : {100 * KiB, 10 * KiB}) {
      ASSERT_OK(near.send({.attachment = std::string(size, 'x')}, no_deadline));
      EXPECT_EQ(must(far.receive(no_deadline)).attachment.size(), size);
    }
  }

  std::vector<size_t> writers_;

 private:
  static std::unique_ptr<Socket> encrypted(std::unique_ptr<Socket> plain) {
    return make_encrypted_socket(std::move(plain),
                                 {noise::CipherState(sha256("key")), noise::CipherState(sha256("key"))});
  }
};

TEST_F(OffloadedWrites, OnlyLargeOnesGoToTheOtherWorker) {
  run(true, send_small_and_large);
  EXPECT_THAT(writers_, testing::ElementsAre(sender, reserved_worker_index));
}

TEST_F(OffloadedWrites, StayOnTheReservedWorkerIfThereIsNoOther) {
  run(false, send_small_and_large);
  EXPECT_THAT(writers_, testing::ElementsAre(reserved_worker_index, reserved_worker_index));
}

TEST_F(OffloadedWrites, KeepTheirOrderAmongSmallOnesWhileAnswersArrive) {
  run(true, [](Environment& environment, Channel& near, Channel& far) {
    constexpr uint64_t count = 300;
    const auto content = [](uint64_t number) {
      return std::string(number % 7 == 0 ? 300 * KiB : number, static_cast<char>(number));
    };
    TaskGroup tasks(environment);
    tasks.spawn_on(0, [&] {
      for (uint64_t number = 0; number < count; ++number) {
        ASSERT_TRUE(must(far.receive(no_deadline)).attachment == content(number));
        ASSERT_OK(far.send({.payload = bytes_of(number)}, no_deadline));
      }
    });
    tasks.spawn([&] {
      for (uint64_t number = 0; number < count; ++number) {
        ASSERT_OK(near.send({.attachment = content(number)}, no_deadline));
        if (number % 3 == 0) ASSERT_OK(near.flush(no_deadline));
      }
    });
    for (uint64_t number = 0; number < count; ++number)
      ASSERT_EQ(must(near.receive(no_deadline)).payload, bytes_of(number));
    tasks.join();
  });
  EXPECT_THAT(writers_, testing::IsSupersetOf({sender, reserved_worker_index}));
}

TEST_F(OffloadedWrites, EndWithTheirChannelAlthoughThePeerReadsNothing) {
  run(true, [](Environment& /*environment*/, Channel& near, Channel& /*far*/) {
    ASSERT_OK(near.send({.attachment = std::string(30 * MiB, 'x')}, no_deadline));
    EXPECT_TRUE(near.flush(after(50ms)).is(Code::timed_out));
  });
  EXPECT_THAT(writers_, testing::ElementsAre(sender));
}

}  // namespace
}  // namespace spillway::io
