#include "log/vacancy.h"

#include <fmt/format.h>

#include <map>

#include "io/tasks/signal.h"
#include "log/wire.h"

namespace spillway::log {
namespace {

class Pollster {
 public:
  Pollster(io::Environment& environment, ClusterId cluster, const Members& seeds, io::Deadline deadline,
           KnownKeepers known)
      : environment_(environment),
        cluster_(cluster),
        deadline_(deadline),
        check_(std::move(known), cluster, environment.credentials().keyring, seeds),
        tasks_(environment) {
    for (const io::Address& node : seeds) ask(node);
  }

  Result<Poll> outcome(io::Deadline tie_break_by) {
    const auto is_decided = [&] {
      return !awaits_later_keepers() &&
             (is_vacant() || majority_says({Answer::led}) || nodes_that(Answer::awaited).empty());
    };
    const auto has_majority = [&] { return majority_says({Answer::led, Answer::yielding, Answer::vacant}); };
    answered_.wait_until(tie_break_by, is_decided).ignore();
    // Unbounded: each question has the deadline.
    RETURN_IF_ERROR(answered_.wait_until(
        io::no_deadline, [&] { return is_decided() || (has_majority() && !awaits_later_keepers()); }));
    if (is_vacant()) return poll(Tenancy::vacant);
    if (majority_says({Answer::led})) return poll(Tenancy::led);
    if (has_majority()) return poll(Tenancy::doubtful);
    RETURN_IF_ERROR(disbelief_);
    Members silent = nodes_that(Answer::none);
    if (!membership_.voters.empty())
      std::erase_if(silent, [&](const io::Address& node) { return !membership_.has_vote(node); });
    return error(Code::unavailable, "no majority of the storage nodes answers: waiting for {}",
                 fmt::join(silent, " and "));
  }

  Status check_could_win() {
    RETURN_IF_ERROR(outcome(io::now()).status());
    const auto is_decided = [&] { return could_win() || nodes_that(Answer::awaited).empty(); };
    answered_.wait_until(deadline_, is_decided).ignore();
    if (could_win()) return {};
    return error(Code::unavailable, "too few of the storage nodes that it reaches can vote");
  }

 private:
  enum class Answer : uint8_t {
    awaited,
    none,
    led,
    yielding,  // It names no writer, though it has just granted a lease: as a rule, to one that is cut off.
    vacant,
  };

  static Answer answer_in(const Ballot& ballot) {
    if (ballot.has_writer) return Answer::led;
    return ballot.lease_remaining > io::Duration(0) ? Answer::yielding : Answer::vacant;
  }

  Poll poll(Tenancy tenancy) const {
    const bool is_vouched_for = membership_.majority([&](const io::Address& node) {
      return vouched_epochs_.contains(node) && vouched_epochs_.at(node) == membership_.epoch;
    });
    return {tenancy, membership_, is_vouched_for, promised_, lineage_};
  }

  // Two keepers that were replaced may run again, answer first, and make a majority of what they remember.
  bool awaits_later_keepers() const {
    const auto is_awaited = [&](const io::Address& node) {
      return answers_.contains(node) && answers_.at(node) == Answer::awaited;
    };
    const auto has_later_ones = [&](const Membership& known) {
      return known.is_newer_than(membership_) && known.voters != membership_.voters &&
             known.voters != membership_.incoming && std::ranges::any_of(known.voters, is_awaited);
    };
    return has_later_ones(check_.known().remembered) || has_later_ones(check_.known().recorded);
  }

  void ask(const io::Address& node) {
    if (!answers_.try_emplace(node, Answer::awaited).second) return;
    tasks_.spawn([this, node] {
      const Result<Ballot> ballot = survey(environment_, cluster_, node, deadline_);
      answers_[node] = ballot.ok() ? answer_in(*ballot) : Answer::none;
      if (ballot.ok() && !ballot->report.has_hung_disk()) standings_[node] = ballot->report.standing;
      if (ballot.ok() && ballot->vouches) vouched_epochs_[node] = ballot->report.adopted;
      if (ballot.ok()) promised_ = std::max(promised_, ballot->report.promised);
      if (ballot.ok()) learn_membership(node, ballot->membership);
      if (ballot.ok()) note_lineage(*ballot);
      answered_.notify();
    });
  }

