// StrandedCallers gathers the evidence that clients reach a standby and not its primary. Any thread may call
// it.
//   SC1. Anybody can call a standby, so only a proof counts: a right password, or a gateway's word.
//   SC2. A standby asks for passwords only while callers keep coming and the primary says that it has no
//        client, or none on the caller's machine. It turns each caller away all the same, and in the same words
//        whatever the password was.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "io/network.h"

namespace spillway::pgwire {

class StrandedCallers {
 public:
  // Gives the verifier with which that user may log in, as the primary has it. Empty if there is none.
  using FindVerifier =
      std::function<Result<std::string>(const io::Address& primary, const std::string& user)>;

  explicit StrandedCallers(FindVerifier find_verifier) : find_verifier_(std::move(find_verifier)) {}

  // ---- For the server, while it stands by

  // For each caller that it turns away. True if it should first ask for the password (SC2).
  bool note_caller(std::string_view host, std::string_view user);
  Result<std::string> find_verifier(const std::string& user) const;
  // A health check such as pg_isready takes the question for a welcome, so it is not asked again for long.
  void note_no_answer(std::string_view host, std::string_view user);
  // For a right password. Also several times a second while a gateway says that its clients wait, and that it
  // reaches no primary.
  void note_proof(const std::string& host);

  // ---- For its node

  bool keep_coming() const;
  // The primary's word that it has had no client for so long. True if callers have proved themselves since.
  bool note_deserted_primary(const io::Address& primary, io::Duration idle_time);
  // The same for some machines of its clients, by their hosts. Returns those whose callers have proved themselves.
  std::set<std::string> note_silent_machines(const io::Address& primary,
                                             const std::map<std::string, io::Duration>& idle_times);
  // Whether either was so a moment ago.
  bool are_stranded() const;

 private:
  // The times of the last two.
  struct Events {
    void add() { times = {times[1], io::now()}; }
    bool are_both_within(io::Duration time) const { return times[0] && io::now() - *times[0] < time; }

    std::array<std::optional<io::Instant>, 2> times;
  };
  struct HealthCheck {
    size_t hash = 0;
    io::Instant forget_at;
    io::Instant last_call;
  };

  const FindVerifier find_verifier_;
  mutable std::mutex mutex_;
  io::Address primary_;
  Events calls_;
  Events proofs_;
  io::Instant asks_until_;
  std::map<std::string, Events, std::less<>> proofs_of_silent_machines_;
  io::Instant asks_silent_machines_until_;
  io::Instant stranded_until_;
  std::array<HealthCheck, 256> health_checks_;
};

}  // namespace spillway::pgwire
