#include "btree/short_batch.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <vector>

#include "base/check.h"
#include "base/memory_account.h"
#include "btree/access/descents.h"
#include "btree/access/leaf_redo.h"
#include "btree/access/numbered_key.h"
#include "io/tasks/task.h"
#include "page/apply.h"

namespace spillway::btree {
namespace {

constexpr uint16_t none = UINT16_MAX;

struct Group {
  page::GroupBuilder redo;
  bool is_given_up = false;
  Lsn start = no_lsn;
  NumberedKey* numbered_key = nullptr;
};

// The mutations of one batch for one leaf.
struct Run {
  std::span<const Mutation> mutations;
  PageId leaf;
  Lsn as_of;  // As in a Sighting. With no_lsn, only the leaf itself can say that it is the right one.
  uint16_t batch;
  uint16_t runs_after = 0;       // In its batch.
  uint16_t next_of_leaf = none;  // In the order of the batches.
  uint32_t record_offset = 0;    // In its group.
  int heat = 0;
  bool is_put_off = false;
  bool has_numbered_key = false;
  LeafChange change = {};
};

struct Leaf {
  PageId id;
  pool::ExclusivePage page;
  uint16_t first_run = none;
  size_t growth_bytes = 0;
  std::optional<size_t> blind_bytes = {};  // The leeway that a blind write uses up. It has only that run.
};

bool is_short(std::span<const Mutation> batch) {
  const auto is_out_of_order = [](const Mutation& a, const Mutation& b) {
    return a.root == b.root && a.key >= b.key;
  };
  return batch.size() <= ShortBatch::max_mutations &&
         std::ranges::adjacent_find(batch, is_out_of_order) == batch.end();
}

// All redo is written against the leaf as it was before any of the batches. So none may change another's
// keys.
bool can_share_leaf(const Run& a, const Run& b) {
  return a.batch != b.batch && (a.mutations.back().key < b.mutations.front().key ||
                                b.mutations.back().key < a.mutations.front().key);
}

// It keeps its memory from one use to the next.
class Stages {
 public:
  void plan(Workshop& workshop, std::span<ShortBatch* const> batches) {
    groups_ = std::span(all_groups_).first(batches.size());
    runs_.clear();
    descents_.clear();
    asked_at_ = io::now();
    for (size_t index = 0; index < batches.size(); ++index) {
      groups_[index].redo.clear();
      groups_[index].numbered_key = nullptr;
      groups_[index].is_given_up = !is_short(batches[index]->mutations);
      if (groups_[index].is_given_up) continue;
      for (const Mutation& mutation : batches[index]->mutations) {
        if (mutation.leaf_hint == no_hint) descents_.push_back({mutation.root, mutation.key});
      }
    }
    if (!descents_.empty()) find_unhinted_leaves(workshop);
    const Descent* next_descent = descents_.data();
    for (size_t index = 0; index < batches.size(); ++index) {
      if (!groups_[index].is_given_up)
        add_runs(batches[index]->mutations, static_cast<uint16_t>(index), next_descent);
    }
    if (batches.size() == 1 && descents_.empty()) return;
    LeafHeat& last_leaves = workshop.leaf_heat[io::worker_index() % workshop.leaf_heat.size()];
    for (const Run& run : runs_) {
      workshop.pool.preload_state_of(run.leaf);
      if (run.runs_after == 0) last_leaves.note_use(run.leaf);
    }
    for (Run& run : runs_) run.heat = last_leaves.heat_of(run.leaf);
    if (!descents_.empty()) put_off_whole_leaves(workshop.pool);
    // SB3. Then by id, or two workers would often each hold a leaf that the other wants.
    std::ranges::sort(runs_, {}, [](const Run& run) {
      return std::tuple(run.is_put_off, -run.runs_after, run.heat, run.leaf, run.batch);
    });
  }

  void latch_and_write_redo(pool::BufferPool& pool) {
    for (Run& run : runs_) {
      if (run.has_numbered_key && !draw_.has_begun())
        draw_numbers(pool, std::span(runs_).subspan(&run - runs_.data()));
      Group& group = groups_[run.batch];
      group.is_given_up = group.is_given_up || !write_redo(pool, run, group.redo);
    }
  }

