#include "io/channel/handshake.h"

#include <gmock/gmock.h>

#include "base/testing/status_matchers.h"
#include "base/units.h"
#include "io/channel/channel_server.h"
#include "io/channel/noise.h"
#include "io/random.h"
#include "io/sim/simulation.h"
#include "io/testing/master_keys.h"

namespace spillway::io {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr ClusterId cluster{7};
constexpr size_t greeting_bytes = 40;
constexpr size_t principal_offset = 14;
constexpr size_t wants_encryption_offset = 15;
constexpr uint64_t few_descriptors = 1024;
constexpr Bytes card_number = "4111 1111 1111 1111";

Credentials credentials_of(Principal principal, Bytes master_secret = "right") {
  return {.keyring = Keyring::derive(master_secret, principal)};
}

// Passes bytes on, keeps what the caller has sent, and may flip the lowest bit of one byte each way.
class Wiretap {
 public:
  Wiretap(Environment& environment, Address target)
      : listener_(must(environment.network().listen({"127.0.0.1", 0}))), tasks_(environment) {
    tasks_.spawn([this, &environment, target = std::move(target)] {
      caller_ = must(listener_->accept(no_deadline));
      server_ = must(environment.network().connect(target, no_deadline));
      tasks_.spawn([this] { pass_on(*server_, *caller_, from_server, flip_from_server); });
      pass_on(*caller_, *server_, from_caller, flip_from_caller);
    });
  }

  Address address() const { return listener_->address(); }

  std::string from_caller;
  std::string from_server;
  size_t flip_from_caller = SIZE_MAX;
  size_t flip_from_server = SIZE_MAX;

 private:
  static void pass_on(Socket& from, Socket& to, std::string& seen, const size_t& flip) {
    std::array<char, 1000> buffer;
    for (auto count = from.read_some(buffer, no_deadline); count.ok();
         count = from.read_some(buffer, no_deadline)) {
      if (flip >= seen.size() && flip - seen.size() < *count) buffer[flip - seen.size()] ^= 1;
      seen.append(buffer.data(), *count);
      if (!to.write({buffer.data(), *count}, no_deadline).ok()) break;
    }
    to.shutdown();
  }

  const std::unique_ptr<Listener> listener_;
  std::unique_ptr<Socket> caller_;
  std::unique_ptr<Socket> server_;
  TaskGroup tasks_;
};

// A storage node that echoes, and a database node that calls it.
class Handshake : public ::testing::Test {
 protected:
  void run(const std::function<void()>& story, std::optional<uint64_t> descriptor_limit = std::nullopt) {
    simulation_.run([&] {
      host_ = &simulation_.add_machine("server");
      if (descriptor_limit) host_->set_descriptor_limit(*descriptor_limit);
      host_->set_credentials(credentials_of(Principal::storage));
      caller().set_credentials(credentials_of(Principal::database));
      const auto server = must(ChannelServer::listen(*host_, address_, cluster));
      for (const Service service :
           {Service::log, Service::log_peer, Service::pages, Service::page_peer, Service::fleet}) {
        server->serve(service, [this](Channel& channel) { echo(channel); });
      }
      story();
    });
  }

  Machine& caller() { return simulation_.environment(); }
  Result<std::unique_ptr<Channel>> call(const Address& address, Service service = Service::log) {
    return Channel::connect(caller(), address, cluster, service, after(10s));
  }

  // As if the wiretap sat on the network's path, so that the caller has called the right address.
  Result<std::unique_ptr<Channel>> call_through(const Wiretap& wiretap) {
    std::unique_ptr<Socket> socket = must(caller().network().connect(wiretap.address(), no_deadline));
    RETURN_IF_ERROR(request_service(caller(), socket, address_, cluster, Service::log, after(10s)));
    return std::make_unique<Channel>(caller(), std::move(socket), ChannelLimits());
  }

  Status send_card_through(const Wiretap& wiretap) {
    ASSIGN_OR_RETURN(const auto channel, call_through(wiretap));
    RETURN_IF_ERROR(channel->send({.attachment = card_number}, no_deadline));
    ASSIGN_OR_RETURN(const Message echoed, channel->receive(after(10s)));
    EXPECT_EQ(echoed.attachment, card_number);
    return {};
  }

