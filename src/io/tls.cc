#include "io/tls.h"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <mutex>
#include <vector>

#include "base/check.h"
#include "base/latch.h"
#include "base/memory_account.h"
#include "base/units.h"
#include "io/byte_queue.h"
#include "io/certificate_expiry.h"
#include "io/tls_groups.h"
#include "io/tls_records.h"

namespace spillway::io {
namespace {

using Session = std::unique_ptr<SSL, decltype(&SSL_free)>;

// Takes the reason from this thread's queue, which must be empty again before the task suspends.
Status openssl_error(Code code, std::string_view doing) {
  std::array<char, 256> reason{};
  ERR_error_string_n(ERR_get_error(), reason.data(), reason.size());
  ERR_clear_error();
  return error(code, "{}: {}", doing, reason.data());
}

// OpenSSL takes as much memory as a ClientHello announces, up to 128 KiB, before any of it has come. No
// option lowers that, and anybody may send one. So this follows the records of a handshake, ahead of the
// library.
class HelloLimit {
 public:
  bool allows(Bytes received) {
    return std::ranges::all_of(received,
                               [this](char byte) { return allows_in_stream(static_cast<uint8_t>(byte)); });
  }

 private:
  static constexpr size_t max_hello_bytes = 16 * KiB;
  static constexpr uint8_t handshake_record = 22;
  static constexpr uint8_t client_hello = 1;
  static constexpr uint8_t client_key_exchange = 16;

  // Records and messages alike begin with their type, and their header ends in their length.
  template <int header_bytes, int length_bytes>
  struct Framing {
    // Whether the byte belongs to a body.
    bool take(uint8_t byte) {
      if (header_seen == 0 && left > 0) {
        --left;
        return true;
      }
      if (header_seen == 0) type = byte;
      if (header_seen >= header_bytes - length_bytes) left = left << 8 | byte;
      header_seen = (header_seen + 1) % header_bytes;
      return false;
    }

    int header_seen = 0;
    uint8_t type = 0;
    size_t left = 0;
  };

  bool allows_in_stream(uint8_t byte) {
    // In TLS 1.2 the later messages are encrypted, in records of the same type.
    if (message_.type == client_key_exchange) return true;
    if (record_.take(byte) && record_.type == handshake_record) message_.take(byte);
    return message_.type != client_hello || message_.left <= max_hello_bytes;
  }

  Framing<5, 2> record_;
  Framing<4, 3> message_;
};

// The records between the socket and OpenSSL, which reads and writes them in place. Its own memory BIOs would
// cost two more copies, and several more cache misses, for each message.
struct Records {
  BIO* make_bio() {
    static const BIO_METHOD* const method = make_method();
    BIO* const bio = BIO_new(method);
    CHECK(bio != nullptr);
    BIO_set_data(bio, this);
    BIO_set_init(bio, 1);
    return bio;
  }

  ByteQueue incoming;
  ByteQueue outgoing;

 private:
  static BIO_METHOD* make_method() {
    BIO_METHOD* const method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "records");
    CHECK(method != nullptr);
    BIO_meth_set_read_ex(method, read);
    BIO_meth_set_write_ex(method, write);
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH ? 1 : 0; });
    return method;
  }

  static int read(BIO* bio, char* into, size_t room, size_t* count) {
    ByteQueue& incoming = static_cast<Records*>(BIO_get_data(bio))->incoming;
    *count = copy_bytes(into, incoming.bytes().substr(0, room)) - into;
    incoming.consume(*count);
    BIO_clear_retry_flags(bio);
    if (*count == 0) BIO_set_retry_read(bio);
    return *count > 0 ? 1 : 0;
  }

  static int write(BIO* bio, const char* bytes, size_t size, size_t* count) {
    ByteQueue& outgoing = static_cast<Records*>(BIO_get_data(bio))->outgoing;
    const MemoryRefusal never = MemoryRefusal::forbidden();  // No exception may pass through the library.
    copy_bytes(outgoing.reserve(size).data(), {bytes, size});
    outgoing.commit(*count = size);
    return 1;
  }
};

// OpenSSL shows them only through its log of keys, as in "SERVER_TRAFFIC_SECRET_0 <the hello's nonce>
// <secret>".
struct TrafficSecrets {
  TrafficSecrets() = default;
  TrafficSecrets(const TrafficSecrets&) = delete;
  TrafficSecrets& operator=(const TrafficSecrets&) = delete;
  ~TrafficSecrets() { OPENSSL_cleanse(this, sizeof *this); }

