#include "cluster/election/election.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/monitor/survey.h"
#include "txn/api/database_parts.h"

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration poll_interval = 100ms;
// The keepers do not all give a silent writer up at the same instant. If two then disagree and the third was
// in the writer's zone, asking again is quicker than waiting. A second such answer gets the whole limit.
constexpr io::Duration patience_with_a_first_tie = 100ms;
constexpr io::Duration longest_isolation = 1s;
constexpr io::Duration time_between_looks_for_a_fork = 1s;
constexpr io::Duration time_for_etcd_to_start = 3s;
constexpr io::Duration patience_with_a_change_of_role = 2s;
// If the successor hangs, this and the takeover after it are still within the 5 s of a failover.
constexpr int renewals_of_turn = 3;
constexpr io::Duration time_between_renewals = 500ms;

}  // namespace

Status Election::wait_for_turn(const std::function<Candidate::Rank()>& rank) {
  RETURN_IF_ERROR(poll_until_turn(rank));
  change_ = {"is still trying to take over", io::now()};
  return {};
}

void Election::stand_back_for(const std::string& successor, io::TaskGroup& group) {
  watcher_.advertise("", Epoch{});
  claim_turn_for(successor);
  ++handovers_under_way_;
  group.spawn(
      [this, successor] {
        for (int count = 0; count < renewals_of_turn && io::sleep_for(time_between_renewals).ok(); ++count)
          claim_turn_for(successor);
        io::sleep_for(Candidate::turn).ignore();
        --handovers_under_way_;
      },
      io::StackSize::large);
}

// Unless the successor, or any other node, has made a claim of its own.
void Election::claim_turn_for(const std::string& successor) {
  if (!watcher_.claim()) return;
  const Result<Claim> claim = registry_.read_claim();
  if (claim.ok() &&
      (claim->holder == options_.name || (claim->holder == successor && claim->epoch == Epoch{})))
    registry_.replace_claim(*claim, successor, Epoch{}).status().ignore();
}

std::string Election::trouble() const {
  if (last_poll_.is(Code::not_permitted)) return fmt::format("cannot take over: {}", last_poll_.message());
  if (!last_poll_.ok()) return "cannot reach the storage nodes";
  if (!obstacle_.empty()) return "is still trying to take over: " + obstacle_;
  return std::string(change_ && io::now() - change_->began > patience_with_a_change_of_role ? change_->trouble
                                                                                            : "");
}

Status Election::poll_until_turn(const std::function<Candidate::Rank()>& rank) {
  io::Random random(environment_.random());
  Candidate candidate(options_.name, random);
  appointed_.reset();
  isolated_since_.reset();
  has_watched_throughout_ = false;
  bool was_led = false;
  for (io::Duration limit = short_question_limit;;) {
    const io::Instant asked = io::now();
    const Result<log::Tenancy> tenancy = ask_for_tenancy(limit, was_led);
    was_led = tenancy.ok() && *tenancy == log::Tenancy::led;
    if (was_led) obstacle_.clear();
    if (!tenancy.ok()) has_watched_throughout_ = false;
    limit = std::clamp(2 * (io::now() - asked), short_question_limit, long_question_limit);
    change_.reset();
    const Code earlier = std::exchange(last_poll_, tenancy.status()).code();
    if (earlier != last_poll_.code() && !tenancy.ok() && !io::is_cancelled()) {
      spdlog::warn("could not take over now; check the storage nodes: {}", tenancy.status());
    }
    if (wins_turn(candidate, tenancy.ok() ? *tenancy : log::Tenancy::doubtful, rank())) return {};
    if (Status status = appointed_.wait(io::after(poll_interval)); !status.is(Code::timed_out)) {
      vacant_epoch_.reset();
      return status;
    }
  }
}

bool Election::wins_turn(Candidate& candidate, log::Tenancy tenancy, Candidate::Rank rank) {
  const std::optional<Claim> claim = watcher_.claim();
  Candidate::Decision decision = candidate.decide({io::now(), tenancy, claim, rank});
  if (handovers_under_way_ > 0) return false;
  if (claim && decision == Candidate::Decision::claim) {
    if (candidate.needs_no_turn(rank)) {
      Result<bool> won = true;
      io::TaskGroup claiming(environment_);
      claiming.spawn([&] { won = registry_.replace_claim(*claim, options_.name, Epoch{}); },
                     io::StackSize::large);
      claiming.join_until(io::after(Candidate::time_for_a_needless_claim)).ignore();
      return won.ok() ? *won : !io::is_cancelled();
    }
    const Result<bool> won = registry_.replace_claim(*claim, options_.name, Epoch{});
    if (won.ok()) return *won;
    // An etcd whose disk is full still answers reads, and is as good as none.
    decision = candidate.decide({io::now(), tenancy, std::nullopt, rank});
  }
  return decision == Candidate::Decision::take_over_without_claim;
}

Status Election::check_still_leading(const Database& database) {
  const std::optional<Claim> claim = watcher_.claim();
  if (claim && claim->epoch > database.epoch()) {
    return error(Code::fenced, "{} leads in epoch {}", claim->holder, claim->epoch);
  }

  const io::Instant asked = io::now();
  // The question waits in line with the clients' work, and the lease does not (R11).
  if (claim || database.holds_lease() || ask_for_tenancy(short_question_limit).ok() ||
      database.holds_lease()) {
    isolated_since_.reset();
    return {};
  }
  if (!isolated_since_) isolated_since_ = asked;
  if (io::now() - *isolated_since_ < longest_isolation) return {};
  last_poll_ = error(Code::unavailable, "neither etcd nor a majority of the storage nodes can be reached");
  return last_poll_;
}