  void note_lineage(const Ballot& ballot) {
    if (ballot.vouches && ballot.report.adopted == membership_.epoch) lineage_ = ballot.lineage;
  }

  void learn_membership(const io::Address& node, const Membership& shown) {
    if (!shown.is_newer_than(membership_)) return;
    const Result<Membership> believed = check_.believe(node, shown);
    if (believed.ok()) {
      membership_ = *believed;
    } else {
      disbelief_ = believed.status();
    }
    for (const io::Address& member : membership_.voting_members()) ask(member);
  }

  // A writer that is cut off gives way only to one that is better off. Else a standby would always be in the
  // middle of a takeover when the missing keeper came back, and depose a primary that could have gone on.
  bool is_vacant() const {
    return majority_says({Answer::vacant}) ||
           (majority_says({Answer::yielding, Answer::vacant}) && could_win());
  }

  bool could_win() const {
    const auto has_answered = [&](const io::Address& node) { return standings_.contains(node); };
    const auto votes = [&](const io::Address& node) {
      return has_answered(node) && standings_.at(node) == Standing::admitted;
    };
    return membership_.majority(votes) || std::ranges::all_of(membership_.voting_members(), has_answered);
  }

  bool majority_says(std::initializer_list<Answer> any_of) const {
    return !membership_.voters.empty() && membership_.majority([&](const io::Address& node) {
      return std::ranges::count(any_of, answers_.at(node)) > 0;
    });
  }

  Members nodes_that(Answer answer) const {
    Members nodes;
    for (const auto& [node, given] : answers_) {
      if (given == answer) nodes.push_back(node);
    }
    return nodes;
  }

  io::Environment& environment_;
  const ClusterId cluster_;
  const io::Deadline deadline_;
  MembershipCheck check_;
  Status disbelief_;
  Membership membership_;
  Epoch promised_{};
  Lineage lineage_;
  std::map<io::Address, Answer> answers_;
  std::map<io::Address, Standing> standings_;  // Of those that could store a promise.
  std::map<io::Address, Epoch> vouched_epochs_;
  io::Signal answered_;
  io::TaskGroup tasks_;
};

}  // namespace

Result<Ballot> survey(io::Environment& environment, ClusterId cluster, const io::Address& keeper,
                      io::Deadline deadline) {
  ASSIGN_OR_RETURN(const std::unique_ptr<io::Channel> channel,
                   io::Channel::connect(environment, keeper, cluster, io::Service::log, deadline));
  RETURN_IF_ERROR(send(*channel, Vote(), deadline));
  return receive<Ballot>(*channel, deadline);
}

Result<Poll> poll_keepers(io::Environment& environment, ClusterId cluster,
                          const std::vector<io::Address>& nodes, io::Deadline deadline, KnownKeepers known,
                          std::optional<io::Deadline> tie_break_by) {
  return Pollster(environment, cluster, nodes, deadline, std::move(known))
      .outcome(tie_break_by.value_or(deadline));
}

std::vector<Recollection> recall_from_keepers(io::Environment& environment, ClusterId cluster,
                                              const std::vector<io::Address>& nodes,
                                              const Membership& members, io::Deadline deadline) {
  const MembershipCheck check({}, cluster, environment.credentials().keyring);
  std::vector<Recollection> all;
  io::TaskGroup questions(environment);
  for (const io::Address& node : nodes) {
    questions.spawn([&] {
      const Result<Ballot> ballot = survey(environment, cluster, node, deadline);
      if (!ballot.ok()) return;
      std::vector<Testimony> told = ballot->hearsay;
      told.push_back({ballot->recollection()});
      for (const Testimony& testimony : told) {
        if (check.can_stop_a_writer(testimony, members)) all.push_back(testimony.known);
      }
    });
  }
  questions.join();
  return all;
}

Status check_could_win(io::Environment& environment, ClusterId cluster, const std::vector<io::Address>& nodes,
                       io::Deadline deadline, KnownKeepers known) {
  return Pollster(environment, cluster, nodes, deadline, std::move(known)).check_could_win();
}

}  // namespace spillway::log
