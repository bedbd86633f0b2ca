#include <gtest/gtest.h>

#include "base/testing/status_matchers.h"
#include "io/random.h"
#include "io/real/environment.h"
#include "io/tls.h"

namespace spillway::io {
namespace {

using namespace std::chrono_literals;

// A connection whose server has had enough small messages to receive them by a multishot request.
struct Conversation {
  explicit Conversation(Environment& environment, bool is_encrypted) {
    const auto listener = must(environment.network().listen({"127.0.0.1", 0}));
    client = must(environment.network().connect(listener->address(), no_deadline));
    server = must(listener->accept(no_deadline));
    if (is_encrypted) {
      static const TlsContext of_server = must(TlsContext::self_signed());
      static const TlsContext of_client = must(TlsContext::load({}));
      TaskGroup sides(environment);
      sides.spawn([&] { EXPECT_OK(of_server.accept(server, no_deadline)); }, StackSize::large);
      sides.spawn([&] { EXPECT_OK(of_client.connect(client, "localhost", no_deadline)); }, StackSize::large);
      sides.join();
    }
    for (int message = 0; message < 40; ++message) EXPECT_EQ(pass("hello"), "hello");
  }

  std::string read(size_t size) const {
    std::string received(size + 100, '\0');
    size_t count = 0;
    while (count < size) count += must(server->read_some(std::span(received).subspan(count), no_deadline));
    return received.substr(0, count);
  }

  std::string pass(Bytes message) const {
    EXPECT_OK(client->write(message, no_deadline));
    return read(message.size());
  }

  std::unique_ptr<Socket> client;
  std::unique_ptr<Socket> server;
};

class MultishotReceives : public testing::TestWithParam<bool> {
 protected:
  Conversation converse() { return Conversation(environment_, GetParam()); }

  RealEnvironment environment_{{.workers = 2}};
  std::array<char, 100> buffer_{};
};

INSTANTIATE_TEST_SUITE_P(PlainAndTls, MultishotReceives, testing::Bool());

TEST(RealSocket, AWriteToAPeerThatHasShutDownAndDoesNotReadEndsByItsDeadline) {
  RealEnvironment environment;
  environment.run([&] {
    const Conversation talk(environment, /*is_encrypted=*/false);
    const std::string bytes(MiB, 'x');
    while (talk.server->write(bytes, after(50ms)).ok()) {
    }
    talk.client->shutdown();
    for (int attempt = 0; attempt < 20; ++attempt) EXPECT_FALSE(talk.server->write(bytes, now()).ok());
  });
}

TEST_P(MultishotReceives, BytesKeepTheirOrderAsMessagesGrowAndShrink) {
  environment_.run([&] {
    const Conversation talk = converse();
    Random random(1);
    for (int round = 0; round < 2000; ++round) {
      std::string message(1 + random.below(random.below(40) == 0 ? 500'000 : 1000), '\0');
      for (char& byte : message) byte = static_cast<char>(random.next());
      TaskGroup sender(environment_);
      sender.spawn_on(round, [&] { EXPECT_OK(talk.client->write(message, no_deadline)); });
      ASSERT_TRUE(talk.read(message.size()) == message);
      sender.join();
    }
  });
}

TEST_P(MultishotReceives, ASocketThatNobodyReadsDoesNotStarveTheOthers) {
  environment_.run([&] {
    const Conversation stalled = converse();
    const Conversation busy = converse();
    std::string sent;
    for (int message = 0; message < 600; ++message) {
      const std::string text = std::to_string(message);
      ASSERT_OK(stalled.client->write(text, no_deadline));
      sent += text;
      ASSERT_EQ(busy.pass(text), text);
    }
    EXPECT_EQ(stalled.read(sent.size()), sent);
  });
}

TEST_P(MultishotReceives, ATimeoutConsumesNothingAndAnotherWorkerMayGoOn) {
  environment_.run([&] {
    Conversation talk = converse();
    EXPECT_CODE(talk.server->read_some(buffer_, after(1ms)), Code::timed_out);
    TaskGroup elsewhere(environment_);
    elsewhere.spawn_on(1, [&] {
      EXPECT_EQ(talk.pass("moved"), "moved");
      talk.server = nullptr;
    });
    elsewhere.join();
    EXPECT_CODE(talk.client->read_some(buffer_, no_deadline), Code::unavailable);
  });
}

TEST_P(MultishotReceives, TheLastWordsComeBeforeTheEnd) {
  environment_.run([&] {
    Conversation talk = converse();
    ASSERT_OK(talk.client->write("bye", no_deadline));
    talk.client = nullptr;
    EXPECT_EQ(talk.read(3), "bye");
    EXPECT_CODE(talk.server->read_some(buffer_, no_deadline), Code::unavailable);
  });
}

TEST_P(MultishotReceives, StopReadingEndsAWait) {
  environment_.run([&] {
    const Conversation talk = converse();
    TaskGroup other(environment_);
    other.spawn([&] { talk.server->stop_reading(); });
    EXPECT_CODE(talk.server->read_some(buffer_, no_deadline), Code::unavailable);
    EXPECT_OK(talk.server->write("still", no_deadline));
  });
}

}  // namespace
}  // namespace spillway::io
