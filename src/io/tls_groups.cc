#include "io/tls_groups.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <memory>

#include "base/check.h"

namespace spillway::io {
namespace {

struct KeyExchangeGroup {
  int id_in_openssl;
  unsigned id_in_tls;
};

constexpr std::array<KeyExchangeGroup, 2> cheap_groups{{{NID_X25519, 29}, {NID_X9_62_prime256v1, 23}}};
constexpr unsigned first_post_quantum_group = 512;

// Which of cheap_groups a context allows, one bit for each. An element's address is the callback's argument.
constexpr std::array<unsigned, 4> sets_of_cheap_groups{0, 1, 2, 3};

// OpenSSL has no call that lists a context's groups, so this shows it a hello that offers only that one.
bool allows_group(SSL_CTX* context, int group) {
  const std::unique_ptr<SSL, decltype(&SSL_free)> client(SSL_new(context), SSL_free);
  const std::unique_ptr<SSL, decltype(&SSL_free)> server(SSL_new(context), SSL_free);
  BIO* of_client = nullptr;
  BIO* of_server = nullptr;
  CHECK(client && server && BIO_new_bio_pair(&of_client, 0, &of_server, 0) == 1);
  SSL_set_bio(client.get(), of_client, of_client);
  SSL_set_bio(server.get(), of_server, of_server);
  const bool is_known = SSL_set1_groups(client.get(), &group, 1) == 1;
  SSL_connect(client.get());
  SSL_accept(server.get());
  ERR_clear_error();
  return is_known && SSL_get_shared_group(server.get(), -1) > 0;
}

int choose_groups(SSL* session, int* /*alert*/, void* allowed) {
  // Two bytes of length, and then two for each group, in the order of the client's preference.
  const unsigned char* list = nullptr;
  size_t size = 0;
  const auto group_at = [&](size_t at) { return static_cast<unsigned>(list[at] << 8 | list[at + 1]); };
  if (SSL_client_hello_get0_ext(session, TLSEXT_TYPE_supported_groups, &list, &size) != 1 || size < 4 ||
      group_at(2) >= first_post_quantum_group)
    return SSL_CLIENT_HELLO_SUCCESS;

  std::array<int, cheap_groups.size()> chosen{};
  int count = 0;
  for (size_t index = 0; index < cheap_groups.size(); ++index) {
    bool is_offered = false;
    for (size_t at = 2; at + 1 < size; at += 2) is_offered |= group_at(at) == cheap_groups[index].id_in_tls;
    if (is_offered && (*static_cast<const unsigned*>(allowed) >> index & 1) != 0)
      chosen[count++] = cheap_groups[index].id_in_openssl;
  }
  return count == 0 || SSL_set1_groups(session, chosen.data(), count) == 1 ? SSL_CLIENT_HELLO_SUCCESS
                                                                           : SSL_CLIENT_HELLO_ERROR;
}

}  // namespace

void prefer_cheap_key_exchange(SSL_CTX* context) {
  unsigned allowed = 0;
  for (size_t index = 0; index < cheap_groups.size(); ++index) {
    if (allows_group(context, cheap_groups[index].id_in_openssl)) allowed |= 1U << index;
  }
  SSL_CTX_set_client_hello_cb(context, choose_groups, const_cast<unsigned*>(&sets_of_cheap_groups[allowed]));
}

}  // namespace spillway::io
