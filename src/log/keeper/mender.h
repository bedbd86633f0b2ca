// Mender gets from the peers what this keeper's log lacks: a tail that it has missed, or a damaged part.
//   M1. A peer answers only with log that is ours too: it follows the same writer, which has fenced
//       every earlier one there, or both sides know the bytes to be durable. And it is of our history.
//   M2. Damaged log is given up only if a majority's checkpoint has made it needless, or if the peers
//       show that it was never committed. The keeper then loses its vote until it has caught up.
//   M3. A tail is fetched in several pieces at once, from all peers, and appended in order.
//   M4. It skips nothing unless some keeper's log has reached the checkpoint that the writer tells of.
//   M5. It skips a group that is larger than its own limit, once that checkpoint has passed it.
//   M6. Damage is seldom alone, so after a repair it reads all its durable log.
#pragma once

#include <deque>

#include "base/metrics.h"
#include "log/keeper/housekeeper.h"
#include "log/keeper/peer_client.h"
#include "log/keeper/replica.h"

namespace spillway::log {

// The peer's side.
Fetched answer_fetch(Replica& replica, const Fetch& request);

class Mender {
 public:
  Mender(io::Environment& environment, const KeeperOptions& options, Replica& replica,
         const Housekeeper& housekeeper);

  void run();
  // Any thread may call it.
  void report(MetricsVisitor& visitor) const;

 private:
  struct Piece {
    Lsn from;
    Lsn until;
    PeerClient::Answer answer;
  };

  PeerClient::Answer fetch(size_t lane, Lsn from, Lsn until);
  std::vector<Piece> fetch_pieces(Lsn from, Lsn until);
  Status catch_up();
  Status skip_large_group(Epoch epoch, Lsn position);
  Status repair(Lsn suspect);
  Status scrub_next_piece();
  bool shows_it_was_never_committed(const PeerClient::Answer& answer) const;
  Status do_without(Lsn position, const PeerClient::Answer& answer);

  io::Environment& environment_;
  const Timing timing_;
  Replica& replica_;
  const Housekeeper& housekeeper_;
  std::deque<PeerClient> lanes_;  // One for each piece that may be under way.
  Lsn scrub_from_ = max_lsn;      // M6.
  Counter fetched_bytes_;
  Counter repairs_;
};

}  // namespace spillway::log
