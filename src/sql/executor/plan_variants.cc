#include "sql/executor/plan_variants.h"

#include <algorithm>

#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"
#include "sql/executor/workspace.h"

namespace spillway::sql {
namespace {

constexpr size_t max_variants = 8;
constexpr size_t max_bytes_of_all_variants = 16 * MiB;

// It counts toward that limit for as long as it is kept.
struct CountedVariant {
  CountedVariant(std::shared_ptr<const Plan> kept, std::shared_ptr<std::atomic<size_t>> bytes_of_all)
      : plan(std::move(kept)), total_bytes(std::move(bytes_of_all)) {
    *total_bytes += plan->bytes;
  }
  CountedVariant(const CountedVariant&) = delete;
  CountedVariant& operator=(const CountedVariant&) = delete;
  ~CountedVariant() { *total_bytes -= plan->bytes; }

  std::shared_ptr<const Plan> plan;
  std::shared_ptr<std::atomic<size_t>> total_bytes;
};

}  // namespace

RunContext::RunContext(SessionState& its_session, std::span<const Value> parameters)
    : session(its_session),
      time(session.time()),
      evaluation{.parameters = parameters.data(),
                 .arena = &arena,
                 .time = &time,
                 .cache = &cache,
                 .host = &session} {}

bool Assumption::holds(RunContext& run) const {
  constexpr double factor = 3;
  constexpr double few_rows = 10;
  const double now = measure(run) + few_rows;
  return now <= factor * (rows + few_rows) && rows + few_rows <= factor * now;
}

std::shared_ptr<const Plan> PlanVariants::choose(const Plan& plan, SessionState& session,
                                                 std::span<const Value> parameters) {
  RunContext run(session, parameters);
  session.note_query_in(plan);  // Looking at a tree fixes the transaction's snapshot.
  std::unique_lock held(mutex_);
  const std::shared_ptr<const List> kept = kept_;
  held.unlock();
  for (const std::shared_ptr<const Plan>& variant : *kept) {
    if (std::ranges::all_of(variant->assumptions, [&](const Assumption& each) { return each.holds(run); }))
      return variant;
  }
  const std::shared_ptr<Plan> fresh = make_(plan, run);
  CHECK(fresh->tables == plan.tables && fresh->parameter_types == plan.parameter_types);  // PV1.
  fresh->bytes = std::max(plan.bytes, 2 * fresh->arena.reserved_bytes());
  const auto& total_bytes = session.workspace.variant_bytes();
  if (*total_bytes + fresh->bytes <= max_bytes_of_all_variants)
    keep({std::make_shared<CountedVariant>(fresh, total_bytes), fresh.get()});
  return fresh;
}

void PlanVariants::keep(std::shared_ptr<const Plan> variant) {
  const auto list = std::make_shared<List>(1, std::move(variant));
  std::shared_ptr<const List> old;  // Destroyed after the lock has been released.
  const std::lock_guard held(mutex_);
  std::copy_n(kept_->begin(), std::min(kept_->size(), max_variants - 1), std::back_inserter(*list));
  old = std::exchange(kept_, list);
}

}  // namespace spillway::sql
