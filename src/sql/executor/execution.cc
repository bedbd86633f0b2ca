#include "sql/executor/execution.h"

#include <absl/strings/ascii.h>

#include "base/check.h"
#include "sql/catalog/engine_errors.h"
#include "sql/executor/operator.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"

namespace spillway::sql {
namespace {

// A catalog, or a pseudo-type.
bool may_be_only_in_postgres(Type kind, std::string_view written) {
  const std::string name =
      absl::AsciiStrToLower(absl::StripAsciiWhitespace({written.data(), written.size()}));
  const auto begins_with_any = [&](std::initializer_list<std::string_view> prefixes) {
    return std::ranges::any_of(prefixes, [&](std::string_view prefix) { return name.starts_with(prefix); });
  };
  if (begins_with_any({"pg_", "information_schema."})) return true;
  return kind.is(TypeId::regtype) &&
         (name.ends_with("_handler") ||
          begins_with_any({"_", "any", R"("any")", "cstring", "event_trigger", "gtsvector", "internal"}));
}

}  // namespace

Execution::Execution(SessionState& session)
    : session_(session), transaction_(session.transaction), host_(&session) {}

Execution::~Execution() { CHECK(borrowed_ == nullptr); }

void Execution::take_view(const Plan& plan) {
  session_.note_query_in(plan);
  if (!plan.writes_as.empty()) session_.block.require_writable(plan.writes_as);
  if (shared_view_ != nullptr) return;
  // Above READ COMMITTED even SELECT 1 fixes the snapshot, and a row that it lacks must not be found.
  if (plan.needs_view || (plan.is_query && session_.block.options().isolation != Isolation::read_committed)) {
    view_.emplace(
        or_fail(transaction_.view(plan.writes_as.empty() ? ViewPurpose::reading : ViewPurpose::locking)));
  }
}

bool Execution::has_nested_writes() const {
  return session_.writing_statements != writing_statements_at_start_;
}

bool Execution::only_fixes_snapshot() const {
  return shared_view_ == nullptr && !plan_->needs_view && !plan_->calls_functions;
}

void Execution::borrow_scratch(const Plan& plan) {
  if (!needs_own_scratch_) borrowed_ = workspace().scratch_pool().borrow(plan.slots);
}

void Execution::resume(const Plan& plan, std::span<const Value> parameters) {
  plan_ = &plan;
  parameters_ = parameters;
  if (!plan.writes_as.empty()) ++session_.writing_statements;
  writing_statements_at_start_ = session_.writing_statements;
  if (!borrowed_ && !own_) own_ = std::make_unique<Scratch>();
  scratch_ = borrowed_ ? borrowed_.get() : own_.get();
  if (scratch_->frame.size() < plan.slots) scratch_->frame.resize(plan.slots);
  time_ = session_.time();
}

void Execution::start(const Plan& plan, std::span<const Value> parameters,
                      const std::optional<LiteralTime>& literal_time) {
  resume(plan, parameters);
  time_.of_literals = literal_time;
  session_.catalog.require_snapshot_of(plan.tables);
  if (!view_ || shared_view_ != nullptr) take_view(plan);
  session_.rights.require_all(plan.requirements, plan.approvals);
  session_.rights.require_nothing_planted(plan);
  if (plan.calls_functions) {
    for (const StoredFunction* function : plan.displacing_functions)
      session_.rights.require_trust_in(*function, session_.functions().running());
  }
  for (const Expression* lookup : plan.name_lookups) {
    Evaluation evaluate(*this);
    // A catalog or a type of PostgreSQL that we lack fails only the row that needs it.
    const Value name = evaluate(lookup->argument(0));
    if (name.is_null() || may_be_only_in_postgres(lookup->type, name.bytes())) continue;
    try {
      evaluate(*lookup);
    } catch (const SqlError& error) {
      if (error.state != sqlstate::feature_not_supported || !lookup->type.is(TypeId::regtype)) throw;
    }
  }
}

void Execution::start_helping(const Execution& owner, ScanShare& share) {
  plan_ = owner.plan_;
  parameters_ = owner.parameters_;
  own_ = std::make_unique<Scratch>();
  own_->frame = owner.scratch_->frame;
  scratch_ = own_.get();
  time_ = owner.time_;
  cache_.borrow_results_of(owner.cache_);
  scan_share_ = &share;
}

void Execution::follow_time_zone() {
  time_.of_literals = time_.for_literals();
  time_.zone = session_.settings.time_zone();
}

void Execution::finish() {
  view_.reset();
  shared_view_ = nullptr;
  cache_.clear();
  if (borrowed_) {
    needs_own_scratch_ = !workspace().scratch_pool().give_back(std::move(borrowed_));
  } else if (own_) {
    own_->buffers.shrink();
  }
}

Client& Execution::client() const { return session_.client; }
Settings& Execution::settings() const { return session_.settings; }
const Schema& Execution::schema() const { return *session_.catalog.schema(); }
Workspace& Execution::workspace() const { return session_.workspace; }

}  // namespace spillway::sql
