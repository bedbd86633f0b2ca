// RollCall decides when enough keepers have answered that no promise or commit can be hidden from
// the asker, although a minority of the disks may be old copies.
//   RC1. The answers are a proof if they come from a majority of admitted keepers, or from every
//       keeper with no more than a minority incomplete. "Every keeper" means each member's own id (MB4).
//   RC2. Only answers count that were asked for after every answering incarnation had been heard
//       once. So there was a moment at which all of them were running: nobody gave its word, forgot
//       it, and still helped to make up the number.
#pragma once

#include <map>
#include <string>

#include "log/protocol/messages.h"

namespace spillway::log {

class RollCall {
 public:
  Round round() const { return round_; }
  void begin_round() { round_ = next(round_); }

  // True if this incarnation had not been heard yet. That begins a new round (RC2).
  bool note(const io::Address& node, const Report& report);
  // Whether the report comes from a keeper that has already answered at another address.
  bool is_alias(const io::Address& node, const Report& report) const;
  void forget(const io::Address& node) { answers_.erase(node); }
  void forget_all() { answers_.clear(); }

  bool counts(const io::Address& node) const { return find(node) != nullptr; }
  // Whether something that was asked for in that round came after every answering incarnation (RC2).
  bool is_recent(Round asked_in) const { return asked_in >= counts_from_; }
  bool is_proof(const Membership& membership) const;
  bool has_admitted_majority(const Membership& membership) const;
  // Whether the answers would be a proof if any directory could answer for a seat.
  bool is_proof_by_address(const Membership& membership) const;

  // For people: what keeps the answers from being a proof.
  std::string explain(const Membership& membership) const;

 private:
  struct Answer {
    Incarnation incarnation{};
    Standing standing{};
    NodeId id{};
    Round round{};
    bool is_as_created = false;
  };

  const Answer* find(const io::Address& node) const;
  size_t count(const Members& members, Standing standing) const;
  bool are_most_admitted(const Members& members) const;
  bool has_everyone(const Members& members) const;
  bool is_member_itself(const io::Address& seat, const Membership& membership) const;

  std::map<io::Address, Answer> answers_;
  Round round_{1};
  Round counts_from_{1};
};

}  // namespace spillway::log
