#include "cluster/node/standby.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/node/handover_guard.h"

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;

// With a heat map each, these take a primary well under a hundredth of one core.
constexpr io::Duration time_between_briefings = 250ms;
constexpr io::Duration time_between_briefings_while_cold = 50ms;
constexpr io::Duration time_for_a_briefing = 2s;
constexpr io::Duration longest_silence = 3s;
// A small database is warm within this, and a moment's lag is no news.
constexpr io::Duration patience_with_cold = 5s;

}  // namespace

Standby::Standby(io::Environment& environment, const NodeSettings& node, const txn::FollowerOptions& options,
                 Watcher& watcher, PoolBookmark& bookmark, const pgwire::StrandedCallers& callers,
                 std::unique_ptr<ReadPort> read_port)
    : environment_(environment),
      node_(node),
      options_(options),
      watcher_(watcher),
      bookmark_(bookmark),
      callers_(callers),
      read_port_(std::move(read_port)) {
  if (read_port_) options_.serve_reads = [this](txn::ReadReplica& replica) { read_port_->serve(replica); };
}

void Standby::dismiss_readers() {
  if (!read_port_) return;
  read_port_->set_standing_by(false);
  if (follower() != nullptr) follower_->dismiss_readers();
}

txn::Follower* Standby::follower() {
  if (follower_ && follower_->is_spent()) reset();
  return follower_.get();
}

void Standby::reset() {
  seen_ = {};
  std::exchange(follower_, nullptr).reset();
}

void Standby::follow() {
  if (read_port_) read_port_->set_standing_by(true);
  briefed_at_ = warm_at_ = io::now();
  has_warm_rival_ = false;
  placement_ = nullptr;
  bool is_warming_up = false;
  do {
    if (follower() != nullptr) seen_ = follower_->status();
    if (is_warm()) warm_at_ = io::now();
    if (!seen_.memory_nodes.empty()) bookmark_.note(timeline_, seen_.applied);
    Result<txn::Briefing> briefing = ask_any_node();
    is_warming_up =
        briefing.ok() && !is_warm() && (seen_.wanted_heat || io::now() - warm_at_ < patience_with_cold);
    if (briefing.ok() && !io::is_cancelled()) heed(*std::move(briefing));
  } while (io::sleep_for(is_warming_up ? time_between_briefings_while_cold : time_between_briefings).ok());
}

// Neither etcd nor the keepers are needed to find the primary: it is the node that answers.
Result<txn::Briefing> Standby::ask_any_node() {
  std::vector<NodeRecord> nodes = watcher_.roster().nodes(NodeKind::database);
  std::erase_if(nodes, [this](const NodeRecord& node) { return node.address == node_.self.address; });
  const std::optional<Claim> claim = watcher_.claim();
  const std::string likely = claim && !claim->holder.empty() ? claim->holder : primary_.name;
  std::ranges::rotate(nodes, std::ranges::find(nodes, likely, &NodeRecord::name));
  for (const NodeRecord& node : nodes) {
    if (Result<txn::Briefing> briefing = ask(node); briefing.ok()) {
      primary_ = node;
      if (read_port_) read_port_->set_primary(node.address);
      return briefing;
    }
  }
  return error(Code::unavailable, "no primary answers");
}

Result<txn::Briefing> Standby::ask(const NodeRecord& node) {
  const StandbyReport report{.name = node_.self.name,
                             .zone = node_.self.zone,
                             .is_warm = is_warm(),
                             .turns_callers_away = callers_.keep_coming(),
                             .wants_opening = follower_ == nullptr,
                             .wants_heat = seen_.wanted_heat.has_value(),
                             .heat_from = seen_.wanted_heat.value_or(0),
                             .memory_links = links_to(seen_.memory_nodes),
                             .pool = {.pages_to_refill = seen_.pool.pages_to_refill,
                                      .refill_seconds_left = seen_.pool.refill_seconds_left,
                                      .is_balanced = seen_.pool.is_balanced}};
  ASSIGN_OR_RETURN(const auto channel, open_control(environment_, node_.cluster, node.address));
  ASSIGN_OR_RETURN(const std::string answer,
                   send_request(*channel, {.kind = ControlKind::brief, .standby = report},
                                io::after(time_for_a_briefing)));
  return txn::Briefing::decode(answer);
}

