#include "btree/batch_plan.h"

#include <algorithm>
#include <utility>

#include "base/preload.h"
#include "btree/access/leaf_redo.h"
#include "btree/access/node.h"
#include "btree/structure/separator.h"

namespace spillway::btree {
namespace {

// A group holds all its latches for about a microsecond a leaf, and whoever wants one of them spins.
constexpr size_t most_leaves_beside_short_commits = 4096;
constexpr size_t most_leaves = 32'768;
constexpr size_t absent_leaves_for_a_resident_one = 4;
constexpr size_t leaves_that_split_early = 1024;
constexpr size_t steps_for_a_visit = 64;
constexpr size_t steps_between_yields = 2048;

void append_or_join(const BatchPlan::Run& run, auto& runs) {
  if (runs.empty() || run.leaf == no_hint || runs.back().leaf != run.leaf ||
      runs.back().mutations.front().root != run.mutations.front().root) {
    return runs.push_back(run);
  }
  BatchPlan::Run& last = runs.back();
  last = {run.leaf,
          std::min(last.as_of, run.as_of),
          {last.mutations.data(), last.mutations.size() + run.mutations.size()}};
}

}  // namespace

Status Standstill::note_failure(uint64_t state, RootId root) {
  constexpr int most_failures = 1000;
  failures_ = std::exchange(state_, state) == state ? failures_ + 1 : 0;
  if (failures_ < most_failures) return {};
  return error(Code::corrupt, "the pages of tree {} contradict each other; run `spillway verify`", root);
}

Status BatchPlan::make(std::span<const Mutation> batch) {
  runs_.clear();
  while (!batch.empty()) {
    RETURN_IF_ERROR(pace(1));
    if (const size_t located = locate_below(last_parent_, batch)) {
      batch = batch.subspan(located);
      RETURN_IF_ERROR(pace(located));
      continue;
    }
    const Run run = batch.front().leaf_hint == no_hint ? locate_first(batch) : follow_first_hint(batch);
    append_or_join(run, runs_);
    batch = batch.subspan(run.mutations.size());
  }
  splits_early_ = runs_.size() >= leaves_that_split_early;
  Status planned = revise();
  splits_early_ = false;
  return planned;
}

// PL3. Rows that only grow, and keys that come in order, may well leave their leaves full.
size_t BatchPlan::spare_bytes_for(std::span<const Mutation> run) const {
  constexpr size_t rival_batches = 8;
  constexpr size_t most_scattered_keys = 16;
  constexpr size_t most_spare_bytes = page::Page::capacity_bytes / 16;
  if (!splits_early_ || run.size() > most_scattered_keys) return 0;
  const Mutation& first = run.front();
  if (!first.value || first.prior == nullptr || first.prior->value) return 0;
  const size_t entry_bytes = page::Page::footprint(first.key.size(), first.value->size());
  return std::min((rival_batches + run.size()) * entry_bytes, most_spare_bytes);
}

BatchPlan::Run BatchPlan::follow_first_hint(std::span<const Mutation> mutations) {
  const Mutation& first = mutations.front();
  Lsn read_in = max_lsn;
  size_t count = 0;
  for (const Mutation& mutation : mutations) {
    if (mutation.leaf_hint != first.leaf_hint || mutation.root != first.root) break;
    read_in = std::min(read_in, mutation.prior != nullptr ? mutation.prior->read_in : no_lsn);
    ++count;
  }
  return {first.leaf_hint, read_in == no_lsn ? no_lsn : read_in + 1, mutations.first(count)};
}

// If an inner node is not resident, the run has no leaf, and takes all that lies below that node.
BatchPlan::Run BatchPlan::locate_first(std::span<const Mutation> mutations) {
  const Mutation& first = mutations.front();
  const Lsn as_of = workshop_.tail.end();  // By A2, the descent sees every split before it.
  const Glimpse found = workshop_.navigator.peek(first.root, first.key, Order::ascending, &upper_);
  last_parent_ = found.is_leaf ? found.parent : no_hint;
  const auto end = std::ranges::find_if_not(mutations.subspan(1), [&](const Mutation& mutation) {
    return mutation.root == first.root && page::KeySpan{{}, upper_}.is_below_upper(mutation.key);
  });
  return {found.is_leaf ? found.page : no_hint, as_of, {mutations.begin(), end}};
}

// Makes runs of the first mutations without a hint, as far as they lie below that parent. Returns how many
// those are.
size_t BatchPlan::locate_below(PageId parent, std::span<const Mutation> mutations) {
  const Mutation& first = mutations.front();
  if (parent == no_hint || first.leaf_hint != no_hint) return 0;
  const Lsn as_of = workshop_.tail.end();  // A2.
  const pool::SharedPage node = workshop_.pool.try_shared(parent);
  if (!node || !is_in_charge(*node, first.root, 1, first.key)) return 0;
  const auto lies_below = [&](Bytes upper) {
    return [&first, upper](const Mutation& mutation) {
      return mutation.root == first.root && page::KeySpan{{}, upper}.is_below_upper(mutation.key);
    };
  };
  constexpr size_t keys_ahead = 8;
  const Bytes node_upper = node->fences().upper;
  std::span<const Mutation> rest = mutations;
  while (!rest.empty() && rest.front().leaf_hint == no_hint && lies_below(node_upper)(rest.front())) {
    if (rest.size() > keys_ahead) preload_shared(rest[keys_ahead].key.data());
    const size_t index = child_index(*node, rest.front().key);
    if (index >= node->size()) break;
    const auto end = std::ranges::find_if_not(
        rest.subspan(1), lies_below(index + 1 < node->size() ? node->key(index + 1) : node_upper));
    append_or_join({child_at(*node, index), as_of, {rest.begin(), end}}, runs_);
    rest = {end, rest.end()};
  }
  return mutations.size() - rest.size();
}

void BatchPlan::preload_after(size_t run) {
  constexpr size_t runs_in_a_stage = 6;
  for (size_t far = run == 0 ? 0 : run + 2 * runs_in_a_stage;
       far <= run + 2 * runs_in_a_stage && far < runs_.size(); ++far)
    workshop_.pool.preload_state_of(runs_[far].leaf);
  if (run + runs_in_a_stage < runs_.size()) workshop_.pool.preload_page(runs_[run + runs_in_a_stage].leaf);
}

// Returns false if the leaf may no longer be that of the run's keys.
bool BatchPlan::assess(Run& run) {
  run = {run.leaf, run.as_of, run.mutations};
  if (run.leaf == no_hint) return false;
  if (run.as_of == no_lsn) return true;  // A mere hint, which the visit will check.
  const std::optional<pool::LeafState> state = workshop_.pool.state_of(run.leaf, run.sighting());
  if (!state) return false;
  run.as_of = state->version + 1;
  const std::optional<size_t> needed = leeway_needed_by(run.mutations, state->leeway_bytes);
  if (needed && *needed + spare_bytes_for(run.mutations) > state->leeway_bytes) {
    run.may_split = std::ranges::any_of(run.mutations,
                                        [](const Mutation& mutation) { return mutation.value.has_value(); });
  } else if (needed) {
    run.leeway_bytes = needed;
    run.is_resident = state->is_resident;
  }
  return true;
}

Status BatchPlan::revise() {
  Runs drafts;
  drafts.reserve(runs_.size());
  const auto add = [&](const Run& run) {
    append_or_join(run, drafts);
    if (drafts.back().mutations.size() != run.mutations.size()) assess(drafts.back());
  };
  for (Run& run : runs_) {
    RETURN_IF_ERROR(pace(1));
    preload_after(&run - runs_.data());
    if (assess(run)) {
      add(run);
      continue;
    }
    for (std::span<const Mutation> rest = run.mutations; !rest.empty();) {
      Run part = locate_first(rest);
      assess(part);
      add(part);
      rest = rest.subspan(part.mutations.size());
    }
  }
  RETURN_IF_ERROR(check_length(drafts));
  if (std::ranges::none_of(drafts, &Run::needs_leaf)) {
    runs_ = std::move(drafts);
    return {};
  }
  RETURN_IF_ERROR(visit_unsure_leaves(drafts));
  const size_t pins = std::ranges::count_if(runs_, &Run::needs_leaf);
  if (std::exchange(splits_early_, false) || pins > workshop_.prefetcher.window()) {
    for (Run& run : runs_) {
      if (run.needs_leaf()) assess(run);  // A leaf that has been split has leeway again.
      RETURN_IF_ERROR(pace(1));
    }
  }
  return check_length(runs_);
}

Status BatchPlan::visit_unsure_leaves(const Runs& drafts) {
  runs_.resize(0);
  const auto* unfetched = drafts.begin();
  size_t under_way = 0;
  for (const Run& draft : drafts) {
    if (!draft.needs_leaf()) {
      append_or_join(draft, runs_);
      continue;
    }
    for (; under_way < workshop_.prefetcher.window() && unfetched != drafts.end(); ++unfetched) {
      if (!unfetched->needs_leaf()) continue;
      ++under_way;
      if (unfetched->leaf == no_hint) continue;
      // It will probably be split, and a slice would only have to be widened for that.
      workshop_.pool.prefetch(unfetched->leaf,
                              unfetched->may_split ? pool::Need::whole() : need_of(unfetched->mutations));
    }
    RETURN_IF_ERROR(visit_leaves(draft.mutations, draft.leaf));
    --under_way;
  }
  return {};
}

Status BatchPlan::visit_leaves(std::span<const Mutation> pending, PageId hint) {
  Standstill standstill;
  std::optional<Lsn> first_version;
  while (!pending.empty()) {
    RETURN_IF_ERROR(pace(steps_for_a_visit));
    ASSIGN_OR_RETURN(pool::SharedPage leaf, find_leaf(pending, hint));

    // A slice that has grown, or a merge, makes the last run's leaf this one's too.
    while (!runs_.empty() && runs_.back().leaf == leaf->id() &&
           is_in_charge(*leaf, runs_.back().mutations.front().root, 0, runs_.back().mutations.front().key)) {
      pending = {runs_.back().mutations.begin(), pending.end()};
      runs_.pop_back();
    }
    // Only one split is early. The first attempt at it may have had to split the parent instead.
    if (!first_version) first_version = leaf->lsn();
    const size_t spare_bytes = leaf->lsn() == first_version ? spare_bytes_for(pending) : 0;
    if (!has_room_for(*leaf, pending, spare_bytes)) {
      RETURN_IF_ERROR(standstill.note_failure(raw(leaf->lsn()), pending.front().root));
      leaf.release();
      RETURN_IF_ERROR(splitter_.make_room(pending, spare_bytes, deadline_));
      continue;
    }
    const page::KeySpan fences = leaf->fences();
    const auto end = std::ranges::partition_point(
        pending.subspan(1), [&](const Mutation& mutation) { return fences.is_below_upper(mutation.key); });
    runs_.push_back({leaf->id(), leaf->lsn() + 1, {pending.begin(), end}});
    pending = {end, pending.end()};
  }
  return {};
}

Result<pool::SharedPage> BatchPlan::find_leaf(std::span<const Mutation> rest, PageId hint) {
  const Mutation& first = rest.front();
  Destination destination{.root = first.root, .key = first.key, .need = need_of(rest.first(1)), .hint = hint};
  pool::SharedPage leaf = workshop_.navigator.follow_hint(destination);
  destination.hint = no_hint;
  if (!leaf) {
    workshop_.prefetcher.fetch_batch(rest);
    ASSIGN_OR_RETURN(leaf, workshop_.navigator.find(destination, deadline_));
  }
  // One record cannot be made from two slices.
  if (runs_.empty() || runs_.back().leaf != leaf->id() ||
      leaf->fences().contains(runs_.back().mutations.front().key)) {
    return leaf;
  }
  leaf.release();
  destination.need = pool::Need::whole();
  return workshop_.navigator.find(destination, deadline_);
}

// Not a preemption point, after which long work may wait until its plan is out of date.
Status BatchPlan::pace(size_t steps) {
  if ((steps_ += steps) < steps_between_yields) return {};
  steps_ = 0;
  return before_retry(deadline_);
}

Status BatchPlan::check_length(const Runs& runs) const {
  const size_t resident = std::ranges::count(runs, true, &Run::is_resident);
  const size_t weight = resident + (runs.size() - resident) / absent_leaves_for_a_resident_one;
  const bool is_too_long = weight > most_leaves || (weight > most_leaves_beside_short_commits &&
                                                    workshop_.tail.bulk_pace().is_beside_short_commits());
  return is_too_long ? error(Code::too_large, "the batch changes {} pages", runs.size()) : Status();
}

}  // namespace spillway::btree
