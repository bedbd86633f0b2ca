#include "cluster/election/candidate.h"

namespace spillway::cluster {

Candidate::Decision Candidate::decide(const Observation& observation) {
  if (observation.claim) note(*observation.claim, observation.time);
  if (observation.tenancy == log::Tenancy::led) led_at_ = observation.time;
  if (observation.tenancy != log::Tenancy::vacant) {
    vacant_since_.reset();
    return Decision::wait;
  }
  if (!vacant_since_) vacant_since_ = observation.time;

  const io::Duration patience = observation.rank == Rank::unfit            ? head_start_of_the_fit
                                : observation.rank == Rank::behind_a_rival ? head_start
                                : has_writer_vanished()                    ? second_look
                                                                           : grace;
  const io::Duration vacancy = observation.time - *vacant_since_;
  if (vacancy >= longest_deference + delay_without_etcd_) return Decision::take_over_without_claim;
  if (vacancy < patience || observation.time < rival_has_turn_until_) return Decision::wait;
  if (observation.claim) return Decision::claim;
  if (needs_no_turn(observation.rank)) return Decision::take_over_without_claim;
  return vacancy < patience + delay_without_etcd_ ? Decision::wait : Decision::take_over_without_claim;
}

// A turn is timed from when we first saw the claim, so no two machines' clocks are ever compared.
void Candidate::note(const Claim& claim, io::Instant time) {
  const bool is_new = std::exchange(seen_revision_, claim.revision) != claim.revision;
  const bool rival_is_taking_over = !claim.holder.empty() && claim.holder != name_ && claim.epoch == Epoch{};
  if (is_new) rival_has_turn_until_ = rival_is_taking_over ? time + turn : time;
}

}  // namespace spillway::cluster
