// A candidate learns of replacements from the keepers' ballots, and one keeper may have been taken over. If
// it were believed, it could name itself alone, or addresses of its own, and no honest keeper would be asked.
// docs/guide/security.md explains what a membership needs instead.
//   KK1. One that a writer has signed is believed, whoever shows it.
//   KK2. One without a signature that can be checked, as after an upgrade or a change of the secret, is
//        believed if it has only voters that the asker knows, and as many.
//   KK3. One that `--create` has made is also believed if the asker knows two of its voters, and all of them
//        answer. If it were a lie, one of the two would show a later one.
//   KK4. An asker without a secret believes every membership. So does one that knows no keepers, nor how many
//        there are.
//   KK5. One that knows only how many there are believes no membership with fewer. It believes one without a
//        signature once a majority of that number have shown it, at addresses that it had beforehand.
//   KK6. A storage node can make up a position, or say that a witness has named it. So its word stops a writer
//        only with a signed membership that has other keepers. A database node signs all that it says.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "io/keyring.h"
#include "log/protocol/lineage.h"
#include "log/protocol/membership_record.h"
#include "log/protocol/messages.h"

namespace spillway::log {

// What the asker has from elsewhere than the keepers.
struct KnownKeepers {
  Membership remembered;                      // The last under which it has seen a writer at work.
  Membership recorded;                        // As it has last read the record.
  Members named;                              // By the operator.
  std::vector<TimelinePoint> durable_points;  // That the log has reached, in this history or in another.
  MembershipRecord* record = nullptr;         // It must outlive the writer.
  std::optional<Epoch> vacant_epoch;          // In which it has found no writer. None if it was appointed.
  size_t keeper_count = 0;                    // KK5. Zero if the operator has not said.
  std::vector<Recollection> recollections;    // Those that it has without asking anybody (RL6).
};

void sign(Membership& membership, ClusterId cluster, const std::optional<io::Keyring>& keyring);
// KK6.
Testimony signed_testimony(Recollection known, ClusterId cluster, const std::optional<io::Keyring>& keyring);

class MembershipCheck {
 public:
  // `seeds` are where the asker looks for keepers before any of them has answered.
  explicit MembershipCheck(KnownKeepers known = {}, ClusterId cluster = {},
                           std::optional<io::Keyring> keyring = {}, Members seeds = {})
      : known_(std::move(known)), cluster_(cluster), keyring_(std::move(keyring)), seeds_(std::move(seeds)) {}

  const KnownKeepers& known() const { return known_; }
  // What may be believed of the membership that `node` has shown. Fails as not permitted if nothing may.
  Result<Membership> believe(const io::Address& node, Membership shown);
  // Whether no keeper can have made it up. Without a secret, nobody is suspected of that.
  bool is_proven(const Membership& shown) const { return !keyring_ || is_signed(shown); }
  // KK6. Whether it may show the log of `members` to be a fork.
  bool can_stop_a_writer(const Testimony& testimony, const Membership& members) const;
  // KK3.
  bool needs_everyone(const Membership& believed) const {
    return believed.epoch == Epoch{} && !are_familiar(believed.voters);
  }

 private:
  bool knows_no_keepers() const;
  Result<Membership> believe_by_count(const io::Address& node, Membership shown);
  bool is_signed(const Membership& shown) const;
  bool are_familiar(const Members& voters) const;
  bool is_created_with_two_known(const Membership& shown) const;

  const KnownKeepers known_;
  const ClusterId cluster_;
  const std::optional<io::Keyring> keyring_;
  const Members seeds_;
  std::map<io::Address, Membership> shown_by_;  // KK5.
};

}  // namespace spillway::log
