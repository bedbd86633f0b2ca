// Our record layer, as a server, against OpenSSL's as its client.
#include "io/tls_records.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <functional>

#include "base/testing/status_matchers.h"
#include "io/random.h"
#include "io/sim/simulation.h"
#include "io/testing/looped_socket.h"
#include "io/traffic_key.h"

namespace spillway::io {
namespace {

class OpensslClient {
 public:
  OpensslClient() {
    SSL_set_bio(session(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_connect_state(session());
  }

  SSL* session() const { return session_.get(); }

  // Its last message of the handshake travels together with its first words.
  void connect(std::unique_ptr<Socket> plain, Bytes first_words) {
    socket_ = std::move(plain);
    while (SSL_do_handshake(session()) != 1) {
      send(seal(""));
      receive();
    }
    send(seal(first_words));
  }

  std::string seal(Bytes content) const {
    if (!content.empty()) CHECK(SSL_write(session(), content.data(), static_cast<int>(content.size())) > 0);
    std::string records(BIO_ctrl_pending(SSL_get_wbio(session())), '\0');
    BIO_read(SSL_get_wbio(session()), records.data(), static_cast<int>(records.size()));
    return records;
  }

  void send(Bytes records) { CHECK_OK(socket_->write(records, no_deadline)); }

  // Less only if the server says goodbye.
  std::string read(size_t size) {
    std::string content(size, '\0');
    for (size_t count = 0; count < size;) {
      const int result = SSL_read(session(), &content[count], static_cast<int>(size - count));
      if (result > 0) {
        count += result;
        continue;
      }
      if (SSL_get_error(session(), result) == SSL_ERROR_ZERO_RETURN) return content.substr(0, count);
      CHECK(SSL_get_error(session(), result) == SSL_ERROR_WANT_READ);
      receive();
    }
    return content;
  }

 private:
  void receive() {
    std::string records(50'000, '\0');
    const size_t count = must(socket_->read_some(records, no_deadline));
    BIO_write(SSL_get_rbio(session()), records.data(), static_cast<int>(count));
  }

  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_{SSL_CTX_new(TLS_method()), SSL_CTX_free};
  const std::unique_ptr<SSL, decltype(&SSL_free)> session_{SSL_new(context_.get()), SSL_free};
  std::unique_ptr<Socket> socket_;
};

class TlsRecords : public testing::TestWithParam<TlsBuffers> {
 protected:
  void converse(const std::function<void(SSL*)>& configure,
                const std::function<void(OpensslClient&, Socket&)>& story) {
    static const TlsContext context = must(TlsContext::self_signed());
    simulation_.run([&] {
      machine_.run([&] {
        const auto listener = must(machine_.network().listen({"machine", next_port_++}));
        OpensslClient client;
        if (configure) configure(client.session());
        TaskGroup sides(machine_);
        sides.spawn(
            [&] {
              client.connect(must(machine_.network().connect(listener->address(), no_deadline)), "hello");
            },
            StackSize::large);
        std::unique_ptr<Socket> server = must(listener->accept(no_deadline));
        sides.spawn([&] { CHECK_OK(context.accept(server, no_deadline, GetParam())); }, StackSize::large);
        sides.join();
        ASSERT_EQ(read(*server, 5), "hello");
        story(client, *server);
      });
    });
  }

  // Into buffers of all sizes.
  std::string read(Socket& server, size_t size) {
    std::string content;
    while (content.size() < size) {
      std::string buffer(draw_size(), '\0');
      content.append(buffer, 0, must(server.read_some(buffer, no_deadline)));
    }
    return content;
  }

  size_t draw_size() { return 1 + random_.below(uint64_t{2} << random_.below(16)); }

  std::string draw_bytes(size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random_.below(3));  // Zeros look like padding.
    return bytes;
  }

  void echo(OpensslClient& client, Socket& server) {
    const std::string message = draw_bytes(draw_size());
    client.send(client.seal(message));
    ASSERT_TRUE(read(server, message.size()) == message);
    ASSERT_OK(server.write(message, no_deadline));
    ASSERT_TRUE(client.read(message.size()) == message);
  }

  Simulation simulation_{1};
  Machine& machine_ = simulation_.add_machine("machine", 1);
  Random random_{1};
  uint16_t next_port_ = 1;
};

INSTANTIATE_TEST_SUITE_P(KeptAndTransient, TlsRecords,
                         testing::Values(TlsBuffers::kept, TlsBuffers::transient));

TEST_P(TlsRecords, MessagesOfAllSizesPassWithPaddingAndNewKeys) {
  converse(nullptr, [&](OpensslClient& client, Socket& server) {
    EXPECT_EQ(bytes_kept_by_openssl(server), 0);
    EXPECT_EQ(certificate_hash(server).size(), 32);
    for (int round = 0; round < 200; ++round) {
      SSL_set_block_padding(client.session(), random_.chance(0.5) ? 0 : 512);
      if (random_.chance(0.2))
        SSL_key_update(client.session(),
                       random_.chance(0.5) ? SSL_KEY_UPDATE_REQUESTED : SSL_KEY_UPDATE_NOT_REQUESTED);
      echo(client, server);
    }
    ASSERT_OK(end_tls(server, no_deadline));
    EXPECT_EQ(client.read(1), "");
  });
}

TEST_P(TlsRecords, AClientThatPrefersAnotherCipherTakesNoMoreMemory) {
  const auto prefer = [](SSL* session) {
    SSL_set_ciphersuites(session, "TLS_CHACHA20_POLY1305_SHA256:TLS_AES_256_GCM_SHA384");
  };
  converse(prefer, [](OpensslClient&, Socket& server) { EXPECT_EQ(bytes_kept_by_openssl(server), 0); });
}

TEST_P(TlsRecords, OpensslKeepsTheConnectionsThatWantAnythingElse) {
  const std::vector<std::function<void(SSL*)>> wishes{
      [](SSL* session) { SSL_set_max_proto_version(session, TLS1_2_VERSION); },
      [](SSL* session) { SSL_set_ciphersuites(session, "TLS_AES_128_GCM_SHA256"); },
      [](SSL* session) { SSL_set_tlsext_max_fragment_length(session, TLSEXT_max_fragment_length_512); }};
  for (const auto& wish : wishes) {
    converse(wish, [&](OpensslClient& client, Socket& server) {
      EXPECT_EQ(bytes_kept_by_openssl(server), openssl_session_bytes);
      for (int round = 0; round < 20; ++round) echo(client, server);
    });
  }
}

TEST_P(TlsRecords, NothingIsReadFromARecordWithAWrongByteOrAfterIt) {
  constexpr size_t record_bytes = 25;
  for (size_t wrong = 0; wrong < record_bytes; ++wrong) {
    converse(nullptr, [&](OpensslClient& client, Socket& server) {
      const std::string before = client.seal("good");
      std::string record = client.seal("bad");
      ASSERT_EQ(record.size(), record_bytes);
      record[wrong] ^= 1;
      client.send(before + record + client.seal(draw_bytes(1000)));
      EXPECT_EQ(read(server, 4), "good");
      std::string buffer(2000, '\0');
      EXPECT_CODE(server.read_some(buffer, no_deadline), Code::unavailable);
      EXPECT_CODE(server.read_some(buffer, no_deadline), Code::unavailable);
    });
  }
}

TEST_P(TlsRecords, ARecordCountsOnlyOnce) {
  converse(nullptr, [&](OpensslClient& client, Socket& server) {
    const std::string record = client.seal("pay");
    client.send(record + record);
    EXPECT_EQ(read(server, 3), "pay");
    std::string buffer(100, '\0');
    EXPECT_CODE(server.read_some(buffer, no_deadline), Code::unavailable);
  });
}

TEST_P(TlsRecords, AWriteFinishesWhatCouldNotBeSentAtOnce) {
  for (const int version : {TLS1_2_VERSION, TLS1_3_VERSION}) {
    const auto limit_version = [&](SSL* session) { SSL_set_max_proto_version(session, version); };
    converse(limit_version, [&](OpensslClient& client, Socket& server) {
      const std::string message = draw_bytes(3001);
      std::string all;
      Bytes rest;
      do {
        all += rest = message;
      } while (server.try_write(rest));
      TaskGroup writer(machine_);
      writer.spawn([&] { EXPECT_OK(server.write(rest, no_deadline)); });
      EXPECT_TRUE(client.read(all.size()) == all);
      writer.join();
    });
  }
}

TEST(TlsKeys, AKeyIsReplacedOnceItHasSealedItsShareOfRecords) {
  const LongDigest secret{};
  auto looped = std::make_unique<LoopedSocket>();
  const ByteQueue& wire = looped->wire;
  const auto socket = make_record_socket(
      std::move(looped), {.sending_secret = secret, .receiving_secret = secret, .records_for_a_key = 4},
      TlsBuffers::kept);
  for (int record = 0; record < 10; ++record) ASSERT_OK(socket->write("x", no_deadline));
  constexpr size_t overhead_bytes = record_header_bytes + record_trailer_bytes;
  constexpr size_t key_update_bytes = overhead_bytes + 5;
  EXPECT_EQ(wire.size(), 10 * (overhead_bytes + 1) + 2 * key_update_bytes);
  std::string content(10, ' ');
  ASSERT_OK(socket->read_exactly(content, no_deadline));
  EXPECT_EQ(content, "xxxxxxxxxx");
}

}  // namespace
}  // namespace spillway::io
