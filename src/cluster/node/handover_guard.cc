#include "cluster/node/handover_guard.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration time_between_rounds = 200ms;
constexpr io::Duration trial_time_limit = 3s;
constexpr io::Duration life_of_a_trial = 10s;
constexpr io::Duration time_for_an_appointment = 10s;

}  // namespace

Condition condition_of_pool(const std::vector<memory::MemberStatus>& nodes, uint64_t pages_to_refill) {
  Condition condition;
  for (const memory::MemberStatus& node : nodes) {
    if (node.is_silent || node.is_left_out) {
      condition.missing_pool_pages += std::max<uint64_t>(node.held_pages, 1);  // It may never have answered.
    } else {
      condition.pool_pages += node.held_pages;
    }
  }
  // Pages that have no home left are not counted for the refill, and a node that has restarted holds none.
  condition.missing_pool_pages = std::max(condition.missing_pool_pages, pages_to_refill);
  return condition;
}

HandoverGuard::HandoverGuard(io::Environment& environment, const NodeRecord& self, ClusterId cluster,
                             std::function<double()> simulated_share)
    : environment_(environment),
      name_(self.name),
      cluster_(cluster),
      processor_(environment, std::move(simulated_share)),
      tasks_(environment) {
  tasks_.spawn_on(io::reserved_worker_index, [this] { watch_processor(); }, io::StackSize::large);
  tasks_.spawn_on(io::reserved_worker_index, [this] { watch_the_rest(); }, io::StackSize::large);
}

void HandoverGuard::note_leading(const Condition& condition, std::vector<NodeRecord> standbys) {
  const std::lock_guard lock(latch_);
  if (!term_) term_.emplace(++terms_, HandoverPolicy(io::now()));
  term_->condition = condition;
  term_->standbys.swap(standbys);
}

void HandoverGuard::note_standing_by() {
  const std::lock_guard lock(latch_);
  term_.reset();
}

void HandoverGuard::note_appointment(const ControlRequest& request) {
  const std::lock_guard lock(latch_);
  if (!term_) return;
  term_->policy.inherit(request.penalty);
  term_->appointment = request.reason;
}

// An idle standby under a CPU quota feels well, so it holds a trial before it offers itself on any grounds.
std::string HandoverGuard::stand_trial(Condition own, const Condition& primary) {
  std::unique_lock lock(latch_);
  add_links(own);
  if (primary.crawls() || (io::now() >= trial_counts_until_ && find_grounds(primary, own))) {
    lock.unlock();
    const ProcessorShares shares = processor_.hold_trial();
    lock.lock();
    last_trial_ = shares;
    if (!io::is_cancelled()) trial_counts_until_ = io::after(life_of_a_trial);
  }
  own.processor = last_trial_;
  return to_text(own);
}

std::string HandoverGuard::trouble() const {
  const std::lock_guard lock(latch_);
  if (!term_ || term_->reason_to_leave.empty()) return losses_.trouble();
  return fmt::format("{}, but the lead has moved too often; `spillway switchover` moves it now",
                     term_->reason_to_leave);
}

std::string HandoverGuard::last_handover() const {
  const std::lock_guard lock(latch_);
  return term_ ? term_->appointment : "";
}

void HandoverGuard::report(MetricsVisitor& visitor) const {
  const std::lock_guard lock(latch_);
  visitor.counter("handovers_total",
                  "Times that this node gave the lead to a standby that would serve far better", handovers_);
  losses_.report(visitor);
}

// While it crawls, each round follows a trial of its own.
void HandoverGuard::watch_processor() {
  while (!io::is_cancelled()) {
    const std::optional<ProcessorShares> shares = processor_.watch();
    crawls_ = shares.has_value();
    if (shares) hold_round(*shares);
  }
}