  static void note(const SSL* session, const char* text) {
    auto* const secrets = static_cast<TrafficSecrets*>(SSL_get_app_data(session));
    const std::string_view line = text;
    const bool is_of_server = line.starts_with("SERVER_TRAFFIC_SECRET_0 ");
    if (secrets == nullptr || (!is_of_server && !line.starts_with("CLIENT_TRAFFIC_SECRET_0 "))) return;
    const size_t start = line.rfind(' ') + 1;
    if (line.size() - start != 2 * sizeof(LongDigest)) return;
    LongDigest& secret = (is_of_server ? secrets->of_server : secrets->of_client).emplace();
    CHECK(OPENSSL_hexstr2buf_ex(reinterpret_cast<unsigned char*>(secret.data()), secret.size(), nullptr,
                                text + start, '\0') == 1);
  }

  std::optional<LongDigest> of_client;
  std::optional<LongDigest> of_server;
};

// It shakes hands, and serves the versions and ciphers that io/tls_records.h does not. After the handshake
// only the writer sends, so the reader and the writer share just the session.
class OpensslSocket final : public TlsSocket {
 public:
  OpensslSocket(Session session, std::unique_ptr<Socket> plain)
      : TlsSocket(std::move(plain)), session_(std::move(session)) {
    BIO* const bio = records_.make_bio();
    SSL_set_bio(session_.get(), bio, bio);
  }

  // Right after the handshake. Null if this socket has to go on itself.
  std::unique_ptr<Socket> hand_over(const TrafficSecrets& secrets, TlsBuffers buffers) {
    SSL* const session = session_.get();
    const int fragment_limit = SSL_SESSION_get_max_fragment_length(SSL_get_session(session));
    if (SSL_CIPHER_get_id(SSL_get_current_cipher(session)) != TLS1_3_CK_AES_256_GCM_SHA384 ||
        (fragment_limit >= TLSEXT_max_fragment_length_512 &&
         fragment_limit <= TLSEXT_max_fragment_length_4096) ||
        !secrets.of_client || !secrets.of_server || SSL_has_pending(session) != 0) {
      // Only now, or it would have taken the records that follow the handshake.
      SSL_set_read_ahead(session, 1);
      return nullptr;
    }
    CHECK(SSL_get_num_tickets(session) == 0);  // TR1: a ticket would have had the first number.
    const bool is_server = SSL_is_server(session) == 1;
    return make_record_socket(take_plain(),
                              {.sending_secret = is_server ? *secrets.of_server : *secrets.of_client,
                               .receiving_secret = is_server ? *secrets.of_client : *secrets.of_server,
                               .is_server = is_server,
                               .certificate_hash = certificate_hash(),
                               .received = records_.incoming.bytes()},
                              buffers);
  }

  Status shake_hands(Deadline deadline) {
    HelloLimit limit;
    HelloLimit* const limit_if_server = SSL_is_server(session_.get()) == 1 ? &limit : nullptr;
    while (true) {
      const Result<bool> done =
          attempt([&] { return SSL_do_handshake(session_.get()); }, Code::not_permitted);
      Status sent = send_records(deadline);  // After a failure, the alert that tells the peer why.
      if (!done.ok()) return done.status();
      if (*done || !sent.ok()) return sent;
      RETURN_IF_ERROR(receive_records(deadline, limit_if_server));
    }
  }

  Result<size_t> read_some(std::span<char> buffer, Deadline deadline) override {
    size_t count = 0;
    bool is_renegotiating = false;
    // OpenSSL refuses a second hello only once it holds all of it, and with an alert that nobody would send.
    const auto decrypt = [&] {
      SSL* const session = session_.get();
      const size_t unsent_bytes = records_.outgoing.size();
      const int result = SSL_read_ex(session, buffer.data(), buffer.size(), &count);
      is_renegotiating = SSL_version(session) < TLS1_3_VERSION &&
                         (SSL_in_init(session) == 1 || records_.outgoing.size() > unsent_bytes);
      is_drained_ = result > 0 && records_.incoming.empty() && SSL_has_pending(session) == 0;
      return result;
    };
    if (is_drained_) RETURN_IF_ERROR(receive_records(deadline));
    while (true) {
      ASSIGN_OR_RETURN(const bool done, attempt(decrypt, Code::unavailable));
      if (is_renegotiating) return error(Code::unavailable, "TLS: {} began a second handshake", peer());
      if (done) return count;
      RETURN_IF_ERROR(receive_records(deadline));
    }
  }

