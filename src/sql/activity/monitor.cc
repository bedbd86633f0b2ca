#include "sql/activity/monitor.h"

#include <algorithm>
#include <functional>

#include "io/tasks/preemption.h"
#include "spillway/database.h"
#include "sql/catalog/catalog.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;

constexpr size_t max_blockers = 5;
// A younger statement cannot have a wait that shows (spillway/locks.h).
constexpr io::Duration shortest_wait = 5ms;
constexpr io::Duration longest_log_interval = 60s;
// Finding the blockers of a wait for a table costs as much as its queue is long. Those who want the same lock
// wait for the same sessions in the end, so beyond this many the last answer serves for the rest.
constexpr size_t askers_for_a_table = 16;

std::string statement_in(const std::optional<ActivityReport>& session) {
  if (!session) return "none";
  return fmt::format("{}: {}", describe_session(*session), Fingerprint::of(session->query).text);
}

std::string kind_of(const LockTarget& target) {
  if (target.tree == TreeId{}) return "a sequence";
  if (target.kind == LockKind::advisory) return "an advisory lock";
  if (target.tree == first_tree) return "a name in the catalog";
  return target.kind == LockKind::row ? "a row" : "a table";
}

}  // namespace

ActivityMonitor::ActivityMonitor(io::Environment& environment, ActivityRegistry& sessions, Catalog& catalog)
    : sessions_(sessions), catalog_(catalog), tasks_(environment) {
  tasks_.spawn([this] { run(); });
}

void ActivityMonitor::run() {
  io::Instant next_look = io::after(interval);
  while (io::sleep_until(std::min(next_look, prober_.next_round())).ok()) {
    if (io::now() >= next_look) {
      look();
      next_look = io::after(interval);
    }
    prober_.probe();
  }
}

void ActivityMonitor::look() {
  LockFindings findings;
  const io::Instant look_before = std::exchange(last_look_, io::now());
  std::vector<int32_t> lingering;
  WaitGraph graph = sweep(findings, lingering);
  prober_.note_in_the_way(graph.rivals());  // Those who have given up are in no queue.
  add_abandoned_waits(graph);
  const std::vector<int32_t> blockers = graph.blockers();
  prober_.note_in_the_way(blockers);
  if (!blockers.empty()) prober_.watch(lingering);
  end_idle_blockers(blockers, look_before);
  follow_episodes(graph);
  std::vector<Episode*> lasting;
  for (auto& [id, episode] : episodes_) {
    if (episode.last_seen - episode.began >= long_wait) lasting.push_back(&episode);
  }
  std::ranges::sort(lasting, std::greater(), [](const Episode* each) { return each->root.waiters; });
  lasting.resize(std::min(lasting.size(), max_blockers));
  for (Episode* episode : lasting) findings.blockers.push_back(describe_episode(*episode));

  sessions_.absent().expire();
  sessions_.slow_log().report_omissions();
  log_.report_omissions();
  const std::lock_guard held(mutex_);
  findings_ = std::move(findings);
}

// `lingering` gets the sessions whose transactions have been open for an interval.
WaitGraph ActivityMonitor::sweep(LockFindings& findings, std::vector<int32_t>& lingering) {
  struct Answer {
    size_t askers = 0;
    std::vector<int32_t> blockers;
  };
  std::map<std::pair<TreeId, LockKind>, Answer> answers;
  WaitGraph graph;
  const io::Instant now = io::now();
  const auto look_at = [&](Activity& session) {
    const double transaction_s = io::to_seconds(now - session.transaction_began().value_or(now));
    findings.oldest_transaction_s = std::max(findings.oldest_transaction_s, transaction_s);
    if (transaction_s >= io::to_seconds(interval)) lingering.push_back(session.backend_id());
    if (session.peer() != nullptr && session.last_work(now) > last_work())
      last_work_ = session.last_work(now);
    const io::Duration active_for = session.active_for(now);
    if (active_for >= interval || session.is_terminated()) {
      session.end_if_abandoned();
    } else if (transaction_s >= io::to_seconds(interval / 2) && now - session.last_work(now) < interval) {
      session.end_if_transaction_is_abandoned();  // Its statements are short, and may be many.
    }
    if (active_for < shortest_wait) return;
    const LockReport locks = session.locks();
    if (!locks.awaited) return;

    ++findings.waiters;
    findings.longest_wait_s = std::max(findings.longest_wait_s, io::to_seconds(locks.waited));
    Answer& answer = answers[{locks.awaited->tree, locks.awaited->kind}];
    if (locks.awaited->kind == LockKind::row || locks.awaited->kind == LockKind::advisory ||
        ++answer.askers <= askers_for_a_table) {
      answer.blockers = session.blockers();
    }
    graph.add({session.backend_id(), *locks.awaited, locks.waited}, answer.blockers);
  };
  sessions_.for_each(look_at).ignore();  // Nothing interrupts this task.
  return graph;
}

// A wait that was given up may have been for the session's transaction before this one. It ended after the
// last look, so whoever has been idle since then is still in the same.
void ActivityMonitor::end_idle_blockers(std::span<const int32_t> blockers, io::Instant blocked_after) {
  for (const int32_t id : blockers) {
    io::preemption_point().ignore();
    std::optional<ActivityReport> ended;
    sessions_.visit(id, [&](Activity& session) {
      if (session.end_if_idle_blocker(blocked_after)) ended = session.report();
    });
    if (!ended) continue;
    idle_blockers_.add();
    log_.write([&] {
      return fmt::format(
          "lock wait: ended {}, which blocked others and had been idle for {:.1f} s "
          "(idle_blocker_timeout)",
          describe_session(*ended), io::to_seconds(ended->time_in_state));
    });
  }
}

