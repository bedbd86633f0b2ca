#include "cluster/election/election.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration poll_interval = 100ms;
// A question takes four round trips, and a lease can be held over one of 0.3 s. The short limit is the rule,
// since a frozen keeper can hold up a question for all of its time.
constexpr io::Duration short_question_limit = 700ms;
constexpr io::Duration long_question_limit = 1600ms;
constexpr io::Duration longest_isolation = 1s;
constexpr io::Duration patience_with_a_change_of_role = 2s;

}  // namespace

Status Election::wait_for_turn() {
  RETURN_IF_ERROR(poll_until_turn());
  change_ = {"is still trying to take over", io::now()};
  return {};
}

std::string_view Election::trouble() const {
  if (last_poll_ != Code::ok) return "cannot reach the storage nodes";
  return change_ && io::now() - change_->began > patience_with_a_change_of_role ? change_->trouble : "";
}

Status Election::poll_until_turn() {
  io::Random random(environment_.random());
  Candidate candidate(options_.name, random);
  appointed_.reset();
  isolated_since_.reset();
  for (io::Duration limit = short_question_limit;;) {
    const io::Instant asked = io::now();
    const Result<log::Tenancy> tenancy = ask_for_tenancy(limit);
    limit = std::clamp(2 * (io::now() - asked), short_question_limit, long_question_limit);
    change_.reset();
    const Code outcome = tenancy.status().code();
    if (std::exchange(last_poll_, outcome) != outcome && !tenancy.ok() && !io::is_cancelled()) {
      spdlog::warn("could not take over now; check the storage nodes: {}", tenancy.status());
    }
    if (wins_turn(candidate, tenancy.ok() ? *tenancy : log::Tenancy::doubtful)) return {};
    if (Status status = appointed_.wait(io::after(poll_interval)); !status.is(Code::timed_out)) return status;
  }
}

bool Election::wins_turn(Candidate& candidate, log::Tenancy tenancy) {
  const std::optional<Claim> claim = watcher_.claim();
  Candidate::Decision decision = candidate.decide({io::now(), tenancy, claim});
  if (claim && decision == Candidate::Decision::claim) {
    const Result<bool> won = registry_.replace_claim(*claim, options_.name, Epoch{});
    if (won.ok() && *won) watcher_.fetch_seals();  // The primary may have died since the last look.
    if (won.ok()) return *won;
    // An etcd whose disk is full still answers reads, and is as good as none.
    decision = candidate.decide({io::now(), tenancy, std::nullopt});
  }
  return decision == Candidate::Decision::take_over_without_claim;
}

// A primary must soon notice that it is cut off, and a successor that is slower would be outrun by its
// rivals.
Status Election::check_reaches_storage() { return ask_for_tenancy(short_question_limit).status(); }

Status Election::check_still_leading(const Database& database) {
  const std::optional<Claim> claim = watcher_.claim();
  if (claim && claim->epoch > database.epoch()) {
    return error(Code::fenced, "{} leads in epoch {}", claim->holder, claim->epoch);
  }

  const io::Instant asked = io::now();
  // The question waits in line with the clients' work, and the lease does not (R11).
  if (claim || database.holds_lease() || check_reaches_storage().ok() || database.holds_lease()) {
    isolated_since_.reset();
    return {};
  }
  if (!isolated_since_) isolated_since_ = asked;
  if (io::now() - *isolated_since_ < longest_isolation) return {};
  last_poll_ = Code::unavailable;
  return error(Code::unavailable, "neither etcd nor a majority of the storage nodes can be reached");
}

// The roster may be incomplete while nodes are registering, and the setting may be out of date after
// a replacement, so both count. So do nodes that were removed: a standby may have missed their return, and
// the keepers know best who the members are.
std::vector<io::Address> Election::storage_nodes() const {
  std::vector<io::Address> addresses = options_.storage_nodes;
  for (const auto& [name, node] : watcher_.roster().records) {
    if (node.is_keeper() && !log::includes(addresses, node.address)) addresses.push_back(node.address);
  }
  for (const io::Address& member : watcher_.roster().keeper_memory.members) {
    if (!log::includes(addresses, member)) addresses.push_back(member);
  }
  return addresses;
}

// Without a secret anybody can be the writer, so there is nothing to gain by doubting a keeper.
log::KnownKeepers Election::known_keepers() const {
  if (!environment_.credentials().keyring || (options_.believes_any_keepers && !has_led_)) return {};
  log::KnownKeepers known = watcher_.roster().known_keepers();
  if (watcher_.roster().is_upgraded) known.remembered.clear();  // KM3.
  known.named = options_.storage_nodes;
  known.doubts = doubts_;
  return known;
}

// The learner is asked for first, so that one that has just got its vote is not missed.
void Election::remember_keepers(const Database& database) {
  KeeperMemory memory = watcher_.roster().keeper_memory;
  if (!database.holds_lease() && !memory.members.empty()) return;  // A successor may know better.
  const std::optional<storage::ReplacementStatus> replacement = database.storage_replacement();
  memory.set(database.storage_nodes(),
             replacement ? std::optional(replacement->change.joining) : std::nullopt);
  watcher_.note_keepers(memory);
  watcher_.note_voters(database.storage_nodes());
  doubts_->clear();
  has_led_ = true;
}

Result<log::Tenancy> Election::ask_for_tenancy(io::Duration limit) {
  const std::vector<io::Address> nodes = storage_nodes();
  if (nodes.empty()) return error(Code::unavailable, "no storage node has registered in etcd");
  KeeperMemory memory = watcher_.roster().keeper_memory;
  ASSIGN_OR_RETURN(const log::Poll poll, log::poll_keepers(environment_, options_.cluster, nodes,
                                                           io::after(limit), known_keepers()));
  memory.add(poll.confirmed);
  watcher_.note_keepers(memory);
  watcher_.note_voters(poll.voters);
  watcher_.note_intents(watcher_.roster().returns_among(poll.voters));
  return poll.tenancy;
}

}  // namespace spillway::cluster