  Status write(Bytes bytes, Deadline deadline) override {
    do {
      RETURN_IF_ERROR(encrypt_step(bytes));
      RETURN_IF_ERROR(send_records(deadline));
    } while (!bytes.empty());
    return {};
  }

  bool try_write(Bytes& bytes) override {
    if (!encrypt_step(bytes).ok()) return false;
    const std::lock_guard lock(latch_);
    return try_to_send(records_.outgoing) && bytes.empty();
  }

  Status say_goodbye(Deadline deadline) override {
    RETURN_IF_ERROR(
        attempt([&] { return SSL_shutdown(session_.get()) < 0 ? -1 : 1; }, Code::unavailable).status());
    return send_records(deadline);
  }

  std::string certificate_hash() const override {
    X509* certificate = SSL_get_certificate(session_.get());
    int algorithm = NID_undef;
    if (certificate == nullptr ||
        X509_get_signature_info(certificate, &algorithm, nullptr, nullptr, nullptr) != 1)
      return {};
    if (algorithm == NID_md5 || algorithm == NID_sha1) algorithm = NID_sha256;
    const EVP_MD* digest = EVP_get_digestbynid(algorithm);
    std::array<unsigned char, EVP_MAX_MD_SIZE> hash{};
    unsigned size = 0;
    if (digest == nullptr || X509_digest(certificate, digest, hash.data(), &size) != 1) return {};
    return {hash.begin(), hash.begin() + size};
  }

  void release_buffers() override {
    const std::lock_guard lock(latch_);
    if (records_.outgoing.empty()) records_.outgoing = {};
  }

 private:
  static constexpr size_t least_read_bytes = 2 * KiB;
  static constexpr size_t step_bytes = 32 * KiB;

  // False if OpenSSL needs more of the peer's bytes.
  template <typename Call>
  Result<bool> attempt(Call call, Code failure) {
    const std::lock_guard lock(latch_);
    if (ERR_peek_error() != 0) ERR_clear_error();
    const int result = call();
    if (result > 0 || SSL_get_error(session_.get(), result) == SSL_ERROR_WANT_READ) return result > 0;
    return openssl_error(failure, "TLS");
  }

  Status encrypt_step(Bytes& bytes) {
    if (bytes.empty()) return {};
    size_t count = 0;
    const auto encrypt = [&] {
      return SSL_write_ex(session_.get(), bytes.data(), std::min(bytes.size(), step_bytes), &count);
    };
    ASSIGN_OR_RETURN(const bool done, attempt(encrypt, Code::unavailable));
    if (!done) return error(Code::unavailable, "the TLS handshake with {} was not finished", peer());
    bytes.remove_prefix(count);
    return {};
  }

  // Meanwhile the reader may leave an alert, so the records are taken out of its way.
  Status send_records(Deadline deadline) {
    std::unique_lock lock(latch_);
    ByteQueue sending = std::exchange(records_.outgoing, {});
    lock.unlock();
    Status sent = plain().write(sending.bytes(), deadline);
    sending.consume(sending.size());
    lock.lock();
    if (records_.outgoing.empty()) records_.outgoing = std::move(sending);
    return sent;
  }

  // Only the reader touches what is incoming. Its buffer is large only while the peer keeps it full.
  Status receive_records(Deadline deadline, HelloLimit* limit = nullptr) {
    ByteQueue& incoming = records_.incoming;
    if (incoming.empty() && incoming.capacity() > read_bytes_) incoming = {};
    const MemoryRefusal never = MemoryRefusal::forbidden();
    const std::span<char> room = incoming.reserve(read_bytes_);
    ASSIGN_OR_RETURN(const size_t size, plain().read_some(room, deadline));
    if (limit != nullptr && !limit->allows({room.data(), size})) {
      return error(Code::not_permitted, "TLS: the ClientHello is too long");
    }
    incoming.commit(size);
    if (size < least_read_bytes) read_bytes_ = least_read_bytes;
    if (size == room.size()) read_bytes_ = std::min(2 * read_bytes_, step_bytes);
    return {};
  }

