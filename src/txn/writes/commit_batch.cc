#include "txn/writes/commit_batch.h"

#include <absl/container/inlined_vector.h>

#include "io/tasks/turn_batch.h"

namespace spillway::txn {

struct BatchedCommit {
  btree::ShortBatch writes;
  Locker& locker;
  absl::FunctionRef<void(Lsn)> on_placed;
};

namespace {

// More would hold hot rows and leaves for longer than fewer appends can pay for.
constexpr size_t commits_in_a_batch = 4;
static_assert(commits_in_a_batch <= btree::ShortBatch::max_together);

void place_all(Engine& engine, std::span<BatchedCommit* const> commits) {
  absl::InlinedVector<btree::ShortBatch*, btree::ShortBatch::max_together> writes;
  for (BatchedCommit* const commit : commits) writes.push_back(&commit->writes);
  engine.forest().try_to_apply(writes);
  for (BatchedCommit* const commit : commits) {
    commit->locker.is_in_commit_batch.store(false, std::memory_order_relaxed);
    if (commit->writes.end == no_lsn) continue;  // CB3.
    commit->on_placed(commit->writes.end);
    engine.locks().release_rows(commit->locker);  // CB2.
  }
  engine.counters().commit_batches.add();
  if (commits.size() > 1) engine.counters().batched_commits.add(commits.size());
}

}  // namespace

Lsn try_to_commit_in_batch(Context& context, std::span<const btree::Mutation> mutations,
                           absl::FunctionRef<void(Lsn)> on_placed) {
  Engine& engine = context.engine();
  BatchedCommit commit{{mutations}, context.locker(), on_placed};
  if (std::max(mutations.size(), commit.locker.rows.size()) > btree::ShortBatch::max_mutations) return no_lsn;
  engine.history().keep_up(SpilledHistory::Append::small);
  commit.locker.is_in_commit_batch.store(true, std::memory_order_relaxed);
  const size_t most_commits = engine.locks().take_demand_for_rows() ? 1 : commits_in_a_batch;
  engine.commit_batch().join(
      commit, [&engine](std::span<BatchedCommit* const> commits) { place_all(engine, commits); },
      {io::BatchTerms::Pace::prompt, most_commits});
  return commit.writes.end;
}

}  // namespace spillway::txn