  Status log_and_apply(Workshop& workshop, Merger& merger, std::span<ShortBatch* const> batches,
                       const Validator* validator) {
    log::Tail& tail = workshop.tail;
    tail.preload_for_append();
    size_t bytes = 0;
    size_t count = 0;
    for (Group& group : groups_) {
      group.is_given_up |= tail.bulk_pace().is_too_large(group.redo.size());
      if (group.is_given_up) continue;
      bytes += group.redo.size();
      ++count;
    }
    if (count == 0) return {};
    std::optional<log::Tail::Reservation> log_space = tail.try_reserve(bytes, asked_at_);
    if (!log_space) return {};
    ASSIGN_OR_RETURN(const Lsn start, tail.claim(*log_space, bytes, validator, count));
    draw_.keep();

    Lsn end = start;
    for (size_t index = 0; index < groups_.size(); ++index) {
      if (groups_[index].is_given_up) continue;
      groups_[index].start = end;
      end += groups_[index].redo.size();
      batches[index]->end = end;
    }
    for (Leaf& leaf : leaves_ | std::views::reverse) change_and_release(workshop.pool, leaf, merger);
    tail.fill(start, finish_groups());  // Its first line comes from another core. No leaf waits for that.
    workshop.short_batches.add(count);
    return {};
  }

  void release_latches() {
    draw_ = {};
    leaves_.clear();
  }

  void suggest_splits(EarlySplitter& splitter) {
    for (const Run* run : filling_runs_)
      splitter.suggest(run->leaf, run->mutations.back(), run->change.growth_bytes);
    filling_runs_.clear();
  }

 private:
  void find_unhinted_leaves(Workshop& workshop) {
    descended_at_ = workshop.tail.end();  // By A2, the descents see every split before it.
    for (std::span<Descent> rest = descents_; !rest.empty();) {
      const size_t count = std::min(rest.size(), max_descents_in_step);
      descend_in_step(workshop.pool, workshop.navigator, rest.first(count));
      rest = rest.subspan(count);
    }
    for (const Descent& descent : descents_) workshop.pool.preload_state_of(descent.found.page);
    for (const Descent& descent : descents_) workshop.pool.preload_page(descent.found.page);
  }

  void add_runs(std::span<const Mutation> mutations, uint16_t batch, const Descent*& next_descent) {
    const size_t first_run = runs_.size();
    for (const Mutation& mutation : mutations) {
      Run run{.mutations = {&mutation, 1}, .leaf = mutation.leaf_hint, .as_of = no_lsn, .batch = batch};
      if (run.leaf == no_hint) {
        const Glimpse& found = next_descent++->found;
        groups_[batch].is_given_up |= !found.is_leaf;
        run.leaf = found.page;
        run.as_of = descended_at_;
      } else if (mutation.prior != nullptr && !mutation.prior->is_presumed()) {
        run.as_of = mutation.prior->read_in + 1;
      }
      Run* const last = runs_.size() > first_run ? &runs_.back() : nullptr;
      if (last != nullptr && last->leaf == run.leaf && last->mutations.front().root == mutation.root) {
        last->mutations = {last->mutations.data(), last->mutations.size() + 1};
        last->as_of = std::min(last->as_of, run.as_of);
      } else {
        runs_.push_back(run);
      }
      if (mutation.numbered_key == nullptr) continue;
      groups_[batch].numbered_key = mutation.numbered_key;
      runs_.back().has_numbered_key = true;
    }
    for (size_t index = first_run; index < runs_.size(); ++index)
      runs_[index].runs_after = static_cast<uint16_t>(runs_.size() - 1 - index);
  }

  // SB3. The records of one tree stay in the order of their keys.
  void put_off_whole_leaves(pool::BufferPool& pool) {
    const Run* last = nullptr;
    for (Run& run : runs_) {
      const bool continues_tree = last != nullptr && last->batch == run.batch &&
                                  last->mutations.front().root == run.mutations.front().root;
      run.is_put_off = (continues_tree && last->is_put_off) || pool.seems_whole(run.leaf);
      last = &run;
    }
  }

  Leaf* latch_leaf_of(pool::BufferPool& pool, const Run& run) {
    if (const auto latched = std::ranges::find(leaves_, run.leaf, &Leaf::id); latched != leaves_.end())
      return &*latched;
    pool::ExclusivePage page = pool.try_exclusive(run.leaf, need_of(run.mutations));
    return page ? &leaves_.emplace_back(run.leaf, std::move(page)) : nullptr;
  }

  // NK2: the remaining leaves are latched before the counter.
  void draw_numbers(pool::BufferPool& pool, std::span<const Run> remaining) {
    for (const Run& run : remaining) {
      bool& is_given_up = groups_[run.batch].is_given_up;
      is_given_up = is_given_up || latch_leaf_of(pool, run) == nullptr;
    }
    for (const Group& group : groups_) {
      if (group.numbered_key != nullptr && !group.is_given_up) draw_.draw(*group.numbered_key);
    }
  }