  Latch latch_;
  bool is_drained_ = false;  // OpenSSL has nothing left to decrypt, so asking it would be a waste.
  size_t read_bytes_ = least_read_bytes;
  Records records_;
  const Session session_;
};

Status encrypt(Session session, std::unique_ptr<Socket>& socket, Deadline deadline, TlsBuffers buffers) {
  TrafficSecrets secrets;
  SSL* const handshake = session.get();
  auto owner = std::make_unique<OpensslSocket>(std::move(session), std::move(socket));
  OpensslSocket& encrypted = *owner;
  socket = std::move(owner);
  SSL_set_app_data(handshake, &secrets);
  const Status shaken = encrypted.shake_hands(deadline);
  SSL_set_app_data(handshake, nullptr);
  RETURN_IF_ERROR(shaken);
  if (std::unique_ptr<Socket> successor = encrypted.hand_over(secrets, buffers))
    socket = std::move(successor);
  return {};
}

Session make_session(SSL_CTX* context) {
  Session session(SSL_new(context), SSL_free);
  CHECK(session != nullptr);
  return session;
}

Result<std::shared_ptr<SSL_CTX>> read_context(const TlsFiles& files) {
  std::shared_ptr<SSL_CTX> loaded(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = loaded.get();
  CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  // Our first choice is the cipher of io/tls_records.h, with which all connections fit into memory.
  SSL_CTX_set_options(context, SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_keylog_callback(context, TrafficSecrets::note);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_max_send_fragment(context, max_sent_fragment_bytes);
  // Neither nodes nor database clients resume sessions.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  prefer_cheap_key_exchange(context);

  const auto unusable = [](std::string_view what, const std::string& file) {
    return openssl_error(Code::invalid_argument, fmt::format("cannot use the {} '{}'", what, file));
  };
  const bool is_anonymous = files.certificate.empty() && files.key.empty();
  if (!is_anonymous && SSL_CTX_use_certificate_chain_file(context, files.certificate.c_str()) != 1) {
    return unusable("certificate", files.certificate);
  }
  if (!is_anonymous && (SSL_CTX_use_PrivateKey_file(context, files.key.c_str(), SSL_FILETYPE_PEM) != 1 ||
                        SSL_CTX_check_private_key(context) != 1)) {
    return unusable("key", files.key);
  }
  if (files.authority.empty()) return loaded;
  if (SSL_CTX_load_verify_file(context, files.authority.c_str()) != 1) {
    return unusable("authority", files.authority);
  }
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context),
                              X509_V_FLAG_PARTIAL_CHAIN);  // It need not be a root.
  return loaded;
}

bool is_numeric_host(const std::string& host) {
  in6_addr parsed{};
  return inet_pton(AF_INET, host.c_str(), &parsed) == 1 || inet_pton(AF_INET6, host.c_str(), &parsed) == 1;
}

struct ReloadableContext {
  std::shared_ptr<SSL_CTX> current() const {
    const std::lock_guard lock(latch);
    return context;
  }

  static std::vector<std::shared_ptr<ReloadableContext>> all_with_files() {
    const std::lock_guard lock(latch);
    std::vector<std::shared_ptr<ReloadableContext>> all;
    for (const std::weak_ptr<ReloadableContext>& one : with_files) {
      if (std::shared_ptr<ReloadableContext> alive = one.lock()) all.push_back(std::move(alive));
    }
    return all;
  }

  static inline Latch latch;  // Also for the context of each.
  static inline std::vector<std::weak_ptr<ReloadableContext>> with_files;

  const TlsFiles files;
  std::shared_ptr<SSL_CTX> context;
};

// One whose date cannot be read is of no use to a peer either, so it counts as long expired.
std::chrono::sys_seconds expiry_of(const X509* certificate) {
  std::tm end{};
  if (ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &end) != 1) return {};
  return std::chrono::sys_seconds(std::chrono::seconds(timegm(&end)));
}

}  // namespace

struct TlsContext::Shared : ReloadableContext {};

Result<TlsContext> TlsContext::load(const TlsFiles& files) {
  ASSIGN_OR_RETURN(const std::shared_ptr<SSL_CTX> context, read_context(files));
  TlsContext loaded;
  loaded.shared_ = std::make_shared<Shared>(ReloadableContext{files, context});
  const std::lock_guard lock(Shared::latch);
  std::erase_if(Shared::with_files, [](const auto& other) { return other.expired(); });
  if (!files.certificate.empty() || !files.authority.empty()) Shared::with_files.push_back(loaded.shared_);
  return loaded;
}

