// When a primary that lives gives the lead to a standby (N2, N14). It does no I/O. A wrong decision costs a
// reconnection, and never an answer. journal/lead-follows-service.md has the reasons for the numbers.
//   HP1. Both nodes measure the same things. The standby must be far better in one, and sound in all that weigh
//        more. So a fault that both share moves nothing, and neither do two different ones move the lead back
//        and forth.
//   HP2. That must hold for two seconds, and be seen twice. So one pause moves nothing.
//   HP3. When handovers follow each other, each primary holds on for longer than the last. So trouble that
//        follows the lead around, as swapping would, does not make it bounce. Leading well makes up for them.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "cluster/election/processor_watch.h"
#include "cluster/json.h"
#include "io/tasks/clock.h"

namespace spillway::cluster {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ProcessorShares, mean, least)

// How well a database node serves, or would.
struct Condition {
  bool reaches_pages = true;  // Of a primary. A standby shows that by its Fitness.
  double idle_s = 0;          // Of a primary that may be cut off from its clients: since it last had one.
  bool has_stranded_callers = false;  // Of a standby: some have proved themselves to it in that time.
  ProcessorShares processor;          // By a trial, if it has held one.
  bool is_warm = false;               // Of a standby.
  uint64_t pool_pages = 0;            // On those of its memory nodes that answer.
  uint64_t missing_pool_pages = 0;
  double typical_loss = 0;  // See LossMeter.
  double mean_loss = 0;
  bool resends_early = true;

  bool is_deserted() const;
  bool crawls() const { return processor.crawls(); }
  // Clearly over half, so that one of two nodes does not count by chance.
  bool lacks_pool() const { return 2 * missing_pool_pages > 3 * pool_pages; }
  bool loses_packets() const;
  // Otherwise no standby can be far better.
  bool is_impaired() const {
    return !reaches_pages || is_deserted() || crawls() || lacks_pool() || loses_packets();
  }
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Condition, reaches_pages, idle_s, has_stranded_callers,
                                                processor, is_warm, pool_pages, missing_pool_pages,
                                                typical_loss, mean_loss, resends_early)

// In the order of their weight.
enum class Grounds : uint8_t { pages, clients, processor, pool, links };

// HP1, for a standby that is fit to lead.
std::optional<Grounds> find_grounds(const Condition& primary, const Condition& standby);
// The rest of a sentence about the primary.
std::string describe(Grounds grounds, const Condition& primary, const Condition& standby);

// For one term of a primary.
class HandoverPolicy {
 public:
  static constexpr io::Duration patience = std::chrono::seconds(2);

  enum class Verdict : uint8_t { stay, hold_on, hand_over };

  explicit HandoverPolicy(io::Instant term_began) : term_began_(term_began), last_look_(term_began) {}

  // HP3. The penalty goes with the lead. A failover or an operator's switchover begins without any.
  void inherit(unsigned penalty) { penalty_ = penalty; }
  unsigned penalty_for_successor() const;

  // For a look at the standbys that began at `looked_at`.
  Verdict judge(std::optional<Grounds> grounds, io::Instant looked_at, io::Instant now);

 private:
  io::Duration time_to_hold_on() const;

  io::Instant term_began_;
  io::Instant last_look_;
  unsigned penalty_ = 0;
  io::Duration led_well_{};
  std::optional<io::Instant> outdone_since_;
};

}  // namespace spillway::cluster
