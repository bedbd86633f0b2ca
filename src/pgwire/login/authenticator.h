// Authenticator decides who a client is. Any thread may call it.
//   A1. Nobody gets in without proving a password, unless the server has none configured.
//   A2. An unknown user sees the same exchange, and the same error, as a wrong password does.
//   A3. A node that cannot confirm that it leads answers 57P03 before it accepts a password.
//       Afterwards libpq would not try another host.
#pragma once

#include <optional>
#include <string>

#include "pgwire/login/guess_limiter.h"
#include "pgwire/login/recent_refusals.h"
#include "pgwire/login/stranded_callers.h"
#include "pgwire/wire/link.h"
#include "sql/session/engine.h"
#include "sql/settings/user.h"
#include "sql/users/password.h"

namespace spillway::pgwire {

class Authenticator {
 public:
  // `tls` is null, or outlives it.
  explicit Authenticator(const ServerOptions& options);

  // After a failure, `user` has the name only if there is such a role.
  [[nodiscard]] sql::Failure authenticate(Link& link, const sql::Engine& engine, const std::string& name,
                                          io::Deadline deadline, sql::User& user);
  // On a standby, before the caller is turned away. It tells the caller nothing (SC2).
  void question_stranded_caller(Link& link, const std::string& name, StrandedCallers& callers,
                                io::Deadline deadline);

 private:
  bool demands_tls(const Link& link) const;
  sql::PasswordVerifier decoy_for(std::string_view name) const;
  Result<std::string> demand_proof(Link& link, std::string_view name, const sql::PasswordVerifier& verifier,
                                   io::Deadline deadline) const;

  bool allows_plain_text_;
  bool listens_on_loopback_;
  std::optional<sql::PasswordVerifier> administrator_password_;  // Absent if none is configured.
  std::optional<sql::PasswordVerifier> quick_administrator_password_;
  std::string decoy_secret_;
  GuessLimiter guesses_;
  RecentRefusals wrong_passwords_;
};

}  // namespace spillway::pgwire
