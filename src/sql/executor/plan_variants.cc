#include "sql/executor/plan_variants.h"

#include <algorithm>

#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"
#include "sql/executor/workspace.h"

namespace spillway::sql {
namespace {

constexpr size_t max_variants = 8;
constexpr size_t max_bytes_of_all_variants = 16 * MiB;

std::span<const std::shared_ptr<const Plan>> variants_in(const auto& list) {
  if (!list) return {};
  return *list;
}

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
  for (const std::shared_ptr<const Plan>& variant : variants_in(kept)) {
    if (std::ranges::all_of(variant->assumptions, [&](const Assumption& each) { return each.holds(run); }))
      return variant;
  }
  const std::shared_ptr<Plan> fresh = make_(plan, run);
  CHECK(fresh->tables == plan.tables && fresh->parameter_types == plan.parameter_types);  // PV1.
  fresh->bytes = std::max(plan.bytes, 2 * fresh->arena.reserved_bytes());
  if (fresh->bytes <= max_bytes_of_all_variants / 2) keep(fresh);
  return fresh;
}

PlanVariants::~PlanVariants() {
  std::shared_ptr<const List> dropped;
  const std::lock_guard held(budget_->mutex);
  dropped = give_up();
}

std::shared_ptr<const PlanVariants::List> PlanVariants::give_up() {
  if (own_node_.empty()) own_node_.splice(own_node_.end(), budget_->holders, node_);
  budget_->bytes -= std::exchange(bytes_, 0);
  const std::lock_guard held(mutex_);
  return std::exchange(kept_, nullptr);
}

void PlanVariants::keep(std::shared_ptr<const Plan> variant) {
  size_t bytes = variant->bytes;
  const auto list = std::make_shared<List>(1, std::move(variant));
  std::vector<std::shared_ptr<const List>> dropped;
  const std::lock_guard budget_held(budget_->mutex);
  for (const std::shared_ptr<const Plan>& older : variants_in(dropped.emplace_back(give_up()))) {
    if (list->size() == max_variants || bytes + older->bytes > max_bytes_of_all_variants / 2) break;
    list->push_back(older);
    bytes += older->bytes;
  }
  while (budget_->bytes + bytes > max_bytes_of_all_variants)
    dropped.push_back(budget_->holders.front()->give_up());  // PV4.
  budget_->holders.splice(budget_->holders.end(), own_node_, node_);
  budget_->bytes += bytes_ = bytes;
  const std::lock_guard held(mutex_);
  kept_ = list;
}

}  // namespace spillway::sql
