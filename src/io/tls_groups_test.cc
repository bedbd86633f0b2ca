#include "io/tls_groups.h"

#include <gtest/gtest.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <memory>
#include <string>

#include "base/check.h"

namespace spillway::io {
namespace {

using Context = std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)>;

Context context_with(const char* groups, int version) {
  Context context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  CHECK(SSL_CTX_set1_groups_list(context.get(), groups) == 1);
  SSL_CTX_set_max_proto_version(context.get(), version);
  SSL_CTX_set_options(context.get(), SSL_OP_CIPHER_SERVER_PREFERENCE);
  return context;
}

void add_certificate(SSL_CTX* context) {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 0);
  CHECK(X509_set_pubkey(certificate.get(), key.get()) == 1 &&
        X509_sign(certificate.get(), key.get(), nullptr) > 0);
  CHECK(SSL_CTX_use_cert_and_key(context, certificate.get(), key.get(), nullptr, 1) == 1);
}

// Zero if the handshake fails.
int agreed_group(const char* of_server, const char* of_client, int version) {
  const Context server_context = context_with(of_server, version);
  prefer_cheap_key_exchange(server_context.get());
  add_certificate(server_context.get());
  const std::unique_ptr<SSL, decltype(&SSL_free)> server(SSL_new(server_context.get()), SSL_free);
  const std::unique_ptr<SSL, decltype(&SSL_free)> client(SSL_new(context_with(of_client, version).get()),
                                                         SSL_free);
  BIO* near_end = nullptr;
  BIO* far_end = nullptr;
  CHECK(BIO_new_bio_pair(&near_end, 0, &far_end, 0) == 1);
  SSL_set_bio(server.get(), near_end, near_end);
  SSL_set_bio(client.get(), far_end, far_end);
  for (int round = 0; round < 4; ++round) {
    SSL_connect(client.get());
    SSL_accept(server.get());
  }
  ERR_clear_error();
  return SSL_is_init_finished(server.get()) == 1 ? static_cast<int>(SSL_get_negotiated_group(server.get()))
                                                 : 0;
}

TEST(TlsGroups, ACheapKeyExchangeIsChosenIfBothSidesAllowOne) {
  constexpr const char* all = "P-384:P-521:P-256:X25519";
  for (const int version : {TLS1_2_VERSION, TLS1_3_VERSION}) {
    EXPECT_EQ(agreed_group(all, all, version), NID_X25519);
    EXPECT_EQ(agreed_group(all, "P-384:P-256", version), NID_X9_62_prime256v1);
    EXPECT_EQ(agreed_group("P-384:P-256", all, version), NID_X9_62_prime256v1);  // TG2.
    EXPECT_EQ(agreed_group("P-384", all, version), NID_secp384r1);               // TG2.
    EXPECT_EQ(agreed_group("P-384", "X25519", version), 0);                      // TG2.
    EXPECT_EQ(agreed_group(all, "P-384", version), NID_secp384r1);               // TG3.
  }
  EXPECT_EQ(agreed_group(all, "P-256:X25519", TLS1_3_VERSION),
            NID_X9_62_prime256v1);  // No further round trip.
}

}  // namespace
}  // namespace spillway::io
