#include "pgwire/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <array>

#include "base/check.h"

namespace spillway::pgwire {
namespace {

// Takes the reason from this thread's queue, which must be empty again before the task suspends.
Status openssl_error(Code code, std::string_view doing) {
  std::array<char, 256> reason{};
  ERR_error_string_n(ERR_get_error(), reason.data(), reason.size());
  ERR_clear_error();
  return error(code, "{}: {}", doing, reason.data());
}

std::string hash_for_binding(X509* certificate) {
  int algorithm = NID_undef;
  if (X509_get_signature_info(certificate, &algorithm, nullptr, nullptr, nullptr) != 1) return {};
  if (algorithm == NID_md5 || algorithm == NID_sha1) algorithm = NID_sha256;
  const EVP_MD* digest = EVP_get_digestbynid(algorithm);
  std::array<unsigned char, EVP_MAX_MD_SIZE> hash{};
  unsigned size = 0;
  if (digest == nullptr || X509_digest(certificate, digest, hash.data(), &size) != 1) return {};
  return {hash.begin(), hash.begin() + size};
}

class TlsSocket final : public io::Socket {
 public:
  TlsSocket(SSL_CTX* context, io::Socket& plain) : plain_(plain), session_(SSL_new(context), SSL_free) {
    CHECK(session_ != nullptr);
    SSL_set_bio(session_.get(), incoming_, outgoing_);
  }

  Status shake_hands(io::Deadline deadline) {
    RETURN_IF_ERROR(retry([&] { return SSL_accept(session_.get()); }, deadline));
    return send_records(deadline);
  }

  Result<size_t> read_some(std::span<char> buffer, io::Deadline deadline) override {
    size_t count = 0;
    RETURN_IF_ERROR(
        retry([&] { return SSL_read_ex(session_.get(), buffer.data(), buffer.size(), &count); }, deadline));
    return count;
  }

  Status write(Bytes bytes, io::Deadline deadline) override {
    // A record at a time, because a memory BIO never gives back what it has grown to.
    while (!bytes.empty()) {
      const Bytes record = bytes.substr(0, SSL3_RT_MAX_PLAIN_LENGTH);
      size_t count = 0;
      RETURN_IF_ERROR(retry(
          [&] { return SSL_write_ex(session_.get(), record.data(), record.size(), &count); }, deadline));
      RETURN_IF_ERROR(send_records(deadline));
      bytes.remove_prefix(count);
    }
    return {};
  }

  void shutdown() override { plain_.shutdown(); }
  io::Address peer() const override { return plain_.peer(); }

 private:
  // Calls OpenSSL until it has had enough of the peer's bytes to succeed.
  template <typename Call>
  Status retry(Call call, io::Deadline deadline) {
    while (true) {
      ERR_clear_error();
      const int result = call();
      if (result > 0) return {};
      if (SSL_get_error(session_.get(), result) != SSL_ERROR_WANT_READ) {
        Status failure = openssl_error(Code::unavailable, "TLS");
        send_records(deadline).ignore();  // The alert that tells the peer why.
        return failure;
      }
      RETURN_IF_ERROR(send_records(deadline));
      RETURN_IF_ERROR(receive_records(deadline));
    }
  }

  Status send_records(io::Deadline deadline) {
    char* records = nullptr;
    const auto size = static_cast<size_t>(BIO_get_mem_data(outgoing_, &records));
    if (size == 0) return {};
    Status sent = plain_.write({records, size}, deadline);
    (void)BIO_reset(outgoing_);
    // Not a timeout that the caller may retry: part of a record may be gone.
    return sent.ok() ? Status() : error(Code::unavailable, "TLS: {}", sent.message());
  }

  Status receive_records(io::Deadline deadline) {
    std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> records;
    ASSIGN_OR_RETURN(const size_t size, plain_.read_some(records, deadline));
    CHECK(BIO_write(incoming_, records.data(), static_cast<int>(size)) > 0);
    return {};
  }

  io::Socket& plain_;
  std::unique_ptr<SSL, void (*)(SSL*)> session_;
  BIO* incoming_ = BIO_new(BIO_s_mem());  // The session owns both.
  BIO* outgoing_ = BIO_new(BIO_s_mem());
};

}  // namespace

Result<TlsAcceptor> TlsAcceptor::load(const std::string& certificate_file, const std::string& key_file) {
  TlsAcceptor acceptor;
  acceptor.context_.reset(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX* context = acceptor.context_.get();
  CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  // Database clients do not resume sessions.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);

  if (SSL_CTX_use_certificate_chain_file(context, certificate_file.c_str()) != 1) {
    return openssl_error(Code::invalid_argument,
                         fmt::format("cannot use the certificate '{}'", certificate_file));
  }
  if (SSL_CTX_use_PrivateKey_file(context, key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return openssl_error(Code::invalid_argument, fmt::format("cannot use the key '{}'", key_file));
  }
  acceptor.certificate_hash_ = hash_for_binding(SSL_CTX_get0_certificate(context));
  return acceptor;
}

Result<std::unique_ptr<io::Socket>> TlsAcceptor::accept(io::Socket& plain, io::Deadline deadline) const {
  auto socket = std::make_unique<TlsSocket>(context_.get(), plain);
  RETURN_IF_ERROR(socket->shake_hands(deadline));
  return socket;
}

}  // namespace spillway::pgwire
