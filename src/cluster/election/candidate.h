// Candidate decides when a standby should take over. It does no I/O. docs/internals/failover.md has the whole
// story. A wrong decision costs a pause and never an answer, because taking over fences.
//   E1. It does nothing while the storage nodes hear a writer, whatever else it cannot reach. So a
//       standby that is cut off never deposes a primary that works.
//   E2. With etcd, one standby at a time gets a turn: the one whose claim is accepted.
//   E3. Without etcd it goes ahead anyway, but later, and each standby at a different time.
//   E4. It acts quickly when a writer has vanished from storage nodes that were there all along, and
//       gives the writer time when it is they that have been away.
//   E5. etcd can hold it back for a few seconds only, whatever it says and however often that changes.
//   E6. One that is cold gives a warm one a head start, and one that is not fit to lead gives a longer one to
//       all.
//   E7. The only standby of a writer that has vanished needs no turn. The zone that took the writer has often
//       taken etcd's leader too, and etcd then needs a second or more to elect another.
#pragma once

#include <optional>
#include <string>

#include "cluster/registry/registry.h"
#include "io/random.h"
#include "io/tasks/clock.h"
#include "log/vacancy.h"

namespace spillway::cluster {

class Candidate {
 public:
  // One answer is not enough: the storage nodes may have been held up along with the writer.
  static constexpr io::Duration second_look = std::chrono::milliseconds(80);
  // Lets a primary that merely lost its storage nodes for a while find them again first.
  static constexpr io::Duration grace = std::chrono::milliseconds(500);
  // A warm standby has made its claim by then, even if it has waited out the grace.
  static constexpr io::Duration head_start = std::chrono::milliseconds(800);
  // So has a cold one, even without etcd.
  static constexpr io::Duration head_start_of_the_fit = std::chrono::milliseconds(2000);
  // For another standby to act on its claim.
  static constexpr io::Duration turn = std::chrono::milliseconds(1500);
  // Of a vacancy. After that, etcd is as good as none.
  static constexpr io::Duration longest_deference = 3 * turn;
  // For the claim of a node that needs none. It tells a writer that restarts to wait.
  static constexpr io::Duration time_for_a_needless_claim = std::chrono::milliseconds(100);
  static constexpr io::Duration min_delay_without_etcd = std::chrono::milliseconds(300);
  static constexpr io::Duration max_delay_without_etcd = std::chrono::milliseconds(1200);

  enum class Rank : uint8_t {
    unfit,           // E6.
    behind_a_rival,  // E6.
    equal,
    only_standby,  // E7.
  };

  struct Observation {
    io::Instant time;
    log::Tenancy tenancy = log::Tenancy::doubtful;
    std::optional<Claim> claim;  // None if etcd does not answer.
    Rank rank = Rank::equal;
  };

  enum class Decision : uint8_t { wait, claim, take_over_without_claim };

  Candidate(std::string name, io::Random& random)
      : name_(std::move(name)),
        delay_without_etcd_(random.between(min_delay_without_etcd, max_delay_without_etcd)) {}

  Decision decide(const Observation& observation);
  // After a decision to claim.
  bool needs_no_turn(Rank rank) const { return rank == Rank::only_standby && has_writer_vanished(); }

 private:
  bool has_writer_vanished() const { return led_at_ && vacant_since_ && *vacant_since_ - *led_at_ < grace; }
  void note(const Claim& claim, io::Instant time);

  const std::string name_;
  const io::Duration delay_without_etcd_;
  std::optional<io::Instant> led_at_;
  std::optional<io::Instant> vacant_since_;
  Revision seen_revision_{};
  io::Instant rival_has_turn_until_;
};

}  // namespace spillway::cluster