// The roster may be incomplete while nodes are registering, and the setting may be out of date after
// a replacement, so both count. So do nodes that were removed: a standby may have missed their return, and
// the keepers know best who the members are.
std::vector<io::Address> Election::storage_nodes() const {
  std::vector<io::Address> addresses = options_.storage_nodes;
  for (const auto& [name, node] : watcher_.roster().records) {
    if (node.is_keeper() && !log::includes(addresses, node.address)) addresses.push_back(node.address);
  }
  for (const log::Members& more : {watcher_.roster().keepers.everyone(),
                                   watcher_.recorded().keepers.everyone(), watcher_.roster().seeds}) {
    for (const io::Address& member : more) {
      if (!log::includes(addresses, member)) addresses.push_back(member);
    }
  }
  return addresses;
}

log::KnownKeepers Election::known_keepers() {
  log::KnownKeepers known;
  if (io::now() >= forgets_keepers_until_) {
    known = watcher_.roster().known_keepers();
    if (environment_.credentials().keyring) known.recorded = watcher_.recorded().keepers;
  }
  known.named = options_.storage_nodes;
  known.keeper_count = options_.keeper_count;
  known.record = &record_;
  known.vacant_epoch = vacant_epoch_;
  known.recollections = {watcher_.recollection(), watcher_.recorded()};
  return known;
}

std::vector<log::Recollection> Election::ask_database_nodes() {
  std::vector<NodeRecord> others = watcher_.roster().nodes(NodeKind::database);
  std::erase_if(others, [&](const NodeRecord& node) { return node.name == options_.name; });
  std::vector<log::Recollection> all{watcher_.recollection()};
  for (const Finding& other :
       ask_over_channels(environment_, options_.cluster, others, io::after(short_question_limit))) {
    if (other.status.recollection.keepers.is_valid()) all.push_back(other.status.recollection);
  }
  return all;
}

Status Election::remember_keepers(const Database& database) {
  obstacle_.clear();
  awaits_etcd_until_.reset();
  if (!database.holds_lease() && !watcher_.roster().keepers.voters.empty())
    return {};  // A successor may know better.
  return watcher_.note_log(database.storage_membership(), txn::DatabaseParts::lineage_of(database));
}

void Election::look_for_fork(const Database& database) {
  const log::Lineage lineage = txn::DatabaseParts::lineage_of(database);
  const auto keep_any_proof_among = [&](const std::vector<log::Recollection>& recollections) {
    if (!database.holds_lease()) return;  // Then theirs may be the fork, and our memory the proof.
    for (const log::Recollection& known : recollections)
      watcher_.check_against(known, database.storage_membership(), lineage).ignore();  // The next note fails.
  };
  do {
    keep_any_proof_among(ask_database_nodes());
    keep_any_proof_among(log::recall_from_keepers(environment_, options_.cluster, storage_nodes(),
                                                  database.storage_membership(),
                                                  io::after(long_question_limit)));
  } while (io::sleep_for(time_between_looks_for_a_fork).ok());
}

Result<log::Tenancy> Election::ask_for_tenancy(io::Duration limit, bool was_led) {
  const std::vector<io::Address> nodes = storage_nodes();
  if (nodes.empty()) return error(Code::unavailable, "no storage node has registered in etcd");
  ASSIGN_OR_RETURN(const log::Poll poll,
                   log::poll_keepers(environment_, options_.cluster, nodes, io::after(limit), known_keepers(),
                                     io::after(was_led ? patience_with_a_first_tie : limit)));
  vacant_epoch_ = poll.promised;
  // What we remember may be the only proof that these are old copies.
  // If it is a fork, the primary asks for the proof, and an election heeds it.
  if (poll.is_vouched_for && poll.tenancy == log::Tenancy::led) {
    watcher_.note_log(poll.membership, poll.lineage).ignore();
  } else if (poll.is_vouched_for) {
    watcher_.check_against(watcher_.recorded(), poll.membership, poll.lineage).ignore();
  }
  watcher_.note_intents(watcher_.roster().returns_among(poll.membership.voters));
  return awaits_etcd(poll) ? log::Tenancy::doubtful : poll.tenancy;
}

// After a power cut, etcd may have the only proof that the disks are old, and answers only once it has a
// leader. Candidates that waited for it within their turns would all win, one after the other.
//
// Only a writer makes the wait begin anew. A poll ends with the first majority, so beside one restarted
// keeper it is vouched for only now and then, and a new wait after each such poll would never let a vacancy
// last.
bool Election::awaits_etcd(const log::Poll& poll) {
  if (poll.tenancy == log::Tenancy::led) {
    awaits_etcd_until_.reset();
    has_watched_throughout_ = true;
    return false;
  }
  if (has_watched_throughout_ || poll.is_vouched_for || watcher_.claim()) {
    if (awaits_etcd_until_) awaits_etcd_until_ = io::now();
    return false;
  }
  if (!awaits_etcd_until_) {
    awaits_etcd_until_ = io::after(time_for_etcd_to_start);
    spdlog::info("waiting to hear what etcd remembers of the log");
  }
  return io::now() < *awaits_etcd_until_;
}

}  // namespace spillway::cluster