  bool write_redo(pool::BufferPool& pool, Run& run, page::GroupBuilder& redo) {
    Leaf* const leaf = latch_leaf_of(pool, run);
    if (leaf == nullptr || leaf->blind_bytes) return false;
    uint16_t* place = &leaf->first_run;
    for (uint16_t other = leaf->first_run; other != none; other = runs_[other].next_of_leaf) {
      if (!can_share_leaf(run, runs_[other])) return false;
      if (runs_[other].batch < run.batch) place = &runs_[other].next_of_leaf;
    }
    run.record_offset = static_cast<uint32_t>(redo.size());
    const page::Page* const page = leaf->page.is_resident() ? &*leaf->page : nullptr;
    const std::optional<LeafChange> change = shows_keys_of(page, run.mutations)
                                                 ? write_leaf_redo(pool, *page, run.mutations, redo)
                                                 : write_blindly(pool, *leaf, page, run, redo);
    if (!change) return false;
    const size_t growth_bytes = leaf->growth_bytes + change->growth_bytes;
    if (page != nullptr && (growth_bytes > page->free_bytes() || !pool.make_room(leaf->page, growth_bytes)))
      return false;
    leaf->growth_bytes = growth_bytes;
    run.change = *change;
    run.next_of_leaf = std::exchange(*place, static_cast<uint16_t>(&run - runs_.data()));
    return true;
  }

  static std::optional<LeafChange> write_blindly(pool::BufferPool& pool, Leaf& leaf, const page::Page* slice,
                                                 const Run& run, page::GroupBuilder& redo) {
    if (run.as_of == no_lsn || leaf.first_run != none) return std::nullopt;
    const std::optional<pool::LeafState> state =
        pool.state_of_latched(leaf.id, {run.mutations.front().root, run.as_of});
    if (!state) return std::nullopt;
    const std::optional<size_t> needed = leeway_needed_by(run.mutations, state->leeway_bytes);
    if (!needed || *needed > state->leeway_bytes) return std::nullopt;
    const std::optional<LeafChange> change =
        write_blind_redo(leaf.id, state->version, slice, run.mutations, redo);
    if (change) leaf.blind_bytes = needed;
    return change;
  }

  void change_and_release(pool::BufferPool& pool, Leaf& leaf, Merger& merger) {
    bool has_changed = false;
    for (uint16_t index = leaf.first_run; index != none; index = runs_[index].next_of_leaf) {
      const Run& run = runs_[index];
      Group& group = groups_[run.batch];
      if (group.is_given_up || !run.change.has_record) continue;
      if (std::exchange(has_changed, true))
        group.redo.set_previous(run.record_offset, group.start, leaf.page->lsn());  // SB4.
      Decoder in(group.redo.end_records().substr(run.record_offset));
      const std::optional<page::Record> record = page::read_record(in, group.start + run.record_offset);
      CHECK(record.has_value());
      if (leaf.blind_bytes) {
        pool.note_blind_write(*record, *leaf.blind_bytes);
      } else {
        CHECK_OK(page::apply_to_cache(*record, *leaf.page));
        if (run.mutations.size() == 1 && EarlySplitter::should_split(*leaf.page, run.change.growth_bytes))
          filling_runs_.push_back(&run);
      }
      if (run.change.shrinks) merger.suggest_if_sparse(*leaf.page, run.mutations.front());
    }
    leaf.page.release();
  }

  Bytes finish_groups() {
    if (groups_.size() == 1) return groups_.front().redo.finish();
    log_bytes_.clear();
    for (Group& group : groups_) {
      if (!group.is_given_up) log_bytes_.append(group.redo.finish());
    }
    return log_bytes_;
  }

  std::array<Group, ShortBatch::max_together> all_groups_;
  std::span<Group> groups_;  // One for each batch.
  std::vector<Run> runs_;    // These two in the order of latching.
  std::vector<Leaf> leaves_;
  std::vector<const Run*> filling_runs_;
  std::vector<Descent> descents_;  // One for each mutation without a hint.
  Lsn descended_at_ = no_lsn;
  KeyDraw draw_;
  std::string log_bytes_;
  io::Instant asked_at_;
};

}  // namespace

Status try_short_batches(Workshop& workshop, Reshapers reshapers, std::span<ShortBatch* const> batches,
                         const Validator* validator) {
  CHECK(batches.size() <= (validator == nullptr ? ShortBatch::max_together : 1));
  const ChargedTo nobody(nullptr);  // Its memory outlives the clients.
  // One for each thread will do, also in a simulation, since its user never suspends (SB1).
  thread_local Stages stages;
  stages.plan(workshop, batches);
  stages.latch_and_write_redo(workshop.pool);
  Status allowed = stages.log_and_apply(workshop, reshapers.merger, batches, validator);
  stages.release_latches();
  stages.suggest_splits(reshapers.splitter);
  return allowed;
}

}  // namespace spillway::btree