// AM1. A payment that waits for 20 ms, gives up and pauses for half a second is hardly ever seen waiting.
void ActivityMonitor::add_abandoned_waits(WaitGraph& graph) {
  for (const AbandonedWait& wait : catalog_.database().take_abandoned_waits()) {
    // What it does now counts. If it blocks others itself, it is at the head of their queue.
    const auto waiter = static_cast<int32_t>(wait.waiter);
    if (waiter == 0 || graph.contains(waiter)) continue;
    std::vector<int32_t> blockers;
    for (const TransactionTag tag : wait.blockers) blockers.push_back(static_cast<int32_t>(tag));
    graph.add({waiter, wait.target, wait.waited}, blockers);
  }
}

void ActivityMonitor::follow_episodes(const WaitGraph& graph) {
  const io::Instant now = io::now();
  std::erase_if(episodes_, [&](const auto& item) {
    const Episode& episode = item.second;
    if (episode.transaction_start == transaction_start_of(item.first) &&
        now - episode.last_seen < long_wait) {
      return false;
    }
    if (episode.log_after > long_wait) {
      log_.write([&] {
        return fmt::format("lock wait: session {} no longer blocks others, after {:.1f} s", item.first,
                           io::to_seconds(episode.last_seen - episode.began));
      });
    }
    return true;
  });

  // Asked once for each, since the order must not change during the sort.
  std::map<int32_t, std::optional<io::Instant>> starts;
  const auto start_of = [&](int32_t id) {
    return starts.contains(id) ? starts[id] : starts[id] = transaction_start_of(id);
  };
  const auto is_older = [&](int32_t left, int32_t right) { return start_of(left) < start_of(right); };
  for (const WaitGraph::Root& root : graph.roots(is_older)) {
    const std::optional<io::Instant> start = start_of(root.backend_id);
    if (!start && root.backend_id != 0) continue;  // It has just ended.
    // The longest waiter may have been waiting for another at first.
    const io::Duration lasted =
        std::min(root.longest.waited, start ? io::now() - *start : io::Duration::max());
    Episode& episode = episodes_.try_emplace(root.backend_id, Episode{start, now - lasted}).first->second;
    episode.last_seen = now;
    episode.root = root;
  }
}

std::optional<io::Instant> ActivityMonitor::transaction_start_of(int32_t backend_id) {
  std::optional<io::Instant> start;
  sessions_.visit(backend_id, [&](const Activity& session) { start = session.transaction_began(); });
  return start;
}

// It also logs the episode, at ever longer intervals.
Blocker ActivityMonitor::describe_episode(Episode& episode) {
  const WaitGraph::Root& root = episode.root;
  const io::Duration lasted = episode.last_seen - episode.began;
  const std::optional<ActivityReport> holder = sessions_.report_of(root.backend_id);
  Blocker blocker{.pid = root.backend_id,
                  .silent_s = io::to_seconds(prober_.silence_of(root.backend_id)),
                  .blocking_s = io::to_seconds(lasted),
                  .waiters = root.waiters,
                  .lock = name_of(root.longest.target),
                  .lock_kind = kind_of(root.longest.target)};
  if (holder) {
    blocker.application_name = holder->application_name;
    blocker.state = sql::name_of(holder->state);
    blocker.state_s = io::to_seconds(holder->time_in_state);
  }
  if (lasted >= episode.log_after) {
    episode.log_after = lasted + std::min(lasted, longest_log_interval);
    log_.write([&] {
      return fmt::format("lock wait: {}. The blocker is {}. The longest waiter is {}", describe(blocker),
                         statement_in(holder), statement_in(sessions_.report_of(root.longest.backend_id)));
    });
  }
  return blocker;
}

std::string ActivityMonitor::name_of(const LockTarget& target) const {
  if (target.tree == TreeId{} || target.tree == first_tree || target.kind == LockKind::advisory)
    return kind_of(target);
  const std::shared_ptr<const Schema> schema = catalog_.current();
  const Table* table = schema->owner_of(target.tree);
  if (table == nullptr) return "a new table";
  return fmt::format(R"({} "{}")", target.kind == LockKind::row ? "a row of" : "table", table->name);
}

LockFindings ActivityMonitor::findings() const {
  const std::lock_guard held(mutex_);
  return findings_;
}

void ActivityMonitor::report(MetricsVisitor& visitor) const {
  LockFindings found = findings();
  visitor.gauge("lock_waiters", "Sessions that wait for a lock", static_cast<double>(found.waiters));
  visitor.gauge("longest_lock_wait_seconds", "How long the longest of them has waited", found.longest_wait_s);
  visitor.gauge("oldest_transaction_seconds", "The age of the oldest open transaction",
                found.oldest_transaction_s);
  visitor.counter(
      "silent_blockers_total",
      "Sessions that were ended because they blocked others while their client's machine was silent",
      prober_.sessions_ended());
  visitor.counter("idle_blockers_total", "Sessions that idle_blocker_timeout has ended",
                  idle_blockers_.value());
  visitor.counter("records_total",
                  "Requests of prepared statements that were decoded and fetched whole, as records",
                  sessions_.records.value());
  visitor.counter("record_batches_total", "Runs of such requests that one connection has taken together",
                  sessions_.record_batches.value());
  if (found.blockers.empty()) found.blockers.emplace_back();  // So that the metric always exists.
  for (const Blocker& blocker : found.blockers) {
    visitor.gauge("blocker_seconds", "How long a session has kept others waiting", blocker.blocking_s,
                  {{"pid", std::to_string(blocker.pid)}});
  }
}

}  // namespace spillway::sql