Status TlsContext::reload_all() {
  Status failure;
  for (const std::shared_ptr<ReloadableContext>& shared : Shared::all_with_files()) {
    Result<std::shared_ptr<SSL_CTX>> context = read_context(shared->files);
    if (!context.ok()) failure = context.status();
    const std::lock_guard swapping(Shared::latch);
    if (context.ok()) shared->context.swap(*context);
  }
  return failure;
}

std::map<std::string, std::chrono::sys_seconds> certificate_expiries() {
  std::map<std::string, std::chrono::sys_seconds> expiries;
  const auto note = [&](const std::string& file, const X509* certificate) {
    if (certificate == nullptr) return;
    auto& earliest = expiries.try_emplace(file, std::chrono::sys_seconds::max()).first->second;
    earliest = std::min(earliest, expiry_of(certificate));
  };
  const auto note_all = [&](const std::string& file, const STACK_OF(X509) * certificates) {
    for (int index = 0; index < sk_X509_num(certificates); ++index)
      note(file, sk_X509_value(certificates, index));
  };
  for (const std::shared_ptr<ReloadableContext>& loaded : ReloadableContext::all_with_files()) {
    const std::shared_ptr<SSL_CTX> context = loaded->current();
    note(loaded->files.certificate, SSL_CTX_get0_certificate(context.get()));
    STACK_OF(X509)* chain = nullptr;
    SSL_CTX_get0_chain_certs(context.get(), &chain);
    note_all(loaded->files.certificate, chain);
    STACK_OF(X509)* authorities = X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(context.get()));
    note_all(loaded->files.authority, authorities);
    sk_X509_pop_free(authorities, X509_free);
  }
  return expiries;
}

Result<TlsContext> TlsContext::self_signed() {
  ASSIGN_OR_RETURN(TlsContext made, load({}));
  // Not Ed25519, whose signature names no hash for channel binding.
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> owner(X509_new(), X509_free);
  X509* certificate = owner.get();
  const bool is_made =
      key && owner && X509_set_version(certificate, X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1) == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "20000101000000Z") == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") == 1 &&
      X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                 reinterpret_cast<const unsigned char*>("Spillway"), -1, -1, 0) == 1 &&
      X509_set_issuer_name(certificate, X509_get_subject_name(certificate)) == 1 &&
      X509_set_pubkey(certificate, key.get()) == 1 && X509_sign(certificate, key.get(), EVP_sha256()) > 0 &&
      SSL_CTX_use_cert_and_key(made.shared_->current().get(), certificate, key.get(), nullptr, 1) == 1;
  if (!is_made) return openssl_error(Code::io_error, "cannot make a certificate");
  return made;
}

Status TlsContext::accept(std::unique_ptr<Socket>& socket, Deadline deadline, TlsBuffers buffers) const {
  Session session = make_session(shared_->current().get());
  SSL_set_accept_state(session.get());
  return encrypt(std::move(session), socket, deadline, buffers);
}

Status TlsContext::connect(std::unique_ptr<Socket>& socket, const std::string& host,
                           Deadline deadline) const {
  Session session = make_session(shared_->current().get());
  SSL_set_connect_state(session.get());
  if (SSL_set1_host(session.get(), host.c_str()) != 1) return openssl_error(Code::invalid_argument, host);
  if (!is_numeric_host(host)) SSL_set_tlsext_host_name(session.get(), host.c_str());
  return encrypt(std::move(session), socket, deadline, TlsBuffers::kept);
}

std::string certificate_hash(const Socket& socket) {
  const auto* encrypted = dynamic_cast<const TlsSocket*>(&socket);
  return encrypted == nullptr ? std::string() : encrypted->certificate_hash();
}

size_t bytes_kept_by_openssl(const Socket& socket) {
  return dynamic_cast<const OpensslSocket*>(&socket) == nullptr ? 0 : openssl_session_bytes;
}

Status end_tls(Socket& socket, Deadline deadline) {
  auto* encrypted = dynamic_cast<TlsSocket*>(&socket);
  return encrypted == nullptr ? Status() : encrypted->say_goodbye(deadline);
}

}  // namespace spillway::io
