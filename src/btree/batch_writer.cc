#include "btree/batch_writer.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "btree/access/leaf_redo.h"
#include "btree/access/node.h"
#include "btree/access/numbered_key.h"

namespace spillway::btree {
namespace {

constexpr size_t guessed_old_value_bytes = 512;
constexpr size_t leaves_of_a_long_plan = 16;
constexpr int attempts_before_taking_turns = 2;
constexpr int most_attempts_of_a_long_plan = 8;

Status too_much_redo() { return error(Code::too_large, "the batch makes more redo than one group may hold"); }

// For the runs that come soon. Each leaf would otherwise cost two waits for memory, under all the latches.
void preload_coming_leaves(std::span<const BatchPlan::Run> runs, std::span<const page::Page* const> pages,
                           size_t now) {
  constexpr size_t runs_in_a_stage = 4;
  if (now + runs_in_a_stage < runs.size()) {
    const Mutation& coming = runs[now + runs_in_a_stage].mutations.front();
    preload_shared(coming.key.data());
    preload_shared(coming.value.value_or("").data());
  }
  if (const size_t far = now + 2 * runs_in_a_stage; far < runs.size() && pages[far] != nullptr) {
    pages[far]->preload_slots(runs[far].mutations.front().key);
  }
  if (const size_t near = now + runs_in_a_stage; near < runs.size() && pages[near] != nullptr) {
    const page::Page& leaf = *pages[near];
    const Bytes key = runs[near].mutations.front().key;
    if (!leaf.fences().contains(key)) return;
    const auto [first, end] = leaf.candidates_for(key);
    if (first < leaf.size()) preload_shared(leaf.key((first + end) / 2).data());
    preload_shared(leaf.gap().end());
  }
}

}  // namespace

Result<Lsn> BatchWriter::commit(std::span<const Mutation> batch, const Validator* validator) {
  RETURN_IF_ERROR(estimate_redo(batch));
  ShortBatch alone{batch};
  RETURN_IF_ERROR(try_short_batches(workshop_, reshapers_, std::array{&alone}, validator));
  if (alone.end != no_lsn) return alone.end;
  // An attempt is lost only to somebody who has changed a leaf, so one of those who race always gets through.
  Standstill standstill;
  LongBatchQueue::Place place(workshop_.long_batches);
  RETURN_IF_ERROR(plan_.make(batch));
  for (int losses = 0;;) {
    const bool is_long = plan_.runs().size() >= leaves_of_a_long_plan;
    if (is_long && place.await_turn(deadline_)) RETURN_IF_ERROR(plan_.revise());
    ASSIGN_OR_RETURN(const std::optional<Lsn> end, try_to_commit(validator));
    if (end) return *end;
    if (std::exchange(lacks_frame_, false)) {
      RETURN_IF_ERROR(workshop_.pool.await_frame(deadline_));
    } else {
      workshop_.lost_plans.add();
      if (++losses >= most_attempts_of_a_long_plan && is_long) {
        return error(Code::too_large, "the batch's {} pages keep changing while it is planned",
                     plan_.runs().size());
      }
      if (losses >= attempts_before_taking_turns && is_long) place.call_for_turns();
      uint64_t versions = 0;
      for (const Run& run : plan_.runs()) versions += raw(run.as_of);
      RETURN_IF_ERROR(standstill.note_failure(versions, batch.front().root));
      RETURN_IF_ERROR(before_retry(deadline_));
    }
    RETURN_IF_ERROR(plan_.revise());
  }
}

Status BatchWriter::estimate_redo(std::span<const Mutation> batch) {
  size_t new_bytes = 0;
  size_t unknown_values = 0;
  size_t guessed_bytes = guessed_old_value_bytes;
  const Mutation* previous = nullptr;
  for (const Mutation& mutation : batch) {
    const size_t cell_bytes = mutation.key.size() + mutation.value.value_or("").size();
    CHECK(mutation.key.size() <= page::max_key_bytes && cell_bytes <= page::max_entry_bytes);
    // Two of the caller's trees have one root if a forged map has given that out a second time.
    if (previous != nullptr && previous->root == mutation.root && previous->key >= mutation.key) {
      return error(Code::corrupt, "a batch has the keys of tree {} out of order", mutation.root);
    }
    const std::optional<Bytes> old_value = mutation.prior != nullptr ? mutation.prior->value : std::nullopt;
    new_bytes += old_value ? page::GroupBuilder::most_bytes_of_update(mutation.key, *old_value,
                                                                      mutation.value.value_or(""))
                           : page::Edit::most_overhead_bytes + cell_bytes;
    guessed_bytes = std::max(guessed_bytes, cell_bytes);
    unknown_values += mutation.prior == nullptr ? 1 : 0;
    if (mutation.reuses_key) new_bytes += page::Edit::most_overhead_bytes + mutation.key.size();
    if (mutation.numbered_key != nullptr) {
      CHECK(numbered_ == nullptr && mutation.prior == nullptr);  // NK3.
      numbered_ = &mutation;
    }
    previous = &mutation;
  }
  // Refusing a hopeless batch here saves splitting leaves for it.
  if (is_too_much_redo(new_bytes)) return too_much_redo();
  edit_bytes_ = new_bytes + std::min(unknown_values * guessed_bytes, 64 * KiB);
  return {};
}

bool BatchWriter::is_too_much_redo(size_t bytes) const {
  return bytes > workshop_.tail.max_reservation_bytes() || workshop_.tail.bulk_pace().is_too_large(bytes);
}

Status BatchWriter::add_leaves(PageGroup& group) {
  group.expect_pages(plan_.runs().size());
  absl::InlinedVector<const Run*, 8> to_pin;
  for (const Run& run : plan_.runs()) {
    if (run.needs_leaf()) {
      to_pin.push_back(&run);
    } else {
      group.add_unpinned(run.leaf);
    }
  }
  if (to_pin.empty()) return {};
  RETURN_IF_ERROR(group.reserve_frames(to_pin.size()));
  return pin_leaves({to_pin.data(), to_pin.size()}, group);
}

// A plan that took more than one window of fetches may have lost its first leaves again.
Status BatchWriter::pin_leaves(std::span<const Run* const> runs, PageGroup& group) {
  const size_t window = workshop_.prefetcher.window();
  size_t prefetched = runs.size() > window ? 0 : runs.size();
  // As the pinned leaves fill the pool's room for new pages, those that have come early would be the first to
  // go.
  std::vector<pool::KeptPage> kept(prefetched == 0 ? std::min(window, runs.size()) : 0);
  bool has_missed = false;
  for (size_t pinned = 0; pinned < runs.size(); ++pinned) {
    // Usually all are still there, and then nothing need be kept.
    if (!has_missed && prefetched == pinned) {
      has_missed = workshop_.pool.prefetch(runs[pinned]->leaf, need_of(runs[pinned]->mutations));
      prefetched += has_missed ? 0 : 1;
    }
    for (; has_missed && prefetched < std::min(pinned + window, runs.size()); ++prefetched) {
      kept[prefetched % window] = workshop_.pool.keep(runs[prefetched]->leaf);
      workshop_.pool.prefetch(runs[prefetched]->leaf, need_of(runs[prefetched]->mutations));
    }
    RETURN_IF_ERROR(group.pin(runs[pinned]->leaf, need_of(runs[pinned]->mutations)));
  }
  return {};
}

std::optional<LeafChange> BatchWriter::write_redo(const Run& run, const page::Page* page, PageGroup& group) {
  if (run.needs_leaf() || shows_keys_of(page, run.mutations)) {
    return write_leaf_redo(workshop_.pool, *page, run.mutations, group.redo());
  }
  const std::optional<pool::LeafState> state = workshop_.pool.state_of_latched(run.leaf, run.sighting());
  if (!state || run.leeway_bytes > state->leeway_bytes) return std::nullopt;
  group.write_blindly(run.leaf, run.leeway_bytes.value());
  return write_blind_redo(run.leaf, state->version, page, run.mutations, group.redo());
}

// Returns nothing if it has lost a race.
Result<std::optional<Lsn>> BatchWriter::try_to_commit(const Validator* validator) {
  const std::span<const Run> runs = plan_.runs();
  const size_t most_redo_bytes = workshop_.tail.max_reservation_bytes();
  PageGroup group = workshop_.new_group(deadline_);
  RETURN_IF_ERROR(add_leaves(group));
  const size_t header_bytes = sizeof(page::GroupHeader) + runs.size() * page::RecordHeader::most_bytes;
  RETURN_IF_ERROR(group.reserve_log(std::min(header_bytes + edit_bytes_, most_redo_bytes)));

  group.latch();
  if (group.page_count() < runs.size()) return std::optional<Lsn>();  // Two runs now share a leaf.
  absl::InlinedVector<const Run*, 8> shrinking;
  absl::InlinedVector<const page::Page*, 8> pages;
  pages.reserve(runs.size());
  for (const Run& run : runs) {
    pages.push_back(group.resident(run.leaf));
    if (pages.back() != nullptr && !pages.back()->is_leaf()) return std::optional<Lsn>();
  }
  KeyDraw draw;
  for (const Run& run : runs) {
    if (numbered_ != nullptr && numbered_ >= &run.mutations.front() && numbered_ <= &run.mutations.back())
      draw.draw(*numbered_->numbered_key);
    const size_t index = &run - runs.data();
    preload_coming_leaves(runs, {pages.data(), pages.size()}, index);
    const std::optional<LeafChange> change = write_redo(run, pages[index], group);
    if (!change) return std::optional<Lsn>();
    lacks_frame_ = change->growth_bytes > 0 && !group.make_room(run.leaf, change->growth_bytes);
    if (lacks_frame_) return std::optional<Lsn>();
    if (change->shrinks) shrinking.push_back(&run);
    if (is_too_much_redo(group.redo().size())) return too_much_redo();
  }
  if (!group.is_within_reservation()) {
    edit_bytes_ = group.redo().size();
    return std::optional<Lsn>();
  }
  group.release_early();
  const auto allow = [&](Lsn start) {
    if (validator != nullptr) RETURN_IF_ERROR((*validator)(start));
    draw.keep();
    return Status();
  };
  ASSIGN_OR_RETURN(const Lsn end,
                   validator != nullptr || draw.has_begun() ? group.commit_if(allow) : group.commit());
  for (const Run* run : shrinking) {
    const pool::SharedPage leaf = workshop_.pool.try_shared(run->leaf, need_of(run->mutations));
    if (leaf) reshapers_.merger.suggest_if_sparse(*leaf, run->mutations.front());
  }
  return std::optional(end);
}

}  // namespace spillway::btree
