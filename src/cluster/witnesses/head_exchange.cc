#include "cluster/witnesses/head_exchange.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/witnesses/seals_upgrade.h"
#include "log/vacancy.h"
#include "txn/api/database_parts.h"

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration patience_of_a_takeover = 1s;
constexpr io::Duration time_for_a_survey = 2s;
constexpr io::Duration interval_of_checks = 500ms;
constexpr io::Duration interval_of_retries = 100ms;
// Any user can change its own password as often as it likes, and each head costs every witness a sync.
constexpr io::Duration rest_between_heads = 10ms;
constexpr size_t longest_name_shown = 63;

}  // namespace

Result<std::unique_ptr<HeadExchange>> HeadExchange::start(io::Environment& environment, Database& database,
                                                          sql::Seal& seal, WitnessOptions options) {
  std::unique_ptr<HeadExchange> self(new HeadExchange(environment, database, seal, std::move(options)));
  const auto has_failed = [&] { return !self->failure_.ok(); };
  self->changed_.wait_until(self->end_of_patience_, [&] { return self->has_heard_enough_; }).ignore();
  if (!self->has_heard_enough_ && !self->options_.trusts_all_rows) {
    spdlog::warn("this primary {}", self->trouble_);
    return self;
  }
  // Unbounded: reading the rows fails when storage does not answer.
  RETURN_IF_ERROR(
      self->changed_.wait_until(io::no_deadline, [&] { return seal.is_settled() || has_failed(); }));
  // Until the keepers hold a head by this key, a successor would have to adopt the rows again.
  const auto is_remembered = [&] {
    return self->quorum_.weigh(self->answers()).former_signers.contains(self->quorum_.signer);
  };
  if (environment.credentials().keyring)
    self->changed_.wait_until(self->end_of_patience_, [&] { return is_remembered() || has_failed(); })
        .ignore();
  RETURN_IF_ERROR(self->failure_);
  return self;
}

HeadExchange::HeadExchange(io::Environment& environment, Database& database, sql::Seal& seal,
                           WitnessOptions options)
    : environment_(environment),
      database_(database),
      seal_(seal),
      options_(std::move(options)),
      quorum_{txn::DatabaseParts::lineage_of(database),
              sql::Head::signer_for(environment.credentials().keyring)},
      end_of_patience_(io::after(patience_of_a_takeover)),
      trouble_(
          "admits only the administrator, until etcd or the last keeper shows that its users are up to date"),
      tasks_(environment) {
  set_peers(WitnessKind::etcd, {io::Address()});
  set_database_nodes(options_.database_nodes);
  tasks_.spawn(
      [this] {
        failure_ = run();
        changed_.notify();
      },
      io::StackSize::large);
}

void HeadExchange::set_database_nodes(std::vector<io::Address> nodes) {
  nodes.push_back(options_.self);
  set_peers(WitnessKind::database, nodes);
  set_peers(WitnessKind::keeper, database_.storage_nodes());
}

void HeadExchange::set_peers(WitnessKind kind, const std::vector<io::Address>& addresses) {
  for (Peer& peer : peers_) {
    if (peer.answer.kind == kind) peer.has_left = std::ranges::count(addresses, peer.address) == 0;
  }
  for (const io::Address& address : addresses) {
    const auto is_it = [&](const Peer& peer) { return peer.answer.kind == kind && peer.address == address; };
    if (std::ranges::any_of(peers_, is_it)) continue;
    const auto peer = peers_.insert(peers_.end(), {.address = address, .answer = {.kind = kind}});
    peer->answer.is_own = kind == WitnessKind::database && address == options_.self;
    if (peer->answer.is_own) note(*peer, options_.own_head);
    tasks_.spawn(
        [this, peer] {
          keep_in_touch(*peer);
          if (peer->has_left) peers_.erase(peer);
        },
        io::StackSize::large);
  }
}

void HeadExchange::keep_in_touch(Peer& peer) {
  const WitnessKind kind = peer.answer.kind;
  const std::unique_ptr<WitnessClient> client =
      kind == WitnessKind::etcd
          ? WitnessClient::of_etcd(environment_, options_.cluster, options_.etcd)
          : WitnessClient::of_node(environment_, options_.cluster, peer.address,
                                   kind == WitnessKind::keeper ? io::Service::witness_in_storage
                                                               : io::Service::witness_in_database);
  for (io::Duration rest = 1ms; !peer.has_left;) {
    const bool has_answered = exchange(peer, *client).ok();
    if (io::is_cancelled()) return;
    acknowledge();
    changed_.notify();
    if (has_answered && !lacks_head(peer)) {
      changed_.wait_until(io::after(interval_of_checks), [&] { return lacks_head(peer); }).ignore();
      rest = 1ms;
    } else {
      io::sleep_for(rest).ignore();
      rest = std::min(2 * rest, interval_of_retries);
    }
  }
}

Status HeadExchange::exchange(Peer& peer, WitnessClient& client) {
  std::optional<sql::Head> offered = lacks_head(peer) ? head_ : std::nullopt;
  if (offered && peer.answer.kind == WitnessKind::keeper) {  // HX3.
    // It stays with one head, or a keeper that is always a little behind would never be given any.
    if (peer.awaited) offered = peer.awaited;
    ASSIGN_OR_RETURN(const log::Ballot ballot,
                     log::survey(environment_, options_.cluster, peer.address, io::after(time_for_a_survey)));
    const bool has_point = ballot.lineage.includes(offered->point) &&
                           std::min(ballot.report.durable, ballot.report.synced) >= offered->point.position;
    peer.awaited = has_point ? std::nullopt : std::exchange(offered, std::nullopt);
  }
  if (!database_.holds_lease()) offered.reset();  // HX2.
  ASSIGN_OR_RETURN(std::string held,
                   client.exchange(offered ? offered->sign(environment_.credentials().keyring) : ""));
  note(peer, std::move(held));
  return {};
}

