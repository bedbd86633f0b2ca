// A signed nonce has, in hexadecimal, the second in which it was made, random bytes, and the signature.
#include "pgwire/login/nonce.h"

#include <openssl/crypto.h>

#include <charconv>

#include "io/crypto.h"

namespace spillway::pgwire {
namespace {

constexpr size_t random_nonce_bytes = 18;
constexpr size_t time_digits = 10;
constexpr size_t signed_digits = time_digits + 2 * random_nonce_bytes;
constexpr size_t signature_digits = 32;
constexpr int64_t life_of_a_nonce_s = 120;

int64_t present_second() {
  return std::chrono::floor<std::chrono::seconds>(io::wall_time().time_since_epoch()).count();
}

std::string sign_nonce(Bytes digits, const GatewaySocket& socket, Bytes secret) {
  const io::Digest key = io::hmac_sha256("nonces", secret);
  const io::Digest signature =
      io::hmac_sha256({key.data(), key.size()}, std::string(digits).append(socket.place()));
  return std::string(digits).append(to_hex({signature.data(), signature_digits / 2}));
}

// It ends where the salt begins. The client's part of it has no comma.
std::optional<Bytes> earlier_nonce(const GatewaySocket& socket, Bytes secret) {
  constexpr size_t digits = signed_digits + signature_digits;
  const Bytes challenges = socket.earlier_challenges();
  const size_t end = challenges.rfind(",s=");
  if (end == Bytes::npos || end < digits) return std::nullopt;
  const Bytes nonce = challenges.substr(end - digits, digits);
  if (CRYPTO_memcmp(sign_nonce(nonce.substr(0, signed_digits), socket, secret).data(), nonce.data(),
                    digits) != 0)
    return std::nullopt;
  int64_t second = 0;
  std::from_chars(nonce.data(), nonce.data() + time_digits, second, 16);
  return std::abs(present_second() - second) <= life_of_a_nonce_s ? std::optional(nonce) : std::nullopt;
}

}  // namespace

std::string nonce_for(const GatewaySocket* socket, Bytes secret) {
  std::string random = to_hex(io::secret_random_bytes(random_nonce_bytes));
  if (socket == nullptr) return random;
  if (const std::optional<Bytes> earlier = earlier_nonce(*socket, secret)) return std::string(*earlier);
  return sign_nonce(fmt::format("{:0{}x}{}", present_second(), time_digits, random), *socket, secret);
}

}  // namespace spillway::pgwire