  void echo(Channel& channel) {
    ++callers_served_;
    for (auto message = channel.receive(no_deadline); message.ok(); message = channel.receive(no_deadline)) {
      ++messages_served_;
      channel.send(*message, no_deadline).ignore();
    }
  }

  Simulation simulation_{1};
  Machine* host_ = nullptr;
  const Address address_{"server", 1};
  size_t callers_served_ = 0;
  size_t messages_served_ = 0;
};

// The network holds a handshake up after the caller's greeting, while more strangers come than there are
// places.
class CrowdedHandshake : public Handshake {
 protected:
  // Each stranger may send the server's greeting back, which is as far as one gets without a key.
  void call_beside_strangers(bool do_greet) {
    const auto listener = must(caller().network().listen({"127.0.0.1", 0}));
    TaskGroup calling(caller());
    calling.spawn([&] {
      std::unique_ptr<Socket> socket = must(caller().network().connect(listener->address(), no_deadline));
      EXPECT_OK(request_service(caller(), socket, address_, cluster, Service::log, after(10s)));
    });
    const auto near = must(listener->accept(no_deadline));
    const auto far = must(caller().network().connect(address_, no_deadline));
    const auto pass_on = [](Socket& from, Socket& to, size_t bytes) {
      std::string buffer(bytes, '\0');
      return from.read_exactly(buffer, after(1s)).ok() && to.write(buffer, after(1s)).ok();
    };
    ASSERT_TRUE(pass_on(*near, *far, greeting_bytes));
    ASSERT_OK(sleep_for(100ms));

    std::vector<std::unique_ptr<Socket>> strangers(1000);
    for (std::unique_ptr<Socket>& stranger : strangers) {
      stranger = must(caller().network().connect(address_, no_deadline));
      if (do_greet) pass_on(*stranger, *stranger, greeting_bytes);
    }
    EXPECT_TRUE(strangers.front()->has_peer_closed());

    TaskGroup relaying(caller());
    relaying.spawn([&] {
      while (pass_on(*far, *near, 1)) {
      }
    });
    while (pass_on(*near, *far, 1)) {
    }
    calling.join();
    ASSERT_OK(sleep_for(1s));
    EXPECT_EQ(callers_served_, 1);
  }
};

TEST_F(CrowdedHandshake, SilentStrangersDoNotPushOutACallerThatHasGreeted) {
  run([&] { call_beside_strangers(false); }, few_descriptors);
}

TEST_F(CrowdedHandshake, StrangersThatGreetDoNotPushOutACallerWithATicket) {
  run([&] { call_beside_strangers(true); }, few_descriptors);
}

TEST_F(Handshake, ACallerThatIsPushedOutBeforeItsGreetingIsReadTriesAgain) {
  run([&] {
    const Address crowded{"server", 2};
    auto listener = must(host_->network().listen(crowded));
    std::unique_ptr<ChannelServer> server;
    TaskGroup serving(*host_);
    serving.spawn([&] {
      for (int count = 0; count < 3; ++count) must(listener->accept(no_deadline))->shutdown();
      server = std::make_unique<ChannelServer>(*host_, std::move(listener), cluster, MiB);
      server->serve(Service::log, [](Channel&) {});
    });
    EXPECT_OK(call(crowded));
  });
}

TEST_F(Handshake, NeedsKeysFromTheSameMasterSecret) {
  run([&] {
    EXPECT_OK(call(address_));
    caller().set_credentials(credentials_of(Principal::database, "wrong"));
    EXPECT_THAT(call(address_).status().message(), HasSubstr("different cluster secrets"));
    caller().set_credentials({});
    EXPECT_CODE(call(address_), Code::not_permitted);
  });
}

TEST_F(Handshake, AMemoryNodeGetsNoServiceOfAStorageNode) {
  run([&] {
    caller().set_credentials(credentials_of(Principal::memory));
    for (const Service service :
         {Service::log, Service::log_peer, Service::pages, Service::page_peer, Service::fleet}) {
      EXPECT_THAT(call(address_, service).status().message(), HasSubstr("memory credentials give no right"));
    }
    EXPECT_EQ(callers_served_, 0);
  });
}

TEST_F(Handshake, AMemoryNodeCannotPlayAKeeper) {
  run([&] {
    host_->set_credentials(credentials_of(Principal::memory));
    EXPECT_THAT(call(address_).status().message(), HasSubstr("no right to offer"));
  });
}

TEST_F(Handshake, ARelayAtAnotherAddressIsRefused) {
  run([&] {
    const Wiretap relay(caller(), address_);
    EXPECT_THAT(call(relay.address()).status().message(), HasSubstr("another address"));
    EXPECT_EQ(callers_served_, 0);
  });
}

TEST_F(Handshake, AWiretapReadsNothingAndItsRecordingOpensNothing) {
  run([&] {
    const Wiretap wiretap(caller(), address_);
    ASSERT_OK(send_card_through(wiretap));
    EXPECT_THAT(wiretap.from_caller + wiretap.from_server, Not(HasSubstr(card_number)));

    const auto socket = must(caller().network().connect(address_, no_deadline));
    ASSERT_OK(socket->write(wiretap.from_caller, no_deadline));
    ASSERT_OK(sleep_for(1s));
    EXPECT_EQ(callers_served_, 1);
  });
}

TEST_F(Handshake, NoByteCanBeAlteredInEitherDirection) {
  run([&] {
    const Wiretap honest(caller(), address_);
    ASSERT_OK(send_card_through(honest));
    for (size_t position = 0; position < honest.from_caller.size(); ++position) {
      Wiretap wiretap(caller(), address_);
      wiretap.flip_from_caller = position;
      EXPECT_FALSE(send_card_through(wiretap).ok()) << position;
    }
    EXPECT_EQ(messages_served_, 1);
    for (size_t position = 0; position < honest.from_server.size(); ++position) {
      Wiretap wiretap(caller(), address_);
      wiretap.flip_from_server = position;
      EXPECT_FALSE(send_card_through(wiretap).ok()) << position;
    }
  });
}

TEST_F(Handshake, TheEndsCannotBeTalkedOutOfEncrypting) {
  run([&] {
    Wiretap wiretap(caller(), address_);
    wiretap.flip_from_caller = wiretap.flip_from_server = wants_encryption_offset;
    EXPECT_CODE(send_card_through(wiretap), Code::not_permitted);
  });
}

ClusterEncryption& let_learn_of_encryption(Machine& machine, Principal principal) {
  Credentials credentials = credentials_of(principal);
  credentials.master_key = fixed_master_key("");
  machine.set_credentials(credentials);
  return credentials.master_key->cluster();
}

TEST_F(Handshake, AnEncryptedClusterNeitherCallsNorAnswersAPlainDisk) {
  run([&] {
    ClusterEncryption& server = let_learn_of_encryption(*host_, Principal::storage);
    ClusterEncryption& database = let_learn_of_encryption(caller(), Principal::database);
    server.set_disk(EncryptionClaim::Disk::plain);
    database.note_cluster_is_encrypted();
    EXPECT_THAT(call(address_).status().message(), HasSubstr("the called storage node gets no data"));
    EXPECT_TRUE(server.is_barred());

    server.set_disk(EncryptionClaim::Disk::encrypted);
    ASSERT_OK(call(address_));
    ASSERT_OK(sleep_for(100ms));
    ClusterEncryption& newcomer = let_learn_of_encryption(caller(), Principal::storage);
    newcomer.set_disk(EncryptionClaim::Disk::plain);
    for (const Service service : {Service::log_peer, Service::page_peer, Service::fleet})
      EXPECT_THAT(call(address_, service).status().message(),
                  HasSubstr("the calling storage node gets no data"));
    EXPECT_TRUE(newcomer.is_barred());
    EXPECT_EQ(callers_served_, 1U);
  });
}

TEST_F(Handshake, OneStorageNodeConvincesNobodyThatTheClusterIsEncrypted) {
  run([&] {
    ClusterEncryption& server = let_learn_of_encryption(*host_, Principal::storage);
    let_learn_of_encryption(caller(), Principal::storage).note_cluster_is_encrypted();
    ASSERT_OK(call(address_, Service::log_peer));
    ASSERT_OK(sleep_for(100ms));
    EXPECT_FALSE(server.claim().is_cluster_encrypted);

    server.note_cluster_is_encrypted();
    ClusterEncryption& database = let_learn_of_encryption(caller(), Principal::database);
    for (int round = 0; round < 2; ++round) ASSERT_OK(call(address_));
    EXPECT_FALSE(database.claim().is_cluster_encrypted);
    database.hear({"another", 1}, {.is_cluster_encrypted = true});
    EXPECT_TRUE(database.claim().is_cluster_encrypted);
  });
}

TEST_F(Handshake, NamingARoleIsNotEnoughToHaveIt) {
  run([&] {
    Wiretap wiretap(caller(), address_);
    caller().set_credentials(credentials_of(Principal::storage));
    wiretap.flip_from_caller = principal_offset;  // Now it says "database".
    EXPECT_CODE(send_card_through(wiretap), Code::not_permitted);
    EXPECT_EQ(wiretap.from_server.substr(greeting_bytes), std::string(2, '\0'))
        << "a stranger gets nothing to work on";
  });
}

TEST_F(Handshake, EncryptedMessagesOfEverySizeArriveWhole) {
  run([&] {
    const auto channel = must(call(address_));
    Random random(1);
    for (int round = 0; round < 100; ++round) {
      std::vector<std::string> batch(1 + random.below(5));
      for (std::string& attachment : batch) {
        attachment.resize(random.below(size_t{1} << random.below(20)));
        std::ranges::generate(attachment, [&] { return static_cast<char>(random.next()); });
        ASSERT_OK(channel->send({.attachment = attachment}, no_deadline));
      }
      for (const std::string& attachment : batch) {
        Result<Message> echoed = channel->receive(now());
        while (echoed.status().is(Code::timed_out)) echoed = channel->receive(after(20us));
        ASSERT_TRUE(must(echoed).attachment == attachment);
      }
    }
  });
}

TEST(NoiseCipherState, ChangesItsKeyInStepAndOpensNothingTwice) {
  const Digest key = sha256("key");
  noise::CipherState sender(key);
  noise::CipherState receiver(key);
  std::array<char, 1 + noise::tag_bytes> sealed{};
  char opened = 0;
  for (uint64_t count = 0; count <= noise::CipherState::messages_per_key; ++count) {
    sender.seal("x", sealed.data());
    ASSERT_TRUE(receiver.open(bytes_of(sealed), &opened));
  }
  EXPECT_FALSE(receiver.open(bytes_of(sealed), &opened));
  AuthenticatedCipher::Nonce nonce{};
  store(nonce.data() + 4, big_endian(noise::CipherState::messages_per_key));
  EXPECT_FALSE(AuthenticatedCipher(key).open(nonce, {}, bytes_of(sealed), &opened));
}

TEST(Keyring, ARolesFileSignsOnlyForThatRoleAndIsRefusedIfAltered) {
  const std::string text = Keyring::derive("right", Principal::memory).to_text();
  const std::string signature = must(Keyring::parse(text)).sign("words");
  const Keyring reader = Keyring::derive("right", Principal::database);
  EXPECT_TRUE(reader.is_signed_by(Principal::memory, "words", signature));
  EXPECT_FALSE(reader.is_signed_by(Principal::memory, "wordz", signature));
  EXPECT_FALSE(reader.is_signed_by(Principal::storage, "words", signature));
  EXPECT_FALSE(reader.is_signed_by(Principal::memory, "words", ""));

  EXPECT_CODE(Keyring::parse(std::string(text).replace(text.find("memory"), 6, "database")),
              Code::invalid_argument);
  EXPECT_CODE(Keyring::parse(text.substr(0, text.size() - 10)), Code::invalid_argument);
}

TEST(Keyring, AFileFromBeforeGatewaysServesAllOtherRoles) {
  std::string text = Keyring::derive("right", Principal::database).to_text();
  text.erase(text.find(" gateway "));
  const Keyring old = must(Keyring::parse(text));
  EXPECT_EQ(old.to_text(), text);
  EXPECT_TRUE(old.is_signed_by(Principal::memory, "words",
                               Keyring::derive("right", Principal::memory).sign("words")));
  EXPECT_FALSE(old.knows(Principal::gateway));
  EXPECT_FALSE(old.is_signed_by(Principal::gateway, "words",
                                Keyring::derive("right", Principal::gateway).sign("words")));
}

}  // namespace
}  // namespace spillway::io
