#include "sql/activity/activity.h"

#include <algorithm>
#include <mutex>

#include "base/check.h"
#include "base/memory_account.h"
#include "sql/activity/registry.h"
#include "sql/types/utf8.h"
#include "txn/api/housekeeping.h"

namespace spillway::sql {
namespace {

// Enough for the session to send its last message, unless its client has stopped reading.
constexpr io::Duration time_for_farewell = std::chrono::seconds(1);

template <typename Time>
std::optional<Time> time_if_set(const std::atomic<Time>& time) {
  const Time value = time.load(std::memory_order_acquire);
  return value == Time() ? std::nullopt : std::optional(value);
}

// Another thread may have read `now` before the start.
io::Duration elapsed(const std::atomic<io::Instant>& start, io::Instant now) {
  return std::max(now - start.load(std::memory_order_relaxed), io::Duration(0));
}

}  // namespace

std::string_view name_of(ActivityState state) {
  switch (state) {
    case ActivityState::active:
      return "active";
    case ActivityState::idle:
      return "idle";
    case ActivityState::idle_in_transaction:
      return "idle in transaction";
    case ActivityState::idle_in_failed_transaction:
      return "idle in transaction (aborted)";
  }
  UNREACHABLE();
}

Activity::Activity(ActivityRegistry& registry, int32_t backend_id, const Settings& settings,
                   Transaction& transaction, Peer* peer)
    : state_change_(io::wall_time()),
      registry_(registry),
      settings_(settings),
      user_id_(settings.user().id()),
      backend_id_(backend_id),
      transaction_(transaction),
      peer_(peer),
      user_(settings.user()),
      database_(settings.database()),
      session_start_(state_change_) {
  transaction.set_tag(TransactionTag{static_cast<uint32_t>(backend_id)});
  show_settings();
  registry.add(*this);
}

Activity::~Activity() { registry_.remove(*this); }

std::string_view Activity::statement_for_refusal(int64_t start) {
  const std::string* const lent = lent_query_.load(std::memory_order_relaxed);
  const std::string_view text =
      !statement_.empty() ? statement_ : std::string_view(lent != nullptr ? *lent : query_);
  const std::pair refused(text.data(), start);
  return std::exchange(last_refused_, refused) == refused ? clip_text(text, max_query_bytes) : text;
}

void Activity::show_query(std::string_view text) {
  text = clip_text(text, max_query_bytes);
  const std::lock_guard guard(latch_);
  query_.assign(text);
  lent_query_.store(nullptr, std::memory_order_relaxed);
}

// It takes the latch even if another text has been lent since, for a report may still be copying this one.
void Activity::take_back_query(const std::string& text) {
  const auto refusal = MemoryRefusal::forbidden();
  if (lent_query_.load(std::memory_order_relaxed) == &text) return show_query(text);
  const std::lock_guard guard(latch_);
}

void Activity::show_settings() {
  if (std::exchange(shown_settings_version_, settings_.version()) == settings_.version()) [[likely]] {
    return;
  }
  slow_statement_time_ = settings_.slow_statement_time();
  idle_blocker_timeout_.store(settings_.idle_blocker_timeout(), std::memory_order_relaxed);
  std::string name = settings_.show("application_name");
  const std::lock_guard guard(latch_);
  application_name_.swap(name);
}

void Activity::read_clocks() {
  pipeline_time_ = io::wall_time();
  pipeline_instant_ = io::now();
  is_time_derived_ = false;
}

// One reading serves both, unless the statement has taken so long that a second one costs nothing.
void Activity::advance_clocks() {
  constexpr io::Duration longest_derived_step = std::chrono::milliseconds(10);
  const io::Instant now = io::now();
  const io::Duration step = now - std::exchange(pipeline_instant_, now);
  if (pipeline_time_ == io::WallTime() || step > longest_derived_step) return note_pause();
  pipeline_time_ += step;
  is_time_derived_ = true;
}

// Whoever sees the new start must also see that the last commit has its place in the log.
void Activity::begin_transaction(int64_t start) {
  transaction_start_.store(start, std::memory_order_release);
  transaction_began_.store(pipeline_instant_, std::memory_order_relaxed);
}

io::WallTime Activity::begin_statement() {
  if (pipeline_time_ == io::WallTime()) read_clocks();
  const io::WallTime now = pipeline_time_;
  is_in_statement_ = true;
  reads_before_statement_ = PageReads::current();
  show_settings();
  show_query_id({});
  show_wait(WaitEvent::none);
  statement_start_.store(now, std::memory_order_relaxed);
  state_change_.store(now, std::memory_order_relaxed);
  state_began_.store(pipeline_instant_, std::memory_order_relaxed);
  state_.store(ActivityState::active, std::memory_order_release);
  return now;
}

void Activity::end_statement(const Fingerprint& fingerprint, uint64_t rows, bool is_first_part) {
  is_in_statement_ = false;
  advance_clocks();
  if (fingerprint.id == QueryId{}) return;
  const io::Duration time = elapsed(state_began_, pipeline_instant_);
  auto counts = StatementCounts::of_one_call(time, rows, PageReads::current().since(reads_before_statement_));
  counts.calls = is_first_part ? 1 : 0;
  registry_.statements().record(user_id_, user_.name, database_oid_, fingerprint, counts);
  if (time >= slow_statement_time_) [[unlikely]] {
    log_as_slow(time, fmt::format("{} rows", rows), fingerprint.text);
  }
}

void Activity::fail_statement(SqlState state) {
  note_pause();
  if (!std::exchange(is_in_statement_, false)) return;
  const io::Duration time = elapsed(state_began_, io::now());
  // Only the code of the error, since its message may quote a value.
  if (time >= slow_statement_time_) log_as_slow(time, fmt::format("error {}", state.code), {});
}

void Activity::count_record(bool begins_batch) {
  registry_.records.add();
  if (begins_batch) registry_.record_batches.add();
}

void Activity::log_as_slow(io::Duration time, std::string_view outcome, std::string_view text) {
  const PageReads reads = PageReads::current().since(reads_before_statement_);
  registry_.slow_log().write([&] {
    const ActivityReport self = report();
    return fmt::format(
        "slow statement in {}: {:.1f} ms, {}, {} local hits, {} remote reads, {} storage reads: {}",
        describe_session(self), io::to_seconds(time) * 1000, outcome, reads.local_hits, reads.remote_reads,
        reads.storage_reads, text.empty() ? Fingerprint::of(self.query).text : text);
  });
}

void Activity::become_idle(ActivityState state) {
  is_in_statement_ = false;
  show_wait(WaitEvent::client_read);
  note_pause();
  if (state_.load(std::memory_order_relaxed) == state) return;
  // A block that has failed after a savepoint still holds its earlier locks.
  if (state == ActivityState::idle || !transaction_.is_open()) {
    transaction_start_.store(0, std::memory_order_release);
    transaction_began_.store(io::Instant::max(), std::memory_order_relaxed);
  }
  state_began_.store(io::recent_time(), std::memory_order_relaxed);
  state_change_.store(io::wall_time(), std::memory_order_relaxed);
  state_.store(state, std::memory_order_release);
}

ActivityReport Activity::report() const {
  const ActivityState state = state_.load(std::memory_order_acquire);
  ActivityReport report{.backend_id = backend_id_,
                        .user = user_,
                        .database = database_,
                        .client = client(),
                        .session_start = session_start_,
                        .transaction_start = time_if_set(transaction_start_),
                        .statement_start = time_if_set(statement_start_),
                        .state_change = state_change_.load(std::memory_order_relaxed),
                        .time_in_state = elapsed(state_began_, io::now()),
                        .state = state,
                        .wait = wait_.load(std::memory_order_relaxed),
                        .query_id = query_id_.load(std::memory_order_relaxed),
                        .locks = locks()};
  {
    const std::lock_guard guard(latch_);
    const std::string* const lent = lent_query_.load(std::memory_order_acquire);
    report.query = lent != nullptr ? clip_text(*lent, max_query_bytes) : query_;
    report.application_name = application_name_;
  }
  // A statement is shown before it is checked. One stray byte would make the viewer's driver refuse the
  // whole of pg_stat_activity.
  replace_invalid_utf8(report.query);
  return report;
}

io::Duration Activity::active_for(io::Instant now) const {
  if (state_.load(std::memory_order_acquire) != ActivityState::active) return {};
  return elapsed(state_began_, now);
}

io::Instant Activity::last_work(io::Instant now) const {
  const bool is_running =
      state_.load(std::memory_order_acquire) == ActivityState::active && transaction_began();
  return is_running ? now : state_began_.load(std::memory_order_relaxed);
}

std::optional<io::Instant> Activity::transaction_began() const {
  const io::Instant began = transaction_began_.load(std::memory_order_relaxed);
  return began == io::Instant::max() ? std::nullopt : std::optional(began);
}

LockReport Activity::locks() const { return txn::Housekeeping::locks_of(transaction_); }

std::vector<int32_t> Activity::blockers() const {
  std::vector<int32_t> ids;
  for (const TransactionTag tag : txn::Housekeeping::blockers_of(transaction_))
    ids.push_back(static_cast<int32_t>(tag));
  return ids;
}

std::optional<io::Address> Activity::client() const {
  return peer_ == nullptr ? std::nullopt : std::optional(peer_->address());
}

void Activity::interrupt() {
  has_cancel_request_ = true;
  transaction_.cancel();
}

bool Activity::cancel() {
  const std::optional<uint64_t> request = peer_ == nullptr ? std::nullopt : peer_->request_under_way();
  const bool is_noted = !request || registry_.stops().note_cancel(backend_id_, *request);
  interrupt();
  return is_noted;
}

bool Activity::terminate_for_good() {
  const bool is_noted = registry_.stops().note_end(backend_id_, Stops::Importance::high);
  terminate();
  return is_noted;
}

void Activity::terminate() {
  io::Instant never = io::no_deadline;
  terminated_at_.compare_exchange_strong(never, io::now());
  is_terminated_ = true;
  interrupt();
  if (peer_ != nullptr) peer_->stop_listening();
}

void Activity::end_if_abandoned() {
  if (peer_ == nullptr) return;
  if (!is_terminated()) {
    if (peer_->has_gone()) terminate();
  } else if (io::now() - terminated_at_.load() >= time_for_farewell) {
    interrupt();
    peer_->hang_up();
  }
}

void Activity::end_if_transaction_is_abandoned() {
  const std::optional<io::Instant> began = transaction_began();
  if (peer_ == nullptr || !began || !peer_->has_gone()) return;
  if (std::exchange(abandoned_transaction_, began) == began) terminate();
}

bool Activity::end_if_idle_blocker(io::Instant blocked_after) {
  const ActivityState state = state_.load(std::memory_order_acquire);
  if (state == ActivityState::active || state == ActivityState::idle || is_terminated()) return false;
  const std::chrono::milliseconds timeout = idle_blocker_timeout_.load(std::memory_order_relaxed);
  const io::Instant idle_since = state_began_.load(std::memory_order_relaxed);
  if (timeout.count() == 0 || idle_since > std::min(blocked_after, io::now() - timeout)) return false;
  was_idle_blocker_ = true;
  terminate();
  return true;
}

SqlError Activity::termination_error() const {
  if (was_idle_blocker_) {
    return {sqlstate::idle_in_transaction_session_timeout,
            "terminating connection due to idle-blocker timeout"};
  }
  return {sqlstate::admin_shutdown, "terminating connection due to administrator command"};
}

int64_t timestamp_of(io::WallTime time) {
  return timestamp_from_unix_micros(
      std::chrono::floor<std::chrono::microseconds>(time.time_since_epoch()).count());
}

std::string describe_session(const ActivityReport& session) {
  return fmt::format(R"(session {} (user "{}", application "{}"))", session.backend_id, session.user.name,
                     session.application_name);
}

}  // namespace spillway::sql