void Standby::heed(txn::Briefing briefing) {
  briefed_at_ = io::now();
  has_warm_rival_ = briefing.has_warm_rival;
  if (briefing.placement) placement_ = briefing.placement;
  // A timeline that has no log of its own yet may still be dropped, although nothing is lost.
  const log::TimelinePoint durable{.timeline = briefing.timeline, .position = briefing.durable};
  if (durable.timeline == briefed_durable_.timeline && durable.position > briefed_durable_.position)
    watcher_.note_durable(durable);
  briefed_durable_ = durable;
  if (follower_ == nullptr) return begin(briefing);
  if (const Status heeded = follower_->heed(std::move(briefing)); !heeded.ok()) give_up(heeded);
}

void Standby::begin(const txn::Briefing& briefing) {
  if (!briefing.opening) return;
  timeline_ = briefing.timeline;
  ++starts_;
  const std::optional<Lsn> bookmarked = bookmark_.position_in(timeline_);
  const bool replays = !briefing.memory_nodes.empty() && bookmarked && *bookmarked < briefing.durable;
  auto follower = std::make_unique<txn::Follower>(environment_, options_, briefing,
                                                  replays ? *bookmarked : briefing.durable);
  seen_ = follower->status();
  follower_ = std::move(follower);
  const auto is_empty = [](const memory::MemberStatus& node) {
    return node.health != memory::Health::down && node.held_pages == 0;
  };
  if (replays && std::ranges::all_of(seen_.memory_nodes, is_empty))
    give_up(error(Code::not_found, "its memory nodes hold nothing that older redo would bring up to date"));
}

void Standby::give_up(const Status& reason) {
  spdlog::info("following the log afresh, since {}", reason.message());
  if (reason.is(Code::corrupt)) ++bad_records_;
  if (reason.is(Code::not_found) || reason.is(Code::corrupt)) bookmark_.forget();
  reset();
}

std::string Standby::why_cold() const {
  return follower_ != nullptr ? seen_.why_cold : "it has yet to begin following the log";
}

Condition Standby::condition() const {
  Condition condition = condition_of_pool(seen_.memory_nodes, seen_.pool.pages_to_refill);
  condition.is_warm = is_warm();
  return condition;
}

void Standby::describe(NodeStatus& status) const {
  status.is_warm = is_warm();
  status.memory_links = links_to(seen_.memory_nodes);
  if (!status.trouble.empty()) return;
  if (io::now() - briefed_at_ > longest_silence) {
    status.trouble = "is not in touch with a primary";
  } else if (!is_warm() && io::now() - warm_at_ > patience_with_cold) {
    status.trouble = "is not warm: " + why_cold();
  }
}

void Standby::report(MetricsVisitor& visitor) const {
  visitor.gauge("standby_warm", "1 if this standby could take over at full rate", is_warm());
  visitor.gauge("standby_lag_bytes", "Durable log that it has yet to apply",
                static_cast<double>(seen_.lag_bytes));
  visitor.gauge("standby_pages_to_refill", "Pages that its own memory nodes lack",
                static_cast<double>(seen_.pool.pages_to_refill));
  visitor.counter("standby_starts_total", "Times that it began to follow the log with an empty cache",
                  starts_);
  visitor.counter("standby_bad_records_total", "Times that it did so because redo did not fit its pages",
                  bad_records_);
  visitor.counter("standby_replayed_bytes_total", "Log that it has applied since", seen_.replayed_bytes);
  visitor.gauge("standby_replay_seconds", "The time that this took", io::to_seconds(seen_.replay_time));
  visitor.counter("standby_storage_reads_total", "Pages that it has read into its cache",
                  seen_.pool.storage_reads);
  visitor.counter("standby_refilled_pages_total", "Pages that it has had sent to its memory nodes",
                  seen_.pool.refilled_pages);
  visitor.counter("standby_remote_reads_total", "Its readers' misses that memory nodes served",
                  seen_.pool.remote_reads);
  if (read_port_) read_port_->report(visitor);
}

}  // namespace spillway::cluster
