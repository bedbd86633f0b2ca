#include "storage/feed/remote_source.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration turn_length = 1s;
// It doubles after each failure, in case the keeper is only slow, or the group huge.
constexpr io::Duration min_patience = 200ms;
constexpr io::Duration max_patience = 5s;
constexpr io::Duration longest_question = 1s;
// Longer than a failover takes.
constexpr io::Duration longest_silence = 5s;

}  // namespace

RemoteSource::RemoteSource(io::Environment& environment, StoreOptions options,
                           std::vector<io::Address> keepers)
    : environment_(environment),
      options_(std::move(options)),
      seeds_(std::move(keepers)),
      patience_(min_patience),
      turn_(environment.random() % max_stores),
      reporter_(environment, options_) {}

void RemoteSource::report(const StoreReport& report, const SharedPlacement& placement) {
  reporter_.set_report(report);
  // Every keeper in the settings may have been replaced since they were written.
  std::vector<io::Address> seeds = seeds_;
  for (size_t index = 0; placement && index < placement->stores.size(); ++index) {
    const Placement::Store& store = placement->stores[index];
    if (!store.is_vacant() && store.identity.role == StoreRole::beside_keeper &&
        std::ranges::count(seeds, store.identity.address) == 0) {
      seeds.push_back(store.identity.address);
    }
  }
  reporter_.set_seeds(std::move(seeds));
}

Status RemoteSource::read(Lsn from, const ShardSet& wanted, RedoBatch& batch, io::Deadline) {
  const std::vector<io::Address> addresses = reporter_.responsive_keepers();
  Lsn restart_at = max_lsn;
  Status denial;
  if (io::now() >= turn_ends_at_) review_keeper(from, addresses);
  for (size_t tried = 0; tried < addresses.size(); ++tried, ++turn_) {
    const io::Address& keeper = addresses[turn_ % addresses.size()];
    Result<RedoReply> reply = fetch(keeper, {from, wanted});
    if (reply.ok()) {
      Status checked = check_history(*reply);
      if (checked.is(Code::conflict)) {
        denial = checked;
        denier_ = keeper;
      }
      if (checked.ok() && reply->is_led) {
        provenance().advance_to(from);  // A backup begins in mid-log.
        led_at_ = io::now();
        has_been_led_ = true;
      }
      if (!checked.ok()) reply = checked;
    }
    if (reply.ok() && reply->end > from) {
      provenance().advance_to(reply->end);
      batch = {.start = from,
               .end = reply->end,
               .is_excerpt = true,
               .has_more = reply->has_more,
               .bytes = std::move(reply->excerpt)};
      return {};
    }
    if (reply.ok() && reply->oldest > from) {
      restart_at = std::min(restart_at, std::max(reply->oldest, reply->checkpoint));
    }
  }
  if (!denial.ok() && (!has_been_led_ || lacks_a_led_keeper())) return denial;  // G6.
  if (restart_at == max_lsn) return error(Code::unavailable, "no keeper has redo after {} yet", from);
  oldest_ = restart_at;
  return error(Code::not_found, "the log at {} is freed", from);
}

// G4.
void RemoteSource::review_keeper(Lsn from, const std::vector<io::Address>& keepers) {
  const Lsn end = std::max(from, reporter_.foremost_position());
  const bool is_current = from >= std::exchange(goal_, end);
  const bool has_gained = end - from < std::exchange(lag_bytes_, end - from);
  if (is_current || !has_gained) ++turn_;
  turn_ends_at_ = io::after(turn_length);
  if (!is_current || options_.self.zone.empty()) return;
  for (size_t turn = turn_; turn < turn_ + keepers.size(); ++turn) {
    if (reporter_.zone_of(keepers[turn % keepers.size()]) != options_.self.zone) continue;
    turn_ = turn;
    return;
  }
}

// As far as the foremost store beside a keeper has read. One answer is not enough, since it may come from a
// node that has lost its disk too.
Result<Lsn> RemoteSource::find_end() {
  const std::vector<io::Address> addresses = reporter_.keepers();
  Lsn end{};
  size_t answers = 0;
  io::TaskGroup questions(environment_);
  for (const io::Address& keeper : addresses) {
    questions.spawn([&] {
      const Result<FleetView> view =
          KeeperLink(environment_, options_.cluster, keeper).describe(io::after(longest_question));
      if (!view.ok() || !provenance().lineage().includes(view->own.point)) return;
      end = std::max(end, view->own.applied);
      ++answers;
    });
  }
  questions.join();
  if (answers < std::clamp<size_t>(addresses.size(), 1, 2))
    return error(Code::unavailable, "too few keepers answer");
  return end;
}

bool RemoteSource::lacks_a_led_keeper() const { return io::now() - led_at_ > longest_silence; }

// A majority that have no primary show that the log stands still. One alone may be cut off together with us.
bool RemoteSource::is_cut_off() const {
  return lacks_a_led_keeper() && !reporter_.has_heard_majority_within(longest_silence);
}

void RemoteSource::try_keepers(const std::vector<io::Address>& candidates) {
  io::TaskGroup questions(environment_);
  for (const io::Address& candidate : candidates) {
    if (std::ranges::count(keepers(), candidate) + std::ranges::count(seeds_, candidate) > 0) continue;
    questions.spawn([&] {
      const Result<RedoReply> reply =
          KeeperLink(environment_, options_.cluster, candidate).fetch_redo({}, io::after(longest_question));
      if (!reply.ok() || !reply->is_led || !reply->lineage.includes(provenance().point())) return;  // G3.
      spdlog::info("{} is a keeper now; put it into --keepers", candidate);
      seeds_.push_back(candidate);
    });
  }
  questions.join();
}

Status RemoteSource::check_history(const RedoReply& reply) {
  RETURN_IF_ERROR(provenance().check(reply.lineage, reply.is_led));
  if (reply.is_admitted) provenance().follow(reply.lineage);
  const Lsn reach = std::max({reply.end, reply.oldest, reply.checkpoint});
  if (provenance().lineage().agreement_with(reply.lineage) >= reach) return {};
  return error(Code::unavailable, "the keeper is not admitted, and has a timeline that is new here");  // G2.
}

Result<RedoReply> RemoteSource::fetch(const io::Address& keeper, const RedoRequest& request) {
  for (auto& [other, link] : links_) {
    if (other != keeper) link.end_stream();  // G5.
  }
  KeeperLink& link = links_.try_emplace(keeper, environment_, options_.cluster, keeper).first->second;
  Result<RedoReply> reply = link.fetch_redo(request, io::after(patience_));
  if (reply.status().is(Code::timed_out)) patience_ = std::min(2 * patience_, max_patience);
  if (reply.ok() && reply->end > request.from) patience_ = min_patience;
  return reply;
}

}  // namespace spillway::storage
