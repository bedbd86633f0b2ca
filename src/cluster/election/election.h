// Election tells a database node when to lead and when to stop. It watches the storage nodes and
// etcd on behalf of a Candidate. Only tasks of the worker that made it may call it.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cluster/election/candidate.h"
#include "cluster/registry/recorded_membership.h"
#include "cluster/registry/watcher.h"
#include "io/tasks/wakeup.h"
#include "spillway/database.h"

namespace spillway::cluster {

class Election {
 public:
  // A question takes four round trips, and a lease can be held over one of 0.3 s. The short limit is the
  // rule, since a frozen keeper can hold up a question for all of its time.
  static constexpr io::Duration short_question_limit = std::chrono::milliseconds(700);
  static constexpr io::Duration long_question_limit = std::chrono::milliseconds(1600);

  struct Options {
    std::string name;
    ClusterId cluster{};
    std::vector<io::Address> storage_nodes;  // Needed only if etcd is down when it first starts.
    size_t keeper_count = 0;                 // KK5.
  };

  Election(io::Environment& environment, Options options, Registry& registry, Watcher& watcher)
      : environment_(environment), options_(std::move(options)), registry_(registry), watcher_(watcher) {}

  // Fails only if cancelled.
  Status wait_for_turn(const std::function<Candidate::Rank()>& rank = [] { return Candidate::Rank::equal; });
  // Ends that wait at once, for a planned switchover.
  void appoint() { appointed_.wake(); }

  // For a primary that is about to hand over. Neither it nor, if etcd answers, another standby takes the log
  // for some seconds, or until the group is cancelled. A far successor needs over a second to reach the
  // keepers.
  void stand_back_for(const std::string& successor, io::TaskGroup& group);

  // For a primary, which calls it several times a second. One that is cut off from the storage
  // nodes cannot be told by them that it was deposed, and would keep clients from its successor.
  Status check_still_leading(const Database& database);

  std::vector<io::Address> storage_nodes() const;
  log::KnownKeepers known_keepers();
  // On the operator's word. Meanwhile it goes by its flags, as a new node does (KK5).
  void forget_keepers_until(io::Instant end) { forgets_keepers_until_ = end; }
  // For a primary, which calls it several times a second. Fails once its log is known to be a fork (RL6).
  Status remember_keepers(const Database& database);
  // For a primary. Until it is cancelled, it asks the other database nodes and all storage nodes for proof of
  // that. They may have been silent at the election.
  void look_for_fork(const Database& database);
  // Why a node that does not lead may be of no use as a standby. Empty if it has just reached most keepers.
  std::string trouble() const;
  void note_failed_takeover(const Status& failure) { obstacle_ = failure.message(); }
  void note_stepping_down() { change_ = {"is still stepping down", io::now()}; }

 private:
  // The keepers are not polled meanwhile.
  struct ChangeOfRole {
    std::string_view trouble;
    io::Instant began;
  };

  std::vector<log::Recollection> ask_database_nodes();
  void claim_turn_for(const std::string& successor);
  Status poll_until_turn(const std::function<Candidate::Rank()>& rank);
  Result<log::Tenancy> ask_for_tenancy(io::Duration limit, bool was_led = false);
  bool awaits_etcd(const log::Poll& poll);
  bool wins_turn(Candidate& candidate, log::Tenancy tenancy, Candidate::Rank rank);

  io::Environment& environment_;
  const Options options_;
  Registry& registry_;
  Watcher& watcher_;
  RecordedMembership record_{environment_, registry_, [this] { return ask_database_nodes(); }};
  io::Wakeup appointed_;
  std::optional<io::Deadline> awaits_etcd_until_;
  bool has_watched_throughout_ = false;  // Most keepers have answered each poll since they had a writer.
  std::optional<Epoch> vacant_epoch_;
  std::optional<io::Instant> isolated_since_;
  Status last_poll_;
  std::optional<ChangeOfRole> change_;  // Since the last poll.
  size_t handovers_under_way_ = 0;
  io::Instant forgets_keepers_until_;
  std::string obstacle_;  // Why the last takeover failed, unless somebody has led since.
};

}  // namespace spillway::cluster