void HandoverGuard::watch_the_rest() {
  io::TaskGroup metering(environment_);
  metering.spawn([this] {
    while (io::sleep_for(time_between_rounds).ok()) {
      std::map<io::Address, io::SegmentCounts> counts = environment_.network().take_segment_counts();
      const std::lock_guard lock(latch_);
      losses_.note(io::now(), std::move(counts));
    }
  });
  while (io::sleep_for(time_between_rounds).ok()) {
    if (!crawls_) hold_round({});
  }
}

void HandoverGuard::add_links(Condition& condition) const {
  condition.typical_loss = losses_.loss().typical;
  condition.mean_loss = losses_.loss().mean;
  condition.resends_early = environment_.network().can_resend_early();
}

void HandoverGuard::hold_round(ProcessorShares processor) {
  const std::lock_guard one_at_a_time(round_);
  const io::Instant began = io::now();
  std::unique_lock lock(latch_);
  if (!term_) return;
  const uint64_t term = term_->number;
  Condition own = term_->condition;
  own.processor = processor;
  add_links(own);
  std::vector<NodeRecord> standbys = own.is_impaired() ? term_->standbys : std::vector<NodeRecord>();
  lock.unlock();
  const std::optional<Challenge> challenge = find_challenger(own, std::move(standbys));
  lock.lock();
  if (!term_ || term_->number != term) return;
  const HandoverPolicy::Verdict verdict =
      term_->policy.judge(challenge ? std::optional(challenge->grounds) : std::nullopt, began, io::now());
  term_->reason_to_leave = verdict == HandoverPolicy::Verdict::hold_on ? challenge->reason : "";
  if (verdict != HandoverPolicy::Verdict::hand_over) return;
  const ControlRequest request{.kind = ControlKind::take_over,
                               .reason = fmt::format("{} {}", name_, challenge->reason),
                               .penalty = term_->policy.penalty_for_successor()};
  lock.unlock();
  spdlog::warn("handing over to {}, since this node {}", challenger_.name, challenge->reason);
  if (const Status taken = ask(challenger_, request, time_for_an_appointment).status(); !taken.ok())
    return spdlog::warn("could not hand over: {}", taken);
  lock.lock();
  ++handovers_;
  // It may take this node a while to notice that it is deposed.
  if (term_ && term_->number == term) term_->policy = HandoverPolicy(io::now());
}

// They stand trial one at a time, since they may share a machine.
std::optional<HandoverGuard::Challenge> HandoverGuard::find_challenger(const Condition& own,
                                                                       std::vector<NodeRecord> standbys) {
  std::ranges::partition(standbys, [&](const NodeRecord& node) { return node.name == challenger_.name; });
  for (const NodeRecord& node : standbys) {
    Condition ours = own;
    const Result<Condition> theirs = ask_for_trial(node, ours);
    const std::optional<Grounds> grounds = theirs.ok() ? find_grounds(ours, *theirs) : std::nullopt;
    if (!grounds || !ask(node, {.kind = ControlKind::probe}, trial_time_limit).ok()) continue;
    challenger_ = node;
    return Challenge{*grounds, describe(*grounds, ours, *theirs)};
  }
  return std::nullopt;
}

Result<Condition> HandoverGuard::ask_for_trial(const NodeRecord& standby, Condition& own) {
  ASSIGN_OR_RETURN(const auto channel, open_control(environment_, cluster_, standby.address));
  const ControlRequest request{.kind = ControlKind::trial, .successor = standby.name, .condition = own};
  io::TaskGroup own_trial(environment_);
  if (own.crawls()) own_trial.spawn([&] { own.processor = processor_.hold_trial(); });
  ASSIGN_OR_RETURN(const std::string answer, send_request(*channel, request, io::after(trial_time_limit)));
  own_trial.join();
  return parse_json<Condition>(answer, "condition");
}

Result<std::string> HandoverGuard::ask(const NodeRecord& standby, ControlRequest request,
                                       io::Duration limit) {
  ASSIGN_OR_RETURN(const auto channel, open_control(environment_, cluster_, standby.address));
  request.successor = standby.name;
  return send_request(*channel, request, io::after(limit));
}

}  // namespace spillway::cluster
