#include "pgwire/login/scram.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "base/testing/status_matchers.h"

namespace spillway::pgwire {
namespace {

// The worked example of RFC 7677, section 3.
constexpr std::string_view client_first = "n,,n=user,r=rOprNGfwEbeRWgbNEkqO";
constexpr std::string_view client_final =
    "c=biws,r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,p=dHzbZapWIk4jUhN+"
    "Ute9ytag9zjfMHgsqmmiz7AndVQ=";
constexpr std::string_view example_nonce = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";

ScramExchange exchange_for(std::string_view password, std::string certificate_hash = "",
                           std::string_view nonce = example_nonce) {
  std::string salt;
  absl::Base64Unescape("W22ZaJ0SNY7soEsUEjb6gQ==", &salt);
  const auto stored = sql::PasswordVerifier::of(password, salt, 4096).to_string();
  return {*sql::PasswordVerifier::parse(stored), std::move(certificate_hash), std::string(nonce)};
}

TEST(Scram, FollowsTheExampleOfTheRfc) {
  ScramExchange exchange = exchange_for("pencil");
  EXPECT_EQ(*exchange.answer_first("SCRAM-SHA-256", client_first),
            "r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096");
  EXPECT_EQ(*exchange.answer_final(client_final), "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
}

TEST(Scram, RefusesTheProofOfAnotherPassword) {
  ScramExchange exchange = exchange_for("pen");
  ASSERT_OK(exchange.answer_first("SCRAM-SHA-256", client_first));
  EXPECT_CODE(exchange.answer_final(client_final), Code::not_permitted);
}

TEST(Scram, OffersTheQuickVerifierToLibpqAlone) {
  for (const auto& [message, iterations] : {std::pair{"n,,n=,r=abc", ",i=1"}, {"n,,n=*,r=abc", ",i=4096"}}) {
    ScramExchange exchange = exchange_for("pencil");
    exchange.offer_to_libpq(sql::PasswordVerifier::of("pencil", "salt", 1));
    EXPECT_TRUE(exchange.answer_first("SCRAM-SHA-256", message)->ends_with(iterations)) << message;
  }
}

TEST(Scram, RefusesAReplayedProof) {
  ScramExchange exchange = exchange_for("pencil", "", "another-nonce");
  ASSERT_OK(exchange.answer_first("SCRAM-SHA-256", client_first));
  EXPECT_FALSE(exchange.answer_final(client_final).ok());
}

TEST(Scram, RefusesAClientFromWhichTheOfferToBindWasHidden) {
  EXPECT_FALSE(exchange_for("pencil", "hash").answer_first("SCRAM-SHA-256", "y,,n=,r=abc").ok());
  EXPECT_TRUE(exchange_for("pencil").answer_first("SCRAM-SHA-256", "y,,n=,r=abc").ok());
}

TEST(Scram, RefusesMalformedFirstMessages) {
  for (const char* message :
       {"", "n", "n,,", "n,a=boss,n=,r=abc", "n,,n=,r=", "n,,m=x,n=,r=abc", "x,,n=,r=abc"}) {
    EXPECT_FALSE(exchange_for("pencil").answer_first("SCRAM-SHA-256", message).ok()) << message;
  }
  EXPECT_FALSE(
      exchange_for("pencil").answer_first("SCRAM-SHA-256-PLUS", "p=tls-server-end-point,,n=,r=a").ok());
}

}  // namespace
}  // namespace spillway::pgwire
