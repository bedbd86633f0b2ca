#include "log/protocol/known_keepers.h"

#include <fmt/format.h>

#include "log/protocol/encoding.h"

namespace spillway::log {
namespace {

std::string text_to_sign(Membership membership, ClusterId cluster) {
  membership.signature.clear();
  std::string text = "spillway membership";
  Encoder out(text);
  encoding::write(out.put(cluster), membership);
  return text;
}

std::string text_to_sign(const Recollection& known, ClusterId cluster) {
  std::string text = "spillway recollection";
  Encoder out(text);
  encoding::write(out.put(cluster), known);
  return text;
}

size_t count_among(const Members& nodes, const Members& known) {
  return std::ranges::count_if(nodes, [&](const io::Address& node) { return includes(known, node); });
}

}  // namespace

void sign(Membership& membership, ClusterId cluster, const std::optional<io::Keyring>& keyring) {
  membership.signature = keyring ? keyring->sign(text_to_sign(membership, cluster)) : "";
}

// Without a secret, the signature only says which kind of node has spoken.
Testimony signed_testimony(Recollection known, ClusterId cluster, const std::optional<io::Keyring>& keyring) {
  std::string signature = keyring ? keyring->sign(text_to_sign(known, cluster)) : "database";
  return {std::move(known), std::move(signature)};
}

// An honest storage node that has our keepers and another log is left over from another history, and the
// others outvote it (AC5).
bool MembershipCheck::can_stop_a_writer(const Testimony& testimony, const Membership& members) const {
  if (!testimony.signature.empty()) {
    return !keyring_ || keyring_->is_signed_by(io::Principal::database,
                                               text_to_sign(testimony.known, cluster_), testimony.signature);
  }
  const Membership& shown = testimony.known.keepers;
  const bool has_our_keepers = shown.voters == members.voters && shown.incoming == members.incoming &&
                               shown.retired == members.retired;
  return !shown.voters.empty() && !has_our_keepers && is_proven(shown);
}

bool MembershipCheck::is_signed(const Membership& shown) const {
  const std::string text = text_to_sign(shown, cluster_);
  return keyring_ && (keyring_->is_signed_by(io::Principal::database, text, shown.signature) ||
                      keyring_->is_signed_by(io::Principal::administrator, text, shown.signature));
}

bool MembershipCheck::knows_no_keepers() const {
  return known_.remembered.voters.empty() && known_.recorded.voters.empty();
}

// The lists are never mixed, or a keeper that has another address in each would count twice.
bool MembershipCheck::are_familiar(const Members& voters) const {
  const auto fits = [&](const Membership& known) {
    return known.voters.size() == voters.size() &&
           std::max(count_among(voters, known.everyone()), count_among(voters, known_.named)) ==
               voters.size();
  };
  return voters.empty() || !keyring_ || knows_no_keepers() || fits(known_.remembered) ||
         fits(known_.recorded);
}

bool MembershipCheck::is_created_with_two_known(const Membership& shown) const {
  return shown == Membership{.voters = shown.voters} &&
         std::max({count_among(shown.voters, known_.remembered.voters),
                   count_among(shown.voters, known_.recorded.voters),
                   count_among(shown.voters, known_.named)}) >= 2;
}

// KK5.
Result<Membership> MembershipCheck::believe_by_count(const io::Address& node, Membership shown) {
  if (shown.voters.size() < known_.keeper_count) {
    return error(
        Code::not_permitted,
        "storage node {} says that the log is kept only at {}, and this node expects {} keepers. If "
        "the cluster has {}, start this node with --keeper-count {}. If not, one of them is lying: see "
        "docs/guide/security.md",
        node, fmt::join(shown.voters, ", "), known_.keeper_count, shown.voters.size(), shown.voters.size());
  }
  if (is_signed(shown)) return shown;
  // Any storage node can register further addresses, so those count only if the operator has named too few.
  const size_t majority = known_.keeper_count / 2 + 1;
  const Members& witnesses = known_.named.size() >= majority ? known_.named : seeds_;
  if (includes(witnesses, node)) shown_by_[node] = shown;
  size_t agreeing = 0;
  for (const auto& [witness, other] : shown_by_) {
    if (other.voters != shown.voters || other.incoming != shown.incoming) continue;
    ++agreeing;
    // The next writer will sign it. Leaving out a learner changes no quorum.
    if (other.proposed != shown.proposed) shown.proposed.clear();
    std::erase_if(shown.retired, [&](NodeId id) { return !other.is_retired(id); });
  }
  if (agreeing < majority) {
    return error(
        Code::not_permitted,
        "storage node {} says that the log is kept at {}, and this node waits for {} of {} to say so. "
        "If those are not the keepers, give --storage-nodes",
        node, fmt::join(shown.voting_members(), ", "), majority, fmt::join(witnesses, ", "));
  }
  std::erase_if(shown.ids, [&](const auto& seat) { return !shown.contains(seat.first); });
  return shown;
}

Result<Membership> MembershipCheck::believe(const io::Address& node, Membership shown) {
  if (!keyring_ || (knows_no_keepers() && known_.keeper_count == 0)) return shown;  // KK4.
  if (knows_no_keepers()) return believe_by_count(node, std::move(shown));
  // A replacement keeps the number of voters. But a cluster of one keeper may have been restored onto three,
  // and that keeper still has its signed membership.
  const bool is_suddenly_alone =
      shown.voters.size() == 1 && known_.remembered.voters.size() != 1 && known_.recorded.voters.size() != 1;
  if ((!is_suddenly_alone && is_signed(shown)) || is_created_with_two_known(shown)) return shown;
  const Membership& known = known_.remembered.voters.empty() ? known_.recorded : known_.remembered;
  if (!are_familiar(shown.voters) || !are_familiar(shown.incoming)) {
    return error(Code::not_permitted,
                 "storage node {} says that the log is kept at {}, but cannot prove it, and this node "
                 "remembers {}. If the "
                 "keepers were restored, or replaced under another secret, name them all in --storage-nodes. "
                 "If not, one of them is "
                 "lying: see docs/guide/security.md",
                 node, fmt::join(shown.voting_members(), ", "), fmt::join(known.everyone(), ", "));
  }
  // The next writer will sign it. Leaving out a learner changes no quorum.
  if (!are_familiar(shown.proposed)) shown.proposed.clear();
  std::erase_if(shown.ids, [&](const auto& seat) { return !shown.contains(seat.first); });
  std::erase_if(shown.retired, [&](NodeId id) { return !known.is_retired(id); });
  return shown;
}

}  // namespace spillway::log
