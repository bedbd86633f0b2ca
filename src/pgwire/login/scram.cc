#include "pgwire/login/scram.h"

#include <absl/strings/escaping.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <optional>

#include "base/check.h"

namespace spillway::pgwire {
namespace {

constexpr std::string_view plain_mechanism = "SCRAM-SHA-256";
constexpr std::string_view bound_mechanism = "SCRAM-SHA-256-PLUS";

Status malformed_exchange(std::string_view why) {
  return error(Code::invalid_argument, "malformed SCRAM message: {}", why);
}

std::string_view take_field(std::string_view& rest) {
  const std::string_view field = rest.substr(0, rest.find(','));
  rest.remove_prefix(std::min(field.size() + 1, rest.size()));
  return field;
}

std::optional<std::string_view> take_attribute(std::string_view& rest, std::string_view prefix) {
  const std::string_view field = take_field(rest);
  if (!field.starts_with(prefix)) return std::nullopt;
  return field.substr(prefix.size());
}

bool is_nonce(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](char c) { return c > ' ' && c <= '~'; });
}

}  // namespace

ScramExchange::ScramExchange(sql::PasswordVerifier verifier, std::string certificate_hash, std::string nonce)
    : verifier_(std::move(verifier)),
      certificate_hash_(std::move(certificate_hash)),
      nonce_(std::move(nonce)) {}

std::vector<std::string_view> ScramExchange::mechanisms() const {
  if (certificate_hash_.empty()) return {plain_mechanism};
  return {bound_mechanism, plain_mechanism};
}

Result<std::string> ScramExchange::answer_first(std::string_view mechanism, std::string_view message) {
  RETURN_IF_ERROR(choose_binding(mechanism, take_field(message)));
  if (!take_field(message).empty()) return malformed_exchange("an authorization identity is not supported");

  const std::string_view bare_message = message;
  // The name that counts is the one in the startup message.
  const auto name = take_attribute(message, "n=");
  if (!name) return malformed_exchange("expected a user name");
  if (name->empty() && for_libpq_) verifier_ = *for_libpq_;
  const auto client_nonce = take_attribute(message, "r=");
  if (!client_nonce || !is_nonce(*client_nonce)) return malformed_exchange("expected a nonce");

  nonce_.insert(0, *client_nonce);
  std::string answer = fmt::format("r={},s={},i={}", nonce_, to_base64(verifier_.salt), verifier_.iterations);
  transcript_ = fmt::format("{},{},", bare_message, answer);
  return answer;
}

Status ScramExchange::choose_binding(std::string_view mechanism, std::string_view flag) {
  const bool offered = !certificate_hash_.empty();
  binding_ = fmt::format("{},,", flag);
  if (mechanism == bound_mechanism && offered) {
    if (flag != "p=tls-server-end-point") return malformed_exchange("unsupported channel binding");
    binding_ += certificate_hash_;
    return {};
  }
  if (mechanism != plain_mechanism) return malformed_exchange("this mechanism was not offered");
  // "y" says that the client saw no offer to bind. If we made one, somebody removed it (S2).
  if (flag == "n" || (flag == "y" && !offered)) return {};
  return malformed_exchange("channel binding was not negotiated correctly");
}

Result<std::string> ScramExchange::answer_final(std::string_view message) {
  CHECK(!transcript_.empty());
  const size_t proof_at = message.rfind(",p=");
  if (proof_at == std::string_view::npos) return malformed_exchange("expected a proof");
  io::Digest client_key;
  std::string proof;
  if (!absl::Base64Unescape(std::string(message.substr(proof_at + 3)), &proof) ||
      proof.size() != client_key.size()) {
    return malformed_exchange("expected a proof of 32 bytes");
  }

  message = message.substr(0, proof_at);
  transcript_ += message;
  if (take_attribute(message, "c=") != to_base64(binding_)) {
    return malformed_exchange("the channel binding does not match");
  }
  if (take_attribute(message, "r=") != nonce_) return malformed_exchange("the nonce does not match");

  const io::Digest signature = io::hmac_sha256(bytes_of(verifier_.stored_key), transcript_);
  std::ranges::transform(proof, signature, client_key.begin(), std::bit_xor<char>());
  const io::Digest stored_key = io::sha256(bytes_of(client_key));
  if (CRYPTO_memcmp(stored_key.data(), verifier_.stored_key.data(), stored_key.size()) != 0) {
    return error(Code::not_permitted, "wrong password");
  }
  return "v=" + to_base64(bytes_of(io::hmac_sha256(bytes_of(verifier_.server_key), transcript_)));
}

}  // namespace spillway::pgwire