// Under a stream of changes, the witnesses may never all hold the latest head.
void HeadExchange::acknowledge() {
  if (!head_ || !database_.holds_lease()) return;  // HX1.
  const std::vector<WitnessAnswer> all = answers();
  for (const WitnessAnswer& answer : all) {
    if (answer.head && answer.head->counter <= head_->counter && quorum_.is_safe(all, answer.head->counter))
      seal_.note_witnessed(answer.head->counter);
  }
}

void HeadExchange::note(Peer& peer, std::string held) {
  peer.answer.has_answered = true;
  if (held == peer.held) return;
  peer.held = std::move(held);
  peer.answer.note(peer.held);
}

bool HeadExchange::lacks_head(const Peer& peer) const {
  return head_ && !quorum_.holds(peer.answer, head_->counter);
}

std::vector<WitnessAnswer> HeadExchange::answers() const {
  std::vector<WitnessAnswer> answers;
  for (const Peer& peer : peers_) {
    if (!peer.has_left) answers.push_back(peer.answer);
  }
  return answers;
}

Status HeadExchange::check() const {
  RETURN_IF_ERROR(failure_);
  if (!head_ || !environment_.credentials().keyring) return {};
  const sql::HeadCounter later{head_->counter.generation, head_->counter.sequence + 1};
  if (std::ranges::none_of(peers_, [&](const Peer& peer) { return quorum_.holds(peer.answer, later); }))
    return {};
  return {Code::unavailable, "a witness has shown a newer head of users and orders than it took over with"};
}

Status HeadExchange::run() {
  RETURN_IF_ERROR(settle().with_context("reading users and orders"));
  io::LogThrottle complaints(1min);
  while (true) {
    describe_trouble();
    const Result<sql::Head> head = seal_.durable_head();
    if (!head.ok()) {
      if (!io::is_cancelled() && complaints.allows())
        spdlog::warn("users and orders will be sealed later: {}", head.status());
      RETURN_IF_ERROR(io::sleep_for(interval_of_checks));
      continue;
    }
    head_ = *head;
    describe_trouble();
    acknowledge();
    changed_.notify();
    // What stays is erased after the next head.
    if (seal_.erase_heads_before(head->counter).ok()) erase_former_seals(database_).ignore();
    RETURN_IF_ERROR(io::sleep_for(rest_between_heads));
    RETURN_IF_ERROR(seal_.wait_for_head_after(head->counter));
  }
}

Status HeadExchange::settle() {
  const bool is_upgraded = !options_.former_seals.empty() && options_.own_head.empty();
  // Unbounded: the administrator is served meanwhile, and `status` says what is missing.
  const io::Deadline deadline = options_.trusts_all_rows ? end_of_patience_ : io::no_deadline;
  const Status heard = changed_.wait_until(
      deadline, [&] { return seal_.is_settled() || quorum_.is_proof(answers(), is_upgraded); });
  if (io::is_cancelled()) return {Code::cancelled, "cancelled"};
  CHECK(heard.ok() || options_.trusts_all_rows);
  has_heard_enough_ = true;
  changed_.notify();
  if (seal_.is_settled()) return {};  // There is no secret.

  sql::Testimony testimony = quorum_.weigh(answers());
  testimony.trusts_all_rows = options_.trusts_all_rows;
  if (testimony.trusts_any_signer && !is_restored())
    recall_former_seals(environment_, database_, options_.cluster, options_.etcd, options_.former_seals,
                        testimony);
  RETURN_IF_ERROR(seal_.settle(testimony));
  if (options_.trusts_all_rows) spdlog::warn("adopted all users and orders that the storage nodes hold");
  describe_trouble();
  if (!trouble_.empty()) spdlog::error("this primary {}", trouble_);
  changed_.notify();
  return {};
}

// What this node remembers from 0.2.0 is then about another log.
bool HeadExchange::is_restored() const {
  const std::optional<sql::Head> head = head_in(options_.own_head);
  return head && head->point.history != quorum_.lineage.history;
}

void HeadExchange::describe_trouble() {
  if (trouble_.empty()) return;  // SE1: none can arise later.
  std::vector<std::string> keys = seal_.ignored_keys();
  std::string rows = std::erase(keys, sql::order_keys.begin) > 0 ? "the orders" : "";
  const size_t acls = std::erase_if(keys, [](Bytes key) { return key.starts_with(sql::acl_keys.begin); });
  if (acls > 0)
    rows +=
        fmt::format("{}the grants on {} object{}", rows.empty() ? "" : " and ", acls, acls == 1 ? "" : "s");
  if (!keys.empty()) {
    rows += fmt::format(R"({}user "{}")", rows.empty() ? "" : " and ",
                        absl::CHexEscape(keys.front().substr(1, longest_name_shown)));
  }
  if (keys.size() > 1) rows += fmt::format(" and {} more", keys.size() - 1);
  trouble_ = !rows.empty()
                 ? fmt::format("ignores {} for want of a valid seal; see docs/guide/security.md", rows)
             : seal_.lacks_rows() ? "misses users or orders that were sealed; see docs/guide/security.md"
                                  : "";
}

}  // namespace spillway::cluster
